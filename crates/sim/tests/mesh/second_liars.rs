//! A second liar, behind one that no plan can avoid.

use std::sync::Arc;

use rankcast_lab::{
    liar,
    scenario::{Amount, Liar, LieKind},
};
use rankcast_protocol::Input;
use rankcast_topology::{Format, Role, Sample, draft::Capacity};
use rankcast_wire::{Counter, Event, Topic};

use crate::{hostile::Deaf, rig::Always, tamper::*};

/// An honest relay lies between two liars, and no plan can avoid the first.
fn two_liars() -> Sample {
    let relays = Sample::new().stream("s", &["first"]).link("first", "honest").link("honest", "second");
    relays.link("second", "edge").receiver("x", &["edge"]).attach("m", Role::Monitor, &["edge"])
}

/// A way round `second` through these relays. Plans do not use it.
fn detour(mut sample: Sample, relays: &[&str]) -> Sample {
    for ends in [&["honest"], relays, &["edge"]].concat().windows(2) {
        sample = sample.link(ends[0], ends[1]);
        sample.draft.links.last_mut().unwrap().drained = true;
    }
    sample
}

fn second_liar_is_named(sample: &Sample, drops_requests: bool, dead: &[&str]) -> bool {
    let mut rig = rig_with(sample, &["first", "second"], move |honest, me, lane| {
        let liar = lying(honest, me, lane, LieKind::Error);
        if drops_requests && me.mesh.node_name(me.node) == "second" {
            return Box::new(Deaf(liar, |input| {
                matches!(input, Input::Message { topic: Topic::Evidence, .. })
            }));
        }
        liar
    });
    dead.iter().for_each(|name| rig.world.kill(rig.id(name)));
    rig.wait(5000);
    rig.load(6000);
    let named = named(&mut rig);
    if named == ["first", "second"] {
        return true;
    }
    assert_eq!(named, ["first"]);
    assert!(rig.world.counters(rig.id("x"))[Counter::CorrectedAtT] > 100, "the second liar did not lie");
    false
}

/// No relay then decodes the first liar's errors away, so only an inquiry can name the second.
fn unquarantined(mut sample: Sample) -> Sample {
    sample.draft.quarantine = false;
    sample
}

#[test]
fn a_second_liar_is_named_if_auditors_can_ask_through_it_or_round_it() {
    for setting in [std::convert::identity, unquarantined] {
        assert!(second_liar_is_named(&setting(two_liars()), false, &[]));
        assert!(second_liar_is_named(&setting(detour(two_liars(), &["detour"])), true, &[]));
    }
}

#[test]
fn a_second_liar_is_named_while_the_shortest_way_round_it_is_down() {
    for setting in [std::convert::identity, unquarantined] {
        let sample = setting(detour(detour(two_liars(), &["detour"]), &["far1", "far2"]));
        for drops_requests in [false, true] {
            assert!(second_liar_is_named(&sample, drops_requests, &["detour"]));
        }
    }
}

#[test]
fn a_second_liar_that_drops_auditors_requests_is_named_with_no_way_round_it() {
    assert!(second_liar_is_named(&two_liars(), true, &[]));
}

#[test]
fn a_second_liar_that_drops_auditors_requests_is_named_with_quarantine_off() {
    assert!(second_liar_is_named(&unquarantined(two_liars()), true, &[]));
}

/// Under format 4 the relays with half of each batch mix, and the colluder among them is not named.
#[test]
fn raising_the_format_under_load_names_a_colluder_with_half_the_rank_and_no_honest_relay() {
    let relays = Sample::new().stream("s", &["first"]).link("first", "second").link("first", "honest");
    let mut sample = relays.receiver("x", &["second", "honest"]).attach("m", Role::Monitor, &["honest"]);
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (50, 3000);
    let halves = sample.draft.links.iter_mut().filter(|link| link.ends[0] == "first");
    halves.for_each(|link| link.capacity_mbit = Some(Capacity::Both(3.0)));
    sample.draft.format = Some(Format::Six);
    let mut rig = rig_with(&sample, &["first", "second"], |honest, me, lane| {
        let colluders = vec!["first".into(), "second".into()];
        let script = Liar { colluders, ..Liar::errors(me.mesh.node_name(me.node), 2) };
        liar::wrap(honest, me, lane, 1, &[(script, Arc::new(Always))])
    });
    rig.load(100);
    sample.draft.format = Some(Format::Seven);
    rig.change(&sample, "operator");
    rig.load(3000);
    assert_eq!(named(&mut rig), ["first", "second"]);
    assert!(suspected(&mut rig).iter().all(|link| link.starts_with("second>")));
    rig.drain();
}

#[test]
fn a_relay_that_must_decode_reports_errors_above_t() {
    let mut rig = rig_with(&two_liars(), &["first"], |honest, me, lane| {
        let errors = |rank| Liar::errors("first".into(), rank);
        let lies = [Liar { amount: Amount::Share(0.5), ..errors(2) }, errors(9)];
        let liar = liar::wrap(honest, me, lane, 1, &lies.map(|lie| (lie, Arc::new(Always) as _)));
        // Or its spoiled repairs would be refused too.
        Box::new(Deaf(liar, |input| matches!(input, Input::Message { topic: Topic::Repair, .. })))
    });
    rig.load(4000);
    assert_eq!(named(&mut rig), ["first"]);
    assert!(rig.world.counters(rig.id("honest"))[Counter::Refused] > 0);
    assert!(
        rig.events.iter().any(|(node, event)| node == "honest" && matches!(event, Event::Refused { .. }))
    );
}

/// `ErrorsWithoutAName` reads `corrected`, which monitors can explain only at receivers.
#[test]
fn a_relay_that_decodes_counts_errors_apart_and_still_warns_at_the_bound() {
    let mut rig = rig_with(&two_liars(), &["first"], |honest, me, lane| {
        liar::wrap(honest, me, lane, 1, &[(Liar::errors("first".into(), me.mesh.code.t), Arc::new(Always))])
    });
    rig.load(2000);
    let counters = rig.world.counters(rig.id("honest"));
    assert!(counters[Counter::CorrectedByRelay] > 80 && counters[Counter::CorrectedAtT] > 80);
    assert_eq!(counters[Counter::Corrected], 0);
    assert!(rig.world.counters(rig.id("x"))[Counter::Corrected] < 20);
}
