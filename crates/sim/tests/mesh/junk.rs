//! Relays on no path of the plan send junk for auditors, while a receiver catches up over a narrow link.

use rankcast_evidence::{
    Cited,
    fetch::{Found, Message, Route, Want},
};
use rankcast_protocol::{Output, machine};
use rankcast_sim::Conditions;
use rankcast_topology::{Hash, Role, Sample, draft::Capacity};
use rankcast_wire::{Counter, Identity, Lane};

use crate::{
    hostile::{Meddler, Mischief},
    rig::Rig,
};

/// Takes `x` away for 25 s, and checks that it then gets everything over the link of 10 Mbit/s between `narrow`.
fn outage(narrow: [&str; 2], mischief: Mischief) -> Rig {
    let relays = Sample::new().stream("s", &["a"]).link("a", "b").link("a", "g").link("b", "h");
    let mut sample =
        relays.attach("m", Role::Monitor, &["a"]).receiver("x", &["b"]).receiver("y", &["b", "h"]);
    let link =
        sample.draft.links.iter_mut().find(|link| narrow.iter().all(|&end| link.ends.contains(&end.into())));
    link.unwrap().capacity_mbit = Some(Capacity::Both(10.0));
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (50, 3000);
    let factory = move |me: &Identity, lane| match (&*me.mesh.node_name(me.node), lane) {
        ("g" | "h", Lane::Stream(_)) => Meddler::wrap(machine(me, lane), me, mischief),
        _ => machine(me, lane),
    };
    let mut rig = Rig::with(&sample, Box::new(factory));
    for (blocked, millis) in [(false, 2000), (true, 25_000), (false, 15_000)] {
        rig.set(
            narrow[0],
            narrow[1],
            Conditions { blocked, capacity: Some(10_000_000), ..Conditions::default() },
        );
        rig.load(millis);
    }
    rig.drain();
    rig
}

/// Sends the message for a route, over the link at `hop`.
fn send(
    me: &Identity,
    id: u64,
    (names, hop): (&[&str], u8),
    message: fn(Route) -> Message,
    out: &mut Output,
) {
    let link = |&name: &&str| *me.mesh.links.iter().find(|(_, link)| link.name == name).unwrap().0;
    let route = Route { id, links: names.iter().map(link).collect(), hop };
    let link = route.links[usize::from(hop)];
    if me.mesh.neighbour(me.node, link).is_some() {
        message(route).send(link, out.io.lane, &mut out.io);
    }
}

fn junk(route: Route) -> Message {
    Message::Answer(
        route,
        Found::Packets(Cited { opening: [].as_slice().into(), packets: vec![0; 90_000].into() }),
    )
}

#[test]
fn answers_that_nobody_asked_for_end_at_the_first_relay() {
    let rig = outage(["b", "x"], |me, beat, out| {
        if beat.is_some_and(|beat| beat % 50 == 0) {
            send(me, 0, (&["b--x", "a--b", "a--g"], 2), junk, out);
        }
    });
    let dropped = ["a", "b"].map(|relay| rig.world.counters(rig.id(relay))[Counter::EvidenceDropped]);
    assert!(dropped[0] > 500 && dropped[1] == 0, "{dropped:?}");
}

#[test]
fn accomplices_that_ask_and_answer_across_a_trunk_leave_it_room_for_repairs() {
    outage(["a", "b"], |me, beat, out| {
        let links = ["h--y", "b--h", "a--b", "a--g"];
        let ask = |route| {
            let used = vec![!0; 8];
            Message::Ask(
                route,
                Want::Packets { statement: Hash::default(), generation: 0, slice: 0..64, used, sketch: None },
            )
        };
        match beat.map(|beat| (beat / 50, beat % 50)) {
            Some((id, 0)) => send(me, id, (&links, 1), ask, out),
            Some((id, 49)) => send(me, id, (&links, 3), junk, out),
            _ => {}
        }
    });
}
