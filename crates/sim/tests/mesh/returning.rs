//! A subscriber returns beside a current one, on a way that the live feed nearly fills.

use std::time::Duration;

use bytes::Bytes;
use rankcast_protocol::machine;
use rankcast_sim::{Conditions, Happening, World};
use rankcast_topology::{Mesh, Sample, StreamId, draft::Capacity};
use rankcast_wire::{
    Lane, Time,
    api::{Answer, Delivery, Publish, Request, Start},
};

const CURRENT: u64 = 0;
const RETURNING: u64 = 1;

fn chain() -> Sample {
    Sample::new().stream("s", &["a"]).link("a", "b").receiver("x", &["b"])
}

fn two_ways() -> Sample {
    Sample::new().stream("s", &["a", "c"]).link("a", "b").link("c", "d").receiver("x", &["b", "d"])
}

fn addressed_only(mut sample: Sample) -> Sample {
    let x = sample.draft.nodes.iter_mut().find(|node| node.name == "x").unwrap();
    (x.addressed_only, x.addressed_rate, x.addressed_bytes) = (true, Some(50), Some(14_400));
    sample
}

/// Both subscribe at `x`. Commands are valid for 1 s.
#[derive(Clone, Copy, Debug)]
struct Case {
    sample: fn() -> Sample,
    /// The links that have these conditions.
    narrow: &'static [&'static str],
    mbit: f64,
    declared: bool,
    delay_ms: u64,
    loss: f64,
    stall_ms: u64,
    rate: u32,
    size: usize,
    keep_s: u32,
    away_s: u32,
}

/// The stream is 5.8 Mbit/s, and 11 as a feed.
const USUAL: Case = Case {
    sample: chain,
    narrow: &["b--x"],
    mbit: 14.0,
    declared: true,
    delay_ms: 5,
    loss: 0.0,
    stall_ms: 0,
    rate: 50,
    size: 14_400,
    keep_s: 60,
    away_s: 45,
};

#[derive(Debug, Default)]
struct Outcome {
    /// Of the returning subscriber's batches.
    fetched: u32,
    expired: u64,
    /// Of the current one's.
    stale: u32,
    /// Those of them that took under 0.9 s.
    misjudged: u32,
    slowest: Duration,
    latest: Duration,
}

struct Run {
    case: Case,
    world: World,
    mesh: Mesh,
    offered: Vec<Time>,
    outcome: Outcome,
}

impl Run {
    fn new(case: Case) -> Self {
        let mut sample = (case.sample)();
        let stream = &mut sample.draft.streams[0];
        (stream.rate, stream.batch_bytes, stream.keep_s) = (case.rate, case.size as u32, Some(case.keep_s));
        for link in sample.draft.links.iter_mut().filter(|link| case.narrow.contains(&&*link.name)) {
            link.delay_ms = case.delay_ms as f64;
            link.capacity_mbit = case.declared.then_some(Capacity::Both(case.mbit));
        }
        let (mut world, mesh) = (World::new(1, Box::new(machine)), sample.mesh());
        for (&node, about) in &mesh.nodes {
            world.install(node, Sample::key(&about.name), mesh.clone());
            world.start(node);
        }
        let conditions = Conditions {
            delay: Duration::from_millis(case.delay_ms),
            capacity: Some((case.mbit * 1e6) as u64),
            loss: case.loss,
            stall: Duration::from_millis(case.stall_ms),
            ..Conditions::default()
        };
        for (&id, link) in mesh.links.iter().filter(|(_, link)| case.narrow.contains(&&*link.name)) {
            link.ends.iter().for_each(|end| world.set_conditions(id, end.node, conditions));
        }
        Self { case, world, mesh, offered: Vec::new(), outcome: Outcome::default() }
    }

    fn request(&mut self, node: &str, request: Request) {
        self.world.request(self.mesh.node_named(node).unwrap(), Lane::Stream(StreamId(0)), request);
    }

    fn subscribe(&mut self, ticket: u64) {
        self.request("x", Request::Subscribe { ticket, from: Start::At(1), credit: u32::MAX, timely: false });
    }

    fn wait(&mut self, time: Duration) {
        let (limit, outcome) = (self.world.now() + time, &mut self.outcome);
        while let Some(happening) = self.world.run_until(limit) {
            let Happening::Reply(_, reply) = happening else { continue };
            match (reply.ticket, reply.answer) {
                (CURRENT, Answer::Delivery(Delivery::Batch { batch, stale, .. })) => {
                    outcome.stale += u32::from(stale);
                    outcome.latest = self.world.now().since(self.offered[batch.seq() as usize - 1]);
                    outcome.misjudged += u32::from(stale && outcome.latest < Duration::from_millis(900));
                    outcome.slowest = outcome.slowest.max(outcome.latest);
                }
                (_, Answer::Delivery(Delivery::Batch { .. })) => outcome.fetched += 1,
                (_, Answer::Delivery(Delivery::Gap { seqs, .. })) => outcome.expired += seqs.end - seqs.start,
                _ => {}
            }
        }
    }

    fn load(&mut self, seconds: u32) {
        let payload = Bytes::from(vec![7; self.case.size]);
        for _ in 0..seconds * self.case.rate {
            self.offered.push(self.world.now());
            let request = self.offered.len() as u64;
            let publish = Publish {
                publisher: "p".into(),
                request,
                resumes: false,
                repeats: false,
                epoch: None,
                made: None,
                valid_for_ms: Some(1000),
                to: Default::default(),
                payload: payload.clone(),
            };
            self.request("s", Request::Publish { ticket: request, publish });
            self.wait(Duration::from_secs(1) / self.case.rate);
        }
    }
}

impl Case {
    /// Goes on until all that was missed has expired.
    fn run(self) -> Outcome {
        let mut run = Run::new(self);
        run.subscribe(CURRENT);
        run.wait(Duration::from_secs(5));
        run.load(self.away_s);
        run.subscribe(RETURNING);
        run.load(self.keep_s + 10);
        run.outcome
    }

    #[track_caller]
    fn assert_both_are_served(self) {
        let outcome = self.run();
        let is_current = outcome.fetched > (self.away_s + self.keep_s + 9) * self.rate;
        let has_feed = outcome.latest < Duration::from_millis(self.delay_ms + 50);
        assert!(outcome.expired == 0 && outcome.stale == 0 && is_current && has_feed, "{outcome:?}");
    }
}

#[test]
fn both_are_served_on_a_narrow_last_hop() {
    USUAL.assert_both_are_served();
}

#[test]
fn both_are_served_with_five_seconds_left_before_expiry() {
    Case { away_s: 55, ..USUAL }.assert_both_are_served();
}

#[test]
fn both_are_served_behind_a_long_narrow_trunk() {
    Case { narrow: &["a--b"], delay_ms: 50, ..USUAL }.assert_both_are_served();
}

#[test]
fn both_are_served_behind_it_at_a_receiver_that_is_addressed_only() {
    Case { sample: || addressed_only(chain()), narrow: &["a--b"], delay_ms: 50, ..USUAL }
        .assert_both_are_served();
}

#[test]
fn extracts_give_way_with_five_seconds_left_before_expiry() {
    Case { sample: || addressed_only(chain()), away_s: 55, ..USUAL }.assert_both_are_served();
}

#[test]
fn extracts_give_way_on_a_link_whose_capacity_is_not_declared() {
    let outcome = Case { sample: || addressed_only(chain()), declared: false, delay_ms: 50, ..USUAL }.run();
    assert_eq!((outcome.expired, outcome.stale), (0, 0), "{outcome:?}");
}

/// Neither line has room for a feed of extracts, so every batch comes by repair.
#[test]
fn extracts_give_way_on_two_uplinks_that_carry_half_each() {
    let (sample, narrow) = (|| addressed_only(two_ways()), &["b--x", "d--x"]);
    let outcome = Case { sample, narrow, mbit: 7.5, ..USUAL }.run();
    assert_eq!((outcome.expired, outcome.stale), (0, 0), "{outcome:?}");
}

#[test]
fn both_are_served_on_a_lossy_link() {
    Case { loss: 0.01, delay_ms: 25, mbit: 15.0, ..USUAL }.assert_both_are_served();
}

#[test]
fn both_are_served_over_two_uplinks_that_carry_half_each() {
    Case { sample: two_ways, narrow: &["b--x", "d--x"], mbit: 7.5, ..USUAL }.assert_both_are_served();
}

#[test]
fn both_are_served_on_a_link_whose_capacity_is_not_declared() {
    let outcome = Case { declared: false, delay_ms: 50, ..USUAL }.run();
    assert_eq!(outcome.expired, 0);
    assert_eq!(outcome.stale, 0, "{outcome:?}");
}

/// The trunks carry 32 batches a second, and the current subscriber takes 20. So 720 of the missing 900 fit.
#[test]
#[should_panic(expected = "known bug: fresh commands come stale")]
fn the_current_one_stays_fresh_behind_two_trunks_that_cannot_carry_both() {
    let narrow = &["a--b", "c--d"];
    let outcome = Case { sample: two_ways, narrow, mbit: 6.5, rate: 20, size: 48_000, ..USUAL }.run();
    assert!(outcome.expired <= 180, "{outcome:?}");
    assert_eq!(outcome.stale, 0, "known bug: fresh commands come stale: {outcome:?}");
}

/// Nobody returns here. The line stands still for up to a second, again and again.
#[test]
#[should_panic(expected = "known bug: fresh commands count as stale")]
fn commands_that_cross_a_stalling_line_in_time_are_fresh() {
    let mut run = Run::new(Case { stall_ms: 1_000, mbit: 100.0, rate: 10, size: 200, ..USUAL });
    run.subscribe(CURRENT);
    run.wait(Duration::from_secs(5));
    run.load(60);
    let outcome = run.outcome;
    assert_eq!(outcome.misjudged, 0, "known bug: fresh commands count as stale: {outcome:?}");
}
