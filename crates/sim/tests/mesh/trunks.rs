//! A subscriber catches up over a trunk that is narrower than declared, and has seconds of queue.

use std::time::Duration;

use bytes::Bytes;
use rankcast_protocol::machine;
use rankcast_sim::{Conditions, Happening, World};
use rankcast_topology::{LinkId, Mesh, NodeId, Role, Sample};
use rankcast_wire::{
    Lane,
    api::{Answer, Delivery, Publish, Request, Start},
};

/// Each stream is 3 Mbit/s as repairs, and about 9 as a live feed.
const RATE: u64 = 47;
const SIZE: usize = 8000;

/// Beyond the trunk `a--b` of 5 Mbit/s are `x` and `y`, and `z` behind one more relay. The subscriber is at `x`, and reads `s`.
struct Trunk {
    world: World,
    mesh: Mesh,
    link: LinkId,
    conditions: Conditions,
    offered: u64,
    delivered: u64,
    expired: u64,
}

impl Trunk {
    fn new(streams: &[&str]) -> Self {
        let sources = streams.iter().fold(Sample::new(), |sample, name| sample.stream(name, &["a"]));
        let relays = sources.link("a", "b").link("b", "c").attach("m", Role::Monitor, &["b"]);
        let mut sample = relays.receiver("x", &["b"]).receiver("y", &["b"]).receiver("z", &["c"]);
        for stream in &mut sample.draft.streams {
            (stream.rate, stream.batch_bytes) = (50, SIZE as u32);
        }
        sample.draft.links.iter_mut().find(|link| link.name == "a--b").unwrap().delay_ms = 20.0;
        let (mut world, mesh) = (World::new(1, Box::new(machine)), sample.mesh());
        for (&node, about) in &mesh.nodes {
            world.install(node, Sample::key(&about.name), mesh.clone());
            world.start(node);
        }
        let link = *mesh.links.iter().find(|(_, link)| link.name == "a--b").unwrap().0;
        let conditions = Conditions {
            delay: Duration::from_millis(20),
            capacity: Some(5_000_000),
            queue: Some(Duration::from_secs(2)),
            ..Conditions::default()
        };
        let mut trunk = Self { world, mesh, link, conditions, offered: 0, delivered: 0, expired: 0 };
        trunk.block(false);
        trunk.subscribe("x", Start::At(1));
        trunk.wait(Duration::from_secs(2));
        trunk.load(8);
        trunk
    }

    fn id(&self, name: &str) -> NodeId {
        self.mesh.node_named(name).unwrap()
    }

    fn request(&mut self, node: &str, request: Request) {
        self.world.request(self.id(node), Lane::Stream(self.mesh.stream_named("s").unwrap()), request);
    }

    fn subscribe(&mut self, receiver: &str, from: Start) {
        self.request(receiver, Request::Subscribe { ticket: 0, from, credit: u32::MAX, timely: false });
    }

    fn block(&mut self, blocked: bool) {
        for end in ["a", "b"] {
            self.world.set_conditions(self.link, self.id(end), Conditions { blocked, ..self.conditions });
        }
    }

    fn wait(&mut self, time: Duration) {
        let (limit, x) = (self.world.now() + time, self.id("x"));
        while let Some(happening) = self.world.run_until(limit) {
            let Happening::Reply(node, reply) = happening else { continue };
            match reply.answer {
                Answer::Delivery(Delivery::Batch { .. }) if node == x => self.delivered += 1,
                Answer::Delivery(Delivery::Gap { seqs, .. }) if node == x => {
                    self.expired += seqs.end - seqs.start
                }
                _ => {}
            }
        }
    }

    fn load(&mut self, seconds: u64) {
        for _ in 0..seconds * RATE {
            self.offered += 1;
            for (&id, stream) in &self.mesh.streams {
                let publish = Publish {
                    publisher: "p".into(),
                    request: self.offered,
                    resumes: false,
                    repeats: false,
                    epoch: None,
                    made: None,
                    valid_for_ms: None,
                    to: Default::default(),
                    payload: Bytes::from_static(&[7; SIZE]),
                };
                let request = Request::Publish { ticket: self.offered, publish };
                self.world.request(stream.sources[0], Lane::Stream(id), request);
            }
            self.wait(Duration::from_secs(1) / RATE as u32);
        }
    }

    fn cut(&mut self) {
        self.block(true);
        self.load(10);
        self.block(false);
    }

    fn keep_restarting(&mut self, receiver: &str) {
        for _ in 0..20 {
            self.world.kill(self.id(receiver));
            self.world.start(self.id(receiver));
            self.load(6);
        }
    }

    fn assert_keeps_up(mut self) {
        self.cut();
        self.load(60);
        self.assert_kept_up();
    }

    /// The trunk has room to make up the cut in 15 s. What `x` lacks beyond the cut's worth is on its way to expiring.
    fn assert_kept_up(&self) {
        let lag = (self.offered - self.delivered) / RATE;
        assert!(self.expired == 0 && lag < 15, "{} expired, and it lags by {lag} s", self.expired);
    }
}

#[test]
fn receivers_with_no_subscriber_leave_the_trunk_to_their_neighbour() {
    Trunk::new(&["s"]).assert_keeps_up();
}

#[test]
fn a_stream_that_nobody_reads_leaves_the_trunk_to_one_that_is_read() {
    Trunk::new(&["s", "t"]).assert_keeps_up();
}

#[test]
fn a_relay_whose_receivers_are_dead_leaves_the_trunk_to_others() {
    let mut trunk = Trunk::new(&["s"]);
    ["y", "z"].into_iter().for_each(|name| trunk.world.kill(trunk.id(name)));
    trunk.assert_keeps_up();
}

#[test]
fn a_relay_whose_receivers_died_before_it_started_leaves_the_trunk_to_others() {
    let mut trunk = Trunk::new(&["s"]);
    ["y", "z", "b", "c"].into_iter().for_each(|name| trunk.world.kill(trunk.id(name)));
    ["b", "c"].into_iter().for_each(|name| trunk.world.start(trunk.id(name)));
    trunk.assert_keeps_up();
}

#[test]
fn a_receiver_that_is_only_polled_leaves_the_trunk_to_its_neighbour() {
    let mut trunk = Trunk::new(&["s"]);
    trunk.cut();
    for _ in 0..30 {
        trunk.subscribe("y", Start::Now);
        trunk.load(1);
        trunk.request("y", Request::Unsubscribe { ticket: 0 });
        trunk.load(1);
    }
    trunk.assert_kept_up();
}

#[test]
fn a_receiver_that_keeps_restarting_leaves_the_trunk_to_its_neighbour() {
    let mut trunk = Trunk::new(&["s"]);
    trunk.cut();
    trunk.keep_restarting("y");
    trunk.assert_kept_up();
}
