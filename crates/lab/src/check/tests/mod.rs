//! Each rule, broken by a doctored record. The clean records are made by hand, not by the product.

mod addressees;
mod outages;
mod receipts;
mod recovery;
mod streaks;

use rankcast_topology::text::Text;
use rankcast_wire::{Event, LinkFault};

use super::{Rule, Summary, check};
use crate::{
    load::Load,
    records::{Effect, Got, Manifest, Micros, Published, Received, Records, Seen, Stamped, Usage, micros},
    scenario::{Conditions, Flags, Liar, Lie, Recipe},
};

/// `near` hangs on `a` alone, and `far` on both relays. There is a batch each second.
const MESH: &str = r#"
duration = 100
traffic = { rate = 1, size = 64, valid_for_ms = 1000 }
node = [
    { name = "src", role = "source" }, { name = "a", role = "relay" }, { name = "b", role = "relay" },
    { name = "near", role = "receiver" }, { name = "far", role = "receiver" },
]
link = [
    { ends = ["src", "a"] }, { ends = ["src", "b"] }, { ends = ["a", "b"] },
    { ends = ["a", "near"] }, { ends = ["a", "far"] }, { ends = ["b", "far"] },
]
"#;

fn at<T>(seconds: f64, what: T) -> Stamped<T> {
    Stamped { at: micros(seconds), what }
}

fn got(seconds: f64, got: Got) -> Stamped<Received> {
    at(seconds, Received { stream: 0, reader: 0, got })
}

/// A run in which batch N is due at N - 0.5 s, and is delivered 10 ms later.
fn clean(extra: &str) -> Records {
    clean_run(&format!("{MESH}{extra}"))
}

fn clean_run(scenario: &str) -> Records {
    let text = Text { file: "test".into(), text: scenario.into() };
    let scenario = Recipe::from_text(Some(text), Flags::default()).unwrap().scenario(1).unwrap();
    let manifest = Manifest { zero: 0, simulated: true, memory_backed: false, scenario };
    let mut records = Records { end: micros(110.0), ..Records::new(manifest.clone()) };
    let (mut published, mut received) = (Vec::new(), vec![got(-1.0, Got::Begin { seq: 1 })]);
    for due in Load::new(&manifest, &manifest.scenario.streams[0]) {
        let (offered, seq) = (due.make().1, due.request);
        let Published::Offered { request, len, hash, .. } = offered.what else { unreachable!() };
        let batch = Got::Batch { seq, request, len, hash, age: Some(20_000), stale: false };
        published.push(offered);
        published
            .push(Stamped { at: due.at + 2000, what: Published::Acknowledged { request, seq: Some(seq) } });
        received.push(Stamped { at: due.at + 10_000, ..got(0.0, batch) });
    }
    records.published.insert("src".into(), published);
    records.received = [("near".into(), received.clone()), ("far".into(), received)].into();
    records.usage = manifest.scenario.nodes.iter().map(|node| (node.name.clone(), Vec::new())).collect();
    records
}

/// `near`'s log, in which batch N is at index N.
fn near(records: &mut Records) -> &mut Vec<Stamped<Received>> {
    records.received.get_mut("near").unwrap()
}

fn cut_near(records: &mut Records, from: f64, until: f64) {
    for (time, loss) in [(from, 1.0), (until, 0.0)] {
        let conditions = Conditions { loss, ..Conditions::default() };
        records
            .faults
            .push(at(time, Effect::Wire { link: "a--near".into(), from: "near".into(), conditions }));
    }
}

/// `near` is told at 60 s that batches 1 to 3 expired, and gets the rest from then on.
fn expire_first_three(records: &mut Records) {
    near(records).splice(1..4, [got(60.0, Got::Expired { first: 1, next: 4 })]);
    for line in &mut near(records)[2..] {
        line.at = line.at.max(micros(60.0));
        if let Got::Batch { age, stale, .. } = &mut line.what.got {
            (*age, *stale) = (None, true);
        }
    }
}

/// `a` lies to one neighbour in batches 1 to 25. The 20th is at 19.5 s.
fn lying(to: &str) -> Records {
    let mut records = clean("liar = [{ relay = 'a', rank = 2 }]");
    let lie = |seq| Lie {
        stream: "src".into(),
        seq,
        to: vec![to.into()],
        links: vec![format!("a--{to}")],
        covered: false,
        onward: Vec::new(),
    };
    let lies = (1..=25).map(|seq| at(seq as f64 - 0.5, Seen::Lie { liar: 0, lie: lie(seq) }));
    records.seen.insert("a".into(), lies.collect());
    records
}

fn name(records: &mut Records, by: &str, relay: &str, seconds: f64) {
    tell(records, by, seconds, Event::Named { relay: relay.into(), proof: Some("proof".into()) });
}

fn tell(records: &mut Records, by: &str, seconds: f64, event: Event) {
    records.events.entry(by.into()).or_default().push(at(seconds, event));
}

fn suspected(ends: [&str; 2]) -> Event {
    Event::Suspected { link: ends.join("--"), ends: ends.map(String::from) }
}

#[track_caller]
fn breaks(records: &Records, rules: &[Rule]) -> Summary {
    let summary = check(records);
    assert_eq!(summary.broken.keys().copied().collect::<Vec<_>>(), rules, "{summary}");
    assert_eq!(summary.ok, rules.is_empty());
    summary
}

#[test]
fn figures_show_who_kept_up_least() {
    let mut records = clean("");
    let summary = check(&records);
    assert_eq!((summary.final_lag_ms, summary.figure("delivered_by_second.99")), (0.0, Some(1.0)));
    // Batch 98 was due 2.5 s before the load ended.
    near(&mut records)[98..].iter_mut().for_each(|line| line.at = micros(100.1));
    let summary = check(&records);
    assert_eq!(summary.final_lag_ms, 2500.0);
    assert_eq!(summary.delivered_by_second.values().skip(96).copied().collect::<Vec<_>>(), [1, 0, 0, 0]);
}

#[test]
fn clean_records_pass_with_their_figures() {
    let mut records = clean("");
    let counters = [("receptions", 100), ("corrected", 50), ("corrected_at_t", 40), ("handled", 100)];
    let counters = counters.map(|(name, total)| (name.to_owned(), total)).into();
    records.usage.insert("near".into(), vec![Usage { cpu_us: 8300, counters, ..Usage::default() }]);
    let sent_bytes = [("a--near".into(), 25_600), ("a--b".into(), 999)].into();
    records.usage.insert("a".into(), vec![Usage { sent_bytes, ..Usage::default() }]);
    let summary = breaks(&records, &[]);
    assert_eq!(
        (summary.offered, summary.acknowledged, summary.delivered, summary.corrected),
        (100, 100, 200, 50)
    );
    assert_eq!(
        (summary.latency_ms.p999, summary.rank_t_share, summary.wire_bytes_per_delivered_byte),
        (10.0, 0.4, 2.0)
    );
    assert_eq!(summary.figure("cpu_us_per_batch.receiver"), Some(83.0));
}

#[test]
fn other_bytes_are_wrong() {
    let mut records = clean("");
    if let Got::Batch { hash, .. } = &mut near(&mut records)[7].what.got {
        *hash ^= 1;
    }
    assert_eq!(breaks(&records, &[Rule::Wrong, Rule::Missing]).wrong, 1);
}

#[test]
fn an_old_batch_under_a_new_number_is_wrong() {
    let mut records = clean("");
    let Got::Batch { request, len, hash, .. } = near(&mut records)[6].what.got else { unreachable!() };
    near(&mut records)[7].what.got = Got::Batch { seq: 7, request, len, hash, age: None, stale: true };
    breaks(&records, &[Rule::Wrong, Rule::Missing]);
}

#[test]
fn one_number_acknowledged_for_two_batches_is_wrong() {
    let mut records = clean("");
    records.published.get_mut("src").unwrap()[3].what = Published::Acknowledged { request: 2, seq: Some(1) };
    breaks(&records, &[Rule::Wrong]);
}

#[test]
fn a_repeat_a_swap_and_a_skip_are_out_of_order() {
    let (mut repeated, mut swapped, mut skipped) = (clean(""), clean(""), clean(""));
    let again = near(&mut repeated)[5].clone();
    near(&mut repeated).insert(5, again);
    near(&mut swapped).swap(5, 6);
    near(&mut skipped).remove(5);
    assert_eq!(breaks(&repeated, &[Rule::OutOfOrder]).out_of_order, 1);
    breaks(&swapped, &[Rule::OutOfOrder]);
    breaks(&skipped, &[Rule::OutOfOrder, Rule::Missing]);
}

#[test]
fn a_lost_last_batch_is_missing_only_for_the_connected() {
    let mut records = clean("");
    near(&mut records).pop();
    assert_eq!(breaks(&records, &[Rule::Missing]).missing, 1);
    records.faults.push(at(99.0, Effect::Kill { node: "b".into() }));
    records.faults.push(at(99.0, Effect::Kill { node: "src".into() }));
    breaks(&records, &[Rule::Missing]);
    records.faults.push(at(99.0, Effect::Pause { node: "a".into() }));
    breaks(&records, &[]);
}

#[test]
fn a_sole_uplink_cuts_its_receiver_off_only_by_withholding_or_lying_above_t() {
    for (liar, rules) in [("rank = 4", &[Rule::Missing][..]), ("rank = 5", &[]), ("kind = 'drop'", &[])] {
        let mut records = clean(&format!("liar = [{{ relay = 'a', from = 99, {liar} }}]"));
        near(&mut records).pop();
        breaks(&records, rules);
    }
}

#[test]
fn expiry_excuses_only_an_outage_beyond_the_promise() {
    for (until, rules) in [(29.0, &[Rule::Missing][..]), (40.0, &[])] {
        let mut records = clean("");
        cut_near(&mut records, 0.0, until);
        expire_first_three(&mut records);
        assert_eq!(breaks(&records, rules).expired, 3);
    }
}

#[test]
fn an_early_expiry_is_unjustified() {
    let mut records = clean("");
    cut_near(&mut records, 0.0, 40.0);
    expire_first_three(&mut records);
    near(&mut records)[1].at = micros(46.0);
    breaks(&records, &[Rule::UnjustifiedGap]);
}

#[test]
fn a_position_after_a_batch_is_never_unvouched() {
    let mut records = clean("");
    let mut notice = near(&mut records)[5].clone();
    notice.what.got = Got::Unvouched;
    near(&mut records).insert(5, notice);
    breaks(&records, &[Rule::UnjustifiedGap]);
}

#[test]
fn only_an_operators_order_justifies_a_void() {
    let mut records = clean("");
    near(&mut records)[5].what.got = Got::Voided { first: 5, next: 6 };
    breaks(&records, &[Rule::Missing, Rule::UnjustifiedGap]);
    records.faults.push(at(4.505, Effect::RestartLog { stream: "src".into() }));
    breaks(&records, &[]);
}

#[test]
fn a_request_under_two_numbers_was_sent_twice() {
    let mut records = clean("");
    let Got::Batch { request, len, hash, .. } = near(&mut records)[100].what.got else { unreachable!() };
    near(&mut records).push(got(101.0, Got::Batch { seq: 101, request, len, hash, age: None, stale: true }));
    breaks(&records, &[Rule::SentTwice]);
}

#[test]
fn a_late_batch_must_own_to_its_age() {
    let late = |claimed: Option<Micros>, marked: bool| {
        let mut records = clean("");
        let line = near(&mut records).last_mut().unwrap();
        line.at += micros(3.0);
        if let Got::Batch { age, stale, .. } = &mut line.what.got {
            (*age, *stale) = (claimed, marked);
        }
        records
    };
    breaks(&late(Some(micros(3.1)), true), &[]);
    breaks(&late(Some(micros(2.9)), true), &[Rule::FalseAge]);
    breaks(&late(None, false), &[Rule::FalseFreshness]);
}

#[test]
fn a_dead_source_is_not_live() {
    let mut records = clean("");
    near(&mut records).insert(1, got(-1.0, Got::Live));
    records.faults.push(at(100.0, Effect::Kill { node: "src".into() }));
    breaks(&records, &[Rule::FalseFreshness]);
    near(&mut records).push(got(104.0, Got::Silent));
    breaks(&records, &[]);
}

#[test]
fn a_subscription_that_is_held_back_is_not_live() {
    let mut records = clean("liar = [{ relay = 'a', kind = 'delay', from = 99 }]");
    near(&mut records).insert(1, got(-1.0, Got::Live));
    near(&mut records).pop();
    breaks(&records, &[Rule::FalseFreshness]);
}

#[test]
fn a_liar_must_be_named_within_five_seconds() {
    let mut records = lying("near");
    assert_eq!(breaks(&records, &[Rule::LateNaming]).spoiled["a"], 25);
    name(&mut records, "monitor", "a", 24.6);
    breaks(&records, &[Rule::LateNaming]);
    name(&mut records, "near", "a", 24.0);
    breaks(&records, &[Rule::LateNaming]);
    name(&mut records, "monitor", "a", 24.4);
    let named = &breaks(&records, &[]).named[0];
    assert_eq!((named.after_s, named.after_first_s), (4.5, 23.5));
}

#[test]
fn a_naming_without_a_proof_must_be_a_suspicion_at_the_monitor_within_five_seconds() {
    let unproved = || Event::Named { relay: "a".into(), proof: None };
    for (shown, broken) in [
        (None, &[Rule::LateSuspicion][..]),
        (Some((24.6, suspected(["a", "near"]))), &[Rule::LateSuspicion]),
        (Some((24.0, suspected(["a", "far"]))), &[Rule::LateSuspicion]),
        (Some((24.0, unproved())), &[Rule::NamedUnproved, Rule::LateSuspicion]),
        (Some((24.0, suspected(["a", "near"]))), &[]),
    ] {
        let mut records = lying("near");
        tell(&mut records, "near", 1.0, unproved());
        shown.into_iter().for_each(|(at, event)| tell(&mut records, "monitor", at, event));
        breaks(&records, broken);
    }
}

#[test]
fn a_suspected_link_must_have_an_end_that_has_lied() {
    for (ends, at, broken) in [
        (["b", "far"], 5.0, &[Rule::HonestSuspected][..]),
        (["b", "a"], 0.2, &[Rule::HonestSuspected]),
        (["b", "a"], 5.0, &[]),
    ] {
        let mut records = lying("b");
        tell(&mut records, "monitor", at, suspected(ends));
        breaks(&records, broken);
    }
}

#[test]
fn a_relay_must_name_a_parent_that_seals_false_bytes() {
    let mut records =
        Records { seen: lying("b").seen, ..clean("liar = [{ relay = 'a', kind = 'false-bytes' }]") };
    breaks(&records, &[]);
    for line in records.seen.get_mut("a").unwrap() {
        let Seen::Lie { lie, .. } = &mut line.what else { continue };
        lie.onward = vec!["a--b".into(), "b--far".into()];
    }
    breaks(&records, &[Rule::LateNaming]);
}

#[test]
fn the_five_seconds_run_from_when_a_held_lie_is_let_go() {
    for (hold, deadline) in [
        ("delay = 8", 32.5),
        ("delay = 8, until = 22", 27.0),
        ("delay = 8, from = 20", 24.5),
        ("delay = 8, victims = ['far']", 32.5),
        ("delay = 8, victims = ['near']", 24.5),
    ] {
        let liars =
            format!("liar = [{{ relay = 'a', rank = 2 }}, {{ relay = 'a', kind = 'delay', {hold} }}]");
        let mut records = Records { seen: lying("far").seen, ..clean(&liars) };
        name(&mut records, "monitor", "a", deadline + 0.1);
        breaks(&records, &[Rule::LateNaming]);
        name(&mut records, "monitor", "a", deadline);
        breaks(&records, &[]);
    }
}

#[test]
fn lies_on_a_session_that_the_receiver_has_ended_spoil_nothing() {
    let woken = |lies_at: f64, gave_up: bool| {
        let mut records = lying("near");
        records.seen.get_mut("a").unwrap().iter_mut().for_each(|lie| lie.at = micros(lies_at));
        records.faults.push(at(30.6, Effect::Pause { node: "a".into() }));
        records.faults.push(at(31.0, Effect::Resume { node: "a".into() }));
        let down = Event::BadLink {
            link: "a--near".into(),
            ends: ["a".into(), "near".into()],
            kind: LinkFault::Down,
        };
        records.events.insert("near".into(), gave_up.then(|| at(30.9, down)).into_iter().collect());
        records
    };
    breaks(&woken(31.01, true), &[]);
    breaks(&woken(31.01, false), &[Rule::LateNaming]);
    breaks(&woken(31.1, true), &[Rule::LateNaming]);
}

#[test]
fn a_lie_to_a_relay_counts_once_a_receiver_meets_it() {
    let mut records = lying("b");
    assert_eq!(breaks(&records, &[]).spoiled["a"], 0);
    let sightings = (0..25).map(|second| at(f64::from(second) + 0.51, Seen::Errors { stream: "src".into() }));
    records.seen.insert("far".into(), sightings.collect());
    breaks(&records, &[Rule::LateNaming]);
}

#[test]
fn beside_another_liars_it_counts_if_the_plan_leaves_it_no_other_way() {
    for (onward, broken) in [(&[][..], &[][..]), (&["a--b", "b--far"], &[Rule::LateNaming])] {
        let mut records = clean("liar = [{ relay = 'a', rank = 2 }]");
        records.manifest.scenario.liars.push(Liar::errors("c".into(), 2));
        let lies = |liar| {
            let (to, links) = (vec!["b".into()], vec![format!("{}--b", ["a", "c"][liar])]);
            let onward = onward.iter().filter(|_| liar == 0).map(|&link: &&str| link.into()).collect();
            let lie = Lie { stream: "src".into(), seq: 0, to, links, covered: false, onward };
            Vec::from_iter(
                (1..=25).map(|seq| at(seq as f64 - 0.5, Seen::Lie { liar, lie: Lie { seq, ..lie.clone() } })),
            )
        };
        let sightings =
            (0..25).map(|second| at(f64::from(second) + 0.51, Seen::Errors { stream: "src".into() }));
        records.seen.extend([
            ("a".into(), lies(0)),
            ("c".into(), lies(1)),
            ("far".into(), sightings.collect()),
        ]);
        breaks(&records, broken);
    }
}

#[test]
fn naming_an_honest_relay_fails_unless_a_liar_says_it() {
    let mut records = lying("near");
    name(&mut records, "near", "a", 1.0);
    name(&mut records, "monitor", "a", 1.0);
    name(&mut records, "a", "b", 1.0);
    breaks(&records, &[]);
    name(&mut records, "monitor", "b", 2.0);
    assert_eq!(breaks(&records, &[Rule::HonestNamed]).honest_named, 1);
}

#[test]
fn naming_a_liar_before_its_first_lie_fails() {
    let mut records = lying("near");
    name(&mut records, "monitor", "a", 0.1);
    breaks(&records, &[Rule::HonestNamed]);
}

#[test]
fn a_source_stalls_only_if_it_has_its_keepers() {
    let mut records = clean("");
    records.published.get_mut("src").unwrap().pop();
    records.faults.push(at(50.0, Effect::Kill { node: "src-keeper1".into() }));
    breaks(&records, &[Rule::Stalled]);
    records.faults.push(at(99.0, Effect::Kill { node: "src-keeper2".into() }));
    breaks(&records, &[]);
}

#[test]
fn a_crash_fails() {
    let mut records = clean("");
    records.faults.push(at(5.0, Effect::Crash { node: "b".into(), detail: "signal 6".into() }));
    breaks(&records, &[Rule::Crashed]);
}

#[test]
fn figures_must_be_within_what_the_scenario_expects() {
    breaks(&clean("expect = { 'latency_ms.max' = { max = 10 }, named = { max = 0 } }"), &[]);
    breaks(&clean("expect = { 'latency_ms.max' = { max = 9 } }"), &[Rule::Unexpected]);
    breaks(&clean("expect = { 'named.after_s' = { max = 1 } }"), &[Rule::Unexpected]);
    breaks(&clean("expect = { refused = { min = 1 } }"), &[Rule::Unexpected]);
}

#[test]
fn saved_records_get_the_same_verdict_even_with_a_torn_last_line() {
    let (folder, mut records) = (tempfile::tempdir().unwrap(), lying("near"));
    cut_near(&mut records, 0.0, 29.0);
    expire_first_three(&mut records);
    name(&mut records, "monitor", "a", 24.0);
    records.write(folder.path()).unwrap();
    let log = folder.path().join("nodes/far/received.jsonl");
    std::fs::write(&log, std::fs::read_to_string(&log).unwrap() + "{\"at_us\":1").unwrap();
    assert_eq!(check(&Records::read(folder.path()).unwrap()), breaks(&records, &[Rule::Missing]));
}

#[test]
fn a_dilated_run_is_void_if_over_one_in_a_hundred_of_any_hosts_timers_were_late() {
    use crate::records::{Dilated, Spent, ThreadTime, Timers};
    let mut records = clean("");
    let thread = ThreadTime { working_us: 75_000_000, ..ThreadTime::default() };
    let spent = Spent {
        card_wait_us: 0,
        socket_wait_us: 0,
        span_us: 100_000_000,
        threads: vec![thread; 2],
        sent_bytes: 1,
        received_bytes: 25_000_000_000,
    };
    records.usage.insert("near".into(), vec![Usage { spent: Some(spent), ..Usage::default() }]);
    let host =
        |fired, late| Dilated { factor: 20.0, charge: 0.5, timers: Timers { fired, tardy: late, late } };
    for (late, void) in [(10, false), (11, true)] {
        records.dilations = vec![host(1_000_000, 0), host(1000, late)];
        let summary = breaks(&records, &[]);
        assert_eq!((summary.void, summary.to_string().contains("VOID")), (void, void));
        assert_eq!(summary.to_string().contains("Every promise held"), !void);
        let figures = ["dilation", "max_cores.receiver", "max_gbit.receiver"].map(|it| summary.figure(it));
        assert_eq!(figures, [20.0, 1.5, 2.0].map(Some));
    }
}

#[test]
fn an_ambiguous_gap_does_not_pass_for_an_expiry() {
    let mut records = clean("");
    cut_near(&mut records, 0.0, 40.0);
    expire_first_three(&mut records);
    assert_eq!(breaks(&records, &[]).expired, 3);
    near(&mut records)[1].what.got = Got::Ambiguous { first: 1, next: 4 };
    let summary = check(&records);
    assert!(summary.broken.contains_key(&Rule::UnjustifiedGap) && summary.expired == 0, "{summary}");
}
