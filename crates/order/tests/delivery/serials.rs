//! Signers whose heartbeats' serials start lower after a restart. Wall clocks stand still here, so all do.

use rankcast_topology::Sample;
use rankcast_wire::api::{Start, StreamState};

use crate::world::{World, secs};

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
