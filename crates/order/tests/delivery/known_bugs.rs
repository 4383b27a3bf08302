//! Batches that are still lost. See "Known bugs" in `docs/testing.md`.

use rankcast_topology::draft::Capacity;
use rankcast_wire::api::Start;

use crate::{
    chain,
    world::{World, secs},
};

/// How many small batches expire, of those that come 4 s or more after a job of full ones.
fn lost_after_a_job(mbit: f64, delay_ms: f64) -> u64 {
    let mut sample = chain();
    let link = sample.draft.links.iter_mut().find(|link| link.name == "b--x").unwrap();
    (link.capacity_mbit, link.delay_ms) = (Some(Capacity::Both(mbit)), delay_ms);
    let mut world = World::new(&sample, 1);
    world.live.cut.extend([world.id("x"), world.id("y")]);
    let client = world.subscribe("x", Start::At(1));
    world.load(90, 100, secs(10));
    world.load(100, 48_000, secs(3));
    world.load(90, 100, secs(4));
    let after = world.log.extent.next;
    world.load(90, 100, secs(120));
    let client = &world.clients[client];
    assert!(client.next > after);
    client.gaps.iter().map(|(seqs, _)| seqs.end.saturating_sub(seqs.start.max(after))).sum()
}

#[test]
#[should_panic(expected = "known bug: later batches expire")]
fn a_job_of_full_batches_costs_no_later_ones_on_a_very_narrow_and_long_link() {
    assert_eq!(lost_after_a_job(2.0, 100.0), 0);
    assert_eq!(lost_after_a_job(1.0, 300.0), 0, "known bug: later batches expire");
}
