//! Nodes that hold a real key and real links, and abuse the mesh lane.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use rankcast_evidence::Sighting;
use rankcast_protocol::{
    Finding, Findings, Input, Machine, MeshMessage, Note, Output, Progress, Report, machine,
};
use rankcast_sim::{Conditions, Factory, WALL_START};
use rankcast_topology::{Hash, LinkId, Role, Sample, StreamId, Verified};
use rankcast_wire::{Action, Event, Identity, Lane, LinkFault, Time, Topic, decode, earliest};

use crate::rig::{Rig, two_paths};

/// Runs after each of a lane's inputs, and every millisecond.
pub type Mischief = fn(&Identity, Option<u64>, &mut Output);

pub struct Meddler {
    lane: Box<dyn Machine>,
    me: Identity,
    mischief: Mischief,
    beats: u64,
    due: Time,
}

impl Meddler {
    pub fn wrap(lane: Box<dyn Machine>, me: &Identity, mischief: Mischief) -> Box<dyn Machine> {
        Box::new(Self { lane, me: me.clone(), mischief, beats: 0, due: Time(0) })
    }
}

impl Machine for Meddler {
    fn handle(&mut self, input: Input, out: &mut Output) {
        self.lane.handle(input, out);
        let beat = self.due <= out.io.now;
        if beat {
            (self.beats, self.due) = (self.beats + 1, out.io.now + Duration::from_millis(1));
        }
        (self.mischief)(&self.me, beat.then_some(self.beats), out);
    }

    fn deadline(&self) -> Option<Time> {
        earliest([self.lane.deadline(), Some(self.due)])
    }
}

/// Shows a test one lane's inputs, and lets it add its own.
struct Tapped(Box<dyn Machine>, Tap);
type Tap = Box<dyn FnMut(&Input, &Output) -> Vec<Input> + Send>;

impl Machine for Tapped {
    fn handle(&mut self, input: Input, out: &mut Output) {
        (self.1)(&input, out).into_iter().chain([input]).for_each(|input| self.0.handle(input, out));
    }

    fn deadline(&self) -> Option<Time> {
        self.0.deadline()
    }
}

/// The rig, and when its source has planned. Nodes whose names start with `h` are hostile.
fn rig(sample: &Sample, mischief: Mischief) -> (Rig, Arc<Mutex<Vec<Time>>>) {
    let plans = Arc::new(Mutex::new(Vec::new()));
    let noted = Arc::clone(&plans);
    let factory = move |me: &Identity, lane| -> Box<dyn Machine> {
        let (honest, noted) = (machine(me, lane), Arc::clone(&noted));
        if lane == Lane::Mesh && me.mesh.node_name(me.node).starts_with('h') {
            return Meddler::wrap(honest, me, mischief);
        }
        let tap = move |input: &Input, out: &Output| {
            if let Input::Note(Note::Plan(_)) = input {
                noted.lock().unwrap().push(Time(out.io.wall - WALL_START));
            }
            Vec::new()
        };
        Box::new(Tapped(honest, Box::new(tap)))
    };
    (Rig::with(sample, Box::new(factory)), plans)
}

/// A lane that ignores some inputs.
pub struct Deaf(pub Box<dyn Machine>, pub fn(&Input) -> bool);

impl Machine for Deaf {
    fn handle(&mut self, input: Input, out: &mut Output) {
        if !self.1(&input) {
            self.0.handle(input, out);
        }
    }

    fn deadline(&self) -> Option<Time> {
        self.0.deadline()
    }
}

/// One node's links lose all live traffic, and carry messages as usual.
pub fn deaf_to_frames(name: &'static str) -> Factory {
    Box::new(move |me, lane| match machine(me, lane) {
        honest if me.mesh.node_name(me.node) == name => {
            Box::new(Deaf(honest, |input| matches!(input, Input::Frames { .. })))
        }
        honest => honest,
    })
}

/// The monitor hears everything by one honest link.
fn one_way_to_the_monitor() -> Sample {
    let relays = Sample::new().stream("s", &["a"]).link("a", "b");
    relays.receiver("x", &["a"]).receiver("h", &["a"]).attach("m", Role::Monitor, &["b"])
}

pub fn tell_all(me: &Identity, message: &MeshMessage, out: &mut Output) {
    me.mesh.neighbours(me.node).iter().for_each(|far| out.io.send(far.link, Topic::Gossip, message));
}

pub fn progress(me: &Identity, beat: u64) -> Progress {
    Progress {
        deployment: me.mesh.deployment,
        node: me.node,
        number: (u64::MAX, beat),
        version: 1,
        clock: Time(beat),
        counters: Vec::new(),
        streams: Vec::new(),
        sightings: Vec::new(),
        events: Vec::new(),
        more: Default::default(),
    }
}

pub fn tell_monitor(me: &Identity, progress: Progress, out: &mut Output) {
    let (monitor, progress) = (me.mesh.node_named("m").unwrap(), Verified::sign(progress, &me.key));
    tell_all(me, &MeshMessage::Progress { monitor, progress: progress.signed().clone() }, out);
}

pub fn report(me: &Identity, beat: u64, links: Vec<(LinkId, Finding)>, out: &mut Output) {
    let findings = Findings { links, starved: Vec::new(), ..Findings::default() };
    let report = Report { deployment: me.mesh.deployment, node: me.node, number: beat << 8, findings };
    tell_all(me, &MeshMessage::Report(Verified::sign(report, &me.key).signed().clone()), out);
}

fn reported<'a>(rig: &'a Rig, node: &'a str) -> impl Iterator<Item = &'a Event> {
    rig.events.iter().filter_map(move |(_, event)| match event {
        Event::Reported { by, what } if by == node => Some(&**what),
        _ => None,
    })
}

#[test]
fn forged_progress_neither_mutes_a_node_nor_stops_a_topology_or_a_report() {
    let sample = one_way_to_the_monitor().receiver("h2", &["a"]);
    let (mut rig, _) = rig(&sample, |me, beat, out| {
        let Some(beat) = beat else { return };
        let (node, counters) = (me.mesh.node_named("x").unwrap(), vec![("x".repeat(8200), 0)]);
        tell_monitor(me, Progress { node, counters, ..progress(me, beat) }, out);
        tell_monitor(me, Progress { node, ..progress(me, beat) }, out);
    });
    rig.wait(8000);
    rig.set("a", "x", Conditions { corruption: 0.03, ..Conditions::default() });
    rig.load(4000);
    let status = rig.status("m");
    assert!(status.nodes.iter().all(|node| node.name.starts_with('h') || !node.unheard));
    assert!(status.bad_links.iter().any(|bad| bad.kind == LinkFault::Corrupting));
    let next = sample.after(&rig.mesh);
    rig.apply("x", &next);
    rig.wait(100);
    assert_eq!(rig.status("m").version, 2);
}

#[test]
fn a_flood_of_true_progress_and_reports_stops_at_the_first_relay() {
    let sample =
        (0..30).fold(one_way_to_the_monitor(), |sample, n| sample.receiver(&format!("x{n}"), &["a"]));
    let (mut rig, _) = rig(&sample, |me, beat, out| {
        let Some(beat) = beat.filter(|beat| beat % 4 == 0) else { return };
        let events = (0..8).map(|number| (number, " ".repeat(2000))).collect();
        tell_monitor(me, Progress { events, ..progress(me, beat) }, out);
        let finding = Finding { withheld: vec![StreamId(0); 255], ..Finding::default() };
        report(me, beat, vec![(me.mesh.neighbours(me.node)[0].link, finding); 10], out);
    });
    rig.wait(2000);
    let link = rig.mesh.neighbours(rig.id("m"))[0].link;
    let before = rig.world.sent_bytes(link, rig.id("b"));
    rig.wait(4000);
    let each_second = (rig.world.sent_bytes(link, rig.id("b")) - before) / 4;
    assert!(each_second < 60_000, "{each_second} bytes a second");
}

#[test]
fn one_nodes_word_cannot_fill_a_monitors_log_or_cast_doubt_on_a_relay() {
    let (mut rig, _) = rig(&one_way_to_the_monitor().link("a", "h-relay"), |me, beat, out| {
        let Some(beat) = beat.filter(|beat| beat % 300 == 0) else { return };
        let event = match me.mesh.nodes[&me.node].role {
            Role::Relay => Event::Unverifiable { relay: "b".into() },
            _ => Event::Alarm { kind: "long".into(), detail: "x".repeat(30_000) },
        };
        let events = vec![(beat, serde_json::to_string(&event).unwrap())];
        tell_monitor(me, Progress { events, ..progress(me, beat) }, out);
    });
    assert!(!reported(&rig, "h").any(|event| matches!(event, Event::Alarm { kind, .. } if kind == "long")));
    assert_eq!(rig.status("m").unverifiable, [""; 0]);
}

#[test]
fn a_receiver_that_repeats_itself_outvotes_nobody() {
    // Two receivers blame `a`, and one blames `b` eight times.
    let sample = one_way_to_the_monitor().receiver("h2", &["a"]).receiver("h3", &["a"]);
    let (mut rig, _) = rig(&sample, |me, beat, out| {
        let Some(beat) = beat.filter(|beat| beat % 300 == 0) else { return };
        let (blamed, times) = if me.mesh.node_name(me.node) == "h" { ("b", 8) } else { ("a", 1) };
        let blamed = me.mesh.node_named(blamed).unwrap();
        let links = vec![(blamed, me.mesh.neighbours(blamed)[0].link)];
        let sighting = Sighting { stream: StreamId(0), seq: 1, fingerprint: Hash::default(), links };
        tell_monitor(me, Progress { sightings: vec![sighting; times], ..progress(me, beat) }, out);
    });
    rig.wait(2000);
    assert_eq!(rig.status("m").entry_links, ["s--a"]);
}

#[test]
fn a_false_fork_raises_one_alarm() {
    let (mut rig, _) = rig(&one_way_to_the_monitor(), |me, beat, out| {
        let Some(beat) = beat.filter(|beat| beat % 500 == 0) else { return };
        tell_all(
            me,
            &MeshMessage::Hello { version: 1, topology: Hash([beat as u8; 32]), named: vec![] },
            out,
        );
    });
    rig.wait(10_000);
    assert_eq!(reported(&rig, "a").count(), 1);
}

/// A liar above t makes an honest receiver refuse every batch.
#[test]
fn a_flood_of_one_kind_of_event_hides_no_other() {
    let alarm = || Event::Alarm { kind: "disk".into(), detail: "it is full".into() };
    let factory = move |me: &Identity, lane| -> Box<dyn Machine> {
        let (floods, mut beats) = (me.mesh.node_name(me.node) == "x", 0);
        let tap = move |input: &Input, _: &Output| {
            if !floods || !matches!(input, Input::Health { .. }) {
                return Vec::new();
            }
            beats += 1;
            let refusals = (0..20).map(|seq| Event::Refused { stream: "s".into(), seq });
            let events = (beats == 35).then(alarm).into_iter().chain(refusals);
            events.map(|event| Input::Note(Note::Told(event))).collect()
        };
        Box::new(Tapped(machine(me, lane), Box::new(tap)))
    };
    let mut rig = Rig::with(&two_paths(), Box::new(factory));
    // An idle node's 35th beat comes 17 s after its start.
    rig.wait(16_500);
    assert!(reported(&rig, "x").any(|event| *event == alarm()));
}

#[test]
fn a_relay_that_drops_progress_hides_nobody_who_has_another_path() {
    let relays = Sample::new().stream("s", &["a"]).link("a", "b").link("a", "h");
    let sample = relays.receiver("x", &["a"]).attach("m", Role::Monitor, &["b", "h"]);
    let (mut rig, _) = rig(&sample, |_, _, out| {
        out.io.actions.retain(|action| {
            !matches!(action, Action::Message { bytes, .. } if matches!(decode(bytes), Some(MeshMessage::Progress { .. })))
        });
    });
    rig.wait(20_000);
    let unheard: Vec<_> =
        rig.status("m").nodes.into_iter().filter(|node| node.unheard).map(|node| node.name).collect();
    assert_eq!(unheard, ["h"]);
}

#[test]
fn false_breakages_do_not_use_up_the_plans_that_true_ones_need() {
    let (mut rig, plans) = rig(&two_paths().receiver("h", &["b", "d"]), |me, beat, out| {
        let Some(beat) = beat.filter(|beat| beat % 50 == 0) else { return };
        let link = me.mesh.neighbours(me.node)[(beat / 50 % 3 % 2) as usize].link;
        report(me, beat, vec![(link, Finding { down: true, ..Finding::default() })], out);
    });
    rig.wait(5000);
    plans.lock().unwrap().clear();
    rig.load(10_000);
    let count = plans.lock().unwrap().len();
    assert!(count <= 6, "{count} plans in 10 s");
    let died = rig.world.now();
    rig.world.kill(rig.id("a"));
    rig.load(500);
    assert!(plans.lock().unwrap().last().unwrap().since(died) > Duration::ZERO);
    rig.drain();
}
