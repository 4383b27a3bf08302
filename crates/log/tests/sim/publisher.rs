//! A client that pipelines its requests, and after a failure offers them again at the next source.

use std::collections::BTreeMap;

use bytes::Bytes;
use rankcast_wire::{
    Seq, Time,
    api::{Answer, Outcome, Publish, Request, Ticket},
};

use crate::world::{KEEPER, SOURCE, STREAM, World, ms};

const WINDOW: usize = 12;

pub fn publish(publisher: &str, request: u64) -> Publish {
    let payload = Bytes::from(format!("{publisher} {request} ").repeat(1 + request as usize * 37 % 100));
    Publish {
        publisher: publisher.into(),
        request,
        resumes: false,
        repeats: false,
        epoch: None,
        made: None,
        valid_for_ms: None,
        to: Default::default(),
        payload,
    }
}

pub struct Publisher {
    name: String,
    source: usize,
    /// How many requests it has made.
    pub made: u64,
    /// Those not yet acknowledged, with their latest offers.
    open: BTreeMap<u64, Ticket>,
    progress: Time,
    failed: bool,
    /// Each acknowledged request's number, if it was given.
    pub acknowledged: BTreeMap<u64, Option<Seq>>,
}

impl Publisher {
    pub fn new(name: &str) -> Self {
        let (open, acknowledged) = Default::default();
        Self {
            name: name.into(),
            source: SOURCE,
            made: 0,
            open,
            progress: Time(0),
            failed: false,
            acknowledged,
        }
    }

    pub fn is_done(&self) -> bool {
        self.open.is_empty()
    }

    fn offer(&mut self, request: u64, world: &mut World) {
        let resumes = self.open.range(..request).next().is_none();
        let publish = Publish { resumes, ..publish(&self.name, request) };
        let ticket = world.ask(self.source, |ticket| Request::Publish { ticket, publish });
        self.open.insert(request, ticket);
    }

    /// Takes its answers, retries if need be, and makes up to `fresh` new requests.
    pub fn step(&mut self, fresh: usize, world: &mut World) {
        if self.open.is_empty() {
            (self.progress, self.failed) = (world.now, false);
        }
        for (request, ticket) in self.open.clone() {
            match world.answers.remove(&ticket) {
                Some(Answer::Outcome(Outcome::Committed(seq))) => {
                    self.open.remove(&request);
                    self.acknowledged.insert(request, seq);
                    self.progress = world.now;
                }
                // Nobody else uses its id, so the number is enough.
                Some(Answer::Outcome(Outcome::Unchecked)) => {
                    self.open.remove(&request);
                    self.acknowledged.insert(request, None);
                    self.progress = world.now;
                }
                // Only a restart of the log makes a request impossible to place.
                Some(Answer::Outcome(Outcome::NotSent { retry: false, reason })) => {
                    assert!(reason.contains("forgotten"), "{reason}");
                    self.open.remove(&request);
                }
                Some(_) => self.failed = true,
                None => {}
            }
        }
        if world.now.since(self.progress) > ms(if self.failed { 50 } else { 900 }) {
            (self.source, self.progress, self.failed) = ((self.source + 1) % KEEPER, world.now, false);
            // Requests commit in order. To offer an old one again after an order would use up the gap that is allowed then.
            let last = self.acknowledged.last_key_value().map_or(0, |(&request, _)| request);
            if world.mesh.streams[&STREAM].era > 0 {
                self.acknowledged
                    .extend(self.open.extract_if(..last, |_, _| true).map(|(request, _)| (request, None)));
            }
            self.open.clone().into_keys().for_each(|request| self.offer(request, world));
        }
        for _ in 0..fresh.min(WINDOW - self.open.len()) {
            self.made += 1;
            self.offer(self.made, world);
        }
    }

    /// Checks that each number that it was told is the one that its request was sent under.
    pub fn check(&self, world: &World) {
        for (&request, seq) in &self.acknowledged {
            if let Some(sent) = seq.and_then(|seq| world.checker.batches.get(&seq)) {
                assert_eq!((&sent.publisher, sent.request), (&self.name, request));
            }
        }
    }
}

/// Three publishers.
pub struct Load(pub [Publisher; 3]);

impl Load {
    pub fn new() -> Self {
        Self(["a", "b", "c"].map(Publisher::new))
    }

    /// Runs the world while each publishes about 50 batches a second.
    pub fn run(&mut self, millis: u64, world: &mut World) {
        for _ in 0..millis.div_ceil(20) {
            self.0.iter_mut().for_each(|publisher| publisher.step(1, world));
            world.run(ms(20));
        }
    }

    pub fn acknowledged(&self) -> usize {
        self.0.iter().map(|publisher| publisher.acknowledged.len()).sum()
    }

    /// Runs until everything is acknowledged, and the keepers have had time to catch up.
    pub fn finish(&mut self, world: &mut World) {
        let deadline = world.now + ms(30_000);
        while !self.0.iter().all(Publisher::is_done) {
            assert!(
                world.now < deadline,
                "publishing is stuck: {:#?}",
                world.alarms.iter().rev().take(6).map(|alarm| format!("{alarm:?}")).collect::<Vec<_>>()
            );
            self.0.iter_mut().for_each(|publisher| publisher.step(0, world));
            world.run(ms(20));
        }
        world.run(ms(2500));
        self.0.iter().for_each(|publisher| publisher.check(world));
    }
}
