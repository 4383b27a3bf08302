//! Signers whose heartbeats' serials start lower after a restart. Wall clocks stand still here, so all do.

use rankcast_order::{Head, message::HeadMessage};
use rankcast_topology::{Sample, StreamId, Verified};
use rankcast_wire::{
    Extent, Topic,
    api::{Start, StreamState},
    encode,
};

use crate::world::{Input, World, secs};

#[test]
fn a_heartbeat_from_before_a_blackout_that_comes_late_hides_no_later_ones() {
    let mut world =
        World::new(&Sample::new().stream("s", &["a"]).link("a", "b").receiver("x", &["a", "b"]), 1);
    world.run(secs(100));
    // Only `b` outlasts the blackout, and it can reach nobody but the receiver, some time afterwards.
    ["a--b", "b--x"].iter().for_each(|link| world.set_cut(link, true));
    let others = ["s", "s-k1", "s-k2", "s-k3", "a", "x"];
    others.iter().for_each(|name| world.kill(name));
    others.iter().for_each(|name| world.start(name));
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(3));
    world.set_cut("b--x", false);
    world.run(secs(10));
    world.live.cut.insert(world.id("x"));
    world.publish(1, 100);
    world.run(secs(1));
    world.assert_complete(x);
    assert_eq!(world.clients[x].state(), StreamState::Live);
    assert_eq!(world.alarms(), [""; 0]);
}

#[test]
fn two_heartbeats_with_one_serial_are_not_sent_back_and_forth() {
    let mut world = World::new(&Sample::new().stream("s", &["a"]).link("a", "b").receiver("x", &["b"]), 1);
    ["s", "s-k1", "s-k2", "s-k3", "x"].iter().for_each(|name| world.kill(name));
    world.set_cut("a--b", true);
    let [a, b] = ["a", "b"].map(|name| world.id(name));
    for (relay, next) in [(a, 1), (b, 2)] {
        let head = Head {
            deployment: world.mesh.deployment,
            stream: StreamId(0),
            signer: world.id("s-k1"),
            serial: 1000,
            clock: None,
            extent: Extent { oldest: 1, next, voids: Vec::new() },
            nonces: Vec::new(),
            stamps: Vec::new(),
            stops: Vec::new(),
            history: None,
            tail: Default::default(),
        };
        let head = Verified::sign(head, &Sample::key("s-k1")).signed().clone();
        let beat = encode(&HeadMessage::Beat { head, distance_us: 0 });
        world.input(relay, Input::Message(world.mesh.neighbours(relay)[0].link, Topic::Head, beat));
    }
    world.run(secs(3));
    world.sent.clear();
    world.set_cut("a--b", false);
    world.run(secs(3));
    let (messages, _) = world.sent[&(a, Topic::Head)];
    assert!(messages < 10, "{messages}");
}
