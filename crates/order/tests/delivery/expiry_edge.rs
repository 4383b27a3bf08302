//! Receivers whose repair falls short while batches expire.

use std::time::Duration;

use rankcast_wire::api::Start;

use crate::{
    chain,
    liar::Liar,
    log::RETENTION,
    world::{World, ms, secs},
};

/// `x` is cut off for `away`, and `link` then takes `delay`, though no node is told. Returns the seconds of the stream that
/// it loses beyond those that had expired by then.
fn lost_on_a_longer_way(link: &str, delay: Duration, away: Duration) -> u64 {
    const RATE: u32 = 200;
    let mut sample = chain();
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (RATE, 100);
    let mut world = World::new(&sample, 1);
    let x = world.subscribe("x", Start::At(1));
    world.load(RATE, 100, secs(1));
    world.set_cut(link, true);
    world.live.cut.insert(world.id("x"));
    world.load(RATE, 100, away);
    sample.draft.links.iter_mut().find(|it| it.name == link).unwrap().delay_ms = delay.as_millis() as f64;
    (world.mesh, world.live.delay) = (sample.mesh(), delay);
    world.set_cut(link, false);
    world.live.cut.clear();
    world.load(RATE, 100, secs(170));
    assert!(world.wants_live("x"), "{link}, {delay:?}: it lives on repair");
    world.run(2 * delay);
    assert_eq!(world.clients[x].next, world.log.extent.next, "{link}, {delay:?}");
    let lost: u64 = world.clients[x].gaps.iter().map(|(gap, _)| gap.end - gap.start).sum();
    (lost / u64::from(RATE)).saturating_sub(away.saturating_sub(RETENTION).as_secs())
}

#[test]
fn a_way_that_is_longer_than_declared_keeps_nobody_at_the_edge_of_expiry() {
    for (link, delay) in [("b--x", 700), ("a--b", 700), ("b--x", 1200), ("a--b", 1200)] {
        let lost = lost_on_a_longer_way(link, ms(delay), secs(50));
        // Batches are kept for 15 s longer than they are promised.
        assert!(lost < 15, "{link}, {delay} ms: {lost} s were lost");
    }
}

#[test]
fn a_way_on_which_repair_is_slower_than_the_stream_loses_nothing_of_a_short_outage() {
    assert_eq!(lost_on_a_longer_way("b--x", ms(1300), secs(20)), 0);
}

#[test]
fn a_way_that_takes_longer_than_a_nonce_lives_loses_nothing_of_a_short_outage() {
    for link in ["b--x", "a--b"] {
        assert_eq!(lost_on_a_longer_way(link, ms(2000), secs(10)), 0, "{link}");
    }
}

/// The only uplink brings heartbeats and the live feed, and no repair.
#[test]
fn repair_that_brings_nothing_does_not_keep_the_feed_off() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.load(100, 100, secs(1));
    world.liars.insert(world.id("b"), Liar::Mislays(1));
    world.live.loss = 1.0;
    world.load(100, 100, secs(2));
    world.live.loss = 0.0;
    world.load(100, 100, secs(80));
    world.run(ms(100));
    let lost: u64 = world.clients[x].gaps.iter().map(|(gap, _)| gap.end - gap.start).sum();
    assert!(world.clients[x].next == world.log.extent.next && lost <= 1100, "{lost} lost");
}

#[test]
fn a_feed_that_brings_nothing_either_leaves_the_link_to_repair() {
    let mut world = World::new(&chain(), 1);
    world.subscribe("x", Start::At(1));
    world.load(100, 100, secs(1));
    world.liars.insert(world.id("b"), Liar::Mislays(1));
    world.live.loss = 1.0;
    let fed = (0..40).filter(|_| {
        world.load(100, 100, secs(1));
        world.wants_live("x")
    });
    let fed = fed.count();
    assert!((1..=12).contains(&fed), "the feed was on for {fed} s");
}
