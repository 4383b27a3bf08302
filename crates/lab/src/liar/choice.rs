//! In which generations a relay lies.

use std::collections::BTreeMap;

use rand::RngExt;
use rankcast_topology::StreamId;
use rankcast_wire::Seq;

use super::{Relay, Script};
use crate::{
    scenario::{Amount, LieKind},
    seeded,
};

/// More generations than a log holds at the full rate.
const REMEMBERED: usize = 1 << 17;

/// The generations lied in so far, so that a second emission or a repair tells the same lie.
#[derive(Default)]
pub struct Choices {
    scripts: BTreeMap<Seq, usize>,
}

impl Choices {
    /// Which script lies in a generation. A new lie comes from the first that is `able` and due.
    pub fn choose(
        &mut self,
        relay: &Relay,
        stream: StreamId,
        seq: Seq,
        able: impl Fn(&Script) -> bool,
    ) -> Option<usize> {
        if let Some(&chosen) = self.scripts.get(&seq) {
            // One that only withholds statements has no lie to tell again in a repair.
            let script = &relay.scripts[chosen];
            return (script.liar.kind != LieKind::NoStatement || able(script)).then_some(chosen);
        }
        let due = |(index, script): &(usize, &Script)| {
            able(script) && is_drawn(relay, *index, stream, seq) && script.log.claim()
        };
        let (chosen, _) = relay.scripts.iter().enumerate().find(due)?;
        self.scripts.insert(seq, chosen);
        if self.scripts.len() > REMEMBERED {
            self.scripts.pop_first();
        }
        Some(chosen)
    }
}

/// Whether a generation falls within a script's share. Colluders draw alike, and others apart.
pub fn is_drawn(relay: &Relay, script: usize, stream: StreamId, seq: Seq) -> bool {
    let liar = &relay.scripts[script].liar;
    let Amount::Share(share) = liar.amount else { return true };
    let ring = liar.colluders.iter().min().map(|other| other.min(&liar.relay).clone());
    let drawer = ring.unwrap_or_else(|| format!("{} {script}", liar.relay));
    seeded::rng(relay.seed, "lab taint", &format!("{drawer} {} {seq}", stream.0)).random::<f64>() < share
}
