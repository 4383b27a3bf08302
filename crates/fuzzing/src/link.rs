//! Two real ends of a link, and someone on the wire between them.
//!
//! Session keys are new each time, so an input is a script. Each datagram that either end sends takes
//! one step of it: a byte that says what to do, a place, a length, and that many bytes.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use rankcast_link::{Channel, Event, Keyring, Kind, Link, Terms, runs};
use rankcast_topology::{LinkId, Sample};
use rankcast_wire::{Time, Topic};

use crate::hostile::STREAM;

const MESSAGE: &[u8] = &[7; 3000];
const FRAME: &[u8] = &[9; 100];

pub struct End {
    link: Link,
    pub channel: Option<Channel>,
    pub inbound: VecDeque<Vec<u8>>,
    /// How many it has received.
    pub messages: usize,
}

impl End {
    /// Takes sealed soft state that the other end's lanes never sent. No more may come out than it holds, and that only once.
    pub fn take_soft(&mut self, now: Time, sealed: [Vec<u8>; 2]) {
        for (datagram, most) in sealed.iter().zip([sealed[0].len(), 0]) {
            self.link.receive(now, now, datagram);
            let bytes = std::iter::from_fn(|| self.link.event()).map(|event| match event {
                Event::Message { bytes, .. } => bytes.len(),
                other => panic!("soft state brought {other:?}"),
            });
            assert!(bytes.sum::<usize>() <= most);
        }
    }

    /// Reads what has come, offers so many messages, and returns what it sends. Only what the other end
    /// sent may come out.
    pub fn turn(&mut self, now: Time, messages: usize) -> Vec<Vec<u8>> {
        let (mut sent, mut frames) = (Vec::new(), Vec::new());
        for datagram in self.inbound.drain(..) {
            // Receive offload hands over several at once, so long ones are also read as two.
            let segment = if datagram.len() > 1500 { datagram.len() / 2 + 1 } else { datagram.len() };
            for (kind, run) in runs(&datagram, segment) {
                match (kind, &mut self.channel) {
                    (Kind::Frames(lane), Some(channel)) => channel.open(now, lane, run, segment, &mut frames),
                    (Kind::Frames(_), None) => {}
                    (Kind::Messages | Kind::Session, _) => {
                        run.chunks(segment).for_each(|one| _ = self.link.receive(now, now, one))
                    }
                }
            }
        }
        assert!(frames.iter().all(|frame| frame == FRAME));
        self.link.advance(now);
        while let Some(event) = self.link.event() {
            match event {
                Event::Up(session) => self.channel = Some(Channel::new(session, self.link.gate().clone())),
                Event::Down => self.channel = None,
                Event::Message { bytes, .. } => {
                    assert_eq!(bytes, MESSAGE);
                    self.messages += 1;
                }
                Event::Refused(_) | Event::TooNarrow => {}
            }
        }
        if let Some(channel) = &mut self.channel {
            for _ in 0..messages {
                self.link.send(now, STREAM, Topic::Head, Bytes::from_static(MESSAGE));
            }
            channel.seal(STREAM, &[Bytes::from_static(FRAME)], &mut [0; _], |batch: &mut [u8], _| {
                sent.push(batch.to_vec())
            });
        }
        let mut batch = Vec::new();
        while let Some(segment) = self.link.transmit(now, &mut batch) {
            sent.extend(batch.chunks(segment).map(Vec::from));
        }
        sent
    }
}

/// What arrives in a datagram's place.
fn tamper(datagram: Vec<u8>, script: &mut &[u8]) -> Vec<Vec<u8>> {
    let Some(&[action, place, len]) = script.split_off(..3) else { return vec![datagram] };
    let bytes = script.split_off(..script.len().min(len.into())).unwrap_or_default();
    let (at, mut changed) = (datagram.len().min(place.into()), datagram.clone());
    match action % 8 {
        0 | 1 => return vec![datagram],
        2 => return Vec::new(),
        3 => changed[at..].iter_mut().zip(bytes).for_each(|(byte, flip)| *byte ^= flip),
        4 => _ = changed.splice(at.., bytes.iter().copied()),
        5 => changed = bytes.repeat(usize::from(place % 16) + 1),
        6 => changed.extend_from_slice(bytes),
        _ => changed.extend_from_slice(&datagram),
    }
    if action & 8 == 0 { vec![changed, datagram] } else { vec![changed] }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let script = |action, passed| [[0; 3].repeat(passed), [action, 2, 2, 1, 3].repeat(20)].concat();
    (0..16).flat_map(|action| [0, 3, 12].map(|passed| script(action, passed))).collect()
}

/// Two ends that have yet to meet.
pub fn ends(now: Time) -> [End; 2] {
    let mesh = Sample::new().stream("s", &["r"]).mesh();
    ["s", "r"].map(|name| {
        let node = mesh.node_named(name).expect("the sample has it");
        let (terms, keys) =
            (Terms::new(&mesh, node, LinkId(0)).expect("it joins the two"), Keyring::default());
        keys.set(&[Sample::key(name)]);
        End {
            link: Link::new(now, terms, &keys, [0; 32]),
            channel: None,
            inbound: VecDeque::new(),
            messages: 0,
        }
    })
}

pub fn run(mut script: &[u8]) {
    let mut now = Time(1_000_000);
    let mut ends = ends(now);
    for turn in 0..60 {
        for datagram in ends[turn % 2].turn(now, 1) {
            ends[1 - turn % 2].inbound.extend(tamper(datagram, &mut script));
        }
        now = now + Duration::from_millis(turn as u64);
    }
}
