//! What monitors learn in spite of lost messages, restarts, and relays that hold words back.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering},
};

use rankcast_protocol::{Input, MeshMessage};
use rankcast_topology::{Role, Sample};
use rankcast_wire::decode;

use crate::{
    rig::{Rig, two_paths},
    tamper::*,
};

fn one_relay() -> Sample {
    Sample::new().stream("s", &["a"]).receiver("x", &["a"]).attach("m", Role::Monitor, &["a"])
}

#[test]
fn a_monitor_that_missed_a_version_learns_of_a_new_relays_dead_link() {
    let mut sample = two_paths();
    // As large as the whole grid's topology, so that reports overtake it.
    sample.draft.nodes[0].site = Some("x".repeat(200_000));
    let mut rig = Rig::new(&sample);
    rig.world.kill(rig.id("m"));
    rig.mesh = sample.link("d", "new").receiver("y", &["new"]).after(&rig.mesh);
    rig.apply("b", &rig.mesh.clone());
    ["new", "y"].into_iter().for_each(|name| rig.start(name));
    rig.wait(5000);
    rig.world.kill(rig.id("y"));
    rig.wait(10_000);
    rig.world.start(rig.id("m"));
    rig.wait(120_000);
    assert_eq!(rig.status("m").version, 2);
    assert_eq!(bad_links(&mut rig), ["new--y"], "the dead link is not shown");
}

#[test]
fn a_link_report_that_was_shed_comes_again() {
    // The monitor loses the report that clears the link, as a full mailbox would.
    let to_shed = Arc::new(AtomicU32::new(0));
    let left = Arc::clone(&to_shed);
    let mut rig = rig_with(&one_relay(), &["m"], move |honest, _, _| {
        let left = Arc::clone(&left);
        tampered(honest, move |honest, input, out| {
            let is_report = matches!(&input, Input::Message { bytes, .. }
                if matches!(decode(bytes), Some(MeshMessage::Report(_))));
            if !(is_report && left.swap(0, Ordering::Relaxed) > 0) {
                honest.handle(input, out);
            }
        })
    });
    rig.world.kill(rig.id("x"));
    rig.wait(10_000);
    assert_eq!(bad_links(&mut rig), ["a--x"]);
    to_shed.store(1, Ordering::Relaxed);
    rig.world.start(rig.id("x"));
    rig.wait(120_000);
    assert_eq!(to_shed.load(Ordering::Relaxed), 0);
    assert_eq!(bad_links(&mut rig), [""; 0], "a sound link is shown as bad");
}
