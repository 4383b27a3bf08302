//! What a version remembers of those before it.

use rankcast_topology::{Format, Mesh, PublicKey, Sample};

fn sample() -> Sample {
    Sample::new().stream("north", &["r1"]).link("r1", "r2").receiver("sub", &["r2"])
}

fn key(name: &str) -> PublicKey {
    Sample::key(name).public()
}

/// As a node reads it.
fn read(mesh: &Mesh) -> Mesh {
    Mesh::trust(mesh.signed().clone()).unwrap()
}

fn refusal(sample: &Sample, previous: &Mesh) -> String {
    sample.draft.sign(Some(previous), &Sample::key("operator")).unwrap_err().cause
}

/// The sample, in which `r1` has a new key, and its old one is revoked.
fn revoking() -> Sample {
    let mut sample = sample();
    sample.draft.nodes.iter_mut().find(|node| node.name == "r1").unwrap().key = key("new").to_string();
    sample.draft.revoked.push(key("r1").to_string());
    sample
}

#[test]
fn a_key_stays_revoked_whatever_later_files_say() {
    let (first, mut edited) = (sample().mesh(), revoking());
    let second = edited.after(&first);
    edited.draft.revoked.clear();
    let third = read(&edited.after(&second));
    assert!(third.is_revoked(key("r1")) && third.says_the_same_as(&second));
    assert!(refusal(&sample(), &third).contains("its key is revoked"));
    edited.draft.format = Some(Format::Three);
    assert!(refusal(&edited, &third).contains("cannot go below 4"));

    let stale = sample().after(&sample().after(&first));
    assert!(stale.descends_from(&second).unwrap_err().contains("no longer be revoked"));
}

#[test]
fn former_operators_are_remembered_until_they_are_revoked() {
    let mut edited = sample();
    edited.draft.format = Some(Format::Three);
    let first = edited.mesh();
    edited.draft.operators = vec![key("second").to_string()];
    let second = edited.after(&first);
    (edited.draft.operators, edited.draft.format) = (vec![key("third").to_string()], Some(Format::Four));
    let third = edited.draft.sign(Some(&second), &Sample::key("second")).unwrap();
    edited.draft.revoked.push(key("operator").to_string());
    let fourth = edited.draft.sign(Some(&third), &Sample::key("third")).unwrap();
    let known = |mesh| ["operator", "second", "third", "r1"].map(|it| read(mesh).is_or_was_operator(key(it)));
    assert_eq!([&third, &fourth].map(known), [[true, true, true, false], [false, true, true, false]]);
}

#[test]
fn format_3_is_signed_as_earlier_releases_read_it() {
    let mut edited = revoking();
    edited.draft.format = Some(Format::Three);
    let first = edited.mesh();
    assert_eq!(edited.after(&first).signed().size(), first.signed().size());
    assert_eq!(first.additions, Default::default());
}
