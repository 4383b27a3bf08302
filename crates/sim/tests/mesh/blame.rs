//! With no liar about, monitors show the fault that there is, and no other.

use std::collections::BTreeSet;

use rankcast_sim::Conditions;
use rankcast_topology::{Role, Sample};
use rankcast_wire::Event;

use crate::{rig::Rig, tamper::*};

fn trunk() -> Sample {
    Sample::new().stream("s", &["a"]).link("a", "b").receiver("x", &["b"]).attach("m", Role::Monitor, &["a"])
}

fn logged(rig: &Rig) -> BTreeSet<String> {
    let faults = rig.events.iter().filter_map(|(node, event)| match event {
        Event::BadLink { ends, kind, .. } if node == "m" => Some(format!("{}: {kind}", ends.join(">"))),
        _ => None,
    });
    faults.collect()
}

#[test]
fn a_link_that_its_feed_overfills_is_only_lossy_and_hides_nobody_from_a_monitor_that_starts() {
    for capacity in [64_000, 512_000, 1_500_000, 2_000_000] {
        let mut rig = Rig::new(&trunk());
        rig.load(3000);
        rig.set("a", "b", Conditions { capacity: Some(capacity), ..Conditions::default() });
        rig.world.kill(rig.id("m"));
        rig.load(5000);
        rig.world.start(rig.id("m"));
        rig.load(4000);
        for _ in 0..25 {
            rig.load(1000);
            assert_eq!(unheard(&mut rig), [""; 0], "at {capacity}");
        }
        assert_eq!(Vec::from_iter(logged(&rig)), ["a>b: lossy"], "at {capacity}");
    }
}

#[test]
fn a_link_that_loses_much_is_not_called_withholding() {
    for jitter in [0, 100, 400].map(std::time::Duration::from_millis) {
        let mut rig = Rig::new(&trunk());
        rig.load(2000);
        rig.set("a", "b", Conditions { loss: 0.45, jitter, ..Conditions::default() });
        rig.load(15_000);
        assert_eq!(Vec::from_iter(logged(&rig)), ["a>b: lossy"], "with a jitter of {jitter:?}");
    }
}

#[test]
fn a_source_that_keeps_restarting_calls_nobody_unserved() {
    let mut rig = Rig::new(&trunk());
    for _ in 0..7 {
        rig.world.kill(rig.id("s"));
        rig.world.start(rig.id("s"));
        rig.wait(9000);
    }
    assert_eq!(alarms(&mut rig, "s"), [""; 0]);
    rig.load(1000);
    rig.drain();
}
