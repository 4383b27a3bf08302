//! What other substations' batches cost one that is `addressed_only`.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_protocol::machine;
use rankcast_sim::{Happening, World};
use rankcast_topology::{Format, Mesh, NodeId, Sample, StreamId, draft::Capacity};
use rankcast_wire::{
    Counter, Lane,
    api::{Answer, Delivery, Publish, Request, Start},
};

const STREAM: Lane = Lane::Stream(StreamId(0));
const OTHERS: u32 = 900;

/// `x` has two lines of 2 Mbit/s. The others are `addressed_only` too, which makes the counts long, but never run.
struct Grid {
    world: World,
    mesh: Mesh,
    rng: ChaCha8Rng,
    requests: u64,
    committed: u64,
    delivered: Vec<u64>,
}

impl Grid {
    fn new(rate: u32, batch_bytes: u32) -> Self {
        Self::keeping(600, rate, batch_bytes)
    }

    fn keeping(keep_s: u32, rate: u32, batch_bytes: u32) -> Self {
        let mut sample = Sample::new().stream("s", &["r1", "r2"]).receiver("x", &["r1", "r2"]);
        let running = Vec::from_iter(sample.draft.nodes.iter().map(|node| node.name.clone()));
        for link in sample.draft.links.iter_mut().filter(|link| link.ends.contains(&"x".into())) {
            link.capacity_mbit = Some(Capacity::Both(2.0));
        }
        sample =
            (0..OTHERS).fold(sample.link("r1", "idle"), |it, nth| it.receiver(&format!("y{nth}"), &["idle"]));
        sample
            .draft
            .nodes
            .iter_mut()
            .for_each(|node| node.addressed_only = node.name.starts_with(['x', 'y']));
        (sample.draft.format, sample.draft.streams[0].keep_s) = (Some(Format::Seven), Some(keep_s));
        (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (rate, batch_bytes);
        let (mesh, mut world) = (sample.mesh(), World::new(1, Box::new(machine)));
        for name in running {
            let id = mesh.node_named(&name).unwrap();
            world.install(id, Sample::key(&name), mesh.clone());
            world.start(id);
        }
        let rng = ChaCha8Rng::seed_from_u64(1);
        let mut grid = Self { world, mesh, rng, requests: 0, committed: 0, delivered: Vec::new() };
        grid.subscribe();
        grid.wait(Duration::from_secs(3));
        grid
    }

    fn id(&self, name: &str) -> NodeId {
        self.mesh.node_named(name).unwrap()
    }

    fn subscribe(&mut self) {
        let subscribe = Request::Subscribe { ticket: 0, from: Start::At(1), credit: u32::MAX, timely: false };
        self.world.request(self.id("x"), STREAM, subscribe);
    }

    fn wait(&mut self, span: Duration) {
        let limit = self.world.now() + span;
        while let Some(happening) = self.world.run_until(limit) {
            let Happening::Reply(_, reply) = happening else { continue };
            match reply.answer {
                Answer::Delivery(Delivery::Batch { batch, .. }) => self.delivered.push(batch.seq()),
                Answer::Addressed(..) => self.committed += 1,
                _ => {}
            }
        }
    }

    fn offer(&mut self, to: String, len: u32) -> u64 {
        self.requests += 1;
        let publish = Publish {
            publisher: "p".into(),
            request: self.requests,
            resumes: false,
            repeats: false,
            epoch: None,
            made: None,
            valid_for_ms: None,
            to: vec![to],
            payload: vec![7; len as usize].into(),
        };
        self.world.request(self.id("s"), STREAM, Request::Publish { ticket: self.requests, publish });
        self.requests
    }

    /// Sends the declared load to the others.
    fn load(&mut self, seconds: u32) {
        let stream = self.mesh.streams[&StreamId(0)].clone();
        for _ in 0..seconds * 100 {
            for _ in 0..stream.rate / 100 {
                let to = format!("y{}", self.rng.random_range(0..OTHERS));
                self.offer(to, stream.batch_bytes);
            }
            self.wait(Duration::from_millis(10));
        }
    }

    /// The kbit/s that both lines together bring `x` during five seconds.
    fn kbit(&mut self, pass: impl FnOnce(&mut Self, u32)) -> f64 {
        let lines = self.mesh.neighbours(self.id("x")).to_vec();
        let sent = |world: &World| lines.iter().map(|far| world.sent_bytes(far.link, far.node)).sum::<u64>();
        let before = sent(&self.world);
        pass(self, 5);
        (sent(&self.world) - before) as f64 / 125.0 / 5.0
    }
}

fn check_cost(batch_bytes: u32) {
    let mut grid = Grid::new(2000, batch_bytes);
    let idle = grid.kbit(|grid, seconds| grid.wait(Duration::from_secs(seconds.into())));
    grid.load(3);
    let busy = grid.kbit(Grid::load);
    println!("{idle} kbit/s with no batch, and {busy} beside others' batches");
    assert!(busy - idle < 20.0, "{idle} and {busy} kbit/s");
    let own = grid.offer("x".into(), 20);
    grid.wait(Duration::from_millis(50));
    assert_eq!((grid.committed, &grid.delivered[..]), (own, &[own][..]));
    assert_eq!(grid.world.counters(grid.id("x"))[Counter::DenialsAsked], 0);
}

#[test]
fn two_thousand_a_second_for_900_others_take_under_20_kbit() {
    check_cost(100);
}

#[test]
#[ignore = "it moves gigabytes"]
fn so_do_full_ones() {
    check_cost(48_000);
}

#[test]
fn after_a_long_absence_it_fetches_just_its_own_even_if_two_keepers_have_restarted() {
    for spared in ["s-k1", "s-k2", "s-k3"] {
        let mut grid = Grid::new(2000, 2000);
        grid.world.kill(grid.id("x"));
        // Its own are close enough together for the address index to forget what lies between them.
        let own = [0; 60].map(|_| {
            let seq = grid.offer("x".into(), 20);
            (0..19).for_each(|nth| _ = grid.offer(format!("y{nth}"), 20));
            grid.wait(Duration::from_millis(10));
            seq
        });
        grid.load(5);
        grid.wait(Duration::from_secs(45));
        // Later segments' checkpoints no longer list those batches.
        grid.load(3);
        for keeper in ["s-k1", "s-k2", "s-k3"].into_iter().filter(|&name| name != spared) {
            grid.world.kill(grid.id(keeper));
            grid.world.start(grid.id(keeper));
            grid.wait(Duration::from_secs(3));
        }
        grid.world.start(grid.id("x"));
        grid.subscribe();
        grid.wait(Duration::from_secs(3));
        assert_eq!(grid.delivered, own, "{spared}");
        let fetched = grid.world.counters(grid.id("x"))[Counter::Repaired];
        assert_eq!(fetched, 60, "{spared}");
    }
}

#[test]
fn it_goes_through_more_held_batches_than_its_accounts_remember() {
    read_held_batches(600);
}

#[test]
fn and_as_quickly_if_they_have_expired_meanwhile() {
    read_held_batches(0);
}

fn read_held_batches(keep_s: u32) {
    let mut grid = Grid::keeping(keep_s, 200, 20);
    let (x, from) = (grid.id("x"), Start::At(1));
    grid.world.request(x, STREAM, Request::Unsubscribe { ticket: 0 });
    grid.world.request(x, STREAM, Request::Subscribe { ticket: 0, from, credit: 0, timely: false });
    let mut own = Vec::new();
    // Each goes in a flight of its own, so `x` is sent none of the others'.
    for _ in 0..2400 {
        own.push(grid.offer("x".into(), 20));
        grid.wait(Duration::from_millis(8));
        grid.offer("y0".into(), 20);
        grid.wait(Duration::from_millis(8));
    }
    grid.wait(Duration::from_secs(15));
    grid.world.request(x, STREAM, Request::Credit { ticket: 0, credit: u32::MAX });
    grid.wait(Duration::from_secs(1));
    assert!(grid.delivered == own, "{} of {} came", grid.delivered.len(), own.len());
}
