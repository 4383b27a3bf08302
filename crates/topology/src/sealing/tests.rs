use super::*;
use crate::{Mesh, Role, Sample};

fn sample(receivers: &[&str]) -> Sample {
    let sample = Sample::new().stream("s", &["a"]).attach("m", Role::Monitor, &["a"]);
    let mut sample = receivers.iter().fold(sample, |sample, name| sample.receiver(name, &["a"]));
    sample.draft.streams[0].sealed = true;
    sample
}

fn keys(mesh: &Mesh, holder: &str) -> StreamKeys {
    mesh.stream_keys(StreamId(0), &Sample::key(holder))
}

#[test]
fn only_sources_and_the_streams_receivers_get_a_key() {
    let mut sample = sample(&["x", "other"]);
    sample.draft.nodes.iter_mut().find(|it| it.name == "other").unwrap().takes = Some(vec!["t".into()]);
    let mesh = sample.stream("t", &["a"]).mesh();
    for name in mesh.nodes.values().map(|node| &node.name[..]) {
        let StreamKeys { payloads, fingerprints, .. } = keys(&mesh, name);
        assert_eq!(payloads.len(), usize::from(["s", "x"].contains(&name)), "{name}");
        assert_eq!(fingerprints.len(), usize::from(name == "s"), "{name}");
    }
}

#[test]
fn a_removal_changes_the_key_and_an_addition_does_not() {
    let first = sample(&["x", "y"]).mesh();
    assert!(sample(&["x", "y"]).after(&first).says_the_same_as(&first));
    let removed = sample(&["x"]).after(&first);
    let added = sample(&["x", "z"]).after(&removed);
    assert_eq!(keys(&removed, "y").payloads, []);
    let [new, old] = keys(&removed, "x").payloads[..] else { panic!() };
    assert!(new != old && keys(&first, "y").payloads == [old]);
    assert_eq!(keys(&added, "z").payloads, [new, old]);
    assert_eq!(keys(&added, "s").fingerprints, keys(&first, "s").fingerprints);
    assert_eq!((added.sealed_since(StreamId(0)), added.descends_from(&first)), (2, Ok(())));
}

#[test]
fn a_stream_that_is_unsealed_keeps_its_keys() {
    let (first, mut open) = (sample(&["x"]).mesh(), sample(&["x"]));
    open.draft.streams[0].sealed = false;
    let after = keys(&open.after(&first), "x");
    assert_eq!((after.is_sealed, after.payloads), (false, keys(&first, "x").payloads));
}

#[test]
fn neither_side_of_a_fork_loses_the_others_key_and_a_merge_shuts_out_whom_either_removed() {
    let first = sample(&["x", "y", "z"]).mesh();
    let [left, right] = [["x", "y"], ["x", "z"]].map(|receivers| sample(&receivers).after(&first));
    assert!(left.follows_keyrings_of(&right).is_err() && left.lacks_stream_keys_of(&right));
    let merged =
        sample(&["x"]).draft.sign(Some(&left.merged_with(&right)), &Sample::key("operator")).unwrap();
    let all = keys(&merged, "x").payloads;
    assert_eq!(all.len(), 4);
    for side in [left, right] {
        assert_eq!(merged.descends_from(&side), Ok(()));
        assert!(keys(&side, "x").payloads.iter().all(|key| all[1..].contains(key)));
    }
}

#[test]
fn an_operator_who_hands_over_is_shut_out_by_the_next_version() {
    let (first, mut handed) = (sample(&["x"]).mesh(), sample(&["x"]));
    handed.draft.operators = vec![Sample::key("next").public().to_string()];
    let third = handed.draft.sign(Some(&handed.after(&first)), &Sample::key("next")).unwrap();
    assert_eq!((keys(&third, "operator").payloads.len(), keys(&third, "x").payloads.len()), (0, 2));
}
