//! A command of unknown age is not acted on, so no ordinary step may leave one without. Here a restart is a new boot.

use std::time::Duration;

use rankcast_protocol::{Input, machine};
use rankcast_sim::{Factory, Happening, World};
use rankcast_topology::{Failover, Format, Mesh, NodeId, Sample, StreamId};
use rankcast_wire::{
    Counter, Identity, Lane, Time, Topic,
    api::{Answer, Delivery, Outcome, Publish, Request, Start},
    decode, encode,
};

use crate::tamper::tampered;

const STREAM: Lane = Lane::Stream(StreamId(0));
const KEEPERS: &[&str] = &["s-k1", "s-k2", "s-k3"];

#[derive(Clone, Copy, Debug)]
enum Step {
    Takeover,
    Restart(&'static [&'static str]),
    Rotate(&'static [&'static str]),
    RaiseFormat,
}

const STEPS: [Step; 11] = [
    Step::Takeover,
    Step::Restart(&["s"]),
    Step::Restart(&["s-k1"]),
    Step::Restart(KEEPERS),
    Step::Restart(&["r"]),
    Step::Restart(&["x"]),
    Step::Rotate(&["s"]),
    Step::Rotate(KEEPERS),
    Step::Rotate(&["r"]),
    Step::Rotate(&["x"]),
    Step::RaiseFormat,
];

/// A source with a standby, and a reader at `x` that checks each age.
struct Site {
    world: World,
    sample: Sample,
    mesh: Mesh,
    offers: u64,
    /// The highest numbers that were committed and read.
    committed: u64,
    read: u64,
    subscription: u64,
    case: String,
    may_lack_ages: bool,
    /// What publishers stamp their offers with.
    stamp: Option<Time>,
}

impl Site {
    fn new(case: String) -> Self {
        Self::with(case, Box::new(machine))
    }

    fn with(case: String, factory: Factory) -> Self {
        let mut sample = Sample::new().stream("s", &["r"]).standby("t", &["r"]).receiver("x", &["r"]);
        (sample.draft.format, sample.draft.failover) = (Some(Format::Six), Some(Failover::Manual));
        let (mesh, mut world) = (sample.mesh(), World::new(1, factory));
        for (&id, node) in &mesh.nodes {
            world.install(id, Sample::key(&node.name), mesh.clone());
            world.start(id);
        }
        Self {
            world,
            sample,
            mesh,
            offers: 0,
            may_lack_ages: false,
            stamp: None,
            committed: 0,
            read: 0,
            subscription: 0,
            case,
        }
    }

    fn id(&self, name: &str) -> NodeId {
        self.mesh.node_named(name).unwrap()
    }

    /// Reads from the first batch.
    fn subscribe(&mut self) {
        self.world.request(self.id("x"), STREAM, Request::Unsubscribe { ticket: self.subscription });
        (self.subscription, self.read) = (self.subscription + 1, 0);
        let (ticket, from) = (self.subscription, Start::At(1));
        self.world.request(
            self.id("x"),
            STREAM,
            Request::Subscribe { ticket, from, credit: u32::MAX, timely: false },
        );
    }

    /// Takes steps at one moment, with all changes in one version.
    fn take(&mut self, steps: &[Step]) {
        let mut changed = false;
        for &step in steps {
            match step {
                Step::Restart(names) => names.iter().for_each(|name| self.world.kill(self.id(name))),
                Step::Rotate(names) => names.iter().for_each(|name| self.rotate(name)),
                Step::RaiseFormat => self.sample.draft.format = Some(Format::Seven),
                Step::Takeover => self.world.request(self.id("t"), STREAM, Request::Takeover { ticket: 0 }),
            }
            changed |= matches!(step, Step::Rotate(_) | Step::RaiseFormat);
        }
        if changed {
            self.mesh = self.sample.after(&self.mesh);
            let apply = Request::Apply { ticket: 0, topology: encode(self.mesh.signed()) };
            self.world.request(self.id("t"), Lane::Mesh, apply);
        }
        self.load(500);
        self.mesh.nodes.keys().for_each(|&node| self.world.start(node));
    }

    fn rotate(&mut self, name: &str) {
        let key = Sample::key(&format!("{name} after version {}", self.mesh.version));
        self.sample.draft.nodes.iter_mut().find(|node| node.name == name).unwrap().key =
            key.public().to_string();
        self.world.prepare_key(self.id(name), key);
    }

    /// Offers five commands a second to both sources. Each holds the time of its offer.
    fn load(&mut self, millis: u64) {
        for source in ["s", "t"].into_iter().cycle().take(millis as usize / 100) {
            self.offers += 1;
            let publish = Publish {
                publisher: self.offers.to_string(),
                request: 1,
                resumes: false,
                repeats: false,
                epoch: None,
                made: self.stamp,
                valid_for_ms: Some(60_000),
                to: Default::default(),
                payload: encode(&self.world.now()),
            };
            self.world.request(
                self.id(source),
                STREAM,
                Request::Publish { ticket: 1000 + self.offers, publish },
            );
            self.wait(100);
        }
    }

    fn wait(&mut self, millis: u64) {
        let limit = self.world.now() + Duration::from_millis(millis);
        while let Some(happening) = self.world.run_until(limit) {
            let Happening::Reply(_, reply) = happening else { continue };
            match reply.answer {
                Answer::Outcome(Outcome::Committed(Some(seq))) => self.committed = self.committed.max(seq),
                Answer::Delivery(Delivery::Batch { batch, age, .. }) => {
                    let truth = self.world.now().since(decode::<Time>(batch.payload()).unwrap());
                    // It may have lain in the source's mailbox, and the reply in the receiver's.
                    let least = truth.saturating_sub(Duration::from_millis(2));
                    let is_right = age.map_or(self.may_lack_ages, |age| {
                        (least..truth + Duration::from_secs(1)).contains(&age)
                    });
                    assert!(is_right, "{}: batch {} is {truth:?} old, not {age:?}", self.case, batch.seq());
                    self.read = batch.seq();
                }
                _ => {}
            }
        }
    }
}

fn costs_no_command(rounds: &[&[Step]]) {
    // If all keepers boot at once and the receiver forgets too, nothing shows that the source's clock ran meanwhile. Real
    // processes remember that through a restart or a new key, which the simulator's do not.
    let has = |wanted: fn(&Step) -> bool| rounds.concat().iter().any(wanted);
    let mut site = Site::new(format!("{rounds:?}"));
    site.may_lack_ages = has(|step| matches!(step, Step::Restart(KEEPERS)))
        && has(|step| matches!(step, Step::Restart(["x"]) | Step::Rotate(["x"])));
    site.subscribe();
    site.load(3000);
    for steps in rounds {
        site.take(steps);
        site.load(2000);
    }
    let before = site.committed;
    // A receiver that has restarted, or has a new key, has lost its subscriptions.
    site.subscribe();
    site.load(3000);
    site.wait(1000);
    assert!(site.committed > before && site.read >= site.committed, "{}: it has halted", site.case);
    let stops = ["s", "t"].map(|source| site.world.counters(site.id(source))[Counter::ClockStops]);
    assert_eq!(stops, [0; 2], "{}", site.case);
}

#[test]
fn a_publisher_whose_stamps_lie_ahead_halts_nothing_and_makes_no_command_younger() {
    let mut site = Site { stamp: Some(Time(1 << 60)), ..Site::new("ahead".into()) };
    site.subscribe();
    site.wait(3000);
    site.load(4000);
    site.wait(100);
    assert_eq!((site.committed, site.read), (20, 20));
}

#[test]
fn no_ordinary_step_costs_a_command_alone_or_at_once_with_another() {
    for (place, &first) in STEPS.iter().enumerate() {
        costs_no_command(&[&[first]]);
        STEPS[..place].iter().for_each(|&second| costs_no_command(&[&[first, second]]));
    }
}

#[test]
fn no_ordinary_step_costs_a_command_just_after_another() {
    for (first, second) in STEPS.into_iter().flat_map(|first| STEPS.map(|second| (first, second))) {
        costs_no_command(&[&[first], &[second]]);
    }
}

#[test]
fn first_commands_have_ages_though_the_writer_has_its_epoch_before_any_answer_to_its_polls() {
    let factory = |me: &Identity, lane| {
        let (is_writer, mut started) = (me.mesh.node_name(me.node) == "s", None);
        tampered(machine(me, lane), move |lane, input, out| {
            let is_early = out.io.now < *started.get_or_insert(out.io.now) + Duration::from_millis(700);
            if !(is_writer && is_early && matches!(input, Input::Message { topic: Topic::Head, .. })) {
                lane.handle(input, out);
            }
        })
    };
    let mut site = Site::with("early epoch".into(), Box::new(factory));
    site.subscribe();
    site.load(4000);
    site.wait(1000);
    assert!(site.committed > 0 && site.read >= site.committed);
    assert_eq!(site.world.counters(site.id("s"))[Counter::ClockStops], 0);
}
