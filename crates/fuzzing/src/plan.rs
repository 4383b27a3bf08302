//! Plans' tables. A proof may bring one that a stolen key has signed.

use std::sync::LazyLock;

use rankcast_plan::{BoundPlan, Conditions, NARROW_K, Plan, plan};
use rankcast_topology::{Code, Mesh, Sample, StreamId, Verified};
use rankcast_wire::{decode, encode};

static MESH: LazyLock<Mesh> = LazyLock::new(|| {
    let relays = Sample::new().stream("s", &["a", "b"]);
    (0..40).fold(relays, |sample, nth| sample.receiver(&format!("x{nth}"), &["a", "b"])).mesh()
});

pub fn seeds() -> Vec<Vec<u8>> {
    let source = MESH.streams[&StreamId(0)].sources[0];
    let draft = plan(&MESH, StreamId(0), source, &Conditions::default()).plans.remove(0);
    vec![encode(&draft.packed()).to_vec(), encode(&draft).to_vec()]
}

/// Reads all that any node would, under the full code and a narrow one.
pub fn run(data: &[u8]) {
    let Some(plan) = decode::<Plan>(data) else { return };
    let held = BoundPlan { plan: Verified::sign(plan, &Sample::key("s")).into(), mesh: MESH.clone() };
    for held in [held.for_code(Code { k: NARROW_K[0], ..MESH.code }), held] {
        for &node in MESH.nodes.keys() {
            let feeds = held.plan.sink(node).map(|sink| sink.feeds).unwrap_or_default();
            assert!(held.plan.emitted(&feeds, |_, _| Default::default()).len() <= held.plan.nodes().len());
            for (id, _) in held.plan.stages_of(node).take(4) {
                assert!(held.children(id).iter().all(|(feed, _)| feed.parent == id));
            }
        }
    }
}
