//! An export accounts for every number of its time, or fails.

use std::{fs::File, io::Write, ops::Range};

use rankcast_history::{
    Record, Wanted,
    message::{Commit, Entry},
    search,
    segment::{self, Block, Label, Opening},
};
use rankcast_topology::{Mesh, NodeId, Sample, StreamId};
use rankcast_wire::{Addressees, Seq, decode, encode, era_start};

const STREAM: StreamId = StreamId(0);

/// A segment with these batches, each row at its time and with a block of marks.
fn history(commits: impl IntoIterator<Item = (Range<Seq>, u64)>) -> File {
    let mut file = tempfile::tempfile().unwrap();
    for (seqs, wall) in commits {
        let entry = |request| Entry {
            publisher: None,
            request,
            bytes: 1,
            hash: Default::default(),
            to: Default::default(),
        };
        let commit = Commit {
            version: None,
            first: seqs.start,
            source: NodeId(0),
            wall,
            batches: seqs.clone().map(entry).collect(),
        };
        let label = Label::Commits(STREAM, seqs.clone(), wall..wall + 1);
        file.write_all(&segment::write(&label, &Block::Commits(vec![encode(&commit)]))).unwrap();
        file.write_all(&segment::write(&Label::Marks(STREAM, seqs), &Block::Marks(Vec::new(), [].into())))
            .unwrap();
    }
    file
}

/// The numbers exported, and the first and last of each row that is lacking.
type Export = (Vec<Seq>, Vec<(Seq, Seq)>);

fn export(file: &File, wanted: Wanted, mut meanwhile: impl FnMut()) -> std::io::Result<Export> {
    let (mesh, mut seqs) = (Sample::new().stream("s", &["r"]).mesh(), Vec::new());
    let found = search((1, |_| Ok(file)), &mesh, &wanted, |record| {
        meanwhile();
        seqs.push(record.seq);
        Ok(())
    })?;
    Ok((seqs, found.lacking.into_iter().map(|(_, seqs)| (seqs.start, seqs.end - 1)).collect()))
}

fn between(file: &File, walls: Range<u64>) -> Export {
    export(file, Wanted { walls, ..Wanted::ALL }, || {}).unwrap()
}

fn long() -> File {
    history((0..2000).map(|row| (50 * row + 1..50 * row + 51, row)))
}

#[test]
fn a_long_export_from_one_open_file_is_whole() {
    let (seqs, lacking) = between(&long(), 0..u64::MAX);
    assert!(seqs.iter().copied().eq(1..=100_000) && lacking.is_empty(), "{}", seqs.len());
}

#[test]
fn an_export_fails_if_its_file_is_cut_short_meanwhile() {
    let file = long();
    assert!(export(&file, Wanted::ALL, || file.set_len(1 << 20).unwrap()).is_err());
}

#[test]
fn batches_without_a_record_are_listed_by_each_export_that_they_may_belong_to() {
    let file = history([(3..4, 100), (4..5, 200), (9..10, 800), (10..11, 900)]);
    assert_eq!(between(&file, 150..500), (vec![4], vec![(5, 8)]));
    assert_eq!(between(&file, 400..600), (vec![], vec![(5, 8)]));
    assert_eq!(between(&file, 500..850), (vec![9], vec![(5, 8)]));
    assert_eq!(between(&file, 850..950), (vec![10], vec![]));
    assert_eq!(between(&file, 0..150), (vec![3], vec![(1, 2)]));
    let last =
        |walls| export(&file, Wanted { walls, reached: vec![(STREAM, 14)], ..Wanted::ALL }, || {}).unwrap();
    assert_eq!([last(950..999), last(850..890)], [(vec![], vec![(11, 13)]), (vec![], vec![])]);
}

#[test]
fn the_unrecorded_start_of_an_era_is_listed() {
    let first = era_start(1);
    let file = history([(1..3, 100), (first + 2..first + 3, 200)]);
    assert_eq!(between(&file, 0..999).1, [(first, first + 1)]);
}

#[test]
fn a_batch_that_was_recorded_with_two_times_is_in_one_of_two_adjoining_exports() {
    let file = history([(1..2, 101), (1..2, 99)]);
    let mesh = Sample::new().stream("s", &["r"]).mesh();
    assert_eq!(search((1, |_| Ok(&file)), &mesh, &Wanted::ALL, |_| Ok(())).unwrap().oldest, Some(101));
    assert_eq!([between(&file, 0..100), between(&file, 100..200)], [(vec![], vec![]), (vec![1], vec![])]);
}

#[test]
fn an_export_says_where_an_era_may_have_gone_on_unheard() {
    let (first, mesh) = (era_start(1), Sample::new().stream("s", &["r"]).mesh());
    let file = history([(1..3, 100), (first..first + 1, 200)]);
    let open_ends = |walls, reached: Option<Seq>| {
        let wanted =
            Wanted { walls, reached: Vec::from_iter(reached.map(|next| (STREAM, next))), ..Wanted::ALL };
        let found = search((1, |_| Ok(&file)), &mesh, &wanted, |_| Ok(())).unwrap();
        Vec::from_iter(found.open_ends.into_iter().map(|(_, first)| first))
    };
    assert_eq!([open_ends(0..999, Some(first + 1)), open_ends(300..999, None)], [[3], [first + 1]]);
    assert!(open_ends(300..999, Some(first + 1)).is_empty() && open_ends(0..50, None).is_empty());
}

#[test]
fn a_renamed_addressee_keeps_its_time_and_a_receiver_that_had_been_deleted_has_no_row() {
    let common = Sample::new().stream("s", &["r"]);
    let before = common.clone().receiver("old", &["r"]).receiver("gone", &["r"]).mesh();
    let mut renamed = common.receiver("new", &["r"]);
    renamed.draft.nodes.last_mut().unwrap().key = Sample::key("old").public().to_string();
    let (after, old) = (renamed.after(&before), before.node_named("old").unwrap());
    // The monitor learns of each version long after the commit.
    let opening = |mesh: &Mesh| {
        let takes = mesh.receivers(STREAM).map(|id| (id, None)).collect();
        segment::write(
            &Label::Opening,
            &Block::Opening(Opening { takes, since: 99, version: mesh.version, ..Opening::default() }),
        )
    };
    let to = Addressees::named(&["old".into()], &[old], &before).unwrap();
    let batches = vec![Entry { publisher: None, request: 1, bytes: 1, hash: Default::default(), to }];
    let commit = Commit { first: 1, source: NodeId(0), wall: 1, batches, version: Some(2) };
    let mark = decode(&encode(&(1_i64, 1_u64, 5_i64))).unwrap();
    let file = [
        opening(&before),
        opening(&after),
        segment::write(&Label::Commits(STREAM, 1..2, 1..2), &Block::Commits(vec![encode(&commit)])),
        segment::write(&Label::Marks(STREAM, 1..2), &Block::Marks(vec![(old, vec![mark])], [].into())),
    ]
    .concat();
    let mut rows = Vec::new();
    let take = |record: Record| {
        rows.extend(record.receivers.into_iter().map(|it| (it.is_addressee, it.wall)));
        Ok(())
    };
    search((1, |_| Ok(std::io::Cursor::new(&file))), &after, &Wanted::ALL, take).unwrap();
    assert_eq!(rows, [(true, Some(5000))]);
}
