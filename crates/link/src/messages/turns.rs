//! Keeps the log's beats in order with its other messages, though they travel as [soft state](super::Soft).
//!
//! A beat starts with how many of the log's messages went before it over QUIC (4 B), and with its own number (4 B). The neighbour
//! drops it unless it has taken just those messages, and no later beat. The log then sees only a lost message. That is rare,
//! because a beat goes this way only while QUIC has nothing on its way.

use bytes::{Buf, Bytes};

/// Counts of one direction's messages. They wrap.
#[derive(Clone, Copy, Default)]
pub(crate) struct Turns {
    reliable: u32,
    beats: u32,
}

impl Turns {
    /// So many of the log's messages have crossed, or will, over QUIC.
    pub(crate) fn count_reliable(&mut self, messages: u32) {
        self.reliable = self.reliable.wrapping_add(messages);
    }

    /// At the sender: gives a beat the next turn.
    pub(crate) fn label(&mut self, beat: &[u8]) -> Vec<u8> {
        self.beats = self.beats.wrapping_add(1);
        [&self.reliable.to_be_bytes(), &self.beats.to_be_bytes(), beat].concat()
    }

    /// At the neighbour: the beat, unless it has missed its turn.
    pub(crate) fn admit(&mut self, mut labelled: Bytes) -> Option<Bytes> {
        let (reliable, beats) = (labelled.try_get_u32().ok()?, labelled.try_get_u32().ok()?);
        (reliable == self.reliable && beats.wrapping_sub(self.beats).cast_signed() > 0).then(|| {
            self.beats = beats;
            labelled
        })
    }
}
