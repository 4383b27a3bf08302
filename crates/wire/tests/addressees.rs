//! Whom a batch is for, when its source and its receiver hold different topologies.

use std::collections::BTreeSet;

use rankcast_topology::{Directory, Format, Mesh, NodeId, Role, Sample, StreamId, Topology, draft};
use rankcast_wire::Addressees;

const STREAM: StreamId = StreamId(0);

struct Dice(blake3::OutputReader);

impl Dice {
    fn below(&mut self, end: usize) -> usize {
        let mut bytes = [0; 4];
        self.0.fill(&mut bytes);
        u32::from_le_bytes(bytes) as usize % end
    }

    fn word(&mut self) -> String {
        format!("n{}", self.below(usize::MAX))
    }
}

/// A substation's site is the truth about which one it is. Its name, key and id all change.
fn add(sample: &mut Sample, name: &str, site: &str) {
    let address = std::net::SocketAddr::from(([127, 0, 0, 1], 1));
    let mut node = draft::Node::new(name, Role::Receiver, Sample::key(site).public(), address);
    (node.address, node.site, node.groups) = (None, Some(site.into()), vec!["east".into()]);
    sample.draft.nodes.push(node);
}

fn sign(sample: &Sample, previous: Option<&Topology>) -> Mesh {
    let receivers = sample.draft.nodes.iter().filter(|node| node.role == Role::Receiver);
    let linked = receivers.fold(sample.clone(), |linked, node| linked.link("r", &node.name));
    linked.draft.sign(previous, &Sample::key("operator")).unwrap()
}

fn first(format: Format, receivers: usize) -> (Sample, Mesh) {
    let mut sample = Sample::new().stream("s", &["r"]);
    sample.draft.format = Some(format);
    (0..receivers).map(|nth| format!("x{nth}")).for_each(|name| add(&mut sample, &name, &name));
    let mesh = sign(&sample, None);
    (sample, mesh)
}

/// Each version is made from any earlier one, so most are forks. A third abandon all that was signed since theirs.
fn draw_versions(format: Format, receivers: usize, dice: &mut Dice) -> Vec<Mesh> {
    let mut versions = vec![first(format, receivers)];
    let fixed = versions[0].0.draft.nodes.len() - receivers + 1;
    for _ in 0..10 {
        let (mut sample, previous) = versions[dice.below(versions.len())].clone();
        let last = versions.iter().map(|(_, mesh)| mesh.version).max().unwrap();
        let mut base = previous.skipping_to(if dice.below(3) == 0 { last } else { 0 });
        let (at, word) = (fixed + dice.below(sample.draft.nodes.len() - fixed), dice.word());
        match dice.below(8) {
            0 if sample.draft.nodes.len() > fixed + 1 => drop(sample.draft.nodes.remove(at)),
            1 => sample.draft.nodes[at].key = Sample::key(&word).public().to_string(),
            2 => sample.draft.nodes[at].name = word,
            3 if sample.draft.nodes[at].groups.is_empty() => {
                sample.draft.nodes[at].groups.push("east".into())
            }
            3 => sample.draft.nodes[at].groups.clear(),
            4 | 5 => {
                let (theirs, other) = &versions[dice.below(versions.len())];
                let is_new = |node: &&draft::Node| sample.draft.nodes.iter().all(|own| own.site != node.site);
                sample.draft.nodes.extend(Vec::from_iter(theirs.draft.nodes.iter().filter(is_new).cloned()));
                base = base.merged_with(other);
            }
            _ => add(&mut sample, &word, &word),
        }
        let mesh = sign(&sample, Some(&base));
        versions.push((sample, mesh));
    }
    versions.into_iter().map(|(_, mesh)| mesh).collect()
}

fn address(mesh: &Mesh, name: &str) -> (Addressees, BTreeSet<String>) {
    let names = [name.to_owned()];
    let ids = Directory::new(mesh, STREAM).resolve(&names).unwrap();
    (Addressees::named(&names, &ids, mesh).unwrap(), ids.iter().map(|&id| site(mesh, id)).collect())
}

fn site(mesh: &Mesh, id: NodeId) -> String {
    mesh.nodes[&id].site.clone().unwrap()
}

/// Sends from each version to each, and checks that no answer is wrong. Returns how many were given, and how many not.
fn judge(format: Format, receivers: usize, knows_rival: bool, seeds: u8) -> [usize; 2] {
    let mut counts = [0; 2];
    for seed in 0..seeds {
        let versions =
            draw_versions(format, receivers, &mut Dice(blake3::Hasher::new().update(&[seed]).finalize_xof()));
        for (source, own) in versions.iter().flat_map(|source| versions.iter().map(move |own| (source, own)))
        {
            let own =
                if knows_rival { own.with_rival_keys(std::slice::from_ref(source)) } else { own.clone() };
            let latest = Vec::from_iter(source.receivers(STREAM)).into_iter().rev().take(5);
            for name in latest.map(|id| source.node_name(id)).chain(["east".into()]) {
                let (to, sites) = address(source, &name);
                let waited_for = to.receivers(&own);
                for id in own.receivers(STREAM) {
                    let (answer, truth) = (to.include(id, &own), sites.contains(&site(&own, id)));
                    assert_ne!(answer, Some(!truth), "seed {seed}: {name} at {}", own.node_name(id));
                    assert!(waited_for.as_ref().is_none_or(|ids| ids.contains(&id) == truth), "seed {seed}");
                    counts[usize::from(answer.is_none())] += 1;
                }
            }
        }
    }
    counts
}

#[test]
fn every_receiver_can_tell_through_forks_merges_new_keys_new_names_and_changes_of_groups() {
    assert_eq!([Format::Six, Format::Seven].map(|format| judge(format, 4, false, 60)[1]), [0, 0]);
}

#[test]
fn a_group_of_sixty_is_never_misjudged_or_in_doubt_at_format_6() {
    assert_eq!(judge(Format::Six, 60, false, 10)[1], 0);
}

#[test]
fn a_large_group_from_an_unknown_fork_reaches_none_of_those_who_have_its_ids() {
    let (sample, base) = first(Format::Six, 0);
    let [west, east] = ["w", "e"].map(|side| {
        let mut sample = sample.clone();
        (0..100).map(|nth| format!("{side}{nth}")).for_each(|name| add(&mut sample, &name, &name));
        sign(&sample, Some(&base))
    });
    let (to, _) = address(&west, "east");
    assert!(west.receivers(STREAM).all(|id| to.include(id, &west) == Some(true)));
    assert!(east.receivers(STREAM).all(|id| to.include(id, &east) != Some(true)));
}

#[test]
fn a_name_or_a_machine_that_is_used_again_brings_no_commands_with_it() {
    let (mut sample, before) = first(Format::Six, 3);
    let takers = |name, mesh: &Mesh| {
        let (to, _) = address(&before, name);
        let takers = mesh.receivers(STREAM).filter(|&id| to.include(id, mesh).unwrap());
        Vec::from_iter(takers.map(|id| mesh.node_name(id)))
    };
    // The spare x2 takes the place of x1's machine.
    let spare = sample.draft.nodes.pop().unwrap();
    sample.draft.nodes.last_mut().unwrap().key = spare.key;
    let replaced = sign(&sample, Some(&before));
    assert_eq!([takers("x1", &replaced), takers("x2", &replaced)], [&["x1"][..], &[]]);
    // Then x1 is renamed and x0 deleted. A new substation gets the one's name, and the other's machine.
    sample.draft.nodes.last_mut().unwrap().name = "old".into();
    sample.draft.nodes.retain(|node| node.name != "x0");
    let renamed = sign(&sample, Some(&replaced));
    add(&mut sample, "x1", "x0");
    let reused = sign(&sample, Some(&renamed));
    assert_eq!([takers("x1", &reused), takers("x0", &reused)], [&["old"][..], &[]]);
}

#[test]
fn an_early_member_of_a_large_group_keeps_its_commands_through_a_renaming_and_anothers_deletion() {
    let (mut sample, before) = first(Format::Six, 50);
    sample.draft.nodes.retain(|node| node.name != "x0");
    sample.draft.nodes.iter_mut().find(|node| node.name == "x1").unwrap().name = "new".into();
    let (after, (to, _)) = (sign(&sample, Some(&before)), address(&before, "east"));
    assert!(after.receivers(STREAM).all(|id| to.include(id, &after) == Some(true)));
}

/// The history asks this of receivers that have gone, and takes doubt for a yes.
#[test]
fn a_large_group_shows_whether_it_had_a_receiver_that_has_since_been_removed() {
    let (mut sample, _) = first(Format::Seven, 40);
    add(&mut sample, "outsider", "outsider");
    sample.draft.nodes.last_mut().unwrap().groups.clear();
    let before = sign(&sample, None);
    let (to, _) = address(&before, "east");
    let removed = ["x0", "outsider"];
    sample.draft.nodes.retain(|node| !removed.contains(&&*node.name));
    let after = sign(&sample, Some(&before));
    let answers = removed.map(|name| to.include(before.node_named(name).unwrap(), &after));
    assert_eq!(answers, [Some(true), Some(false)]);
}

#[test]
fn an_abandoned_version_that_lingers_puts_no_new_batch_in_doubt() {
    let (sample, base) = first(Format::Six, 1);
    let [abandoned, own] = [["a", "b"], ["b", "a"]].map(|names| {
        let mut sample = sample.clone();
        names.into_iter().for_each(|name| add(&mut sample, name, name));
        sign(&sample, Some(&base))
    });
    let ((to, _), own) = (address(&own, "a"), own.with_rival_keys(&[abandoned]));
    assert_eq!(
        ["a", "b"].map(|name| to.include(own.node_named(name).unwrap(), &own)),
        [Some(true), Some(false)]
    );
}

#[test]
fn a_receiver_that_a_merge_leaves_for_the_next_version_passes_over_none_of_its_commands() {
    for (format, expected) in [(Format::Six, Some(true)), (Format::Seven, Some(true))] {
        let (sample, base) = first(format, 1);
        let mut grown = sample.clone();
        add(&mut grown, "west", "west");
        let (west, east) = (sign(&grown, Some(&base)), sign(&sample.clone().link("r", "far"), Some(&base)));
        let next = sign(&grown, Some(&sign(&sample, Some(&west.merged_with(&east)))));
        assert_eq!(address(&west, "west").0.include(next.node_named("west").unwrap(), &next), expected);
        assert!(sign(&grown, Some(&next)).says_the_same_as(&next));
    }
}

/// Two sides of a fork, of which one has added so many receivers to the group, and the other one outside it.
fn unequal_sides(format: Format, added: usize) -> (Mesh, Mesh, NodeId) {
    let (sample, base) = first(format, 0);
    let (mut west, mut east) = (sample.clone(), sample);
    (0..added).map(|nth| format!("w{nth}")).for_each(|name| add(&mut west, &name, &name));
    add(&mut east, "other", "other");
    east.draft.nodes.last_mut().unwrap().groups.clear();
    let east = sign(&east, Some(&base));
    (sign(&west, Some(&base)), east.clone(), east.node_named("other").unwrap())
}

#[test]
fn a_group_that_an_unknown_fork_has_enlarged_by_many_reaches_nobody_who_has_one_of_its_ids() {
    let answer = |format, added| {
        let (west, east, other) = unequal_sides(format, added);
        address(&west, "east").0.include(other, &east)
    };
    assert_eq!([33, 34, 280].map(|added| answer(Format::Six, added)), [Some(false); 3]);
    assert_eq!([32, 33, 34, 400].map(|added| answer(Format::Seven, added)), [Some(false), None, None, None]);
}

#[test]
#[should_panic(expected = "known bug: format 6 lists only the badges that fit")]
fn at_format_6_a_group_that_an_unknown_fork_has_enlarged_by_hundreds_reaches_nobody_else() {
    let (west, east, other) = unequal_sides(Format::Six, 400);
    let answer = address(&west, "east").0.include(other, &east);
    assert!(answer != Some(true), "known bug: format 6 lists only the badges that fit");
}

#[test]
fn a_version_can_tell_a_large_group_of_any_version_that_it_was_made_from() {
    for seed in 0..20 {
        let dice = &mut Dice(blake3::Hasher::new().update(&[seed]).finalize_xof());
        let versions = draw_versions(Format::Seven, 40, dice);
        for (source, own) in versions.iter().flat_map(|it| versions.iter().map(move |own| (it, own))) {
            let (to, _) = address(source, "east");
            let is_known = source.hash() == own.hash() || own.was_made_from(source) == Some(true);
            assert!(to.set_hash().is_some() && (to.badges(own).is_some() || !is_known), "seed {seed}");
        }
    }
    assert!(judge(Format::Seven, 40, false, 5)[0] > 0);
}

/// Release 0.6.0 wrote these bytes at format 5, for `east`, and 0.5.0 only their ids.
#[test]
fn a_stored_batch_of_format_5_is_never_misjudged() {
    let (west, east, other) = unequal_sides(Format::Six, 1);
    let id = west.node_named("w0").unwrap();
    let name = *blake3::hash(b"w0").as_bytes().first_chunk::<8>().unwrap();
    let bare = Addressees::only([id]).unwrap();
    let ids: Vec<u8> = rankcast_wire::decode(&rankcast_wire::encode(&bare)).unwrap();
    let meaning = rankcast_wire::encode(&([1u8; 4], &[0u8; 0][..], u64::from_le_bytes(name), &name[..4]));
    let tagged: Addressees =
        rankcast_wire::decode(&rankcast_wire::encode(&[&ids[..], &meaning].concat())).unwrap();
    assert_eq!([bare.include(id, &west), tagged.include(id, &west)], [Some(true); 2]);
    assert_eq!(
        [bare.include(other, &east.with_rival_keys(&[west])), tagged.include(other, &east)],
        [None; 2]
    );
}
