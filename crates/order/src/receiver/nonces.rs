//! Draws nonces for fresh heads, and decides when the clocks need tying again.

use std::time::Duration;

use rankcast_topology::Topology;
use rankcast_wire::Time;

use crate::{Head, Nonce, fetch::ASK_LIFE};

/// A tight tie is renewed after one to two times this long. Drift loosens it by 1 ms a second.
const RENEWAL: Duration = Duration::from_secs(16);
/// A loose or missing tie is tried again after this long, then twice as long, and so on.
const FIRST_RETRY: Duration = Duration::from_millis(250);
/// With no tie at all, the source counts as silent, so the tries stay this close.
const UNTIED_RETRY: Duration = Duration::from_secs(3);
/// A slow mesh gives every receiver a loose tie. Their next tries are spread over this long for each node and stream.
const SPREAD_EACH: Duration = Duration::from_millis(2);
/// A tie that is no looser than this keeps the source live until then.
const USABLE: Duration = Duration::from_millis(1500);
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
    retry: Duration,
    tied: bool,
    /// After a slow answer, the next tie waits as long again, so a slow mesh is asked less.
    rested: Time,
    /// Nonces from this number on were drawn since the source's epoch was first heard of.
    epoch_from: u64,
    spread: Duration,
}

impl Nonces {
    pub fn new(secret: [u8; 32]) -> Self {
        Self {
            secret,
            open: Vec::new(),
            drawn: 0,
            next_tie: Time(0),
            retry: FIRST_RETRY,
            tied: false,
            rested: Time(0),
            epoch_from: 0,
            spread: Duration::ZERO,
        }
    }

    /// Notes how many others may be asking.
    pub fn size(&mut self, topology: &Topology) {
        self.spread = (SPREAD_EACH * (topology.nodes.len() * topology.streams.len()) as u32).min(RENEWAL);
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
    pub fn draw(&mut self, now: Time) -> Option<Nonce> {
        self.open.retain(|drawn| now < drawn.at + ASK_LIFE);
        if self.open.len() >= MAX_OPEN {
            return None;
        }
        let mut nonce = Nonce::default();
        blake3::Hasher::new_keyed(&self.secret)
            .update(&self.drawn.to_le_bytes())
            .finalize_xof()
            .fill(&mut nonce);
        self.open.push(Drawn { nonce, number: self.drawn, at: now });
        self.drawn += 1;
        Some(nonce)
    }

    /// The latest nonce that a head answers. It is `prompt` if it came within this long.
    pub fn answered(&mut self, head: &Head, prompt: Duration, now: Time) -> Option<Drawn> {
        let drawn = self.open.extract_if(.., |drawn| head.nonces.contains(&drawn.nonce)).last()?;
        self.tied |= head.clock.is_some();
        if head.clock.is_some() {
            self.rested = now + now.since(drawn.at);
        }
        if head.clock.is_some() && now.since(drawn.at) <= prompt {
            // Receivers that started together drift apart.
            self.next_tie = now + RENEWAL + RENEWAL * drawn.nonce[0].into() / 256;
            self.retry = FIRST_RETRY;
        } else if head.clock.is_some() && now.since(drawn.at) <= USABLE {
            self.next_tie = self.next_tie.max(now + self.spread * drawn.nonce[0].into() / 256);
        }
        Some(drawn)
    }

    /// Whether to ask for a tie now. If so, the next try is put off. A nonce that is still open is waited
    /// for, as the fetcher already tries every way for it.
    pub fn tie_due(&mut self, now: Time) -> bool {
        let due = self.next_tie.max(self.rested) <= now && !self.is_open(self.epoch_from, now);
        if due {
            self.next_tie = now + self.retry;
            self.retry = (2 * self.retry).min(if self.tied { RENEWAL } else { UNTIED_RETRY });
        }
        due
    }

    /// The source has a new clock, which needs a tie at once.
    pub fn new_epoch(&mut self) {
        (self.rested, self.epoch_from) = (Time(0), self.drawn);
        self.tie_soon();
    }

    /// The tie in hand is of no more use.
    pub fn tie_soon(&mut self) {
        (self.next_tie, self.retry, self.tied) = (Time(0), FIRST_RETRY, false);
    }
}
