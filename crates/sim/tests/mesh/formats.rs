//! The topology's format is raised, and nodes learn of that at different moments.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use rankcast_sim::Conditions;
use rankcast_topology::Format;

use crate::{rig::two_paths, sealed::out_of_date};

/// The `late` nodes stay at format 6 for 5 s, while `x` catches up over two narrow, lossy links that nobody has declared.
fn raise_the_format(late: &'static [&str]) {
    let mut sample = two_paths();
    sample.draft.format = Some(Format::Six);
    let (mut rig, is_deaf) = out_of_date(&sample, late);
    rig.batch_bytes = 12_000;
    let narrow = Conditions { capacity: Some(12_000_000), loss: 0.02, ..Conditions::default() };
    for (conditions, millis) in
        [(narrow, 500), (Conditions { blocked: true, ..narrow }, 6000), (narrow, 1500)]
    {
        for relay in ["c", "e"] {
            rig.set(relay, "x", conditions);
            rig.set("x", relay, conditions);
        }
        rig.load(millis);
    }
    let x = rig.id("x");
    assert!((30..300).contains(&rig.delivered[&x].len()), "it is catching up");

    is_deaf.store(true, Relaxed);
    sample.draft.format = Some(Format::Seven);
    let raised = sample.after(&rig.mesh);
    for node in sample.draft.nodes.iter().filter(|node| !late.contains(&node.name.as_str())) {
        rig.apply(&node.name, &raised);
    }
    for _ in 0..5 {
        let before = rig.delivered[&x].len();
        rig.load(1000);
        assert!(rig.delivered[&x].len() > before, "{late:?}: delivery stands still");
    }
    assert!(late.iter().all(|name| rig.world.mesh(rig.id(name)).format == Format::Six));

    is_deaf.store(false, Relaxed);
    late.iter().for_each(|name| _ = rig.apply(name, &raised));
    rig.load(10_000);
    rig.drain();
    let (delivered, offered) = (rig.delivered[&x].last().unwrap(), *rig.offered.last().unwrap());
    assert!(delivered.since(offered) < Duration::from_secs(1), "{late:?}: it has not caught up");
}

#[test]
fn a_receiver_catches_up_while_the_two_ends_of_links_disagree_about_the_format() {
    // Between them, the two cases put a late parent and a late child on every link of both ways.
    raise_the_format(&["s", "c", "d", "e"]);
    raise_the_format(&["a", "b", "x"]);
}
