//! Whole nodes, where a receiver's only way to the log is a keeper with a bad disk.

use rankcast_sim::Conditions;
use rankcast_topology::Sample;

use crate::rig::Rig;

#[test]
fn a_keeper_whose_disk_is_full_or_fails_is_a_way_to_the_log() {
    // At the higher declared rate, repairs come as frames.
    for (full, rate) in [(true, 100), (false, 100), (true, 2000), (false, 2000)] {
        let mut sample = Sample::new().stream("s", &["a"]).standby("t", &["a"]).receiver("x", &["a"]);
        sample.draft.streams[0].rate = rate;
        let mut rig = Rig::new(&sample);
        rig.load(1000);
        for other in ["s", "t", "s-k1", "s-k3"] {
            rig.set("a", other, Conditions { blocked: true, ..Conditions::default() });
            rig.set(other, "a", Conditions { blocked: true, ..Conditions::default() });
        }
        let disk = rig.world.disk(rig.id("s-k2"));
        if full {
            disk.capacity = Some(disk.used());
        } else {
            disk.failing_syncs = Some(1);
        }
        rig.load(10_000);
        let worst = rig.drain();
        assert!(worst.as_secs() < 2, "a batch took {worst:?}");
    }
}
