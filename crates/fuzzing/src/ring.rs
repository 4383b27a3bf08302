//! A local client that writes anything into its shared memory, while a node reads from it and writes to it.
//!
//! An input is a series of steps. Each has a byte for its kind, and two numbers.

use rankcast_ring::{
    OwnRegion, PeerRegion,
    queue::{MAX_MESSAGE_BYTES, Word, ends},
};

const WORDS: [Word; 3] = [Word::Written, Word::Restarts, Word::Read];
const SCRIBBLE: u8 = 3;
const POP: u8 = 4;
const PUSH: u8 = 5;

pub fn seeds() -> Vec<Vec<u8>> {
    let step =
        |(kind, at, value): (u8, u32, u32)| [&[kind][..], &at.to_le_bytes(), &value.to_le_bytes()].concat();
    let lap = MAX_MESSAGE_BYTES as u32 + 4;
    let reads =
        [(SCRIBBLE, 0, 8), (0, 0, 12), (POP, 0, 0), (SCRIBBLE, 12, u32::MAX), (0, 0, lap + 12), (POP, 0, 0)];
    let restarts =
        [(SCRIBBLE, 0, lap - 8), (0, 0, lap - 4), (POP, 0, 0), (1, 0, 1), (0, 0, 2 * lap), (POP, 0, 0)];
    let writes = [
        (PUSH, 0, 600_000),
        (PUSH, 0, 300_000),
        (2, 0, 600_004),
        (PUSH, 0, 200_000),
        (2, 0, 7),
        (PUSH, 0, 1),
    ];
    [reads, restarts, writes].map(|steps| steps.map(step).concat()).into()
}

pub fn run(data: &[u8]) {
    let [(node, _), (mut client, file)] = [(); 2].map(|()| OwnRegion::new().expect("there is memory"));
    let (mut writer, mut reader) = ends(node, PeerRegion::map(&file).expect("it is sealed"));
    for &[kind, a, b, c, d, ref value @ ..] in data.as_chunks::<9>().0 {
        let (at, number) =
            (u32::from_le_bytes([a, b, c, d]) as usize % (MAX_MESSAGE_BYTES + 1), u32::from_le_bytes(*value));
        match kind % (PUSH + 1) {
            SCRIBBLE => client.data(at..at + 4).copy_from_slice(&number.to_ne_bytes()),
            POP => assert!(reader.pop().unwrap_or_default().unwrap_or_default().len() <= MAX_MESSAGE_BYTES),
            PUSH => {
                let length = number as usize % (MAX_MESSAGE_BYTES + 1);
                writer.push(length, |bytes| assert_eq!(bytes.len(), length)).expect("it is not too long");
            }
            word => client.words().store(WORDS[usize::from(word)], number),
        }
    }
}
