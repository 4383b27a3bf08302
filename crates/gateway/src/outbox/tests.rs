use std::ops::Range;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const STEP: Duration = Duration::from_millis(10);
const VALID_FOR: Duration = Duration::from_secs(3);
const RATE: u32 = 100;

/// Its kind, and its command's number.
type Request = (Kind, usize);

/// A gateway and its source. A command is known by its number, and gets its ticket as soon as its prepare is in the log.
struct Rig {
    random: ChaCha8Rng,
    now: Duration,
    outbox: Outbox<Request>,
    /// When each command turns stale.
    commands: Vec<Duration>,
    /// Each publisher's queue at the source, and the batches that it may yet have numbered.
    queues: BTreeMap<u64, (VecDeque<(Offer, Request)>, f64)>,
    /// The commits, as they were pushed and as they were logged.
    committed: Vec<usize>,
    logged: Vec<(usize, Duration)>,
    /// The commands that ended as certainly not given, and how many have ended at all.
    refused: Vec<usize>,
    ended: usize,
    /// The source refuses batches for these commands, and ends the publisher.
    is_barred: fn(usize) -> bool,
}

impl Rig {
    fn new(seed: u64) -> Self {
        let (now, commands, queues, committed, logged, refused, ended) = Default::default();
        let (random, mut outbox) = (ChaCha8Rng::seed_from_u64(seed), Outbox::new(VALID_FOR));
        outbox.rate = RATE;
        Self {
            random,
            now,
            outbox,
            commands,
            queues,
            committed,
            logged,
            refused,
            ended,
            is_barred: |_| false,
        }
    }

    fn command(&mut self) {
        self.outbox.push(Kind::Prepare, (Kind::Prepare, self.commands.len()), self.now + VALID_FOR);
        self.commands.push(self.now + VALID_FOR);
    }

    /// Runs with so many `commands` a second, while the source gives each publisher a `share` of batches a second, and
    /// `fails` it so many times a second. Returns the commands of that time.
    fn run(&mut self, seconds: u32, commands: f64, share: f64, fails: f64) -> Range<usize> {
        let (first, until) = (self.commands.len(), self.now + Duration::from_secs(seconds.into()));
        while self.now < until {
            self.now += STEP;
            if self.random.random_bool(commands * STEP.as_secs_f64()) {
                self.command();
            }
            self.serve(share * STEP.as_secs_f64(), fails * STEP.as_secs_f64());
            self.outbox.expire(self.now);
            for ((kind, command), outcome) in std::mem::take(&mut self.outbox.ended) {
                if kind == Kind::Prepare && outcome.is_ok() {
                    self.outbox.push(Kind::Commit, (Kind::Commit, command), self.commands[command]);
                    self.committed.push(command);
                } else {
                    self.refused.extend(outcome.is_err_and(|it| !it.is_in_doubt).then_some(command));
                    self.ended += 1;
                }
            }
            while let Some((offer, &request)) = self.outbox.offer(self.now, |_| None) {
                self.queues.entry(offer.publisher).or_default().0.push_back((offer, request));
            }
        }
        first..self.commands.len()
    }

    fn serve(&mut self, share: f64, fails: f64) {
        for (queue, room) in self.queues.values_mut() {
            *room = (*room + share).min(share + 1.0);
            let mut has_failed = self.random.random_bool(fails);
            // A publisher that has failed may not know of its first few batches, and some of those are in the log.
            let mut unknown = if has_failed { self.random.random_range(0..4) } else { 0 };
            let mut unseen = self.random.random_range(0..=unknown);
            while (has_failed || *room >= 1.0)
                && let Some((offer, (kind, command))) = queue.pop_front()
            {
                has_failed |= (self.is_barred)(command);
                if kind == Kind::Commit && (!has_failed || unseen > 0) {
                    self.logged.push((command, self.now));
                }
                let failure = has_failed.then(|| Failure { why: String::new(), is_in_doubt: unknown > 0 });
                *room -= f64::from(!has_failed);
                self.outbox.settle(offer, failure.map_or(Ok(0), Err), self.now);
                (unknown, unseen) = (u32::saturating_sub(unknown, 1), u32::saturating_sub(unseen, 1));
            }
        }
    }

    /// The commands that an RTU is given, in order.
    fn given(&self) -> Vec<usize> {
        let mut spent = BTreeSet::new();
        let is_given =
            |&&(command, time): &&(usize, Duration)| spent.insert(command) && time < self.commands[command];
        self.logged.iter().filter(is_given).map(|&(command, _)| command).collect()
    }

    fn given_of(&self, commands: &Range<usize>) -> usize {
        self.given().into_iter().filter(|it| commands.contains(it)).count()
    }
}

#[test]
fn whatever_the_source_does_commits_keep_their_order_and_no_refusal_is_untrue() {
    for seed in 0..300 {
        let mut rig = Rig::new(seed);
        for _ in 0..12 {
            let [commands, share, fails] = [[0.0, 5.0, 60.0], [0.0, 3.0, 120.0], [0.0, 0.0, 2.0]]
                .map(|it| it[rig.random.random_range(0..3)]);
            let seconds = rig.random.random_range(1..6);
            rig.run(seconds, commands, share, fails);
        }
        rig.run(20, 0.0, 120.0, 0.0);
        let (given, mut committed) = (rig.given(), rig.committed.iter());
        assert!(given.iter().all(|it| committed.any(|other| other == it)), "seed {seed}");
        assert!(rig.logged.iter().all(|(it, _)| !rig.refused.contains(it)), "seed {seed}");
        assert_eq!((rig.ended, rig.outbox.entries.len()), (rig.commands.len(), 0), "seed {seed}");
        let afterwards = rig.run(5, 20.0, 120.0, 0.0);
        rig.run(1, 0.0, 120.0, 0.0);
        assert_eq!(rig.given_of(&afterwards), afterwards.len(), "seed {seed}");
    }
}

#[test]
fn a_batch_that_the_source_refuses_costs_no_other_command() {
    let mut rig = Rig { is_barred: |command| command % 3 == 0, ..Rig::new(0) };
    let commands = rig.run(10, 20.0, 120.0, 0.0);
    rig.run(1, 0.0, 120.0, 0.0);
    assert_eq!(rig.given(), Vec::from_iter(commands.filter(|it| it % 3 != 0)));
}

#[test]
fn a_crowded_stream_carries_what_the_gateways_share_has_room_for() {
    for (seed, share) in (0..20).flat_map(|seed| [2.0, 5.0, 30.0].map(|share| (seed, share))) {
        let mut rig = Rig::new(seed);
        (0..200).for_each(|_| rig.command());
        rig.run(4, 40.0, share, 0.0);
        let commands = rig.run(40, 40.0, share, 0.0);
        rig.run(3, 0.0, share, 0.0);
        // A command takes two batches here.
        let given = rig.given_of(&commands);
        assert!(given as f64 >= 0.8 * 40.0 * share / 2.0, "{given} at {share} with seed {seed}");
        // Once it has the whole rate, a gateway that is offered too much no longer blames others.
        rig.run(11, 90.0, 120.0, 0.0);
        assert!(!rig.outbox.is_crowded(rig.now));
    }
}

#[test]
fn a_stall_costs_only_the_commands_that_turn_stale_in_it() {
    for (seed, seconds) in (0..20).flat_map(|seed| [(seed, 2), (seed, 5)]) {
        let mut rig = Rig::new(seed);
        rig.run(2, 10.0, 120.0, 0.0);
        rig.run(seconds - 2, 10.0, 0.0, 0.0);
        let commands = rig.run(2, 10.0, 0.0, 0.0).start..rig.run(2, 10.0, 2400.0, 0.0).end;
        rig.run(1, 0.0, 2400.0, 0.0);
        assert_eq!(rig.given_of(&commands), commands.len(), "seed {seed}");
    }
}
