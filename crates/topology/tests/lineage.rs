//! What a version remembers of those before it.

use rankcast_topology::{Format, Mesh, PublicKey, Sample, draft::Order};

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
    assert!(refusal(&edited, &third).contains("must be 6 or 7"));

    let stale = sample().after(&sample().after(&first));
    assert!(stale.descends_from(&second).unwrap_err().contains("no longer be revoked"));
}

#[test]
fn former_operators_are_remembered_until_they_are_revoked() {
    let mut edited = sample();
    edited.draft.format = Some(Format::Three);
    let first = edited.mesh();
    edited.draft.format = None;
    edited.draft.operators = vec![key("second").to_string()];
    let second = edited.after(&first);
    (edited.draft.operators, edited.draft.format) = (vec![key("third").to_string()], Some(Format::Six));
    let third = edited.draft.sign(Some(&second), &Sample::key("second")).unwrap();
    edited.draft.revoked.push(key("operator").to_string());
    let fourth = edited.draft.sign(Some(&third), &Sample::key("third")).unwrap();
    let known = |mesh| {
        ["operator", "second", "third", "r1"]
            .map(|it| read(mesh).additions.past.former_operators.contains(&key(it)))
    };
    assert_eq!([&third, &fourth].map(known), [[true, true, false, false], [false, true, false, false]]);
}

#[test]
fn a_merge_descends_from_both_sides_of_any_fork() {
    let start = || sample().stream("south", &["r1"]).receiver("old", &["r1"]);
    let mut restarted = start();
    restarted.draft.streams[1].era = 7;
    let sides = [
        start(),
        restarted,
        sample(),
        revoking(),
        start().receiver("y", &["r1"]).stream("east", &["r1"]),
        start().stream("west", &["r1"]).stream("east", &["r1"]).receiver("y", &["r2"]),
    ];
    for format in [Format::Six, Format::Seven] {
        let mut first = start();
        first.draft.format = Some(format);
        let first = first.mesh();
        for (own, other) in sides.iter().flat_map(|own| sides.iter().map(move |other| (own, other))) {
            let (ours, theirs) = (own.after(&first), other.after(&other.after(&first)));
            let mut file = own.clone();
            file.draft.nodes.iter_mut().find(|node| node.name == "r1").unwrap().key = key("new").to_string();
            let merged = file.draft.sign(Some(&ours.merged_with(&theirs)), &Sample::key("operator")).unwrap();
            for side in [&ours, &theirs] {
                assert_eq!((merged.version, merged.descends_from(side)), (4, Ok(())));
                assert_eq!(merged.was_made_from(side), Some(true));
            }
            assert_eq!(merged.node_named("sub"), first.node_named("sub"));
        }
    }
}

/// The sample with a new key for its source.
fn rotating() -> Sample {
    let mut sample = sample();
    sample.draft.nodes.iter_mut().find(|node| node.name == "north").unwrap().key = key("new").to_string();
    sample
}

#[test]
fn a_version_that_does_not_know_a_sources_new_key_is_a_fork() {
    for format in [Format::Six, Format::Seven] {
        let mut first = sample();
        first.draft.format = Some(format);
        let first = first.mesh();
        let rotated = read(&rotating().after(&first));
        assert_eq!(rotated.descends_from(&first), Ok(()));
        let stale = sample().after(&sample().after(&first));
        assert!(stale.descends_from(&rotated).is_err(), "{format:?}");

        // Knowingly, it can be undone, and revoked.
        let mut undoing = sample();
        assert_eq!(undoing.after(&rotated).descends_from(&rotated), Ok(()));
        undoing.draft.revoked.push(key("new").to_string());
        assert_eq!(undoing.after(&rotated).descends_from(&rotated), Ok(()));
    }
}

/// Whether nodes take a version that lacks the `rotated` side's source key, and has replaced a relay's.
fn a_busy_stale_side_wins(first: &Mesh, rotated: &Mesh) -> bool {
    let mut busy = sample();
    busy.draft.nodes.iter_mut().find(|node| node.name == "r2").unwrap().key = key("other").to_string();
    let stale = busy.after(&busy.after(&busy.after(first)));
    let wins = stale.descends_from(rotated).is_ok();
    let merged = rotating().draft.sign(Some(&rotated.merged_with(&stale)), &Sample::key("operator")).unwrap();
    assert_eq!([rotated, &stale].map(|side| merged.descends_from(side)), [Ok(()), Ok(())]);
    wins
}

#[test]
fn a_sources_new_key_outlasts_a_stale_side_that_replaces_another_key() {
    let first = sample().mesh();
    assert!(!a_busy_stale_side_wins(&first, &rotating().after(&first)));
}

#[test]
fn a_sources_new_key_outlasts_a_stale_side_that_gives_it_another() {
    let (first, mut stale) = (sample().mesh(), sample());
    stale.draft.nodes.iter_mut().find(|node| node.name == "north").unwrap().key = key("other").to_string();
    assert!(stale.after(&stale.after(&first)).descends_from(&rotating().after(&first)).is_err());
}

#[test]
fn a_node_may_miss_the_versions_that_undo_a_rotation_and_revoke_its_key() {
    let rotated = rotating().after(&sample().mesh());
    let mut undoing = sample();
    let undone = undoing.after(&rotated);
    undoing.draft.revoked.push(key("new").to_string());
    let (revoked, mut raising) = (undoing.after(&undone), sample());
    raising.draft.format = Some(Format::Six);
    for later in [&undone, &revoked, &raising.after(&revoked)] {
        assert_eq!(read(later).descends_from(&rotated), Ok(()));
    }
}

#[test]
fn a_merge_keeps_the_key_of_a_source_that_it_brings_back_under_a_new_id() {
    let standby = sample().standby("spare", &["r1"]);
    let first = standby.after(&sample().mesh());
    let (ours, theirs) = (standby.after(&first), sample().after(&first));
    let signer = (ours.node_named("spare").unwrap(), key("spare"));
    for base in [ours.merged_with(&theirs), theirs.merged_with(&ours)] {
        let merged = standby.draft.sign(Some(&base), &Sample::key("operator")).unwrap();
        assert_ne!(merged.node_named("spare"), Some(signer.0));
        assert_eq!(merged.streams.values().next().unwrap().former_keys, [signer]);
        assert_eq!([&ours, &theirs].map(|side| merged.descends_from(side)), [Ok(()), Ok(())]);
    }
}

#[test]
fn no_change_to_what_format_4_adds_passes_or_panics() {
    let first = sample().mesh();
    let signed = revoking().after(&first).signed().clone();
    let bytes = postcard::to_stdvec(&signed).unwrap();
    let added = bytes.len() - postcard::to_stdvec(first.signed()).unwrap().len();
    for (at, flip) in
        (bytes.len() - 64 - added..bytes.len() - 64).flat_map(|at| [1, 0x80, 0xff].map(|it| (at, it)))
    {
        let mut changed = bytes.clone();
        changed[at] ^= flip;
        assert!(first.vouch(postcard::from_bytes(&changed).unwrap()).is_err());
    }
}

#[test]
fn new_keepers_and_revoked_sources_are_remembered_until_the_next_era() {
    let (mut edited, stream) = (sample(), rankcast_topology::StreamId(0));
    let mut mesh = edited.mesh();
    for (name, new_keepers) in [("north", 0), ("north-k1", 0), ("north-k2", 1), ("north-k3", 2)] {
        assert_eq!(mesh.has_new_keepers(stream), new_keepers > 0);
        assert_eq!(mesh.founding(stream).is_some(), new_keepers < 2);
        let node = edited.draft.nodes.iter_mut().find(|node| node.name == name).unwrap();
        edited.draft.revoked.push(std::mem::replace(&mut node.key, key(&format!("new {name}")).to_string()));
        mesh = read(&edited.after(&mesh));
    }
    assert!(mesh.has_new_keepers(stream) && edited.after(&mesh).says_the_same_as(&mesh));
    assert_eq!(
        Vec::from_iter(mesh.revoked_signers(stream)),
        [(mesh.node_named("north").unwrap(), key("north"))]
    );
    edited.draft.streams[0].era = 1;
    let mesh = edited.after(&mesh);
    assert!(!mesh.has_new_keepers(stream) && mesh.revoked_signers(stream).next().is_none());
}

#[test]
fn a_streams_highest_rate_is_remembered_through_later_versions_and_merges() {
    let at = |rate, previous: &Mesh| {
        let mut edited = sample();
        edited.draft.streams[0].rate = rate;
        read(&edited.after(previous))
    };
    let first = at(50, &sample().mesh());
    let id = first.stream_named("north").unwrap();
    let lowered = at(70, &at(8000, &first));
    let later = at(70, &lowered);
    assert!(later.says_the_same_as(&lowered));
    let merged =
        sample().draft.sign(Some(&at(60, &first).merged_with(&later)), &Sample::key("operator")).unwrap();
    assert_eq!([&lowered, &later, &merged].map(|mesh| mesh.highest_rate(id)), [8000; 3]);
    assert_eq!(at(9000, &later).highest_rate(id), 9000);
}

#[test]
fn a_version_that_deletes_a_stream_and_does_not_know_its_era_is_a_fork() {
    for format in [Format::Six, Format::Seven] {
        let (mut both, mut one) = (sample().stream("south", &["r1"]), sample());
        (both.draft.format, one.draft.format) = (Some(format), Some(format));
        let first = both.mesh();
        let deleted = one.after(&one.after(&first));
        assert_eq!(deleted.descends_from(&first), Ok(()));
        // The very era that the stream would come back in.
        both.draft.streams[1].era = 1;
        let restarted = both.after(&first);
        let refusal = deleted.descends_from(&restarted).unwrap_err();
        assert!(refusal.contains("stream south could use its numbers again"), "{format:?}: {refusal}");

        let merged =
            one.draft.sign(Some(&deleted.merged_with(&restarted)), &Sample::key("operator")).unwrap();
        assert_eq!([&deleted, &restarted].map(|side| merged.descends_from(side)), [Ok(()), Ok(())]);
        assert_eq!(one.after(&both.after(&both.after(&restarted))).descends_from(&restarted), Ok(()));
    }
}

fn rekeyed(node: &str, new: &str) -> Sample {
    let mut sample = sample();
    sample.draft.nodes.iter_mut().find(|it| it.name == node).unwrap().key = key(new).to_string();
    sample
}

#[test]
fn a_version_that_was_replaced_outbid_or_merged_is_no_rival_however_long_ago() {
    let first = sample().mesh();
    let (outbid, rival) = (rekeyed("north-k1", "other").after(&first), rekeyed("north", "new").after(&first));
    let own = rekeyed("north-k1", "own");
    let mut unmerged = own.after(&own.after(&first));
    let mut merged = own.draft.sign(Some(&unmerged.merged_with(&rival)), &Sample::key("operator")).unwrap();
    for _ in 0..40 {
        assert_eq!([&first, &outbid, &rival].map(|other| unmerged.is_rival(other)), [false, false, true]);
        assert!(![&first, &outbid, &rival].iter().any(|other| merged.is_rival(other)));
        (unmerged, merged) = (own.after(&unmerged), own.after(&merged));
    }
}

#[test]
fn a_rival_brings_back_no_revoked_key() {
    let (first, mut own) = (sample().mesh(), rekeyed("north", "new"));
    let keys = |own: &Sample| own.after(&first).keys_of_rivals(&[sample().after(&first)]).len();
    assert_eq!(keys(&own), 1);
    own.draft.revoked.push(key("north").to_string());
    assert_eq!(keys(&own), 0);
}

#[test]
fn two_orders_for_one_era_are_a_fork_that_stops_both_writers_and_whose_merge_leaves_that_era() {
    let first = sample().mesh();
    let [one, other] = ["1", "2"].map(|run| {
        let mut ordered = sample();
        let stream = &mut ordered.draft.streams[0];
        let runs = stream.keepers.iter().map(|keeper| (keeper.clone(), run.into())).collect();
        (stream.era, stream.order) = (9, Some(Order { era: 9, writer: None, runs, gives_up: false }));
        ordered.after(&first)
    });
    assert!(sample().after(&one).descends_from(&other).unwrap_err().contains("numbers again"));
    let source = first.node_named("north").unwrap();
    assert!(one.is_overruled(source, &other) && other.is_overruled(source, &one));
    let merged = sample().draft.sign(Some(&one.merged_with(&other)), &Sample::key("operator")).unwrap();
    assert_eq!([&one, &other].map(|side| merged.descends_from(side)), [Ok(()), Ok(())]);
    let id = merged.stream_named("north").unwrap();
    assert!(merged.streams[&id].era == 10 && merged.founding(id).is_some());
}

#[test]
fn revoking_a_sources_key_revokes_the_one_that_lay_beside_it() {
    let with_key = |name| {
        let mut sample = sample();
        sample.draft.nodes[0].key = key(name).to_string();
        sample
    };
    let rotated = with_key("third").after(&with_key("second").after(&sample().mesh()));
    let mut stolen = with_key("fourth");
    stolen.draft.revoked.push(key("third").to_string());
    let revoked = stolen.after(&rotated);
    assert_eq!(["north", "second", "third"].map(|name| revoked.is_revoked(key(name))), [false, true, true]);
    assert_eq!(revoked.descends_from(&rotated), Ok(()));
    assert!(stolen.after(&revoked).says_the_same_as(&revoked));
}

#[test]
fn only_a_version_that_knew_of_an_order_to_expire_can_withdraw_it() {
    let (first, mut expiring) = (sample().mesh(), sample());
    expiring.draft.streams[0].expire_before = Some(9);
    let ordered = expiring.after(&first);
    assert!(sample().after(&sample().after(&first)).descends_from(&ordered).is_err());
    expiring.draft.streams[0].expire_before = Some(0);
    assert_eq!(expiring.after(&ordered).descends_from(&ordered), Ok(()));
    // Leaving the line out withdraws nothing, in a merge either.
    let merged =
        sample().draft.sign(Some(&sample().after(&first).merged_with(&ordered)), &Sample::key("operator"));
    assert_eq!(
        [sample().after(&ordered), merged.unwrap()]
            .map(|it| it.expire_before(rankcast_topology::StreamId(0))),
        [9, 9]
    );
}

#[test]
fn a_merge_convinces_a_node_that_missed_a_handover_on_the_other_side() {
    let hand_over = |from, to, previous: &rankcast_topology::Topology| {
        let mut sample = sample();
        sample.draft.operators = vec![key(to).to_string()];
        sample.draft.sign(Some(previous), &Sample::key(from)).unwrap()
    };
    let first = sample().mesh();
    let (own, away) = (hand_over("operator", "both", &first), hand_over("operator", "theirs", &first));
    let merged = hand_over("both", "both", &own.merged_with(&hand_over("theirs", "both", &away)));
    assert!([first, own, away].iter().all(|known| known.vouch(merged.signed().clone()).is_ok()));
}

#[test]
fn a_merge_that_keeps_one_sides_operators_convinces_a_node_that_missed_both() {
    let sign = |by, second, previous: &rankcast_topology::Topology| {
        let mut sample = sample();
        sample.draft.operators = ["operator", second].map(|name| key(name).to_string()).into();
        sample.draft.sign(Some(previous), &Sample::key(by)).unwrap()
    };
    let first = sample().mesh();
    let base = sign("operator", "ours", &first).merged_with(&sign("operator", "theirs", &first));
    for merged in ["operator", "ours"].map(|by| sign(by, "ours", &base)) {
        let later = sign("ours", "ours", &merged);
        assert!([merged, later].iter().all(|version| first.vouch(version.signed().clone()).is_ok()));
    }
}

#[test]
fn a_version_that_never_knew_a_deleted_keepers_id_is_a_fork() {
    let first = sample().mesh();
    let deleted = sample().after(&sample().spare("spare", &["r1"]).after(&first));
    let mut stale = rankcast_topology::Topology::clone(&sample().after(&first));
    (stale.version, stale.unused) = (4, deleted.unused);
    assert!(stale.descends_from(&deleted).is_err());
}
