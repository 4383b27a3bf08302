//! Topology files as operators write, save and change them.

use rankcast_topology::{
    Draft, Format, Mesh, PlanKind, Rejected, Role, Sample, Topology, Verified,
    text::{self, FileError},
};

fn sample() -> Sample {
    Sample::new().stream("north", &["r1"]).link("r1", "r2").receiver("sub", &["r2"])
}

fn load(bytes: &[u8]) -> Result<Mesh, FileError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let text = text::read(file.path())?;
    text::parse::<Draft>(&text)?.sign(None, &Sample::key("operator")).map_err(|mistake| mistake.locate(&text))
}

fn refusal(sample: &Sample, previous: Option<&Mesh>) -> String {
    sample.draft.sign(previous.map(|mesh| &***mesh), &Sample::key("operator")).unwrap_err().cause
}

#[test]
fn a_file_means_the_same_however_it_is_saved() {
    let clean = sample().draft.to_toml();
    let utf16: Vec<_> = format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let shouted = clean.replace("[[node]]", "[[NODE]]").replace("role = \"relay\"", "Role = \"Relay\"");
    let windows = format!("\u{feff}{}", clean.replace('\n', "\r\n\r\n"));
    for saved in [clean.as_bytes(), &utf16, shouted.as_bytes(), windows.as_bytes()] {
        assert_eq!(load(saved).unwrap().hash(), sample().mesh().hash());
    }
}

#[test]
fn a_mistake_names_its_line_and_cause() {
    assert_eq!(load(b"\r\n").unwrap_err().cause, "the file is empty");
    let clean = sample().draft.to_toml();
    for (right, wrong, cause, lines_above) in [
        ("dscp = 0", "dcsp = 0", "unknown field `dcsp`", 0),
        ("role = \"relay\"", "role = \"router\"", "unknown variant `router`", 0),
        ("t = 4", "t\u{a0}= 4", "U+00A0", 0),
        ("role = \"relay\"", "role = \u{201c}relay\u{201d}", "retype its spaces, quotes", 0),
        ("loss = 0.01", "loss = \"1%\"", "expected a number", 0),
        ("t = 4", "t = 9", "k + 2t at most 51", 0),
        ("ends = [\"r1\", \"r2\"]", "ends = [\"r1\", \"r9\"]", "no node is named \"r9\"", 2),
        ("name = \"r2\"", "name = \"R1\"", "two nodes are named R1", 1),
        ("name = \"r2\"", "name = \"../r2\"", "is not a name", 1),
        ("mtu = 1500", "mtu = 1400", "raise the MTU", 5),
        ("loss = 0.01", "loss = nan", "loss is NaN", 4),
    ] {
        let line = 1 + clean.lines().position(|line| line == right).unwrap() - lines_above;
        let error = load(clean.replacen(right, wrong, 1).as_bytes()).unwrap_err();
        assert!(error.cause.contains(cause) && error.line == Some(line), "{wrong}: {error}, not line {line}");
    }
}

#[test]
fn a_burst_is_signed_under_format_3_and_refused_under_earlier_ones() {
    let mut bursty = sample();
    let at = bursty.draft.links.len() - 1;
    bursty.draft.links[at].burst = Some(7.6);
    let read = Mesh::trust(load(bursty.draft.to_toml().as_bytes()).unwrap().signed().clone()).unwrap();
    let bursts: Vec<_> = read.links.keys().map(|&link| read.burst(link)).collect();
    assert_eq!(bursts, [vec![1; at], vec![8]].concat());

    bursty.draft.format = Some(Format::Two);
    assert!(refusal(&bursty, None).contains("must be 6 or 7"));
    bursty.draft.links[at].burst = Some(0.0);
    assert!(refusal(&bursty, None).contains("must be from 1 to 255"));
}

#[test]
fn an_unreachable_receiver_is_named() {
    let cut_off = sample().receiver("island", &["r9"]);
    assert!(refusal(&cut_off, None).starts_with("node island: no path through relays"));
}

#[test]
fn a_receiver_that_repairs_and_audits_cannot_reach_is_refused() {
    let chain = |hops: usize| {
        let relays =
            (1..hops - 1).fold(sample(), |it, at| it.link(&format!("r{at}"), &format!("r{}", at + 1)));
        let mut chain = relays.receiver("far", &[&format!("r{}", hops - 1)]);
        chain.draft.links.remove(sample().draft.links.len());
        chain
    };
    chain(64).mesh();
    assert!(refusal(&chain(65), None).starts_with("node far: it is 65 hops from north"));
}

#[test]
fn an_address_that_no_node_could_use_is_refused() {
    for (address, cause) in [
        ("[fe80::9]:7000", "link-local"),
        ("[fe80::9%2]:7000", "link-local"),
        ("[fd00::9%2]:7000", "has a scope"),
        ("[ff02::1]:7000", "not an address that a neighbour can send to"),
    ] {
        let mut edited = sample();
        edited.draft.links[0].addresses = Some([address, "[fd00::8]:7000"].map(|it| it.parse().unwrap()));
        assert!(refusal(&edited, None).contains(cause), "{address}");
    }
}

#[test]
fn a_code_whose_proofs_could_not_be_sent_is_refused() {
    let mut edited = sample();
    edited.draft.links.iter_mut().for_each(|link| link.mtu = 50_000);
    edited.draft.k = Some(1);
    edited.mesh();
    edited.draft.t = 25;
    assert!(refusal(&edited, None).contains("too large to send"));
}

#[test]
fn a_source_that_is_too_far_from_its_keepers_is_refused() {
    let mut far = sample();
    for (keeper, fits) in [("north--north-k1", true), ("north--north-k2", false)] {
        far.draft.links.iter_mut().find(|link| link.name == keeper).unwrap().delay_ms = 500.0;
        assert_eq!(far.draft.compile(None, Sample::key("operator").public()).is_ok(), fits);
    }
    assert!(refusal(&far, None).contains("north needs a round trip of under 1s"));
}

#[test]
fn roomy_links_get_the_smaller_k() {
    let mut roomy = sample();
    assert_eq!(roomy.mesh().code.k, 36);
    roomy.draft.links.iter_mut().for_each(|link| link.mtu = 9000);
    assert_eq!(roomy.mesh().code.k, 32);
}

#[test]
fn ids_outlive_edits_and_are_never_reused() {
    let first = sample().receiver("old", &["r1"]).mesh();
    let mut edited = sample().receiver("new", &["r1"]);
    edited.draft.nodes.reverse();
    edited.draft.plan = PlanKind::NMinusOne;
    let second = edited.after(&first);
    assert_eq!(second.version, 2);
    assert_eq!(second.node_named("sub"), first.node_named("sub"));
    assert!(second.node_named("new") > first.node_named("old"));
}

#[test]
fn a_source_key_counts_as_former_until_it_is_revoked() {
    let (first, mut edited) = (sample().mesh(), sample());
    let old = Sample::key("north").public();
    let source = edited.draft.nodes.iter_mut().find(|node| node.role == Role::Source).unwrap();
    source.key = Sample::key("fresh").public().to_string();
    let former = |mesh: &Mesh| mesh.streams.values().next().unwrap().former_keys.clone();
    let third = edited.after(&edited.after(&first));
    assert_eq!(former(&third), [(first.node_named("north").unwrap(), old)]);
    edited.draft.revoked.push(old.to_string());
    assert_eq!(former(&edited.after(&third)), []);
}

#[test]
fn only_the_operators_in_force_sign_the_next_version() {
    let (first, mut usurped) = (sample().mesh(), sample());
    usurped.draft.operators = vec![Sample::key("usurper").public().to_string()];
    assert!(usurped.draft.sign(Some(&first), &Sample::key("usurper")).is_err());
    let forged = usurped.draft.sign(None, &Sample::key("usurper")).unwrap();
    assert_eq!(first.vouch(forged.signed().clone()).unwrap_err(), Rejected::Signer);
    assert!(first.vouch(usurped.after(&first).signed().clone()).is_ok());
}

/// The sample, with more streams.
fn with_streams(names: &[&str], format: Format) -> Sample {
    let mut sample = names.iter().fold(sample(), |sample, name| sample.stream(name, &["r1"]));
    sample.draft.format = Some(format);
    sample
}

fn era_of(mesh: &Mesh, name: &str) -> u16 {
    mesh.streams[&mesh.stream_named(name).unwrap()].era
}

#[test]
fn a_name_that_is_given_again_gets_numbers_that_it_never_had() {
    let formats = [Format::Six, Format::Seven];
    for (before, after) in formats.into_iter().flat_map(|before| formats.map(|after| (before, after))) {
        let mut mesh = with_streams(&[], before).mesh();
        mesh = with_streams(&["south"], before).after(&mesh);
        assert_eq!(era_of(&mesh, "south"), 0, "nothing has been deleted yet");
        for round in 0..4 {
            let mut restarted = with_streams(&["south"], before);
            restarted.draft.streams[1].era = era_of(&mesh, "south") + round % 2;
            let last = restarted.after(&mesh);
            // It is deleted, or renamed.
            let gone = with_streams(&["east"][..usize::from(round / 2)], before).after(&last);
            let again = with_streams(&["SOUTH"], after);
            mesh = again.after(&gone);
            assert!(era_of(&mesh, "south") > era_of(&last, "south"));
            assert_eq!((era_of(&mesh, "north"), mesh.descends_from(&last)), (0, Ok(())));
            assert_eq!(again.after(&mesh).streams, mesh.streams, "the file's era of 0 lowers nothing");
        }
    }
}

#[test]
fn a_stored_format_that_kept_no_eras_is_taken_up_past_all_that_a_deleted_stream_can_have_reached() {
    let deleted = with_streams(&[], Format::Six).after(&with_streams(&["south"], Format::Six).mesh());
    let stored = Topology {
        format: Format::Two,
        version: 9,
        additions: Default::default(),
        ..Topology::clone(&deleted)
    };
    let mut again = with_streams(&["south"], Format::Six);
    again.draft.format = None;
    let next = again.draft.sign(Some(&stored), &Sample::key("operator")).unwrap();
    assert_eq!((next.format, era_of(&next, "south"), next.descends_from(&stored)), (Format::Six, 9, Ok(())));
}

#[test]
fn a_version_that_was_signed_without_its_history_does_not_descend() {
    let [one, both] = [&[][..], &["south"]].map(|names| with_streams(names, Format::Six));
    let deleted = one.after(&both.mesh());
    let again = both.after(&deleted);
    assert_eq!(again.descends_from(&both.mesh()), Ok(()));
    assert!(both.mesh().descends_from(&again).is_err());
    assert!(both.mesh().descends_from(&deleted).is_err());
    assert!(one.mesh().descends_from(&deleted).is_err());

    let mut reordered = both.clone();
    reordered.draft.streams.reverse();
    assert!(reordered.mesh().descends_from(&both.mesh()).unwrap_err().contains("the id of another"));
    let mut restarted = both.clone();
    restarted.draft.streams[0].era = 1;
    assert!(both.mesh().descends_from(&restarted.mesh()).unwrap_err().contains("its numbers again"));
}

#[test]
fn a_version_convinces_a_node_that_missed_every_handover() {
    let handed = |previous: &Mesh, from: &str, to: &str| {
        let mut draft = sample().draft;
        draft.operators = vec![Sample::key(to).public().to_string()];
        draft.sign(Some(previous), &Sample::key(from)).unwrap()
    };
    let first = sample().mesh();
    let second = handed(&first, "operator", "b");
    let last = handed(&handed(&second, "b", "c"), "c", "c");
    for known in [&first, &second] {
        assert_eq!(known.vouch(last.signed().clone()).unwrap().version, 4);
        // Neither a key that has handed over nor a stranger can use the record.
        for key in ["operator", "b", "stranger"].map(Sample::key) {
            let forged = Verified::sign(Topology { signer: key.public(), ..Topology::clone(&last) }, &key);
            assert_eq!(known.vouch(forged.signed().clone()).unwrap_err(), Rejected::Signer);
        }
    }
    let mut usurped = sample().draft;
    usurped.operators = vec![Sample::key("usurper").public().to_string()];
    let usurped = handed(&usurped.sign(None, &Sample::key("usurper")).unwrap(), "usurper", "c");
    assert_eq!(first.vouch(handed(&usurped, "c", "c").signed().clone()).unwrap_err(), Rejected::Signer);
}
