//! A perfect log, standing in for the writer and the keepers' disks.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use rankcast_topology::{Hash, Mesh, NodeId, Sample, StreamId};
use rankcast_wire::{
    Epoch, Extent, Flight, FlightHeader, Hashed, Packer, Seq, Time, api::Publish, era_start,
};

pub const RETENTION: Duration = Duration::from_secs(45);
/// A deployment's default.
pub const KEEP: Duration = Duration::from_secs(600);
/// Keepers serve a batch for this long after it has expired.
const GRACE: Duration = Duration::from_secs(3);

pub struct Log {
    pub writer: NodeId,
    pub epoch: Epoch,
    pub extent: Extent,
    pub valid_for_ms: Option<u32>,
    /// Whether small batches share generations.
    pub bundles: bool,
    /// How long batches are kept, and the mark that the retention time has reached.
    pub keep: Duration,
    pub due: Seq,
    /// Each flight by its first number, with the true time at which it was accepted.
    flights: BTreeMap<Seq, (Duration, Flight)>,
    /// Every batch is a different window into this.
    noise: Bytes,
}

impl Log {
    pub fn stamp_before(&self, next: Seq) -> Option<(Epoch, Time)> {
        let (_, (_, flight)) = self.flights.range(..next).next_back()?;
        Some((flight.header().epoch, flight.header().accepted))
    }

    pub fn new(writer: NodeId) -> Self {
        let mut noise = vec![0; 1 << 17];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        let extent = Extent { oldest: 1, next: 1, voids: Vec::new() };
        Self {
            writer,
            epoch: 1,
            valid_for_ms: Some(1000),
            bundles: false,
            extent,
            keep: RETENTION,
            due: 1,
            flights: BTreeMap::new(),
            noise: noise.into(),
        }
    }

    /// Commits `count` batches of `len` bytes.
    pub fn commit(&mut self, count: u64, len: usize, mesh: &Mesh, accepted: Time, now: Duration) -> Flight {
        let first = self.extent.next;
        self.extent.next += count;
        let batches = (first..self.extent.next).map(|seq| {
            Hashed::new(Publish {
                publisher: "test".into(),
                request: seq,
                resumes: false,
                repeats: false,
                epoch: None,
                valid_for_ms: self.valid_for_ms,
                made: None,
                to: Default::default(),
                payload: self.noise.slice(seq as usize % 65_521..).slice(..len),
            })
        });
        let header = FlightHeader {
            deployment: mesh.deployment,
            stream: StreamId(0),
            signer: self.writer,
            epoch: self.epoch,
            plan: Hash::default(),
            code: mesh.code,
            accepted,
            wall: 0,
            first,
            generations: Vec::new(),
            lineage: None,
            version: None,
            counts: None,
        };
        let key = Sample::key(&mesh.node_name(self.writer));
        let flight = if self.bundles {
            let mut packer = Packer::default();
            batches.for_each(|batch| packer.push(batch));
            Flight::sign_packed(header, packer.finish(), &key)
        } else {
            Flight::sign(header, batches.collect(), &key)
        };
        self.flights.insert(first, (now, flight.clone()));
        flight
    }

    pub fn expire(&mut self, now: Duration) {
        for (mark, life) in [(&mut self.extent.oldest, self.keep), (&mut self.due, RETENTION)] {
            let old = self.flights.range(*mark..).take_while(|(_, (at, _))| *at + life <= now);
            *mark = old.last().map_or(*mark, |(_, (_, flight))| flight.header().seqs().end);
        }
    }

    /// An operator restarts the log, which loses nothing here.
    pub fn restart(&mut self, era: u16) {
        self.extent.voids.push(self.extent.next..era_start(era));
        self.extent.next = era_start(era);
        self.epoch += 1;
    }

    pub fn holding(&self, seq: Seq) -> Option<&(Duration, Flight)> {
        let (_, entry) = self.flights.range(..=seq).next_back()?;
        entry.1.header().seqs().contains(&seq).then_some(entry)
    }

    pub fn read(&self, seqs: Range<Seq>, now: Duration) -> Vec<Flight> {
        let kept = seqs.filter_map(|seq| self.holding(seq)).filter(|(at, _)| now < *at + self.keep + GRACE);
        let mut flights: Vec<_> = kept.map(|(_, flight)| flight.clone()).collect();
        flights.dedup_by_key(|flight| flight.header().first);
        flights
    }
}
