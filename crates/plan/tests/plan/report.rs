//! The report for operators.

use rankcast_plan::report::{Cover, Report, coverage};
use rankcast_topology::Sample;

use crate::meshes::cap;

/// `x` has two paths. `y` has two uplinks, both behind `b`. `z` has one.
fn sample() -> Sample {
    let relays = Sample::new().stream("s", &["a", "b"]).link("b", "c").link("b", "d");
    relays.receiver("x", &["a", "b"]).receiver("y", &["c", "d"]).receiver("z", &["a"])
}

#[test]
fn it_names_what_each_receiver_hangs_on() {
    let mesh = sample().mesh();
    let report = Report::new(&mesh);
    let hanging =
        report.streams[0].hanging.iter().map(|on| format!("{} {:?} {:?}", on.receiver, on.relays, on.links));
    assert_eq!(Vec::from_iter(hanging), [r#"y ["b"] ["s--b"]"#, r#"z ["a"] ["s--a", "a--z"]"#]);
    assert_eq!((report.headroom, report.streams[0].depth, &report.streams[0].catch_up), (None, 3, &None));
    assert!((3.0..4.5).contains(&report.streams[0].delay_ms));
    assert!(report.to_string().contains("relay b: y"));
}

#[test]
fn a_second_path_that_is_too_narrow_does_not_count() {
    let cover_of_x = |sample: &Sample| {
        let mesh = sample.mesh();
        coverage(&mesh).into_iter().find(|((_, node), _)| mesh.node_name(*node) == "x").unwrap().1
    };
    let mut sample = sample();
    assert_eq!(cover_of_x(&sample), Cover::NMinusOne);
    cap(&mut sample, 30.0, &[["b", "x"]]);
    assert!(
        matches!(cover_of_x(&sample), Cover::Hanging { relays, links } if relays.len() == 1 && links.len() == 2)
    );
    cap(&mut sample, 30.0, &[["a", "x"]]);
    assert!(matches!(cover_of_x(&sample), Cover::Unserved { cut } if cut.len() == 2));
}

#[test]
fn the_highest_rate_can_be_declared_and_a_higher_one_names_the_cut() {
    let mut sample = sample();
    cap(&mut sample, 100.0, &[["a", "z"]]);
    let report = Report::new(&sample.mesh());
    let highest = report.streams[0].highest_rate.unwrap();
    assert_eq!(
        (&report.bottlenecks[..], &report.loads[0].link),
        (&["a--z".to_owned()][..], &"a--z".to_owned())
    );
    // 100 Mbit/s fetch 38.8 × 1.08 Mbit/s of batches 2.4 times as fast as they come.
    let catch_up = report.streams[0].catch_up.clone().unwrap();
    assert_eq!((catch_up.receiver, catch_up.seconds.map(f64::round)), ("z".into(), Some(22.0)));

    sample.draft.streams[0].rate = highest as u32;
    assert!(Report::new(&sample.mesh()).streams[0].unserved.is_empty());
    sample.draft.streams[0].rate += 2;
    assert!(Report::new(&sample.mesh()).to_string().contains("from s to z: widen a--z"));
}

#[test]
fn it_finds_keepers_on_one_site_and_a_standby_that_is_too_narrow() {
    let mut sample = sample().standby("t", &["a", "b"]);
    cap(&mut sample, 10.0, &[["a", "t"]]);
    for (keeper, site) in [("s-k1", "north"), ("s-k2", "south"), ("s-k3", "north")] {
        sample.draft.nodes.iter_mut().find(|node| node.name == keeper).unwrap().site = Some(site.into());
    }
    let text = Report::new(&sample.mesh()).to_string();
    assert!(text.contains("\"north\": s-k1, s-k3") && !text.contains("south"), "{text}");
    assert!(text.contains("from t to z: widen a--t"), "{text}");
}

#[test]
fn a_site_is_the_same_in_any_letter_case_and_spacing() {
    let mut sample = sample();
    for (keeper, site) in [("s-k1", "östra quay"), ("s-k2", "Östra  Quay ")] {
        sample.draft.nodes.iter_mut().find(|node| node.name == keeper).unwrap().site = Some(site.into());
    }
    let text = Report::new(&sample.mesh()).to_string();
    assert!(text.contains("\"östra quay\": s-k1, s-k2"), "{text}");
}

#[test]
fn the_links_to_most_keepers_limit_the_rate_too() {
    let mut sample = sample();
    cap(&mut sample, 20.0, &[["s", "s-k1"]]);
    assert_eq!(Report::new(&sample.mesh()).headroom, None);
    cap(&mut sample, 30.0, &[["s", "s-k3"]]);
    let report = Report::new(&sample.mesh());
    assert_eq!(report.streams[0].highest_rate, Some(72));
    assert!(report.to_string().contains("from s to s-k3: widen s--s-k3"));
}

/// The receivers that cannot make up an outage, and the nodes whose stores are too small.
fn catching_up(sample: &Sample, stores: &[(&str, u32)]) -> (Vec<String>, Vec<String>) {
    let mut sample = sample.clone();
    sample.draft.streams[0].rate = 30;
    sample.draft.links.iter_mut().for_each(|link| link.loss = 0.0);
    for node in &mut sample.draft.nodes {
        node.store_mb = stores.iter().find(|(name, _)| *name == node.name).map(|&(_, mb)| mb);
    }
    let report = Report::new(&sample.mesh());
    let small = report.stores.iter().filter(|store| store.seconds < store.needed_seconds);
    let small = Vec::from_iter(small.map(|store| store.node.clone()));
    assert_eq!(report.to_string().contains("set its store_mb"), !small.is_empty());
    (report.streams[0].catch_up.clone().map_or(Vec::new(), |catch_up| catch_up.unable), small)
}

fn names(names: &[&str]) -> Vec<String> {
    names.iter().map(|&name| name.into()).collect()
}

// The simulator gives these verdicts too: see journal/stores.md.
#[test]
fn a_relay_below_a_tight_trunk_needs_a_store_for_the_outage() {
    let mut sample =
        Sample::new().stream("s", &["a"]).link("a", "b").receiver("x", &["b"]).receiver("y", &["b"]);
    cap(&mut sample, 20.0, &[["a", "b"]]);
    assert_eq!(catching_up(&sample, &[]), (names(&[]), names(&[])));
    assert_eq!(catching_up(&sample, &[("b", 16)]), (names(&["x", "y"]), names(&["b"])));
    assert_eq!(catching_up(&sample, &[("b", 30)]), (names(&[]), names(&[])));
    assert_eq!(catching_up(&sample, &[("b", 30), ("y", 16)]), (names(&["y"]), names(&["y"])));
    cap(&mut sample, 36.0, &[["a", "b"]]);
    assert_eq!(catching_up(&sample, &[("b", 16), ("y", 16)]), (names(&[]), names(&[])));
}

#[test]
fn a_trunk_that_feeds_one_receiver_is_free_while_it_catches_up() {
    let mut sample =
        Sample::new().stream("s", &["a"]).link("a", "b").receiver("x", &["a"]).receiver("y", &["b"]);
    cap(&mut sample, 20.0, &[["a", "b"], ["b", "y"]]);
    assert_eq!(catching_up(&sample, &[("b", 16), ("y", 16)]), (names(&[]), names(&[])));
}

#[test]
fn relays_that_hold_only_parts_of_batches_keep_nothing() {
    let relays = Sample::new().stream("s", &["a"]).link("a", "b").link("a", "c");
    let mut sample = relays.receiver("x", &["b", "c"]).receiver("y", &["b", "c"]);
    cap(&mut sample, 12.0, &[["a", "b"], ["a", "c"]]);
    assert_eq!(catching_up(&sample, &[]), (names(&["x", "y"]), names(&[])));
    cap(&mut sample, 16.0, &[["a", "b"], ["a", "c"]]);
    assert_eq!(catching_up(&sample, &[]), (names(&[]), names(&[])));
    assert_eq!(catching_up(&sample, &[("y", 16)]), (names(&["y"]), names(&["y"])));
}
