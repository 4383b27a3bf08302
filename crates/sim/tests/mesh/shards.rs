//! A world that runs on several cores.

use rankcast_protocol::machine;
use rankcast_sim::{Factory, World};

use crate::rig::{Rig, two_paths};

#[test]
fn a_sharded_world_delivers_everything_through_a_death_and_replays_exactly() {
    let run = || {
        let factories = (0..4).map(|_| Box::new(machine) as Factory).collect();
        let mut rig = Rig::in_world(&two_paths(), World::sharded(1, factories));
        rig.load(500);
        rig.world.kill(rig.id("a"));
        rig.load(1000);
        rig.drain();
        Vec::from_iter(rig.mesh.nodes.keys().map(|&node| rig.world.cpu_time(node)))
    };
    assert_eq!(run(), run());
}
