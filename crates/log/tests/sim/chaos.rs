//! Seeded runs of random faults. Each ends by healing everything and demanding convergence.
//!
//! `LOG_SEEDS=100..5000` picks other seeds than the usual ones.

use rand::{RngExt, seq::IndexedRandom};
use rankcast_log::{Keeper, Writer};
use rankcast_wire::{Time, api::Request, disk::MemoryDisk};

use crate::{
    checker::{Survivor, check_converged},
    keeping::{counts, flows},
    publisher::Load,
    restoring::{restore_keeper, split},
    world::{KEEPER, RETENTION, SOURCE, STANDBY, TWIN, World, ms},
};

struct Chaos {
    world: World,
    load: Load,
    /// Earlier contents of keepers' disks.
    snapshots: Vec<(usize, MemoryDisk)>,
    /// The one keeper whose disk may be bad, and whether it is mended once the keeper counts.
    bad_disk: Option<(usize, bool)>,
    /// Which kinds of fault this run uses. Runs with few kinds reach deeper into each.
    kinds: Vec<u32>,
    replaced: bool,
    /// The first keepers, until each has counted.
    unmerged: Vec<usize>,
    /// The keepers that never come back.
    dead: Vec<usize>,
}

impl Chaos {
    fn any(&mut self, hosts: &[usize]) -> usize {
        *hosts.choose(&mut self.world.rng).unwrap()
    }

    fn any_keeper(&mut self) -> usize {
        self.any(&self.world.keepers())
    }

    fn any_host(&mut self) -> usize {
        self.any(&[&[SOURCE, SOURCE, TWIN, STANDBY], &self.world.keepers()[..]].concat())
    }

    fn later(&mut self, millis: u64) -> Time {
        self.world.now + ms(self.world.rng.random_range(0..millis))
    }

    fn fault(&mut self) {
        let (host, other, keeper) = (self.any_host(), self.any_host(), self.any_keeper());
        match *self.kinds.choose(&mut self.world.rng).unwrap() {
            0 => self.world.kill(host),
            1 => self.world.cut_power(host),
            2 => {
                self.world.cut_power(host);
                self.world.start(host);
            }
            3 => self.world.hosts[host].paused_until = self.later(2000),
            4 => self.world.cut.extend([(host, other), (other, host)]),
            5 => drop(self.world.cut.insert((host, other))),
            6 => {
                let until = self.later(2000);
                self.world.clear.entry((host, other)).and_modify(|clear| *clear = until.max(*clear));
            }
            7 => self.world.loss = self.world.rng.random_range(0.0..0.2),
            8 => self.world.hosts[keeper].disk_delay = self.world.rng.random_range(1000..80_000),
            9 => drop(self.world.ask(host % KEEPER, |ticket| Request::Takeover { ticket })),
            10 => self.world.start(TWIN),
            11 => (0..self.world.hosts.len()).for_each(|host| self.world.cut_power(host)),
            12 => self.split(),
            // Any number of disks may fail so, since they keep what they have synced.
            18 => self.world.hosts[keeper].disk.failing_syncs = Some(self.world.rng.random()),
            19 => {
                for host in self.world.keepers() {
                    self.world.hosts[host].disk.failing_syncs = Some(self.world.rng.random());
                }
                let span = self.world.rng.random_range(0..5000);
                self.load.run(span, &mut self.world);
            }
            20 => {
                for host in self.world.keepers() {
                    let disk = &mut self.world.hosts[host].disk;
                    disk.capacity = Some(disk.used() + self.world.rng.random_range(0..20_000));
                }
                self.load.run(500, &mut self.world);
                self.world.cut_power(host);
                self.world.start(host);
                let span = self.world.rng.random_range(0..9000);
                self.load.run(span, &mut self.world);
            }
            kind if self.bad_disk.is_none() => self.disk_fault(kind, keeper),
            _ => {}
        }
    }

    /// Replaces all cuts by one between two random sides.
    fn split(&mut self) {
        let (sides, hosts) = (self.world.rng.random::<u16>(), self.world.hosts.len());
        let pairs = (0..hosts).flat_map(|a| (0..hosts).map(move |b| (a, b)));
        self.world.cut = pairs.filter(|(a, b)| (sides >> a ^ sides >> b) & 1 == 1).collect();
    }

    fn disk_fault(&mut self, kind: u32, keeper: usize) {
        let world = &mut self.world;
        // A keeper that has never merged has an empty disk too, which would make two.
        if self.unmerged.iter().any(|&host| host != keeper) {
            return;
        }
        self.bad_disk = Some((keeper, true));
        match kind {
            13 => world.wipe(keeper),
            14 => {
                let old: Vec<_> = self.snapshots.iter().filter(|(host, _)| *host == keeper).collect();
                world.wipe(keeper);
                world.hosts[keeper].disk =
                    old.choose(&mut world.rng).map(|old| old.1.clone()).unwrap_or_default();
                world.cut_power(keeper);
            }
            15 => {
                (0..3).for_each(|_| world.hosts[keeper].disk.damage(world.rng.random()));
                self.bad_disk = Some((keeper, false));
            }
            16 => {
                let disk = &mut world.hosts[keeper].disk;
                disk.capacity = Some(disk.used() + world.rng.random_range(0..20_000));
                self.bad_disk = Some((keeper, false));
            }
            _ if self.replaced => self.bad_disk = None,
            _ => {
                let spare = world.hosts.len() - 1;
                let (old, new) = (world.hosts[keeper].node, world.hosts[spare].node);
                world.order(|stream| {
                    stream.keepers.iter_mut().filter(|id| **id == old).for_each(|id| *id = new)
                });
                world.hosts[spare].mesh = world.mesh.clone();
                (self.bad_disk, self.replaced) = (Some((spare, true)), true);
            }
        }
        if let Some((host, _)) = self.bad_disk {
            world.start(host);
        }
    }

    fn heal(&mut self) {
        let world = &mut self.world;
        world.cut.clear();
        world.loss = 0.0;
        for host in
            [SOURCE, STANDBY].into_iter().chain(world.keepers()).filter(|host| !self.dead.contains(host))
        {
            (world.hosts[host].disk.capacity, world.hosts[host].disk_delay) = (None, 1000);
            world.hosts[host].disk.failing_syncs = None;
            world.start(host);
        }
    }

    /// Checks that the latest batch would outlive its source, a power cut and one more disk.
    fn check_durable(&mut self) {
        let Some((&seq, &at)) = self.world.checker.released.last_key_value() else { return };
        if self.world.now.since(at) < RETENTION {
            let hosts = KEEPER..self.world.hosts.len();
            let copies = hosts.filter(|&host| Survivor::of(&mut self.world, host).serves(seq)).count();
            let quorum = self.world.keepers().len() / 2 + 1;
            assert!(copies + usize::from(self.bad_disk.is_some()) >= quorum, "{seq} has {copies} copies");
        }
    }

    /// Reads a random part of a random keeper's log.
    fn browse(&mut self) {
        let keeper = self.any_keeper();
        if let Some(extent) = self.world.extent(keeper) {
            let first = extent.next.saturating_sub(self.world.rng.random_range(0..400)).max(extent.oldest);
            self.world.read(keeper, first..first + 20);
        }
    }

    /// Tells one source of another's epoch, which must never make it give up.
    fn show_epoch(&mut self) {
        let (from, to) = (self.any_host() % KEEPER, self.any_host() % KEEPER);
        if let Some(epoch) = self.world.writer(from).and_then(Writer::epoch).filter(|_| from != to) {
            self.world.witness(to, epoch, self.world.extent(from).unwrap().next);
        }
    }

    fn step(&mut self) {
        match self.world.rng.random_range(0..10) {
            0 | 1 => self.heal(),
            2 => {
                let keeper = self.any_keeper();
                self.snapshots.push((keeper, self.world.hosts[keeper].disk.clone()));
            }
            _ => self.fault(),
        }
        let span = *[0, 20, 100, 600].choose(&mut self.world.rng).unwrap();
        self.load.run(span, &mut self.world);
        // Stop at any moment of a commit.
        self.load.0[0].step(2, &mut self.world);
        let moment = std::time::Duration::from_micros(self.world.rng.random_range(0..8000));
        self.world.run(moment);
        self.browse();
        self.show_epoch();
        self.check_durable();
        self.unmerged.retain(|&host| !self.world.keeper(host).is_some_and(Keeper::counts));
        self.bad_disk.take_if(|(host, mends)| *mends && self.world.keeper(*host).is_some_and(Keeper::counts));
    }

    /// Loses more than the log survives, and then gives the operator's order.
    fn disaster(&mut self) {
        self.heal();
        let lost = self.world.rng.random_range(0..=self.world.keepers().len());
        self.world.keepers().into_iter().take(lost).for_each(|keeper| self.world.wipe(keeper));
        // With every disk lost and no order, keepers would take the deployment to be new.
        self.world.order(|stream| stream.era += 1);
        self.world
            .keepers()
            .into_iter()
            .take(lost)
            .for_each(|host| self.world.hosts[host].mesh = self.world.mesh.clone());
        self.heal();
        self.load.run(1000, &mut self.world);
    }

    /// Heals everything, and demands one writer, an end to every request, and identical keepers.
    fn converge(&mut self) {
        self.heal();
        self.load.run(4000, &mut self.world);
        self.load.finish(&mut self.world);
        // Damage is mended when it is found.
        for _ in 0..4 {
            for keeper in self.world.keepers() {
                let extent = self.world.extent(keeper).unwrap();
                let known = self.world.checker.batches.range(extent.oldest..).map(|(&seq, _)| seq);
                for seq in known.step_by(40).chain([extent.oldest]).collect::<Vec<_>>() {
                    if self.bad_disk == Some((keeper, false)) {
                        self.world.read(keeper, seq..u64::MAX);
                    }
                }
            }
            self.world.run(ms(200));
        }
        let writers: Vec<_> = (0..KEEPER).filter(|&host| self.world.extent(host).is_some()).collect();
        assert_eq!(writers.len(), 1, "writers: {writers:?}");
        if let Some((keeper, false)) = self.bad_disk {
            // Damage to a checkpoint shows only at a start.
            self.world.kill(keeper);
            self.world.start(keeper);
            self.world.run(ms(1000));
        }
        check_converged(&mut self.world, writers[0]);
    }
}

/// A run that draws its faults from some of the first `kinds`, and from `always`.
fn begin(seed: u64, kinds: u32, always: &[u32]) -> Chaos {
    let mut world = World::new(seed, if seed % 4 == 3 { 5 } else { 3 });
    if always.len() > 1 && !seed.is_multiple_of(3) {
        world.declare_heavy();
    }
    let share = world.rng.random_range(0.2..1.0);
    let kinds = (0..kinds).filter(|_| world.rng.random_bool(share)).chain(always.iter().copied()).collect();
    let unmerged = world.keepers();
    Chaos {
        world,
        load: Load::new(),
        snapshots: Vec::new(),
        bad_disk: None,
        kinds,
        replaced: false,
        unmerged,
        dead: Vec::new(),
    }
}

fn run(seed: u64, always: &[u32]) {
    let mut chaos = begin(seed, 18, always);
    (0..60).for_each(|_| chaos.step());
    if seed % 5 == 4 {
        chaos.disaster();
    }
    chaos.converge();
    assert!(chaos.load.acknowledged() > 0);
    assert!(chaos.world.alarms.iter().all(|(_, kind, _)| kind != "log_diverged") || seed % 5 == 4);
}

/// Puts the source or a keeper back to its memory and disk of a few faults ago.
fn run_with_a_restore(seed: u64) {
    let [mut snapshot, mut chaos] = [(); 2].map(|()| begin(seed, 13, &[12]));
    (0..10).for_each(|_| snapshot.step());
    (0..11 + seed % 3).for_each(|_| chaos.step());
    let host = if seed % 7 < 4 { SOURCE } else { chaos.any_keeper() };
    if snapshot.world.hosts[host].process.is_some() && chaos.unmerged.is_empty() {
        // No machine is restored within a round trip.
        chaos.world.kill(host);
        chaos.world.run(ms(20));
        chaos.world.hosts[host].disk = snapshot.world.hosts[host].disk.clone();
        chaos.world.restore(host, snapshot.world, true);
        chaos.world.checker.may_repeat = host == SOURCE;
        chaos.bad_disk = Some((host, false)).filter(|_| host != SOURCE);
    }
    (0..15).for_each(|_| chaos.step());
    chaos.converge();
    assert!(chaos.world.alarms.iter().all(|(_, kind, _)| kind != "log_diverged"));
}

/// With one keeper dead, any other that merged again would halt the stream. Clocks differ by as much as they may.
fn run_with_one_keeper_dead(seed: u64) {
    let mut chaos = begin(seed, 0, &[3]);
    chaos.kinds = (3..=10).chain([12]).collect();
    for host in &mut chaos.world.hosts {
        host.fast_ppm = chaos.world.rng.random_range(0..2) * 1000;
    }
    chaos.load.run(1000, &mut chaos.world);
    let keepers = chaos.world.keepers();
    let (dead, running) = keepers.split_at(keepers.len() / 2);
    dead.iter().for_each(|&host| chaos.world.kill(host));
    chaos.dead = dead.to_vec();
    for _ in 0..40 {
        chaos.step();
        let source = chaos.any(&[SOURCE, TWIN, STANDBY]);
        if chaos.world.rng.random_bool(0.2) {
            chaos.world.cut_power(source);
        }
    }
    assert!(running.iter().all(|&host| counts(&chaos.world, host)));
    chaos.heal();
    chaos.load.run(4000, &mut chaos.world);
    assert!(flows(&mut chaos.world, &mut chaos.load));
}

/// After cuts and restarts of the sources, one keeper does not hear them, is not heard by them, or lacks its peers.
fn run_with_a_lasting_cut(seed: u64) {
    let mut chaos = begin(seed, 13, &[9]);
    chaos.load.run(1000, &mut chaos.world);
    chaos.kinds.retain(|kind| ![0, 1, 2, 11].contains(kind));
    for _ in 0..15 {
        chaos.step();
        if chaos.world.rng.random_bool(0.3) {
            let source = chaos.any(&[SOURCE, STANDBY]);
            chaos.world.kill(source);
            chaos.world.start(source);
        }
    }
    chaos.heal();
    chaos.world.kill(TWIN);
    let (keeper, world) = (chaos.any_keeper(), &mut chaos.world);
    world.cut = match seed % 3 {
        0 => [(SOURCE, keeper), (STANDBY, keeper)].into(),
        1 => [(keeper, SOURCE), (keeper, STANDBY)].into(),
        _ => world.keepers().into_iter().flat_map(|peer| [(keeper, peer), (peer, keeper)]).collect(),
    };
    chaos.load.run(20_000, world);
    assert!(flows(world, &mut chaos.load));
}

/// A source commits with a bare majority. The rest of that majority dies, and one keeper is put back to before.
fn run_with_a_restore_beside_the_dead(seed: u64) {
    let [snapshot, mut chaos] = [(); 2].map(|()| {
        let mut chaos = begin(seed, 0, &[3]);
        chaos.kinds = vec![3, 4, 5, 6, 9, 9, 12, 12, 12];
        chaos.load.run(1000, &mut chaos.world);
        (0..4).for_each(|_| chaos.step());
        chaos
    });
    let (keepers, restored, source) =
        (chaos.world.keepers(), chaos.any_keeper(), chaos.any(&[SOURCE, STANDBY]));
    let others = keepers.iter().copied().filter(|&keeper| keeper != restored);
    chaos.dead = others.skip(seed as usize / 4 % 2).take(keepers.len() / 2).collect();
    let world = &mut chaos.world;
    split(world, &[&chaos.dead[..], &[restored, source]].concat());
    world.ask(source, |ticket| Request::Takeover { ticket });
    chaos.load.run(world.rng.random_range(0..2500), world);
    chaos.dead.iter().chain([&restored]).for_each(|&keeper| world.kill(keeper));
    match world.rng.random_range(0..4) {
        0 => world.wipe(source),
        1 => world.kill(source),
        _ => {}
    }
    world.start(source);
    world.run(ms(250));
    restore_keeper(world, restored, snapshot.world, true);
    chaos.bad_disk = Some((restored, false));
    (0..15).for_each(|_| chaos.step());
    chaos.dead.clear();
    chaos.converge();
    assert!(chaos.world.alarms.iter().all(|(_, kind, _)| kind != "log_diverged"));
}

/// The same, while sources are put back to earlier snapshots, frozen or taken out of the topology too.
fn run_with_sources_that_forget(seed: u64) {
    let [old, snapshot, mut chaos] = [0, 1, 2].map(|age| {
        let mut chaos = begin(seed, 0, &[3]);
        chaos.kinds = vec![3, 4, 5, 6, 9, 9, 12, 12, 12];
        chaos.load.run(2000, &mut chaos.world);
        for keeper in chaos.world.keepers().into_iter().filter(|_| age > 0) {
            if chaos.world.rng.random_bool(0.8) {
                chaos.world.kill(keeper);
                chaos.world.start(keeper);
                chaos.load.run(1000, &mut chaos.world);
            }
        }
        (0..seed % 3).filter(|_| age > 0).for_each(|_| chaos.step());
        chaos
    });
    let (keepers, restored, source) =
        (chaos.world.keepers(), chaos.any_keeper(), chaos.any(&[SOURCE, STANDBY]));
    chaos.dead =
        keepers.iter().copied().filter(|&keeper| keeper != restored).take(keepers.len() / 2).collect();
    let world = &mut chaos.world;
    split(world, &[&chaos.dead[..], &[restored, source]].concat());
    world.ask(source, |ticket| Request::Takeover { ticket });
    chaos.load.run(world.rng.random_range(1000..2500), world);
    chaos.dead.iter().chain([&restored, &source]).for_each(|&host| world.kill(host));
    world.run(ms(250));
    match world.rng.random_range(0..5) {
        0 => {
            let node = world.hosts[source].node;
            world.order(|stream| stream.sources.retain(|&other| other != node));
        }
        1 => {
            world.wipe(source);
            world.start(source);
        }
        way => {
            world.hosts[source].disk = old.world.hosts[source].disk.clone();
            world.restore(source, old.world, way > 2);
            world.checker.may_repeat = true;
        }
    }
    if world.rng.random_bool(0.3) {
        world.freeze(SOURCE + STANDBY - source, ms(2000));
    }
    restore_keeper(world, restored, snapshot.world, true);
    // Links come back one by one.
    while let Some(&link) = Vec::from_iter(&world.cut).choose(&mut world.rng).copied() {
        world.cut.remove(&link);
        chaos.load.run(world.rng.random_range(0..100), world);
    }
    chaos.load.run(4000, world);
}

#[test]
fn a_keeper_that_is_put_back_while_sources_forget_too_breaks_no_promise() {
    run_seeds("0..12", run_with_sources_that_forget);
}

/// Goes to five keepers and back, with faults before and after each step.
fn run_with_five_and_back(seed: u64) {
    let mut chaos = begin(4 * seed + 3, 13, &[12]);
    let five = chaos.world.keepers();
    chaos.load.run(1000, &mut chaos.world);
    chaos.world.order(|stream| stream.keepers.truncate(3));
    chaos.load.run(1000, &mut chaos.world);
    [KEEPER + 3, KEEPER + 4].into_iter().for_each(|host| chaos.world.wipe(host));
    for keepers in [3, 5, 3] {
        chaos.world.relist(&five[..keepers]);
        for host in (KEEPER + 3..KEEPER + 5).filter(|_| keepers == 5) {
            chaos.world.hosts[host].mesh = chaos.world.mesh.clone();
            chaos.world.start(host);
        }
        for _ in 0..1 + seed % 6 {
            chaos.fault();
            chaos.load.run(chaos.world.rng.random_range(0..1000), &mut chaos.world);
            chaos.browse();
        }
    }
    // Those that leave stay as spares until they have no seats, as `apply` asks.
    five.iter().for_each(|&host| chaos.world.start(host));
    chaos.converge();
    chaos.world.amend(|topology| topology.extensions.spares.clear());
    five[3..].iter().for_each(|&host| chaos.world.kill(host));
    assert!(flows(&mut chaos.world, &mut chaos.load));
}

pub fn run_seeds(usual: &str, run: impl Fn(u64) + std::panic::RefUnwindSafe) {
    let seeds = std::env::var("LOG_SEEDS").unwrap_or_else(|_| usual.into());
    let (first, end) = seeds.split_once("..").expect("LOG_SEEDS is FIRST..END");
    let fails = |&seed: &u64| {
        std::panic::catch_unwind(|| run(seed)).inspect_err(|_| eprintln!("seed {seed} failed")).is_err()
    };
    let failed = Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(fails));
    assert!(failed.is_empty(), "the seeds {failed:?} failed");
}

#[test]
fn random_faults_break_no_promise() {
    run_seeds("0..40", |seed| run(seed, &[2]));
}

#[test]
fn random_faults_with_failing_syncs_and_padded_groups_break_no_promise() {
    run_seeds("44..56", |seed| run(seed, &[2, 11, 18, 19]));
}

#[test]
fn random_faults_with_disks_that_all_fill_up_break_no_promise() {
    run_seeds("60..68", |seed| run(seed, &[2, 11, 20]));
}

#[test]
fn a_machine_that_is_put_back_to_a_snapshot_breaks_no_promise() {
    run_seeds("0..12", run_with_a_restore);
}

#[test]
fn a_keeper_that_is_put_back_while_its_peers_are_dead_breaks_no_promise() {
    run_seeds("0..8", run_with_a_restore_beside_the_dead);
}

#[test]
fn random_faults_on_the_way_to_five_keepers_and_back_break_no_promise() {
    run_seeds("0..8", run_with_five_and_back);
}

#[test]
fn pauses_cuts_and_drift_halt_no_stream_that_has_a_keeper_dead() {
    run_seeds("0..8", run_with_one_keeper_dead);
}

#[test]
fn a_keeper_that_stays_partly_cut_off_halts_no_stream() {
    run_seeds("0..6", run_with_a_lasting_cut);
}
