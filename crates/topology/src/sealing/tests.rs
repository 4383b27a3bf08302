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
fn an_operator_who_hands_over_is_shut_out_at_once() {
    let (first, mut handed) = (sample(&["x"]).mesh(), sample(&["x"]));
    handed.draft.operators = vec![Sample::key("next").public().to_string()];
    let second = handed.after(&first);
    let third = handed.draft.sign(Some(&second), &Sample::key("next")).unwrap();
    for mesh in [&second, &third] {
        assert_eq!((keys(mesh, "operator").payloads.len(), keys(mesh, "x").payloads.len()), (0, 2));
        assert!(!mesh.seals_for_former_operator());
    }
    // A thief of the old key cannot find the new one by signing the same version again.
    assert_ne!(keys(&handed.after(&first), "x").payloads, keys(&second, "x").payloads);
    handed.draft.operators.push(Sample::key("operator").public().to_string());
    let both = handed.after(&first);
    let as_released = Topology { operators: second.operators.clone(), ..Topology::clone(&both) };
    assert!(as_released.seals_for_former_operator());
}

#[test]
fn a_receiver_that_only_an_abandoned_version_lists_lacks_the_next_versions_key() {
    let first = sample(&["x"]).mesh();
    let abandoned = sample(&["x", "stranger"]).after(&first);
    let next = sample(&["x"]).draft.sign(Some(&first.skipping_to(2)), &Sample::key("operator")).unwrap();
    assert!(!keys(&abandoned, "stranger").has(keys(&next, "x").payloads[0].0));
    assert_eq!(keys(&next, "s").fingerprints, keys(&first, "s").fingerprints);
    assert!(sample(&["x"]).after(&next).says_the_same_as(&next));
}

#[test]
fn a_source_stops_for_a_rival_that_shuts_a_reader_out_and_for_no_other() {
    let first = sample(&["x", "y"]).mesh();
    let (own, source) = (sample(&["x", "y", "new"]).after(&first), first.node_named("s").unwrap());
    let mut rekeyed = sample(&["x", "y"]);
    rekeyed.draft.nodes.last_mut().unwrap().key = Sample::key("other").public().to_string();
    let mut revoked = rekeyed.clone();
    revoked.draft.revoked.push(Sample::key("y").public().to_string());
    let rivals = [sample(&["x"]), revoked, rekeyed, sample(&["x", "y", "z"]), sample(&["x", "y"])]
        .map(|it| it.after(&first));
    assert_eq!(
        rivals.each_ref().map(|rival| own.is_overruled(source, rival)),
        [true, true, false, false, false]
    );
    // A removal that was signed by mistake and given up halts nothing.
    let mended =
        sample(&["x", "y"]).draft.sign(Some(&first.skipping_to(2)), &Sample::key("operator")).unwrap();
    assert!(!mended.is_overruled(source, &rivals[0]) && mended.is_overruled(source, &rivals[1]));
    // A receiver that only this side has let in has not been removed on the other.
    let mut shut = sample(&["x", "y"]);
    shut.draft.nodes.last_mut().unwrap().takes = Some(vec!["t".into()]);
    let shut = shut.stream("t", &["a"]);
    let let_in = sample(&["x", "y"]).stream("t", &["a"]).after(&shut.mesh());
    assert!(!let_in.is_overruled(source, &shut.after(&shut.mesh())));
}

#[test]
fn a_source_stops_for_a_rival_in_which_a_reader_no_longer_takes_the_stream() {
    let (open, mut shut) = (sample(&["x", "y"]).stream("t", &["a"]), sample(&["x", "y"]));
    shut.draft.nodes.last_mut().unwrap().takes = Some(vec!["t".into()]);
    let (shut, first) = (shut.stream("t", &["a"]), open.mesh());
    let (source, second) = (first.node_named("s").unwrap(), shut.after(&first));
    assert!(open.after(&first).is_overruled(source, &shut.after(&second)));
    assert!(shut.after(&second).says_the_same_as(&second));
    // This side has let it in again, and the other either knows nothing of that or has shut it out once more.
    let third = open.after(&second);
    assert!(!third.is_overruled(source, &shut.after(&second)));
    assert!(open.after(&third).is_overruled(source, &shut.after(&third)));
}

#[test]
fn a_source_stops_for_a_rival_that_has_removed_its_standby() {
    let both = sample(&["x"]).standby("t", &["a"]);
    let (own, rival) = (both.after(&both.mesh()), sample(&["x"]).after(&both.mesh()));
    assert!(own.is_overruled(own.node_named("s").unwrap(), &rival));
}

#[test]
fn a_source_stops_for_a_rival_that_has_sealed_its_stream() {
    let mut open = sample(&["x"]);
    open.draft.streams[0].sealed = false;
    let (own, rival) = (open.after(&open.mesh()), sample(&["x"]).after(&open.mesh()));
    assert!(own.is_overruled(own.node_named("s").unwrap(), &rival));
}

#[test]
fn a_source_that_only_an_abandoned_version_lists_lacks_the_next_key_of_fingerprints() {
    let first = sample(&["x"]).mesh();
    for (abandoned, count) in [(sample(&["x"]).standby("stranger", &["a"]), 2), (sample(&["x", "y"]), 1)] {
        let mut base = first.skipping_to(2);
        base.abandon_fingerprints_of(&abandoned.after(&first));
        let next = sample(&["x"]).draft.sign(Some(&base), &Sample::key("operator")).unwrap();
        assert_eq!(keys(&next, "s").fingerprints.len(), count);
        assert!(sample(&["x"]).after(&next).says_the_same_as(&next));
    }
}
