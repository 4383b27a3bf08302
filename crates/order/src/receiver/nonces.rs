//! Draws nonces for fresh heads, and decides when the clocks need tying again.
//!
//! Every receiver needs a tie each second. So neighbours time their nonces to reach the source together, at
//! their group's phase of its clock's second. They then share messages on the way, a poll and a signature.

use std::time::Duration;

use rankcast_topology::{NodeId, Role};
use rankcast_wire::{Entropy, Time};

use crate::{
    Head, Nonce,
    fetch::ASK_LIFE,
    heads::timing::{MAX_SHIFT, RENEWAL},
    routes::Routes,
};

/// The receivers that share a phase. Two groups' nonces fit in one head, and in a link's burst.
const GROUP: usize = 32;
/// Ties are sought for this long after the source or a keeper was heard, which spans a lost heartbeat.
const SOUGHT_FOR: Duration = Duration::from_secs(3);
const MAX_OPEN: usize = 8;

/// A nonce that awaits its head.
#[derive(Clone, Copy)]
pub(super) struct Drawn {
    nonce: Nonce,
    /// How many were drawn before it.
    pub number: u64,
    pub at: Time,
}

/// A receiver's nonces.
pub(super) struct Nonces {
    secret: [u8; 32],
    open: Vec<Drawn>,
    drawn: u64,
    next_tie: Time,
    sought_until: Time,
    /// How far into each second of the source's clock its nonces should arrive.
    phase: Duration,
}

impl Nonces {
    pub fn new(secret: [u8; 32]) -> Self {
        let (open, drawn, next_tie, sought_until, phase) = Default::default();
        Self { secret, open, drawn, next_tie, sought_until, phase }
    }

    /// Finds this receiver's group, among those that have the same relays or the next in the topology.
    pub fn size(&mut self, routes: &Routes) {
        let mesh = &routes.mesh;
        let place = |node: NodeId| (mesh.neighbours(node).iter().map(|uplink| uplink.node).min(), node);
        let receivers = mesh.nodes.iter().filter(|(_, node)| node.role == Role::Receiver);
        let places: Vec<_> = receivers.map(|(&id, _)| place(id)).collect();
        let own = place(routes.node);
        let group = places.iter().filter(|&&other| other < own).count() / GROUP;
        self.phase = RENEWAL * group as u32 / (places.len() / GROUP + 1) as u32;
    }

    /// The number of the next nonce.
    pub fn next_number(&self) -> u64 {
        self.drawn
    }

    /// Whether a nonce with at least this number still awaits its head.
    pub fn is_open(&self, number: u64, now: Time) -> bool {
        self.open.iter().any(|drawn| drawn.number >= number && now < drawn.at + ASK_LIFE)
    }

    /// A new nonce, unless too many are open.
    pub fn draw(&mut self, entropy: &mut Entropy, now: Time) -> Option<Nonce> {
        self.next_tie = now + RENEWAL;
        self.open.retain(|drawn| now < drawn.at + ASK_LIFE);
        if self.open.len() >= MAX_OPEN {
            return None;
        }
        let mut nonce = Nonce::default();
        blake3::Hasher::new_keyed(&self.secret)
            .update(&self.drawn.to_le_bytes())
            .update(&entropy.draw().to_le_bytes())
            .finalize_xof()
            .fill(&mut nonce);
        self.open.push(Drawn { nonce, number: self.drawn, at: now });
        self.drawn += 1;
        Some(nonce)
    }

    /// The latest nonce that a head answers.
    pub fn answered(&mut self, head: &Head) -> Option<Drawn> {
        let drawn = self.open.extract_if(.., |drawn| head.nonces.contains(&drawn.nonce)).last()?;
        if let Some(reading) = head.clock.filter(|_| drawn.number + 1 == self.drawn) {
            // From this arrival to a phase about a second later. A nonce that was late brings the next one
            // forward, so that it is answered before the last quick tie lapses.
            let (period, phase) = (RENEWAL.as_micros() as u64, self.phase.as_micros() as u64);
            let wait = period / 4 + (phase + 7 * period / 4 - reading.time.0 % period) % period;
            let wait = Duration::from_micros(wait).clamp(RENEWAL - 2 * MAX_SHIFT, RENEWAL + MAX_SHIFT);
            self.next_tie = drawn.at + wait;
        }
        Some(drawn)
    }

    /// Something signed has come. If it shows that a tie is `urgent`, that is due at once.
    pub fn heard(&mut self, urgent: bool, now: Time) {
        self.sought_until = now + SOUGHT_FOR;
        if urgent {
            self.next_tie = now;
        }
    }

    /// When a nonce is next due. However slow the answers are, that is once a second.
    pub fn deadline(&self) -> Option<Time> {
        Some(self.next_tie).filter(|&due| due < self.sought_until)
    }
}
