//! Lies that reach few of the many receivers below a liar. None of those few may leave the naming to the others.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use rankcast_lab::{liar, scenario::Liar};
use rankcast_topology::{Role, Sample};
use rankcast_wire::{Counter, Event};

use crate::{
    rig::{Leave, Rig},
    tamper::*,
};

const CROWD: usize = 42;

/// Relays in a row, of which the last has the monitor and the receivers.
fn crowd_below(relays: &[&str]) -> Sample {
    let edge = &relays[relays.len() - 1..];
    let row = relays
        .windows(2)
        .fold(Sample::new().stream("s", &relays[..1]), |row, ends| row.link(ends[0], ends[1]));
    (0..CROWD)
        .fold(row.attach("m", Role::Monitor, edge), |row, number| row.receiver(&format!("x{number}"), edge))
}

fn kill_all_but(rig: &mut Rig, witness: usize) {
    for number in (0..CROWD).filter(|&number| number != witness) {
        rig.world.kill(rig.id(&format!("x{number}")));
    }
}

#[test]
fn the_only_proof_outlives_a_restart_during_its_hold_off() {
    let was_held_off = |&witness: &usize| {
        let leave = Arc::new(Leave::default());
        let script = [(Liar::errors("liar".into(), 2), leave.clone() as _)];
        let mut rig = rig_with(&crowd_below(&["liar", "edge"]), &["liar"], move |honest, me, lane| {
            liar::wrap(honest, me, lane, 1, &script)
        });
        rig.load(500);
        kill_all_but(&mut rig, witness);
        leave.0.store(3, Relaxed);
        rig.load(60);
        rig.wait(40);
        let witness = rig.id(&format!("x{witness}"));
        assert!(rig.world.counters(witness)[Counter::Audits] > 0 && leave.0.load(Relaxed) == 0);
        let was_held_off = named(&mut rig).is_empty();
        // The relays restart too, or a repair would find the lie again in their stores.
        let restarted = [witness, rig.id("edge"), rig.id("liar")];
        restarted.into_iter().for_each(|node| rig.world.kill(node));
        restarted.into_iter().for_each(|node| rig.world.start(node));
        rig.wait(4000);
        assert_eq!(named(&mut rig), ["liar"], "the proof is lost");
        was_held_off
    };
    assert!((0..4).filter(was_held_off).count() > 0, "no proof was held off");
}

#[test]
fn a_brief_second_liar_is_named_though_only_one_of_its_crowd_is_up() {
    for witness in 0..CROWD {
        let leaves = [(); 2].map(|()| Arc::new(Leave::default()));
        let (sample, logs) = (crowd_below(&["first", "honest", "second", "edge"]), leaves.clone());
        let mut rig = rig_with(&sample, &["first", "second"], move |honest, me, lane| {
            let name = me.mesh.node_name(me.node);
            let log = logs[usize::from(name == "second")].clone();
            liar::wrap(honest, me, lane, me.node.0.into(), &[(Liar::errors(name, 2), log)])
        });
        rig.load(500);
        kill_all_but(&mut rig, witness);
        leaves.iter().for_each(|leave| leave.0.store(20, Relaxed));
        (0..20).for_each(|_| rig.offer());
        rig.load(5000);
        assert!(leaves.iter().all(|leave| leave.0.load(Relaxed) == 0));
        let named = named(&mut rig);
        assert_ne!(named, ["first"], "the second liar is not named by x{witness}");
        assert_eq!(named, ["first", "second"]);
    }
}

#[test]
fn a_crowd_clears_the_honest_relays_below_a_liar_with_few_bytes() {
    let mut sample = crowd_below(&["liar", "child", "a", "b", "c", "edge"]);
    sample.draft.quarantine = false;
    let leave = Arc::new(Leave::default());
    let script = [(Liar::errors("liar".into(), 2), leave.clone() as _)];
    let mut rig =
        rig_with(&sample, &["liar"], move |honest, me, lane| liar::wrap(honest, me, lane, 1, &script));
    rig.load(500);
    leave.0.store(20, Relaxed);
    rig.load(500);
    rig.wait(2000);
    assert_eq!(named(&mut rig), ["liar"]);
    assert!(!rig.events.iter().any(|(_, event)| matches!(event, Event::Unverifiable { .. })));
    let total = |counter| rig.mesh.nodes.keys().map(|&node| rig.world.counters(node)[counter]).sum::<u64>();
    let (inquiries, bytes) = (total(Counter::Inquiries), total(Counter::InquiryBytes));
    assert!(
        inquiries > 10 * CROWD as u64 && bytes < 1_000 * inquiries,
        "{bytes} B for {inquiries} inquiries"
    );
}
