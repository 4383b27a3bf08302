//! What a link carries must not grow with the mesh behind it.

use rankcast_topology::Sample;

use crate::rig::Rig;

/// The trunk `a--b`, with so many receivers behind it.
fn region(receivers: usize) -> Sample {
    let trunk = Sample::new().stream("s", &["a"]).link("a", "b");
    (0..receivers).fold(trunk, |sample, at| sample.receiver(&format!("x{at}"), &["b"]))
}

/// The bytes that cross the trunk, both ways, while `act` runs.
fn trunk_bytes(rig: &mut Rig, act: impl FnOnce(&mut Rig)) -> u64 {
    let (a, b) = (rig.id("a"), rig.id("b"));
    let trunk = rig.mesh.neighbours(a).iter().find(|far| far.node == b).unwrap().link;
    let total = |rig: &Rig| rig.world.sent_bytes(trunk, a) + rig.world.sent_bytes(trunk, b);
    let before = total(rig);
    act(rig);
    total(rig) - before
}

#[test]
fn neither_ties_nor_a_change_of_topology_cost_a_trunk_more_for_ten_times_the_receivers() {
    let [few, many] = [10, 100].map(|receivers| {
        let mut sample = region(receivers);
        let mut rig = Rig::new(&sample);
        rig.wait(1000);
        let idle = trunk_bytes(&mut rig, |rig| rig.wait(5000));
        sample.draft.streams[0].rate += 1;
        let change = trunk_bytes(&mut rig, |rig| {
            rig.apply("a", &sample.after(&rig.mesh));
            rig.wait(1000);
        });
        assert!(rig.mesh.nodes.keys().all(|&node| rig.world.mesh(node).version == 2));
        [idle, change]
    });
    assert!((0..2).all(|at| 4 * many[at] < 5 * few[at]), "{few:?} B and {many:?} B");
}
