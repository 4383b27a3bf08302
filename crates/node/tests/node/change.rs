use std::path::PathBuf;

use rankcast_node::folder::{self, KEY, NEXT_KEY, PREVIOUS_KEY};
use rankcast_protocol::MeshMessage;
use rankcast_topology::{Sample, StreamId};
use rankcast_wire::{Action, Lane, Topic, encode, moves::Move};
use rustix::fs::{CWD, Mode, OFlags, mkfifoat, open};

use crate::puppet::{STREAM, Site, address, eventually};

/// A pipe in place of a file. Whoever opens it hangs, until this is dropped.
struct Hung(PathBuf);

impl Hung {
    fn new(path: PathBuf) -> Self {
        mkfifoat(CWD, &path, 0o600.into()).unwrap();
        Self(path)
    }
}

impl Drop for Hung {
    fn drop(&mut self) {
        let pipe = open(&self.0, OFlags::RDWR, Mode::empty()).unwrap();
        std::fs::remove_file(&self.0).unwrap();
        drop(pipe);
    }
}

fn rotate(site: &mut Site, name: &str) {
    let key = Sample::key("new").public();
    site.next_version(|sample| {
        sample.draft.nodes.iter_mut().find(|node| node.name == name).unwrap().key = key.to_string()
    });
}

#[test]
fn links_and_lanes_come_and_go_without_disturbing_the_rest() {
    let mut site = Site::new();
    let [r, x, y] = ["r", "x", "y"].map(|name| site.start(name, 2));
    let (kept, removed) = (site.link("r--x"), site.link("r--y"));
    [kept, removed].into_iter().for_each(|link| r.wait_link(STREAM, link, true));
    site.next_version(|sample| {
        let known = sample.draft.nodes.len();
        *sample = sample.clone().stream("t", &["r"]).receiver("z", &["r"]);
        sample.draft.nodes[known..].iter_mut().for_each(|node| node.address = Some(address()));
        sample.draft.nodes.retain(|node| node.name != "y");
        sample.draft.links.retain(|link| link.ends[1] != "y");
    });
    [&r, &x].into_iter().for_each(|node| node.adopt(&site.mesh));

    r.reaches(&site.start("z", 1), STREAM, site.link("r--z"));
    let added = Lane::Stream(StreamId(1));
    r.reaches(&x, added, kept);
    x.wait_link(added, kept, true);
    r.wait_link(STREAM, removed, false);
    y.wait_link(STREAM, removed, false);
    r.seen(STREAM, |seen| {
        assert_eq!((&seen.links[&kept][..], &seen.versions[..], seen.keys.len()), (&[true][..], &[2][..], 1))
    });
    assert_eq!(site.folder("r").mesh.version, 2);
}

#[test]
fn a_key_rotates_whichever_end_learns_first() {
    for (rotated, other) in [("r", "x"), ("x", "r")] {
        for rotated_first in [false, true] {
            let mut site = Site::new();
            let ([node, neighbour], link) =
                ([rotated, other].map(|name| site.start(name, 1)), site.link("r--x"));
            node.reaches(&neighbour, STREAM, link);
            folder::write_key(&site.path(rotated).join(NEXT_KEY), &Sample::key("new")).unwrap();
            rotate(&mut site, rotated);
            for adopter in if rotated_first { [&node, &neighbour] } else { [&neighbour, &node] } {
                adopter.adopt(&site.mesh);
                neighbour.reaches(&node, Lane::Mesh, link);
            }
            let keys = [rotated, "new"].map(|name| Sample::key(name).public());
            node.wait(STREAM, "each key in turn", |seen| seen.keys == keys);
            let read = |name| folder::read_key(&site.path(rotated).join(name)).ok().map(|key| key.public());
            assert_eq!([PREVIOUS_KEY, KEY, NEXT_KEY].map(read), [Some(keys[0]), Some(keys[1]), None]);
        }
    }
}

#[test]
fn a_node_signs_with_its_previous_key_when_that_is_listed_again() {
    let mut site = Site::new();
    let ([r, x], link) = (["r", "x"].map(|name| site.start(name, 1)), site.link("r--x"));
    let [old, new] = ["x", "new"].map(|name| Sample::key(name).public());
    folder::write_key(&site.path("x").join(NEXT_KEY), &Sample::key("new")).unwrap();
    rotate(&mut site, "x");
    [&r, &x].into_iter().for_each(|node| node.adopt(&site.mesh));
    x.wait(STREAM, "each key in turn", |seen| seen.keys == [old, new]);
    site.next_version(|sample| {
        sample.draft.nodes.iter_mut().find(|node| node.name == "x").unwrap().key = old.to_string();
        sample.draft.revoked.push(new.to_string());
    });
    [&r, &x].into_iter().for_each(|node| node.adopt(&site.mesh));
    x.wait(STREAM, "a start under the old key", |seen| seen.keys == [old, new, old]);
    x.reaches(&r, STREAM, link);
    let read = |name| folder::read_key(&site.path("x").join(name)).ok().map(|key| key.public());
    eventually("the swap", || [PREVIOUS_KEY, KEY].map(read) == [Some(new), Some(old)]);
}

#[test]
fn a_node_whose_key_was_replaced_is_shut_out() {
    let mut site = Site::new();
    let ([r, x], link) = (["r", "x"].map(|name| site.start(name, 1)), site.link("r--x"));
    x.reaches(&r, STREAM, link);
    rotate(&mut site, "x");
    r.adopt(&site.mesh);
    eventually("the alarm", || site.events("r").contains(r#""kind":"handshake""#));
    [r, x].iter().for_each(|node| node.wait_link(STREAM, link, false));
}

#[test]
fn a_node_moves_to_a_new_address() {
    let mut site = Site::new();
    let ([r, x], link, old) =
        (["r", "x"].map(|name| site.start(name, 1)), site.link("r--x"), site.address("x"));
    site.next_version(|sample| {
        sample.draft.nodes.iter_mut().find(|node| node.name == "x").unwrap().address = Some(address())
    });
    [&r, &x].into_iter().for_each(|node| node.adopt(&site.mesh));
    eventually("the old port is free", || std::net::UdpSocket::bind(old).is_ok());
    r.reaches(&x, STREAM, link);
}

#[test]
fn a_move_to_an_address_that_cannot_be_used_can_be_undone() {
    let mut site = Site::new();
    let ([r, x], link, old) =
        (["r", "x"].map(|name| site.start(name, 1)), site.link("r--x"), site.address("x"));
    r.reaches(&x, STREAM, link);
    let move_x = |site: &mut Site, to| {
        site.next_version(|it| {
            it.draft.nodes.iter_mut().find(|it| it.name == "x").unwrap().address = Some(to)
        });
    };
    let taken = std::net::UdpSocket::bind(address()).unwrap();
    move_x(&mut site, taken.local_addr().unwrap());
    [&r, &x].into_iter().for_each(|node| node.adopt(&site.mesh));
    eventually("the alarm", || site.events("x").contains(r#""kind":"cannot_listen""#));
    // Longer than a former link stays once it has done its work.
    std::thread::sleep(std::time::Duration::from_secs(3));

    move_x(&mut site, old);
    r.adopt(&site.mesh);
    let (topic, bytes) = (Topic::Gossip, encode(&MeshMessage::Topology(site.mesh.signed().clone())));
    eventually("the next version", || {
        r.act(Lane::Mesh, [Action::message(link, Lane::Mesh, topic, bytes.clone())]);
        x.seen(Lane::Mesh, |seen| seen.messages.contains(&(topic, bytes.clone())))
    });
}

#[test]
fn a_former_link_carries_only_hello_and_topologies() {
    let edits: [fn(&mut Sample); 2] = [
        |it| it.draft.links.iter_mut().find(|link| link.name == "r--x").unwrap().name = "fibre".into(),
        |it| it.draft.nodes.iter_mut().find(|node| node.name == "r").unwrap().address = Some(address()),
    ];
    for edit in edits {
        let mut site = Site::new();
        let ([r, x], link) = (["r", "x"].map(|name| site.start(name, 2)), site.link("r--x"));
        site.next_version(edit);
        r.adopt(&site.mesh);
        let topology = (Topic::Gossip, encode(&MeshMessage::Topology(site.mesh.signed().clone())));
        let send = |lane, (topic, bytes)| Action::message(link, lane, topic, bytes);
        eventually("a topology", || {
            x.act(STREAM, [send(STREAM, topology.clone())]);
            let others = [(Topic::Gossip, "other".into()), (Topic::Head, topology.1.clone())];
            x.act(Lane::Mesh, others.into_iter().chain([topology.clone()]).map(|it| send(Lane::Mesh, it)));
            r.seen(Lane::Mesh, |seen| seen.messages.contains(&topology))
        });
        r.seen(Lane::Mesh, |seen| assert!(seen.messages.iter().all(|message| *message == topology)));
        r.wait(STREAM, "no link up", |seen| seen.links.values().all(|ups| ups.last() == Some(&false)));
        r.seen(STREAM, |seen| assert!(seen.messages.is_empty()));
        x.wait(Lane::Mesh, "a hello", |seen| !seen.messages.is_empty());
    }
}

#[test]
fn a_version_and_a_new_key_take_effect_while_the_disk_hangs() {
    let mut site = Site::new();
    let ([r, x], link) = (["r", "x"].map(|name| site.start(name, 1)), site.link("r--x"));
    let _hung = Hung::new(site.path("r").join(".topology.signed.new"));
    site.next_version(|sample| sample.draft.t = 3);
    r.adopt(&site.mesh);
    eventually("the alarm", || site.events("r").contains(r#""kind":"topology_not_saved""#));

    folder::write_key(&site.path("r").join(NEXT_KEY), &Sample::key("new")).unwrap();
    rotate(&mut site, "r");
    [&r, &x].into_iter().for_each(|node| node.adopt(&site.mesh));
    r.wait(STREAM, "a start under the new key", |seen| seen.keys.len() == 2);
    r.reaches(&x, STREAM, link);
}

#[test]
fn a_key_that_is_slow_to_read_is_taken_up_when_it_comes() {
    let mut site = Site::new();
    let ([r, x], link) = (["r", "x"].map(|name| site.start(name, 1)), site.link("r--x"));
    let hung = Hung::new(site.path("r").join(NEXT_KEY));
    rotate(&mut site, "r");
    [&r, &x].into_iter().for_each(|node| node.adopt(&site.mesh));
    drop(hung);
    folder::write_key(&site.path("r").join(NEXT_KEY), &Sample::key("new")).unwrap();
    r.wait(STREAM, "a start under the new key", |seen| seen.keys.len() == 2);
    r.reaches(&x, STREAM, link);
    eventually("its promotion", || !site.path("r").join(NEXT_KEY).exists());
}

#[test]
fn a_version_that_could_not_be_saved_is_saved_once_it_can_be() {
    let mut site = Site::new();
    let (r, obstacle) = (site.start("r", 1), site.path("r").join(".topology.signed.new"));
    std::fs::create_dir(&obstacle).unwrap();
    folder::write_key(&site.path("r").join(NEXT_KEY), &Sample::key("new")).unwrap();
    rotate(&mut site, "r");
    r.adopt(&site.mesh);
    eventually("the alarm", || site.events("r").contains(r#""kind":"topology_not_saved""#));
    std::fs::remove_dir(&obstacle).unwrap();
    eventually("the key's promotion", || !site.path("r").join(NEXT_KEY).exists());
    assert_eq!(site.folder("r").mesh.version, 2);
}

#[test]
fn a_keeper_notes_its_move_before_it_saves_the_topology() {
    let mut site = Site::new();
    let (keeper, moved) = (site.start("s-k1", 1), Move { from: site.address("s-k1"), to: address() });
    site.next_version(|sample| {
        sample.draft.nodes.iter_mut().find(|node| node.name == "s-k1").unwrap().address = Some(moved.to)
    });
    let _draft = Hung::new(site.path("s-k1").join(".topology.signed.new"));
    keeper.act(Lane::Mesh, [Action::Adopt(site.mesh.clone())]);
    eventually("the note", || site.path("s-k1").join(folder::DATA).join(moved.file()).exists());
    assert_eq!(site.folder("s-k1").mesh.version, 1);
}
