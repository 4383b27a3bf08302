//! How a receiver's subscriptions share its store. Equal shares would leave a quick reader, beside many slow ones, too
//! little on its way to outrun the stream.

use std::{collections::BTreeMap, time::Duration};

use rankcast_wire::{Seq, Time};

/// How long a client must have kept batches waiting, in all, to be judged by what it took.
const SPELL: Duration = Duration::from_secs(1);

/// How fast a client reads. Only time without credit counts, so neither an outage nor an idle stream makes it look slow.
#[derive(Default)]
pub(super) struct Pace {
    /// The batches that it took in the last spell, and in this one.
    last: Option<u64>,
    taken: u64,
    waited: Duration,
    waits_since: Option<Time>,
}

impl Pace {
    pub fn took(&mut self) {
        self.taken += 1;
    }

    /// Takes whether it has no credit from `now` on.
    pub fn note(&mut self, waits: bool, now: Time) {
        let since = std::mem::replace(&mut self.waits_since, waits.then_some(now));
        self.waited += since.map_or(Duration::ZERO, |since| now.since(since));
        if self.waited >= SPELL {
            (self.last, self.taken, self.waited) = (Some(self.taken), 0, Duration::ZERO);
        }
    }

    /// The batches that it can read in so long, once that is known.
    pub fn batches_in(&self, time: Duration) -> Option<u64> {
        Some((self.last?.max(self.taken) as f64 * time.div_duration_f64(SPELL)) as u64)
    }
}

/// Divides `room` among positions, by what each needs. None gets less than an equal share unless it needs less.
pub(super) fn divide(room: u64, mut needs: BTreeMap<Seq, u64>) -> BTreeMap<Seq, u64> {
    let (count, mut left) = (needs.len() as u64, room);
    let mut shares = Vec::from_iter(needs.values_mut());
    shares.sort_unstable();
    for (share, others) in shares.iter_mut().zip((1..=count).rev()) {
        **share = (left / others).min(**share);
        left -= **share;
    }
    shares.into_iter().for_each(|share| *share += left / count);
    needs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn needs_are_met_first_and_the_rest_goes_equally() {
        let shares = |room| Vec::from_iter(divide(room, [(1, 10), (2, 100), (3, 100)].into()).into_values());
        assert_eq!([shares(24), shares(110), shares(240)], [[8, 8, 8], [10, 50, 50], [20, 110, 110]]);
    }
}
