//! A seeded adversary for charters and orders. It aims its faults at the moments just after a claim, an opening or a
//! joint charter, and stays within the fault model of `docs/log.md`. [`judge`] holds the promises.
//!
//! `LOG_SEEDS=1000..11000` picks other seeds for `no_promise_breaks_0` or `no_promise_breaks_with_failover_0`,
//! and `LOG_TRACE=1` prints each step.

mod faults;
mod judge;

use std::{collections::BTreeMap, time::Duration};

use rand::{RngExt, seq::IndexedRandom};
use rankcast_topology::{Failover, Format, Keeping};
use rankcast_wire::{Time, charter::Vote, disk::MemoryDisk};

use self::{
    faults::{DESTRUCTIVE, FAULTS, Fault, GENTLE, OF_DISKS_AND_SPARES, OF_DUE_BATCHES},
    judge::Judge,
};
use crate::{
    chaos::run_seeds,
    checker::check_converged,
    publisher::Load,
    restoring::split,
    world::{DISK_DELAY_US, KEEPER, SOURCE, STANDBY, STREAM, TWIN, World, ms},
};

/// From when a quorum and the sources are in touch to when batches are acknowledged again. It allows for a rival's
/// silence to be noticed, for one claim that was spoilt, and for a publisher's round of the sources.
const RECOVERY: Duration = Duration::from_secs(5);

/// What a keeper has lost since it was last seated.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    Disk,
    /// Its disk or memory has gone back, and nothing on it shows that.
    Unseen,
}

struct Nemesis {
    world: World,
    load: Load,
    judge: Judge,
    /// The faults that this run draws from. Runs with few reach deeper into each.
    faults: Vec<Fault>,
    backups: Vec<(usize, MemoryDisk)>,
    losses: BTreeMap<usize, Loss>,
    /// One side of the last rift.
    side: Vec<usize>,
}

fn vote(world: &World, host: usize) -> Option<Vote> {
    world.keeper(host)?.ballot()?.0
}

/// The hosts that may keep the log.
fn members(world: &World) -> Vec<usize> {
    let is_member =
        |&host: &usize| world.mesh.keepers_and_spares(STREAM).any(|it| it == world.hosts[host].node);
    (KEEPER..world.hosts.len()).filter(is_member).collect()
}

fn keeper_count(seed: u64) -> usize {
    if seed % 4 == 3 { 5 } else { 3 }
}

impl Nemesis {
    fn new(seed: u64, failover: Failover) -> Self {
        Self::of(World::new(seed, keeper_count(seed)), failover)
    }

    fn of(mut world: World, failover: Failover) -> Self {
        if failover == Failover::Auto {
            world.amend(|topology| topology.extensions.failover = failover);
        }
        let share = world.rng.random_range(0.2..0.9);
        let faults =
            FAULTS.iter().filter(|_| world.rng.random_bool(share)).chain(&[Fault::Rift, Fault::Restart]);
        let faults = faults.copied().collect();
        let mut load = Load::new();
        load.run(400, &mut world);
        Self {
            world,
            load,
            judge: Judge::default(),
            faults,
            backups: Vec::new(),
            losses: BTreeMap::new(),
            side: Vec::new(),
        }
    }

    fn any<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.world.rng).unwrap()
    }

    fn trace(&self, what: impl std::fmt::Debug) {
        if std::env::var_os("LOG_TRACE").is_none() {
            return;
        }
        println!("{} ms: {what:?}", self.world.now.0 / 1000);
        for host in 0..self.world.hosts.len() {
            if let Some(epoch) = self.world.writer(host).and_then(|writer| writer.epoch()) {
                println!("    {host} writes in {epoch:x}, at {:x}", self.world.extent(host).unwrap().next);
            } else if let Some(Vote { run, tip: (epoch, index), charter }) = vote(&self.world, host) {
                let seat = |(node, run): (&_, &rankcast_wire::charter::Run)| {
                    let host = self.world.hosts.iter().position(|host| host.node == *node).unwrap();
                    format!("{host}:{}.{}", run.disk % 100, run.id % 100)
                };
                let lists = charter.iter().flat_map(|charter| charter.lists());
                let lists =
                    Vec::from_iter(lists.map(|seats| Vec::from_iter(seats.runs.iter().map(seat)).join(" ")));
                println!(
                    "    {host}:{}.{} holds {epoch:x}/{index} under {lists:?}",
                    run.disk % 100,
                    run.id % 100
                );
            }
        }
    }

    /// Runs for a short while, in which the publishers take turns to make 20 requests a second.
    fn advance(&mut self, span: Duration) {
        let turn = |now: Time| now.0 / 50_000;
        let before = turn(self.world.now);
        self.world.run(span);
        if turn(self.world.now) > before {
            for (place, publisher) in self.load.0.iter_mut().enumerate() {
                publisher.step((before as usize % 3 == place).into(), &mut self.world);
            }
        }
    }

    fn wait(&mut self, millis: u64) {
        (0..millis.div_ceil(10)).for_each(|_| self.advance(ms(10)));
    }

    /// Runs until `is_over`, or for `limit`. Returns whether it was over.
    fn run_until(&mut self, limit: Duration, mut is_over: impl FnMut(&Self) -> bool) -> bool {
        let end = self.world.now + limit;
        while self.world.now < end && !is_over(self) {
            self.advance(ms(1));
        }
        self.world.now < end
    }

    /// Waits for a random time, or until some keeper's log has a new opening or charter.
    fn take_aim(&mut self) {
        if self.world.rng.random_bool(0.5) {
            let span = self.any(&[0, 0, 20, 100, 600, 1500, 3500]);
            self.wait(span);
        } else {
            let charters = |world: &World| {
                Vec::from_iter(
                    (KEEPER..world.hosts.len())
                        .map(|host| vote(world, host).map(|it| (it.tip.0, it.charter))),
                )
            };
            let before = charters(&self.world);
            let is_news = |this: &Self| {
                charters(&this.world)
                    .iter()
                    .zip(&before)
                    .any(|(now, was)| now.is_some() && was.is_some() && now != was)
            };
            let limit = self.any(&[100, 400, 400, 3500]);
            self.run_until(ms(limit), is_news);
        }
        self.load.0[0].step(2, &mut self.world);
        let moment = self.world.rng.random_range(0..4000);
        self.world.run(Duration::from_micros(moment));
    }

    fn step(&mut self, faults: &[Fault]) {
        let fault = self.any(faults);
        self.inflict(fault);
        self.take_aim();
        self.judge.look(&mut self.world);
        self.note_reseating();
    }

    fn steps(&mut self, count: u64) {
        for _ in 0..count {
            // Most faults find little to break in a log that has halted.
            if self.world.rng.random_bool(0.1) {
                self.recover();
            }
            let mends = self.world.rng.random_bool(0.3);
            self.step(&if mends {
                vec![Fault::Reconnect, Fault::Start, Fault::StartAll]
            } else {
                self.faults.clone()
            });
        }
    }

    /// A keeper has made up for its loss once every seat holds a settled charter that seats its present run.
    /// One that was deleted no longer matters once no keeper's charter names it.
    fn note_reseating(&mut self) {
        let (world, members) = (&self.world, members(&self.world));
        self.losses.retain(|&host, _| {
            if !members.contains(&host) {
                let is_rid = |vote: Vote| vote.charter.is_some_and(|it| !it.names(world.hosts[host].node));
                return world.keeper(host).is_some()
                    || !members.iter().all(|&it| vote(world, it).is_some_and(is_rid));
            }
            let Some(Vote { run, charter: Some(charter), .. }) = vote(world, host) else { return true };
            let mut seats = (KEEPER..world.hosts.len()).filter(|&seat| charter.names(world.hosts[seat].node));
            let is_settled = charter.leaving.is_none()
                && seats
                    .all(|seat| vote(world, seat).is_some_and(|it| it.charter.as_ref() == Some(&charter)));
            !(is_settled && charter.seats.holds(world.hosts[host].node, run))
        });
    }

    /// Starts every process but the twin.
    fn start_all(&mut self) {
        self.world.kill(TWIN);
        for host in [SOURCE, STANDBY].into_iter().chain(members(&self.world)) {
            let this = &mut self.world.hosts[host];
            (this.disk.failing_syncs, this.disk.capacity, this.disk_delay) = (None, None, DISK_DELAY_US);
            self.world.start(host);
        }
    }

    fn reconnect(&mut self) {
        (self.world.loss, self.world.cut) = Default::default();
    }

    /// Runs until no pause or stall is left, and every host has the newest topology.
    fn outlast_stalls(&mut self) {
        (0..KEEPER).chain(members(&self.world)).for_each(|host| self.world.spread_mesh(host));
        let paused = self.world.hosts.iter().map(|host| host.paused_until);
        let busy = self
            .world
            .hosts
            .iter()
            .map(|host| host.disk_free)
            .filter(|&free| free > self.world.now + ms(100));
        let until = paused.chain(busy).chain(self.world.clear.values().copied()).max().unwrap();
        self.wait(until.since(self.world.now).as_millis() as u64 + 220);
    }

    fn expect_a_writer(&mut self, whom: &str) {
        self.expect_a_writer_unless(whom, |_| false);
    }

    /// Returns whether there was one, as there must be unless the expectation `is_moot` first.
    fn expect_a_writer_unless(&mut self, whom: &str, is_moot: impl Fn(&World) -> bool) -> bool {
        self.trace(format_args!("expects a writer with {whom}"));
        let since = self.world.now;
        let commits =
            |this: &Self| this.world.checker.released.last_key_value().is_some_and(|(_, &at)| at > since);
        let recovers = self.run_until(6 * RECOVERY, |this| commits(this) || is_moot(&this.world));
        let (took, alarms) =
            (self.world.now.since(since), Vec::from_iter(self.world.alarms.iter().rev().take(5)));
        self.trace(format_args!("recovery takes {took:?}"));
        assert!(recovers, "nothing is committed with {whom}: {alarms:#?}");
        assert!(took < RECOVERY, "recovery takes {took:?} with {whom}");
        commits(self)
    }

    /// Mends everything. Where the rules say that the log cannot go on, and only there, it gives an order.
    fn recover(&mut self) {
        self.reconnect();
        self.start_all();
        self.outlast_stalls();
        self.wait(200);
        // A keeper that finds its clock behind only now takes a new run, which voids an order.
        for _ in 0..2 {
            if judge::can_go_on(&self.world) {
                break;
            }
            self.order(&Vec::from_iter(0..self.world.hosts.len()));
            self.outlast_stalls();
        }
        self.expect_a_writer("everybody");
        self.wait(500);
        self.note_reseating();
    }

    /// Leaves the sources with a bare quorum of seated runs, if there is one.
    fn recover_with_a_bare_quorum(&mut self) {
        self.world.kill(TWIN);
        [SOURCE, STANDBY].into_iter().for_each(|host| self.world.start(host));
        self.world.loss = 0.0;
        split(&mut self.world, &[SOURCE, STANDBY]);
        self.outlast_stalls();
        // Until a writer has missed them all, it may yet unseat one that is chosen here.
        self.wait(1000);
        if let Some(quorum) = judge::bare_quorum(&mut self.world) {
            split(&mut self.world, &[&quorum[..], &[SOURCE, STANDBY]].concat());
            let tip = judge::best_tip(&self.world);
            let is_moot = |world: &World| judge::is_cut_back_to_a_change(world, tip, &quorum);
            if !self.expect_a_writer_unless(&format!("keepers {quorum:?}"), is_moot) {
                self.recover_with_a_bare_quorum();
            }
        }
    }

    /// Puts a source or a keeper back to its memory and disk in `snapshot`, with faults before and after. Those restart
    /// nobody, as a restore that no running node can notice is beyond the fault model.
    fn restore(&mut self, snapshot: World) {
        let host = self.any(&[&[SOURCE, STANDBY], &members(&self.world)[..]].concat());
        if host >= KEEPER && !self.losses.is_empty() {
            return;
        }
        if host < KEEPER {
            self.judge.excuse_held(host, &self.world);
        }
        (0..self.any(&[1, 2, 3])).for_each(|_| self.step(GENTLE));
        self.trace(format_args!("restores {host}"));
        // No machine is restored within a round trip.
        self.world.kill(host);
        self.world.run(ms(20));
        self.world.hosts[host].disk = snapshot.hosts[host].disk.clone();
        self.world.restore(host, snapshot, true);
        if host < KEEPER {
            self.world.checker.may_repeat = true;
        } else {
            self.losses.insert(host, Loss::Unseen);
        }
        let losses = self.losses.clone();
        (0..self.any(&[0, 1, 3])).for_each(|_| self.step(GENTLE));
        self.reconnect();
        self.outlast_stalls();
        self.losses = losses;
    }

    /// Demands one lasting writer, an end to every request, and identical keepers.
    fn converge(&mut self) {
        self.recover();
        // Keepers need some time to save new signatures for the batches under a revoked key.
        self.wait(if self.world.mesh.additions.past.revoked.is_empty() { 4000 } else { 12_000 });
        let epochs = |world: &World| {
            Vec::from_iter((0..KEEPER).filter_map(|host| Some((host, world.writer(host)?.epoch()?))))
        };
        let before = epochs(&self.world);
        self.load.finish(&mut self.world);
        self.trace("converges");
        assert!(before.len() == 1 && before == epochs(&self.world), "no lasting writer: {before:?}");
        check_converged(&mut self.world, before[0].0);
        self.judge.conclude(&self.world, &self.load, before[0].0);
    }
}

fn run(seed: u64, failover: Failover) {
    let begin = || {
        let mut nemesis = Nemesis::new(seed, failover);
        nemesis.steps(10);
        nemesis
    };
    let mut nemesis = begin();
    if seed.is_multiple_of(3) {
        let mut snapshot = begin();
        snapshot.recover();
        nemesis.recover();
        nemesis.restore(snapshot.world);
    }
    nemesis.steps(20);
    nemesis.recover_with_a_bare_quorum();
    nemesis.converge();
}

fn run_with_due_batches(seed: u64) {
    run_keeping(seed, false);
}

/// A run whose batches are kept beyond the retention time. With an odd seed no disk is lost, and then no batch may be.
/// If it `revokes` keys, each keeper must end up serving their batches with no writer.
fn run_keeping(seed: u64, revokes: bool) {
    let mut nemesis = Nemesis::new(seed, Failover::Auto);
    let keeping = Keeping { seconds: Some(3600), ..Keeping::default() };
    nemesis.world.amend(|topology| _ = topology.extensions.keeping.insert(STREAM, keeping));
    nemesis.wait(300);
    nemesis.world.hosts.iter_mut().for_each(|host| host.mesh = nemesis.world.mesh.clone());
    let keeps_disks = seed % 2 == 1;
    nemesis.faults.retain(|fault| *fault != Fault::Revoke && !(keeps_disks && DESTRUCTIVE.contains(fault)));
    nemesis.faults.extend(OF_DUE_BATCHES.iter().chain(if revokes { &[Fault::Revoke; 3][..] } else { &[] }));
    nemesis.steps(25);
    nemesis.recover();
    nemesis.wait(8000);
    nemesis.converge();
    for keeper in nemesis.world.keepers().into_iter().filter_map(|host| nemesis.world.keeper(host)) {
        let gone = (keeper.extent().unwrap().oldest, keeper.lost());
        assert!(!keeps_disks || gone == (1, Vec::new()), "due batches are gone: {gone:?}");
    }
}

#[test]
fn no_promise_breaks_with_due_batches_0() {
    run_seeds("0..15", run_with_due_batches);
}

#[test]
fn no_promise_breaks_with_due_batches_1() {
    run_seeds("15..30", run_with_due_batches);
}

#[test]
fn no_promise_breaks_with_due_batches_under_revoked_keys() {
    run_seeds("30..40", |seed| run_keeping(seed, true));
}

/// A keeper has jumped to a peer's base, and the disks of both that hold the batches before it are due to be emptied.
#[test]
fn no_promise_breaks_if_disks_are_emptied_only_after_copying() {
    run_seeds("7100104..7100105", run_with_due_batches);
}

/// A run with slow and full disks and orders that name spares, at format 6 or 7.
fn run_with_bad_disks(seed: u64) {
    let format = if seed.is_multiple_of(3) { Format::Six } else { Format::Seven };
    let mut nemesis = Nemesis::of(World::at_format(seed, keeper_count(seed), format), Failover::Auto);
    nemesis.faults.extend(OF_DISKS_AND_SPARES);
    nemesis.steps(25);
    nemesis.converge();
}

#[test]
fn no_promise_breaks_with_bad_disks_and_orders_for_spares() {
    run_seeds("0..20", run_with_bad_disks);
}

/// Several tests, so that they run side by side.
macro_rules! sweeps {
    ($($name:ident $seeds:literal $failover:ident)*) => {$(
        #[test]
        fn $name() {
            run_seeds($seeds, |seed| run(seed, Failover::$failover));
        }
    )*};
}

sweeps! {
    no_promise_breaks_0 "0..30" Manual
    no_promise_breaks_1 "30..60" Manual
    no_promise_breaks_2 "60..90" Manual
    no_promise_breaks_3 "90..120" Manual
    no_promise_breaks_4 "120..150" Manual
    no_promise_breaks_5 "150..180" Manual
    no_promise_breaks_6 "180..210" Manual
    no_promise_breaks_with_failover_0 "210..240" Auto
    no_promise_breaks_with_failover_1 "240..270" Auto
    no_promise_breaks_with_failover_2 "270..300" Auto
    no_promise_breaks_if_an_order_names_only_empty_keepers "720145..720146" Auto
}
