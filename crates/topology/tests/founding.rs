//! Who may begin an era, and how orders pass from version to version.

use rankcast_topology::{Mesh, Sample, StreamId, draft::Order};

const STREAM: StreamId = StreamId(0);

fn sample() -> Sample {
    Sample::new().stream("s", &["r"]).standby("t", &["r"]).receiver("x", &["r"])
}

fn ordering(era: u16, runs: &[(&str, &str)]) -> Sample {
    let (mut sample, runs) = (sample(), runs.iter().map(|&(name, run)| (name.into(), run.into())).collect());
    sample.draft.streams[0].order = Some(Order { era, writer: Some("t".into()), runs, gives_up: false });
    sample
}

/// The same, with some keepers swapped for others.
fn swapping(sample: &Sample, numbers: &[u8]) -> Sample {
    let swap = |text: String, number: &u8| text.replace(&format!("s-k{number}"), &format!("new{number}"));
    Sample { draft: toml::from_str(&numbers.iter().fold(sample.draft.to_toml(), swap)).unwrap() }
}

/// The seats of the founding, as a node reads them.
fn seats(mesh: &Mesh) -> Option<Vec<(String, Option<u64>)>> {
    let founding = Mesh::trust(mesh.signed().clone()).unwrap().founding(STREAM)?;
    Some(founding.seats.into_iter().map(|(keeper, run)| (mesh.node_name(keeper), run)).collect())
}

fn refusal(sample: &Sample, previous: &Mesh) -> String {
    sample.draft.sign(Some(previous), &Sample::key("operator")).unwrap_err().cause
}

#[test]
fn an_order_lasts_as_long_as_its_era_whatever_later_files_say() {
    let ordered = ordering(1, &[("s-k1", "A1"), ("S-K2", "ffffffffffffffff")]).after(&sample().mesh());
    let named = Some(vec![("s-k1".into(), Some(0xa1)), ("s-k2".into(), Some(u64::MAX))]);
    assert_eq!((ordered.streams[&STREAM].era, seats(&ordered)), (1, named));
    assert_eq!(ordered.order(STREAM).unwrap().writer, ordered.node_named("t"));
    for later in [sample(), ordering(1, &[("gone", "1")])] {
        assert!(later.after(&ordered).says_the_same_as(&ordered));
    }
    let mut by_hand = ordering(1, &[("s-k1", "a1"), ("s-k2", "a2")]);
    by_hand.draft.streams[0].era = 2;
    assert_eq!(seats(&by_hand.after(&ordered)), seats(&sample().mesh()));
}

#[test]
fn a_mistaken_order_is_refused() {
    let first = sample().mesh();
    for (runs, cause) in [
        (&[("s-k1", "1")][..], "2 to 5 of its keepers"),
        (&[("s-k1", "1"), ("r", "2")], "no other node"),
        (&[("s-k1", "1"), ("s-k2", "g")], "hex digits"),
        (&[("s-k1", "1"), ("s-k9", "2")], "no node is named"),
    ] {
        assert!(refusal(&ordering(1, runs), &first).contains(cause), "{cause}");
    }
}

#[test]
fn an_era_without_an_order_cannot_begin_once_a_quorum_of_keepers_are_new() {
    let one = swapping(&sample(), &[1]).after(&sample().mesh());
    assert_eq!(seats(&one).map(|seats| seats.len()), Some(3));
    let mut edited = swapping(&sample(), &[1, 2]);
    let two = edited.after(&one);
    assert_eq!(seats(&two), None);
    edited.draft.streams[0].era = 1;
    assert_eq!(seats(&edited.after(&two)).map(|seats| seats.len()), Some(3));
}

#[test]
fn a_restart_may_leave_a_dead_keeper_out_of_the_list() {
    let mut edited = sample();
    let (whole, first) = (edited.clone(), edited.mesh());
    edited.draft.nodes.retain(|node| node.name != "s-k3");
    edited.draft.links.retain(|link| !link.name.contains("s-k3"));
    edited.draft.streams[0].keepers.pop();
    assert!(refusal(&edited, &first).contains("3 or 5 keepers"));
    edited.draft.streams[0].era = 1;
    let later = edited.after(&edited.after(&first));
    assert_eq!(seats(&later), Some(vec![("s-k1".into(), None), ("s-k2".into(), None)]));
    assert_eq!(whole.after(&later).streams[&STREAM].keepers.len(), 3);
}

#[test]
fn a_merge_keeps_the_higher_era_with_its_order() {
    let first = sample().mesh();
    let low = ordering(1, &[("s-k1", "1"), ("s-k2", "2")]).after(&first);
    let high = ordering(9, &[("s-k2", "3"), ("s-k3", "4")]).after(&first);
    for base in [low.merged_with(&high), high.merged_with(&low)] {
        let merged = sample().draft.sign(Some(&base), &Sample::key("operator")).unwrap();
        assert_eq!((merged.streams[&STREAM].era, seats(&merged)), (9, seats(&high)));
    }
}

#[test]
fn a_spare_keeps_its_stream_and_has_a_seat_only_by_an_order() {
    let mut edited = ordering(1, &[("s-k1", "1"), ("spare", "2")]).spare("spare", &["r"]);
    let first = sample().spare("spare", &["r"]).mesh();
    let spare = first.node_named("spare").unwrap();
    assert!(first.carries(spare, STREAM) && first.keeper_key(STREAM, spare).is_some());
    assert_eq!(seats(&first), seats(&sample().mesh()));
    assert!(edited.after(&first).founding(STREAM).unwrap().seats.contains_key(&spare));
    edited.draft.links.retain(|link| link.name != "t--spare");
    assert!(refusal(&edited, &first).contains("t needs a link to keeper spare"));
}

#[test]
fn a_merge_does_not_give_one_sides_era_to_the_other_sides_keepers() {
    let first = sample().mesh();
    let mut theirs = swapping(&sample(), &[1, 2]);
    theirs.draft.streams[0].era = 9;
    let base = sample().after(&first).merged_with(&theirs.after(&first));
    let merged = sample().draft.sign(Some(&base), &Sample::key("operator")).unwrap();
    assert_eq!((merged.streams[&STREAM].era, seats(&merged)), (9, None));
}

#[test]
fn an_era_counts_as_lossy_for_good_unless_its_order_gives_nothing_up() {
    let order = |era, gives_up| {
        let mut sample = ordering(era, &[("s-k1", "1"), ("s-k2", "2")]);
        sample.draft.streams[0].order.as_mut().unwrap().gives_up = gives_up;
        sample
    };
    let (first, mut by_hand) = (sample().mesh(), sample());
    by_hand.draft.streams[0].era = 1;
    let [whole, lossy, unordered] = [order(1, false), order(1, true), by_hand].map(|it| it.after(&first));
    let later = order(2, false).after(&sample().after(&lossy));
    assert_eq!(
        [&whole, &lossy, &unordered, &later].map(|it| it.lossy_era(STREAM)),
        [None, Some(1), Some(1), Some(1)]
    );

    // The side without the order may have gone on committing.
    let other = sample().receiver("y", &["r"]).after(&first);
    for base in [whole.merged_with(&other), other.merged_with(&whole)] {
        assert_eq!(
            sample().draft.sign(Some(&base), &Sample::key("operator")).unwrap().lossy_era(STREAM),
            Some(1)
        );
    }

    let mut old = [sample(), order(1, true)];
    old.iter_mut().for_each(|it| it.draft.format = Some(rankcast_topology::Format::Six));
    assert_eq!(old[1].after(&old[0].mesh()).lossy_era(STREAM), None);
}
