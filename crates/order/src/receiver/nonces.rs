//! Draws nonces for fresh heads, and decides when the clocks need tying again.
//!
//! Every receiver needs a tie to each stream each second, and waking for it costs more than the work. So all draw their
//! nonces as a second of the wall clock begins, and those share wake-ups, messages, digests, polls and signatures. A receiver
//! whose wall clock is not its source's aims at the start of the stream clock's second instead, with others like it.

use std::time::Duration;

use rankcast_wire::{BEAT, Entropy, Time};

use crate::{
    Head, Nonce,
    fetch::ASK_LIFE,
    heads::{
        as_leaf,
        timing::{MAX_SHIFT, RENEWAL},
    },
};

/// A nonce is late if it takes this much more than twice as long as the one before. Busy nodes alone add less.
const LATE: Duration = Duration::from_millis(100);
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
    /// The wall clock then, if it agreed with the source's.
    wall: Option<u64>,
}

/// A receiver's nonces.
pub(super) struct Nonces {
    secret: [u8; 32],
    open: Vec<Drawn>,
    drawn: u64,
    next_tie: Time,
    /// Whether that only renews a tie, whose own answer was prompt.
    is_routine: bool,
    sought_until: Time,
    /// The source's wall clock at its latest heartbeat.
    sources_wall: Option<u64>,
    /// How long the latest answer took.
    took: Option<Duration>,
    /// How long one should take by the topology, which stands in for that at first.
    pub declared: Duration,
    /// On metered links: how long an answer serves while no batch needs a tie, when the last has, and until when one may.
    pub rest: Duration,
    rests_until: Time,
    needed_until: Time,
}

impl Nonces {
    pub fn new(secret: [u8; 32]) -> Self {
        let (open, drawn, next_tie, sought_until, sources_wall, took) = Default::default();
        let (rest, rests_until, needed_until) = Default::default();
        Self {
            secret,
            open,
            drawn,
            next_tie,
            is_routine: false,
            sought_until,
            sources_wall,
            took,
            declared: Duration::ZERO,
            rest,
            rests_until,
            needed_until,
        }
    }

    /// The number of the next nonce.
    pub fn next_number(&self) -> u64 {
        self.drawn
    }

    /// Whether a nonce with at least this number still awaits its head.
    pub fn is_open(&self, number: u64, now: Time) -> bool {
        self.open.iter().any(|drawn| drawn.number >= number && now < drawn.at + ASK_LIFE)
    }

    /// A new nonce, unless too many are open. One that a subscription `awaits` is never routine.
    pub fn draw(&mut self, awaits: bool, entropy: &mut Entropy, now: Time, wall: u64) -> Option<Nonce> {
        let is_routine = std::mem::take(&mut self.is_routine) && !awaits;
        // It is soft state. If it is lost, one more is in time for the last tie. A slow mesh gets no such second one.
        self.next_tie = now + if is_routine { BEAT } else { RENEWAL };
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
        let since_beat = self.sources_wall.and_then(|beat| wall.checked_sub(beat)).map(Duration::from_micros);
        let wall = since_beat.filter(|&since| since < SOUGHT_FOR).and(Some(wall));
        let nonce = as_leaf(nonce, is_routine);
        self.open.push(Drawn { nonce, number: self.drawn, at: now, wall });
        self.drawn += 1;
        Some(nonce)
    }

    /// The latest of the nonces that a head answers. It comes with whether it was late, and then another is due at once.
    pub fn answered(
        &mut self,
        head: &Head,
        nonces: &[Nonce],
        is_read: bool,
        now: Time,
    ) -> Option<(Drawn, bool)> {
        let drawn = self.open.extract_if(.., |drawn| nonces.contains(&drawn.nonce)).last()?;
        let took = now.since(drawn.at);
        // The first answer may have waited for the log to go on, which matters if the stream `is_read`.
        let last = self.took.or((is_read || drawn.number > 0).then_some(self.declared));
        let is_late = last.is_some_and(|last| took > 2 * last + LATE);
        if drawn.number + 1 == self.drawn {
            // To the start of a second, about a second later.
            let wait = match (head.clock, drawn.wall) {
                (None, _) => RENEWAL,
                (_, Some(wall)) => to_next_second(wall, MAX_SHIFT + Duration::from_micros(1)),
                (Some(reading), None) => {
                    to_next_second(reading.time.0, RENEWAL / 4).max(RENEWAL - 2 * MAX_SHIFT)
                }
            };
            self.next_tie = drawn.at + wait.min(RENEWAL + MAX_SHIFT);
            self.is_routine = !is_late && took < BEAT / 2 && self.rest.is_zero();
        }
        self.took = Some(took);
        self.rests_until = if is_late { now } else { drawn.at + self.rest };
        self.next_tie = if is_late { now } else { self.next_tie };
        Some((drawn, is_late))
    }

    /// The source has signed a heartbeat. Its serial is nearly always its wall clock.
    pub fn heard_source(&mut self, head: &Head) {
        self.sources_wall = Some(head.serial);
    }

    /// Something signed has come. If it shows that a tie is `urgent`, that is due at once.
    pub fn heard(&mut self, urgent: bool, now: Time) {
        self.sought_until = now + SOUGHT_FOR + self.rest;
        if urgent {
            (self.next_tie, self.rests_until, self.is_routine) = (now, now, false);
        }
    }

    /// A batch may need a tie until then.
    pub fn need_until(&mut self, until: Time) {
        self.needed_until = self.needed_until.max(until);
    }

    /// When a nonce is next due. However slow the answers are, that is once a second.
    pub fn deadline(&self) -> Option<Time> {
        let rests = self.next_tie > self.needed_until;
        let tie = if rests { self.next_tie.max(self.rests_until) } else { self.next_tie };
        Some(tie).filter(|&due| due < self.sought_until)
    }
}

/// From a clock's reading in microseconds to the start of the first second that is at least so far `ahead`.
fn to_next_second(reading: u64, ahead: Duration) -> Duration {
    let [period, ahead] = [RENEWAL, ahead].map(|span| span.as_micros() as u64);
    Duration::from_micros(ahead + (2 * period - ahead - reading % period) % period)
}
