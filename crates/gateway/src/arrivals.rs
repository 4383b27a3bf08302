//! The order in which masters' commands came to one gateway, as far as it can tell.
//!
//! A command came between the last time that its socket was seen empty and its reading. That is a moment, unless the gateway stood
//! still. So a command is held until no socket can still have one that came much earlier. If two masters' commands for a station
//! may have been read out of order, all of that station's that are then held are refused: to carry out only the later one, such
//! as a disconnector's without its breaker's, would be worse.

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use crate::precedence::TOGETHER;

/// A socket that is not seen empty in so many looks holds up no other's commands. Its own are then refused, if they contest.
const MOST_LOOKS: u64 = 5;

/// A master's connection, or the socket at which new ones wait.
pub type Line = u64;

/// `C` stands for a command. Times are on [`rankcast_client::clock::now`].
pub struct Arrivals<C> {
    /// When each line was last seen empty.
    drained: HashMap<Line, Duration>,
    /// In the order of their reading.
    held: VecDeque<Held<C>>,
    stations: HashMap<u16, Station>,
    looks: u64,
}

struct Held<C> {
    command: C,
    station: u16,
    line: Line,
    read: Duration,
    last_look: u64,
}

#[derive(Default)]
struct Station {
    /// The last two lines that have commanded it, each with the reading of its last command. The later is first.
    latest: [Option<(Line, Duration)>; 2],
    /// The commands that were read by this time, and are still held, are refused.
    contested: Option<Duration>,
}

/// What becomes of a command.
#[derive(Debug, PartialEq)]
pub enum Verdict<C> {
    InOrder(C),
    Contested(C),
}

impl<C> Arrivals<C> {
    pub fn new() -> Self {
        Self { drained: HashMap::new(), held: VecDeque::new(), stations: HashMap::new(), looks: 0 }
    }

    /// All that came on this line before that time has been [read](Self::read).
    pub fn drain(&mut self, line: Line, drained: Duration) {
        self.drained.insert(line, drained);
    }

    pub fn close(&mut self, line: Line) {
        self.drained.remove(&line);
    }

    /// Each line has had the chance of a look. Time would not do, as it passes while the gateway stands still.
    pub fn look(&mut self) {
        self.looks += 1;
    }

    /// Takes a command that has been `read` just now.
    pub fn read(&mut self, line: Line, station: u16, command: C, read: Duration) {
        let (came, its) = (self.drained[&line], self.stations.entry(station).or_default());
        let rival = its.latest.into_iter().flatten().find(|&(other, _)| other != line);
        if rival.is_some_and(|(_, rivals_read)| came + TOGETHER < rivals_read) {
            its.contested = Some(read);
        }
        its.latest = [Some((line, read)), rival];
        self.held.push_back(Held { command, station, line, read, last_look: self.looks + MOST_LOOKS });
    }

    /// The next command whose place is settled.
    pub fn release(&mut self) -> Option<Verdict<C>> {
        let is_settled = |held: &mut Held<C>| {
            let has_no_earlier = |(&line, &drained)| line == held.line || held.read <= drained + TOGETHER;
            held.last_look <= self.looks || self.drained.iter().all(has_no_earlier)
        };
        let Held { command, station, read, .. } = self.held.pop_front_if(is_settled)?;
        Some(match self.stations[&station].contested >= Some(read) {
            true => Verdict::Contested(command),
            false => Verdict::InOrder(command),
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::connection::LOOK_EVERY;

    #[derive(Clone, Copy, Debug, PartialEq)]
    struct Sent {
        line: Line,
        station: u16,
        came: Duration,
    }

    /// Three masters command two stations. The gateway serves its sockets in a random order, and stands still at a `pauses`
    /// share of the steps. A `deaf` line is served only at the end.
    fn run(seed: u64, pauses: f64, deaf: Option<Line>) -> Vec<Verdict<Sent>> {
        let (mut random, mut now) = (ChaCha8Rng::seed_from_u64(seed), Duration::ZERO);
        let (mut arrivals, mut unread, mut verdicts, mut count) =
            (Arrivals::new(), [const { Vec::new() }; 3], vec![], 0);
        (0..3).for_each(|line| arrivals.drain(line, now));
        for round in 0..200 {
            let first = random.random_range(0..3);
            for line in (first..first + 3).map(|line| line % 3) {
                for _ in 0..if random.random_bool(pauses) { 50 } else { 1 } {
                    now += LOOK_EVERY / 3;
                    if round < 190 && random.random_bool(0.05) {
                        let sent = Sent {
                            line: random.random_range(0..3),
                            station: random.random_range(0..2),
                            came: now,
                        };
                        unread[sent.line as usize].push(sent);
                        count += 1;
                    }
                }
                if deaf != Some(line) || round >= 190 {
                    unread[line as usize]
                        .drain(..)
                        .for_each(|sent| arrivals.read(line, sent.station, sent, now));
                    arrivals.drain(line, now);
                }
                verdicts.extend(std::iter::from_fn(|| arrivals.release()));
            }
            arrivals.look();
        }
        assert_eq!(verdicts.len(), count);
        verdicts
    }

    fn in_order(verdict: &Verdict<Sent>) -> Option<Sent> {
        if let Verdict::InOrder(sent) = verdict { Some(*sent) } else { None }
    }

    #[test]
    fn no_pause_lets_a_command_pass_an_earlier_one_for_its_station() {
        for (seed, deaf) in (0..300).flat_map(|seed| [(seed, None), (seed, Some(0))]) {
            let verdicts = run(seed, 0.03, deaf);
            for (at, first) in verdicts.iter().enumerate().filter_map(|(at, it)| Some((at, in_order(it)?))) {
                for later in &verdicts[at + 1..] {
                    let (Verdict::InOrder(sent) | Verdict::Contested(sent)) = later;
                    let slack = if sent.line == first.line { Duration::ZERO } else { TOGETHER };
                    let is_passed = sent.station == first.station && sent.came + slack < first.came;
                    // Only the commands of a master that cannot be read are passed, and those are refused.
                    assert!(
                        !is_passed || (deaf == Some(sent.line) && in_order(later).is_none()),
                        "seed {seed}"
                    );
                }
            }
        }
    }

    #[test]
    fn without_a_pause_nothing_is_refused_even_beside_a_master_that_cannot_be_read() {
        for (seed, deaf) in (0..100).flat_map(|seed| [(seed, None), (seed, Some(0))]) {
            for verdict in run(seed, 0.0, deaf) {
                let Verdict::Contested(sent) = verdict else { continue };
                // Once that master is read at last, its commands contest those that are held just then.
                let is_held_then = deaf.is_some() && sent.came > LOOK_EVERY * (190 - 1 - MOST_LOOKS as u32);
                assert!(deaf == Some(sent.line) || is_held_then, "seed {seed}");
            }
        }
    }

    #[test]
    fn a_pause_costs_a_station_with_one_master_nothing_and_no_command_waits_without_one() {
        let (mut arrivals, late) = (Arrivals::new(), Duration::from_secs(1));
        (0..2).for_each(|line| arrivals.drain(line, Duration::ZERO));
        arrivals.read(0, 17, 'a', LOOK_EVERY);
        assert_eq!(arrivals.release(), Some(Verdict::InOrder('a')));
        arrivals.read(0, 17, 'b', late);
        assert_eq!(arrivals.release(), None);
        arrivals.read(1, 18, 'c', late);
        (0..2).for_each(|line| arrivals.drain(line, late));
        assert_eq!([arrivals.release(), arrivals.release()], ['b', 'c'].map(|it| Some(Verdict::InOrder(it))));
    }
}
