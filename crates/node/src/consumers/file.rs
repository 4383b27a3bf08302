//! The consumers' file: a line with the hash of the rest, which is JSON. A damaged number could skip batches.

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

use serde::{Deserialize, Serialize};

use super::{Consumer, host::Host, shelf::Reference};

/// Well above what a full table takes, even if every byte of its names needs an escape.
const MAX_BYTES: u64 = 64 << 20;

#[derive(Serialize, Deserialize)]
pub(super) struct Contents {
    pub consumers: Vec<Consumer>,
    pub host: Option<Host>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shelf: Option<Reference>,
}

pub(super) fn load(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_BYTES).read_to_end(&mut bytes).map(|_| bytes)
}

pub(super) fn encode(contents: &Contents) -> String {
    let json = serde_json::to_string(contents).expect("every key is text") + "\n";
    format!("{}\n{json}", blake3::hash(json.as_bytes()))
}

/// The consumers in a file, unless it is damaged.
pub fn decode(bytes: &[u8]) -> Option<Vec<Consumer>> {
    read(bytes).map(|contents| contents.consumers)
}

pub(super) fn read(bytes: &[u8]) -> Option<Contents> {
    let (hash, json) = str::from_utf8(bytes).ok()?.split_once('\n')?;
    let is_whole = *blake3::hash(json.as_bytes()).to_hex() == *hash;
    let contents: Contents = is_whole.then(|| serde_json::from_str(json).ok())??;
    contents.consumers.iter().all(Consumer::is_valid).then_some(contents)
}

#[cfg(test)]
mod tests {
    use rankcast_topology::DeploymentId;
    use rankcast_wire::receipt::{Receipt, Run};

    use super::{super::Position, *};

    fn encode(consumers: Vec<Consumer>) -> String {
        super::encode(&Contents { consumers, host: None, shelf: None })
    }

    #[test]
    fn the_receipts_in_a_file_of_release_0_5_0_are_kept() {
        let taken =
            r#"{"north":{"runs":[{"seqs":{"start":2,"end":9},"history":18446744073709551615}],"next":5}}"#;
        let json =
            format!(r#"{{"consumers":[{{"name":"a","owner":"user:1","positions":[],"taken":{taken}}}]}}"#);
        let old = decode(format!("{}\n{json}", blake3::hash(json.as_bytes())).as_bytes()).unwrap();
        let receipts =
            Vec::from_iter(old[0].taken["north"].spans().map(|span| (span.is_taken, span.receipt())));
        assert_eq!(
            receipts,
            [(true, Receipt { runs: vec![Run { seqs: 2..9, history: u64::MAX }], next: 5 })]
        );
        assert_eq!(decode(encode(old.clone()).as_bytes()), Some(old));
    }

    #[test]
    fn a_file_reads_back_and_none_that_is_cut_short_or_has_a_bit_flipped_does() {
        let (deployment, stream) = (DeploymentId([7; 16]), "Öst\n".into());
        let positions =
            vec![Position { deployment, stream, next: 12, history: u64::MAX, acknowledged: true }];
        let consumers = vec![Consumer {
            name: "a".into(),
            owner: "user:1".into(),
            positions,
            taken: [].into(),
            holder: Default::default(),
            holder_born: None,
            is_unsettled: true,
            sent: [].into(),
            interrupted: false,
            known_from: Default::default(),
            connected: false,
        }];
        let bytes = encode(consumers.clone()).into_bytes();
        assert_eq!(decode(&bytes), Some(consumers));
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!((decode(&flipped), decode(&bytes[..bit / 8])), (None, None));
        }
    }
}
