//! Faults from outside the lab, which only the first host's record shows.

use std::fs;

use super::*;
use crate::records::{Folder, Outage};

/// A clean run in which `alone` has host 1 to itself.
fn with_apart(alone: &str) -> Records {
    let mut records = clean("hosts = { count = 2 }");
    let hosts = &mut records.manifest.scenario.hosts.as_mut().unwrap().of;
    hosts.iter_mut().for_each(|(node, host)| *host = usize::from(node == alone));
    records
}

/// Saves the records, without those of the node that is `gone`, and reads them again.
fn gathered(
    records: &Records,
    outage: Option<(f64, Option<f64>)>,
    gone: Option<&str>,
) -> anyhow::Result<Records> {
    let temporary = tempfile::tempdir()?;
    let folder = Folder(temporary.path().into());
    records.write(&folder.0)?;
    let outage = outage.map(|(from, until)| Outage { host: 1, from: micros(from), until: until.map(micros) });
    folder.write_outages(outage.as_slice())?;
    gone.iter().try_for_each(|node| fs::remove_dir_all(folder.node(node)))?;
    Records::read(&folder.0)
}

#[test]
fn a_host_that_was_cut_off_is_not_steady_and_is_still_owed_every_batch() {
    let mut records = with_apart("near");
    for line in &mut near(&mut records)[11..=20] {
        line.at = micros(20.2);
        let Got::Batch { age, stale, .. } = &mut line.what.got else { unreachable!() };
        (*age, *stale) = (None, true);
    }
    let cut = Some((10.0, Some(20.0)));
    let summary = breaks(&gathered(&records, cut, None).unwrap(), &[]);
    assert_eq!((summary.latency_ms.max, summary.steady_max_by_second_ms[&10]), (9700.0, 10.0));
    assert_eq!((summary.outages[0].from_s, summary.outages[0].until_s), (10.0, Some(20.0)));

    let mut heedless = records.clone();
    near(&mut heedless).insert(1, got(0.0, Got::Live));
    near(&mut heedless).truncate(12);
    breaks(&gathered(&heedless, cut, None).unwrap(), &[Rule::Missing, Rule::FalseFreshness]);
}

#[test]
fn the_end_of_an_outage_leaves_the_labs_own_cut_in_force() {
    let mut records = with_apart("near");
    cut_near(&mut records, 15.0, 30.0);
    let records = gathered(&records, Some((10.0, Some(20.0))), None).unwrap();
    let connected = &crate::check::Timeline::new(&records).connected[0]["near"];
    assert_eq!(Vec::from_iter(connected.holes(0, records.end)), [(micros(10.0), micros(30.0))]);
}

#[test]
fn records_may_be_gone_only_if_their_host_was_seen_to_be_lost() {
    let (records, lost) = (with_apart("near"), Some((10.0, None)));
    assert_eq!(breaks(&gathered(&records, lost, Some("near")).unwrap(), &[]).delivered, 100);
    for outage in [None, Some((10.0, Some(20.0)))] {
        let refusal = format!("{:#}", gathered(&records, outage, Some("near")).unwrap_err());
        assert!(refusal.ends_with("lacks the records of near: add its host's folder"), "{refusal}");
    }
    let refusal = format!("{:#}", gathered(&with_apart("src"), lost, Some("src")).unwrap_err());
    assert!(refusal.contains("publisher's"), "{refusal}");
}
