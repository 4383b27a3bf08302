//! One bad uplink beside a good one.

use rankcast_topology::Sample;
use rankcast_wire::{Counter, api::Start};

use crate::{
    liar::Liar,
    world::{Input, World, ms, secs},
};

/// No link is capped. `a` lets go of each request just before a probe could win, and the way through `b` is honest. `x` misses 2 s of the live feed, once.
fn after_a_short_outage(mut sample: Sample, honest: &str, liar: Liar) {
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (2000, 1000);
    sample.draft.links.iter_mut().find(|link| link.name == honest).unwrap().delay_ms = 5.0;
    let mut world = World::new(&sample, 1);
    world.liars.insert(world.id("a"), liar);
    let x = world.subscribe("x", Start::At(1));
    world.load(2000, 100, secs(2));
    world.live.loss = 1.0;
    world.load(2000, 100, secs(2));
    world.live.loss = 0.0;
    world.load(2000, 100, secs(15));
    let lag = (world.log.extent.next - world.clients[x].next) / 2000;
    let (expired, fed) = (world.counter("x", Counter::Expired), world.wants_live("x"));
    assert!(
        lag == 0 && fed,
        "{lag} s behind, {expired} expired, feed on: {fed}, accused: {:?}",
        world.accused
    );
}

fn two_uplinks() -> Sample {
    Sample::new().stream("s", &["a", "b"]).receiver("x", &["a", "b"])
}

#[test]
fn an_uplink_that_only_withholds_costs_nothing() {
    after_a_short_outage(two_uplinks(), "b--x", Liar::Withholds);
}

#[test]
fn an_uplink_that_sends_empty_parts_costs_nothing() {
    after_a_short_outage(two_uplinks(), "b--x", Liar::EmptyParts(ms(37)));
}

#[test]
fn a_relay_that_sends_requests_back_costs_nothing() {
    let sample = Sample::new().stream("s", &["a", "b"]).link("a", "c").link("b", "c").receiver("x", &["c"]);
    after_a_short_outage(sample, "b--c", Liar::Echoes(ms(28)));
}

#[test]
fn requests_on_a_link_that_ceases_to_be_a_route_go_elsewhere() {
    let mut sample = Sample::new().stream("s", &["a", "b"]).link("a", "c").receiver("x", &["c", "b"]);
    sample.draft.links.iter_mut().find(|link| link.name == "b--x").unwrap().delay_ms = 50.0;
    let mut world = World::new(&sample, 1);
    let x = world.subscribe("x", Start::At(1));
    world.load(100, 100, secs(2));
    world.liars.insert(world.id("c"), Liar::Withholds);
    world.live.loss = 1.0;
    world.load(100, 100, ms(50));
    world.live.loss = 0.0;
    world.load(100, 100, ms(50));
    world.run(ms(5));
    sample.draft.links.retain(|link| link.name != "a--c");
    let mesh = sample.after(&world.mesh);
    world.input(world.id("x"), Input::Mesh(mesh));
    world.load(100, 100, secs(70));
    world.assert_complete(x);
}

#[test]
fn two_uplinks_that_let_go_in_turn_cost_nothing() {
    let mut sample = Sample::new().stream("s", &["a", "b", "c"]).receiver("x", &["a", "b", "c"]);
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (2000, 1000);
    sample.draft.links.iter_mut().find(|link| link.name == "b--x").unwrap().delay_ms = 5.0;
    let mut world = World::new(&sample, 1);
    world.liars.extend(["a", "c"].map(|name| (world.id(name), Liar::EmptyParts(ms(37)))));
    let x = world.subscribe("x", Start::At(1));
    world.live.loss = 1.0;
    world.load(2000, 100, secs(2));
    world.live.loss = 0.0;
    world.load(2000, 100, secs(10));
    world.run(ms(100));
    world.assert_complete(x);
}
