//! The first host's record of when it heard from the others.

use std::{collections::BTreeMap, time::Duration};

use crate::records::{Micros, Outage, SECOND};

/// The real time without a ping that makes an outage. That is forty in a row, which no crowded network loses.
const SILENCE: Duration = Duration::from_secs(2);

/// A moment in real time, and by the run's clock.
pub type When = (Duration, Micros);

#[derive(Default)]
pub struct Roll {
    last_heard: BTreeMap<usize, When>,
    ended: Vec<Outage>,
}

impl Roll {
    pub fn hear(&mut self, host: usize, now: When) {
        if let Some((_, from)) = self.last_heard.insert(host, now).filter(|last| now.0 - last.0 > SILENCE) {
            self.ended.push(Outage { host, from, until: Some(now.1) });
        }
    }

    /// The outages of a run that went from `zero` to `end`. Hosts fall silent at its end, which is none.
    pub fn outages(&self, zero: Micros, end: Micros, now: Duration) -> Vec<Outage> {
        let silent = self.last_heard.iter().filter(|(_, last)| now - last.0 > SILENCE);
        let lasting = silent.map(|(&host, &(_, from))| Outage { host, from, until: None });
        let within = |it: &Outage| it.from < end - SECOND && it.until.is_none_or(|until| until > zero);
        let mut outages = Vec::from_iter(self.ended.iter().copied().chain(lasting).filter(within));
        outages.sort_by_key(|outage| outage.from);
        outages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silence_counts_by_real_time_and_only_within_the_run() {
        // The run goes from 2 to 10 s of a clock that is ten times slow.
        let mut roll = Roll::default();
        let silences = [0..0, 30..32, 40..60, 70..999, 3..15, 100..999];
        for real in 0..=100 {
            for (host, _) in
                silences.iter().enumerate().filter(|(_, it)| !(it.start + 1..it.end).contains(&real))
            {
                roll.hear(host, (Duration::from_secs(real), real as Micros * SECOND / 10));
            }
        }
        let outages = roll.outages(2 * SECOND, 10 * SECOND, Duration::from_secs(110));
        let (cut, lost) = (
            Outage { host: 2, from: 4 * SECOND, until: Some(6 * SECOND) },
            Outage { host: 3, from: 7 * SECOND, until: None },
        );
        assert_eq!(outages, [cut, lost]);
    }
}
