//! Receivers whose way to the log is long, or leads through a node that has no batches of its own.

use rankcast_topology::Sample;
use rankcast_wire::{
    Extent,
    api::{Start, StreamState},
};

use crate::{
    chain,
    world::{World, ms, secs},
};

/// A world in which `a` reaches only this one of the stream's nodes, and `x` gets no live feed.
fn only_through(sample: &Sample, way: &str) -> World {
    let mut world = World::new(sample, 1);
    let (a, way) = (world.id("a"), world.id(way));
    for far in world.mesh.neighbours(a).to_vec() {
        if far.node != way && far.node != world.id("b") {
            world.set_cut(&world.mesh.links[&far.link].name.clone(), true);
        }
    }
    world.live.cut.insert(world.id("x"));
    world
}

#[test]
fn a_standby_is_a_way_to_the_log_with_or_without_a_writer() {
    let mut world = only_through(&chain().standby("t", &["a"]), "t");
    let x = world.subscribe("x", Start::At(1));
    world.load(50, 100, secs(10));
    world.run(secs(1));
    world.assert_complete(x);
    assert!(world.clients[x].batches.iter().all(|got| !got.stale || got.latency > ms(900)));
    assert_eq!(world.clients[x].state(), StreamState::Live);

    world.kill("s");
    world.run(secs(3));
    let y = world.subscribe("y", Start::Oldest);
    world.run(secs(5));
    world.assert_complete(y);
    assert_eq!(world.alarms(), [""; 0]);
}

#[test]
fn a_keeper_whose_disk_is_empty_or_hangs_fetches_what_it_is_asked_for() {
    for (hangs, writer_dies) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = only_through(&chain().standby("t", &["a"]), "s-k2");
        let keeper = world.id("s-k2");
        if hangs {
            world.hung_disks.insert(keeper);
        } else {
            world.stuck.insert(keeper, (Extent { oldest: 1, next: 1, voids: Vec::new() }, false));
        }
        world.load(50, 100, secs(5));
        if writer_dies {
            world.kill("s");
        }
        let x = world.subscribe("x", Start::Oldest);
        world.run(secs(8));
        world.assert_complete(x);
    }
}

#[test]
fn keepers_that_are_nearly_a_second_from_their_source_add_only_their_round_trip_to_ages() {
    for delay_ms in [260.0, 495.0] {
        let mut sample = chain();
        let far = sample.draft.links.iter_mut().filter(|link| link.name.contains("s-k"));
        far.for_each(|link| link.delay_ms = delay_ms);
        let mut world = World::new(&sample, 1);
        world.run(secs(5));
        let x = world.subscribe("x", Start::Now);
        world.run(secs(2));
        world.load(50, 100, secs(20));
        let client = &world.clients[x];
        assert_eq!(client.states, [StreamState::Live]);
        let most = ms(2 * delay_ms as u64 + 20);
        assert_eq!(client.batches.len(), 1000);
        assert!(client.batches.iter().all(|got| got.age.is_some_and(|age| age < got.latency + most)));
        assert!(client.slowest(0) < ms(10), "none waited for a tie");
    }
}
