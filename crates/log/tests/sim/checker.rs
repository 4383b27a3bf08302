//! The log's promises, checked against what writers release and keepers serve.

use std::{collections::BTreeMap, ops::Range};

use rankcast_log::{Keeper, Writer};
use rankcast_topology::Hash;
use rankcast_wire::{
    Action, BatchInfo, Flight, Lane, Outbox, Seq, Time, batch_hash,
    disk::{MemoryDisk, Outcome},
};

use crate::world::{RETENTION, STREAM, World};

fn era(seq: Seq) -> u64 {
    seq >> 44
}

#[derive(Default)]
pub struct Checker {
    /// Every batch that has left a writer or a keeper.
    pub batches: BTreeMap<Seq, BatchInfo>,
    hashes: BTreeMap<Seq, Hash>,
    /// Each request's number. A restart of the log may make a publisher repeat one in the new era.
    pub requests: BTreeMap<(u64, String, u64), Seq>,
    /// When each batch was acknowledged.
    pub released: BTreeMap<Seq, Time>,
    /// When its header says that it was published.
    pub accepted: BTreeMap<Seq, Time>,
    pub flights: usize,
    /// A source has been restored in the middle of its work, so it may answer and release the same batches again.
    pub may_repeat: bool,
}

impl Checker {
    pub fn saw(&mut self, flight: &Flight) {
        for batch in flight.batches() {
            let (seq, info) = (batch.seq(), batch.info());
            assert_eq!(
                self.batches.entry(seq).or_insert_with(|| info.clone()),
                info,
                "{seq} has two contents"
            );
            let hash = batch_hash(batch.payload());
            assert_eq!(*self.hashes.entry(seq).or_insert(hash), hash, "{seq} has two contents");
            let key = |request| (era(seq), info.publisher.clone(), request);
            assert_eq!(
                *self.requests.entry(key(info.request)).or_insert(seq),
                seq,
                "{info:?} was sent twice"
            );
            let (before, after) =
                (self.requests.get(&key(info.request - 1)), self.requests.get(&key(info.request + 1)));
            assert!(
                before < Some(&seq) && after.is_none_or(|&after| after > seq),
                "{info:?} is out of order"
            );
        }
    }

    pub fn released(&mut self, flight: &Flight, now: Time) {
        self.saw(flight);
        self.flights += 1;
        for seq in flight.header().seqs() {
            assert!(!self.released.contains_key(&seq) || self.may_repeat, "{seq} was released twice");
            self.released.entry(seq).or_insert(now);
            self.accepted.insert(seq, flight.header().accepted);
        }
    }

    /// A writer that has just been replaced may acknowledge up to an eighth of the retention late.
    pub fn expired(&self, oldest: Seq, now: Time) {
        if let Some((seq, &at)) = self.released.range(..oldest).next_back() {
            assert!(now.since(at) >= RETENTION * 7 / 8 || era(oldest) > era(*seq), "{seq} expired early");
        }
    }
}

/// A keeper with no links, started on a disk as a power cut now would leave it.
pub struct Survivor {
    keeper: Keeper,
    disk: MemoryDisk,
    pub bytes_read: u64,
    /// How many reads it has made, and how many before it could run.
    pub reads: u64,
    pub loaded_after: u64,
}

impl Survivor {
    pub fn of(world: &mut World, host: usize) -> Self {
        let mut disk = world.hosts[host].disk.clone();
        disk.crash(|| 0);
        disk.failing_syncs = None;
        let mut survivor = Self {
            keeper: Keeper::new(&world.identity(host), STREAM),
            disk,
            bytes_read: 0,
            reads: 0,
            loaded_after: 0,
        };
        survivor.drive(Keeper::tick);
        survivor.loaded_after = survivor.reads;
        if world.mesh.keep(STREAM) > world.mesh.retention {
            // Its first beat has it look for its archive.
            survivor.drive(Keeper::tick);
        }
        survivor
    }

    fn drive(&mut self, input: impl FnOnce(&mut Keeper, &mut Outbox)) -> Vec<Flight> {
        let (out, mut flights) = (&mut Outbox::new(Lane::Stream(STREAM)), Vec::new());
        input(&mut self.keeper, out);
        while !out.actions.is_empty() {
            if let Action::Disk(request) = out.actions.remove(0) {
                let done = self.disk.apply(request);
                if let Ok(Outcome::Read(bytes)) = &done.result {
                    self.reads += 1;
                    self.bytes_read += bytes.len() as u64;
                }
                flights.extend(self.keeper.disk(done, out).into_iter().flat_map(|read| read.flights));
                flights.extend(self.keeper.next_endorsed().into_iter().flat_map(|(read, _)| read.flights));
            }
        }
        flights
    }

    /// What it serves when asked for the batches from `seq` on.
    pub fn serve(&mut self, seq: Seq) -> Vec<Flight> {
        self.drive(|keeper, out| drop(keeper.read(0, seq..Seq::MAX, out)))
    }

    pub fn serves(&mut self, seq: Seq) -> bool {
        let flights = self.drive(|keeper, out| drop(keeper.read(0, seq..seq + 1, out)));
        flights.first().is_some_and(|flight| flight.header().seqs().contains(&seq))
    }
}

/// Checks that the keepers agree with `writer`, and that each serves all that has not expired.
pub fn check_converged(world: &mut World, writer: usize) {
    check_converged_but_for(world, writer, &[]);
}

/// The same, where a test has destroyed every copy of some batches.
pub fn check_converged_but_for(world: &mut World, writer: usize, lost: &[Range<Seq>]) {
    let extent = world.extent(writer).expect("there is a writer");
    assert_eq!(world.writer(writer).map(Writer::lost).unwrap_or_default(), lost, "batches are given up");
    for host in world.keepers() {
        let alarm = world.alarms.iter().rfind(|alarm| alarm.0 == host);
        assert!(world.keeper(host).is_some_and(Keeper::counts), "keeper {host} does not count: {alarm:?}");
        let theirs = world.extent(host).unwrap();
        assert_eq!((theirs.next, &theirs.voids), (extent.next, &extent.voids), "keeper {host} differs");
        let (mut survivor, mut seq) = (Survivor::of(world, host), extent.oldest);
        while seq < extent.next {
            if let Some(void) = extent.voids.iter().chain(lost).find(|void| void.contains(&seq)) {
                seq = void.end;
                continue;
            }
            let flights = survivor.serve(seq);
            assert!(
                flights.first().is_some_and(|first| first.header().first <= seq),
                "keeper {host} lacks {seq}"
            );
            flights.iter().for_each(|flight| world.checker.saw(flight));
            seq = flights.last().unwrap().header().seqs().end;
        }
    }
    let last = world.checker.batches.last_key_value().map_or(0, |(&seq, _)| seq);
    assert!(last < extent.next, "{last} was sent, and is not in the log");
}
