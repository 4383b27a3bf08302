//! What the nemesis can do.

use std::time::Duration;

use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use rankcast_topology::{Founding, Sample, majority_of};
use rankcast_wire::api::Request;

use super::{Loss, Nemesis, members, vote};
use crate::{
    restoring::split,
    world::{KEEPER, SOURCE, STANDBY, STREAM, TWIN, World, ms},
};

/// A keeper that has not copied its due batches by then cannot reach them.
const COPYING_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Split,
    /// Divides the keepers between the two sources, each of which is told to take over.
    Rift,
    /// After a rift, a keeper loses what it has learnt since, and changes sides.
    Defection,
    /// A rift opens while the seats change.
    RiftInAChange,
    /// Cuts a source off with the keepers that have the latest charter, or with those that lack it.
    SplitByCharter,
    OneWayCut,
    /// A link holds back what it carries.
    Stall,
    Loss,
    Pause,
    /// A pause in which the clock stands still.
    Freeze,
    Kill,
    Restart,
    PowerCut,
    Backup,
    OldDisk,
    EmptyDisk,
    Takeover,
    Twin,
    /// Lists other keepers, and makes spares of those that leave.
    Relist,
    DeleteSpares,
    Order,
    /// Gives a source a new key, and revokes its old one.
    Revoke,
    /// A keeper's syncs fail until all are started, and it may restart meanwhile.
    FailingSyncs,
    /// A keeper is off for longer than the retention time, or than its peers take to miss it.
    LongOutage,
    /// A link of a keeper is down for as long.
    DeadLink,
    /// A publisher that knows one source keeps trying there.
    LonePublisher,
    /// These last until all are started.
    SlowDisk,
    FullDisk,
    /// An order that names a bare majority of keepers and spares.
    OrderWithSpares,
    Reconnect,
    Start,
    StartAll,
}

use Fault::*;

/// Those that make nobody forget anything.
pub const GENTLE: &[Fault] = &[Rift, Rift, Split, OneWayCut, Stall, Pause, Takeover, Takeover, Kill];
/// Those that only runs with due batches draw from.
pub const OF_DUE_BATCHES: &[Fault] = &[FailingSyncs, LongOutage, DeadLink, LonePublisher];
/// Those that only runs with bad disks add.
pub const OF_DISKS_AND_SPARES: &[Fault] = &[SlowDisk, FullDisk, FailingSyncs, Relist, OrderWithSpares];
/// Those after which a due batch may have no copy left, or only one that is out of reach.
pub const DESTRUCTIVE: &[Fault] =
    &[Defection, OldDisk, EmptyDisk, DeleteSpares, Order, Relist, RiftInAChange];
#[rustfmt::skip]
pub const FAULTS: &[Fault] = &[
    Split, Rift, Defection, Defection, RiftInAChange, RiftInAChange, SplitByCharter, OneWayCut, Stall, Fault::Loss, Pause, Freeze, Kill, Restart, PowerCut, Backup, OldDisk, OldDisk,
    EmptyDisk, Takeover, Takeover, Twin, Relist, Relist, DeleteSpares, Order, Revoke,
];

impl Nemesis {
    pub(super) fn inflict(&mut self, fault: Fault) {
        let keepers = members(&self.world);
        let hosts = [&[SOURCE, STANDBY], &keepers[..]].concat();
        let (host, other, keeper, source) =
            (self.any(&hosts), self.any(&hosts), self.any(&keepers), self.any(&[SOURCE, STANDBY]));
        let side = Vec::from_iter((0..self.world.hosts.len()).filter(|_| self.world.rng.random_bool(0.5)));
        let span = ms(self.world.rng.random_range(2..2500));
        self.trace(format_args!(
            "{fault:?}: host {host}, other {other}, keeper {keeper}, source {source}, {side:?}, {span:?}"
        ));
        let world = &mut self.world;
        match fault {
            Split => split(world, &side),
            Rift => self.rift(),
            Defection => self.defection(),
            RiftInAChange => {
                self.reconnect();
                self.wait(200);
                self.relist();
                // Changes begin at a beat, and a writer goes by reports that are up to a second old.
                let delay = self.world.rng.random_range(0..400);
                self.wait(delay);
                self.rift();
            }
            SplitByCharter => {
                let charter = |host| vote(world, host).map(|vote| (vote.tip.0, vote.charter));
                let alike = keepers.iter().copied().filter(|&host| charter(host) == charter(keeper));
                let side = Vec::from_iter(alike.chain([source]));
                split(world, &side);
            }
            OneWayCut => drop(world.cut.insert((host, other))),
            Stall => {
                let clear = world.clear.entry((host, other)).or_default();
                *clear = (world.now + span).max(*clear);
            }
            Fault::Loss => world.loss = world.rng.random_range(0.0..0.2),
            Pause => world.hosts[host].paused_until = world.now + span,
            Freeze if world.hosts[host].paused_until <= world.now => world.freeze(host, span),
            Freeze => {}
            Kill => world.kill(host),
            Restart => {
                world.cut_power(host);
                world.start(host);
            }
            PowerCut => {
                hosts.iter().for_each(|&host| world.cut_power(host));
                hosts.iter().filter(|&&it| it != host).for_each(|&host| world.start(host));
            }
            Backup => self.backups.push((keeper, world.hosts[keeper].disk.clone())),
            OldDisk => self.put_disk_back(keeper),
            EmptyDisk => self.empty_disk(host),
            Takeover => drop(world.ask(source, |ticket| Request::Takeover { ticket })),
            Twin => world.start(TWIN),
            Relist => self.relist(),
            DeleteSpares => self.delete_spares(),
            Order => self.order(&[&side[..], &[keeper, host, other]].concat()),
            Revoke => self.revoke(source),
            FailingSyncs => {
                world.hosts[keeper].disk.failing_syncs = Some(world.rng.random());
                if world.rng.random_bool(0.5) {
                    world.kill(keeper);
                    world.start(keeper);
                }
            }
            LongOutage => {
                world.cut_power(keeper);
                self.wait(7000 + 2 * span.as_millis() as u64);
                self.world.start(keeper);
            }
            DeadLink => {
                world.cut.extend([(keeper, other), (other, keeper)]);
                self.wait(7000 + 2 * span.as_millis() as u64);
            }
            LonePublisher => {
                for _ in 0..span.as_millis() / 150 {
                    self.world
                        .ask(source, |ticket| Request::LastRequest { ticket, publisher: "lone".into() });
                    self.wait(150);
                }
            }
            SlowDisk => world.hosts[keeper].disk_delay = span.as_micros() as u64 / 4,
            FullDisk => world.hosts[keeper].disk.capacity = Some(world.hosts[keeper].disk.used()),
            OrderWithSpares => self.order_with_spares(),
            Reconnect => self.reconnect(),
            Start => world.start(host),
            StartAll => self.start_all(),
        }
    }

    fn rift(&mut self) {
        let mut keepers = Vec::from_iter(KEEPER..self.world.hosts.len());
        keepers.shuffle(&mut self.world.rng);
        self.side = [&keepers[..keepers.len() / 2], &[self.any(&[SOURCE, STANDBY])]].concat();
        self.hold_rift();
    }

    fn hold_rift(&mut self) {
        self.trace(format_args!("rift around {:?}", self.side));
        split(&mut self.world, &self.side);
        for source in [SOURCE, STANDBY] {
            self.world.start(source);
            if self.world.writer(source).is_some_and(|writer| writer.epoch().is_none()) {
                self.world.ask(source, |ticket| Request::Takeover { ticket });
            }
        }
        let span = self.any(&[0, 30, 300, 1500]);
        self.judge.look(&mut self.world);
        self.wait(span);
        self.judge.look(&mut self.world);
    }

    fn defection(&mut self) {
        let (keepers, before) =
            (members(&self.world), Vec::from_iter(self.world.hosts.iter().map(|it| it.disk.clone())));
        self.rift();
        self.wait(50);
        let Some(keeper) = keepers
            .into_iter()
            .max_by_key(|&host| (vote(&self.world, host).map(|it| it.tip), self.world.rng.random::<u8>()))
        else {
            return;
        };
        match self.side.iter().position(|&host| host == keeper) {
            Some(at) => drop(self.side.remove(at)),
            None => self.side.push(keeper),
        }
        if self.world.rng.random_bool(0.7) {
            self.backups.retain(|&(host, _)| host != keeper);
            self.backups.push((keeper, before[keeper].clone()));
            self.put_disk_back(keeper);
        } else {
            self.empty_disk(keeper);
        }
        self.hold_rift();
    }

    /// A disk that goes back unseen must be the only loss that is yet to be made up for.
    fn put_disk_back(&mut self, keeper: usize) {
        let own = Vec::from_iter(self.backups.iter().filter(|(host, _)| *host == keeper));
        let Some((_, disk)) = own.choose(&mut self.world.rng) else { return };
        if self.losses.keys().all(|&host| host == keeper) {
            self.world.hosts[keeper].disk = disk.clone();
            self.world.cut_power(keeper);
            self.world.start(keeper);
            self.losses.insert(keeper, Loss::Unseen);
        }
    }

    /// Any disk may be emptied, so long as one listed keeper shows that the log has begun. Like an operator, it first
    /// waits while another keeper is still copying due batches.
    fn empty_disk(&mut self, host: usize) {
        let is_copying = |world: &World, other| {
            other != host
                && world.keeper(other).is_some_and(|it| !it.status(world.clock(other)).copying.is_empty())
        };
        let have_copied =
            |this: &Self| !members(&this.world).into_iter().any(|it| is_copying(&this.world, it));
        if host >= KEEPER && !self.run_until(COPYING_TIME, have_copied) {
            return;
        }
        let knows = |&other: &usize| other != host && vote(&self.world, other).is_some_and(|it| it.tip.1 > 0);
        let is_known =
            self.world.keepers().iter().any(|other| knows(other) && !self.losses.contains_key(other));
        if host >= KEEPER && (!is_known || self.losses.values().any(|&loss| loss == Loss::Unseen)) {
            return;
        }
        self.world.wipe(host);
        self.world.hosts[host].mesh = self.world.mesh.clone();
        self.world.start(host);
        self.losses.extend((host >= KEEPER).then_some((host, Loss::Disk)));
    }

    fn relist(&mut self) {
        let (mut hosts, before) = (Vec::from_iter(KEEPER..self.world.hosts.len()), members(&self.world));
        hosts.shuffle(&mut self.world.rng);
        hosts.truncate(if hosts.len() > 5 { self.any(&[3, 5]) } else { 3 });
        self.trace(format_args!("lists {hosts:?}"));
        let keepers = Vec::from_iter(hosts.iter().map(|&host| self.world.hosts[host].node));
        self.world.sign(|topology| {
            let spares = topology.keepers_and_spares(STREAM).filter(|node| !keepers.contains(node)).collect();
            topology.extensions.spares.insert(STREAM, spares);
            topology.streams.get_mut(&STREAM).unwrap().keepers = keepers;
        });
        self.spread();
        for host in hosts.into_iter().filter(|host| !before.contains(host)) {
            self.world.hosts[host].mesh = self.world.mesh.clone();
            self.world.start(host);
        }
    }

    /// Does so whether or not a quorum needs them, as a version that is copied by hand can. They may run on unaware.
    /// A deleted seat counts as a lost disk.
    fn delete_spares(&mut self) {
        let listed = self.world.keepers();
        let spares = Vec::from_iter(members(&self.world).into_iter().filter(|host| !listed.contains(host)));
        if spares.is_empty() || self.losses.values().any(|&loss| loss == Loss::Unseen) {
            return;
        }
        for host in spares {
            self.losses.insert(host, Loss::Disk);
            if self.world.rng.random_bool(0.5) {
                self.world.kill(host);
            }
        }
        self.world.sign(|topology| topology.extensions.spares.clear());
        self.spread();
    }

    /// Gives the newest topology to everybody, or only to some. A keeper that it deletes never gets it.
    fn spread(&mut self) {
        let share = self.any(&[1.0, 0.5]);
        for host in (0..KEEPER).chain(members(&self.world)) {
            if self.world.rng.random_bool(share) {
                self.world.spread_mesh(host);
            }
        }
    }

    fn revoke(&mut self, source: usize) {
        let (node, name) = (self.world.hosts[source].node, format!("{}+", self.world.hosts[source].name));
        self.world.sign(|topology| {
            let old = std::mem::replace(
                &mut topology.nodes.get_mut(&node).unwrap().key,
                Sample::key(&name).public(),
            );
            topology.additions.past.revoked.insert(old);
        });
        for host in (0..KEEPER).filter(|&host| host == source || (host, source) == (TWIN, SOURCE)) {
            self.world.kill(host);
            (self.world.hosts[host].name, self.world.hosts[host].mesh) =
                (name.clone(), self.world.mesh.clone());
        }
        self.world.start(source);
        self.spread();
    }

    fn order_with_spares(&mut self) {
        let (mut hosts, need) = (members(&self.world), majority_of(self.world.keepers().len()));
        hosts.shuffle(&mut self.world.rng);
        let named = |host: usize| Some((self.world.hosts[host].node, Some(vote(&self.world, host)?.run.id)));
        let order =
            Founding { writer: None, seats: hosts.into_iter().filter_map(named).take(need).collect() };
        if order.seats.len() == need {
            self.world.sign(|topology| {
                topology.streams.get_mut(&STREAM).unwrap().era += 1;
                topology.extensions.orders.insert(STREAM, order);
            });
            self.judge.note_order(&self.world);
            self.spread();
        }
    }

    /// Restarts the log from the keepers that run on one side.
    pub(super) fn order(&mut self, side: &[usize]) {
        self.world.sign_on(side, |topology| topology.streams.get_mut(&STREAM).unwrap().era += 1);
        self.trace(format_args!("orders {:?}", self.world.mesh.founding(STREAM)));
        self.judge.note_order(&self.world);
        self.spread();
    }
}
