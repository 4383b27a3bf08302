//! Edits that replace all of a node's links must still reach it, whether it runs, is away or goes back in time.

use rankcast_topology::{Mesh, Role, Sample};
use rankcast_wire::{Counter, Event};

use crate::rig::Rig;

/// `x` hangs on `a` alone.
fn before(delay_ms: f64) -> Sample {
    let mut sample =
        Sample::new().stream("s", &["a", "b"]).attach("m", Role::Monitor, &["a", "b"]).receiver("x", &["a"]);
    sample.draft.links.last_mut().unwrap().delay_ms = delay_ms;
    sample
}

fn move_node(sample: &mut Sample, name: &str) {
    let node = sample.draft.nodes.iter_mut().find(|node| node.name == name).unwrap();
    node.address = node.address.map(|old| (old.ip(), old.port() + 1).into());
}

type Edit = fn(&mut Sample);

const EDITS: [(&str, Edit); 5] = [
    ("its link is renamed", |it| it.draft.links.last_mut().unwrap().name += "-2"),
    ("its link leads to another relay", |it| it.draft.links.last_mut().unwrap().ends[0] = "b".into()),
    ("it gets a new link to another relay", |it| {
        let link = it.draft.links.last_mut().unwrap();
        link.name += "-2";
        link.ends[0] = "b".into();
    }),
    ("its relay moves", |it| move_node(it, "a")),
    ("it moves", |it| move_node(it, "x")),
];

fn restart(rig: &mut Rig, name: &str) {
    rig.world.kill(rig.id(name));
    rig.world.start(rig.id(name));
}

/// Starts `x` with an earlier topology, no memory of later links, and a new subscriber.
fn start_with(rig: &mut Rig, earlier: &Mesh) {
    rig.world.forget_links(rig.id("x"));
    let newest = std::mem::replace(&mut rig.mesh, earlier.clone());
    rig.start("x");
    rig.mesh = newest;
}

fn assert_served(rig: &mut Rig, what: &str) {
    rig.wait(8000);
    assert_eq!(rig.world.mesh(rig.id("x")).version, rig.mesh.version, "{what}");
    rig.load(1000);
    rig.drain();
    assert_eq!(rig.status("m").named, [], "{what}");
}

#[test]
fn a_running_receiver_follows_every_edit_of_its_only_link() {
    for (what, edit) in EDITS {
        for delay_ms in [1.0, 300.0] {
            let mut sample = before(delay_ms);
            let mut rig = Rig::new(&sample);
            rig.load(2000);
            edit(&mut sample);
            rig.change(&sample, "operator");
            rig.load(1000);
            assert_served(&mut rig, what);
        }
    }
}

#[test]
fn a_receiver_that_is_away_for_edits_comes_back_though_its_relay_has_restarted() {
    for (what, edit) in EDITS {
        let mut sample = before(1.0);
        let mut rig = Rig::new(&sample);
        let first = rig.mesh.clone();
        rig.world.kill(rig.id("x"));
        for _ in 0..2 {
            edit(&mut sample);
            rig.change(&sample, "operator");
            rig.wait(20_000);
            restart(&mut rig, "a");
            rig.wait(2000);
        }
        start_with(&mut rig, &first);
        assert_served(&mut rig, what);
    }
}

#[test]
fn a_former_link_falls_silent_and_opens_again_for_an_old_disk() {
    let (what, edit) = EDITS[2];
    let mut sample = before(1.0);
    let mut rig = Rig::new(&sample);
    let (first, ends) = (rig.mesh.clone(), ["a", "x"].map(|name| rig.id(name)));
    let sent = |rig: &Rig| ends.map(|end| rig.world.sent_bytes(first.neighbours(ends[1])[0].link, end));
    edit(&mut sample);
    rig.change(&sample, "operator");
    for _ in 0..2 {
        rig.wait(3000);
        let before = sent(&rig);
        assert_served(&mut rig, what);
        assert_eq!(sent(&rig), before);
        rig.world.kill(ends[1]);
        start_with(&mut rig, &first);
    }
}

#[test]
fn a_former_link_brings_nothing_to_a_key_that_was_replaced() {
    for (what, edit) in EDITS {
        let mut sample = before(1.0);
        let mut rig = Rig::new(&sample);
        edit(&mut sample);
        sample.draft.nodes.last_mut().unwrap().key = Sample::key("new").public().to_string();
        rig.world.kill(rig.id("x"));
        rig.change(&sample, "operator");
        rig.wait(1000);
        rig.world.start(rig.id("x"));
        rig.wait(10_000);
        assert_eq!(rig.world.mesh(rig.id("x")).version, 1, "{what}");
        rig.world.prepare_key(rig.id("x"), Sample::key("new"));
        rig.wait(5000);
        assert_eq!(rig.world.mesh(rig.id("x")).version, 2, "{what}");
    }
}

#[test]
fn a_former_link_that_is_open_closes_at_once_for_a_key_that_is_revoked_or_removed() {
    let revoke: Edit = |it| {
        it.draft.nodes.iter_mut().find(|node| node.name == "x").unwrap().key =
            Sample::key("new").public().to_string();
        it.draft.revoked.push(Sample::key("x").public().to_string());
    };
    let remove: Edit = |it| {
        it.draft.nodes.retain(|node| node.name != "x");
        it.draft.links.retain(|link| link.ends[1] != "x");
    };
    for (shut_out, version) in [(revoke, 2), (remove, 2), (|_| (), 3)] {
        // The new link leads to a relay that is down, so the former one stays open.
        let mut sample = before(1.0).link("a", "dead").receiver("y", &["a"]);
        let mut rig = Rig::new(&sample);
        let x = rig.id("x");
        rig.world.kill(rig.id("dead"));
        sample.draft.links.iter_mut().find(|link| link.ends[1] == "x").unwrap().ends[0] = "dead".into();
        rig.change(&sample, "operator");
        rig.wait(5000);
        shut_out(&mut sample);
        rig.change(&sample, "operator");
        rig.wait(10_000);
        assert_eq!(rig.world.mesh(x).version, version);
    }
}

#[test]
fn a_change_of_rate_takes_no_link_down() {
    let mut sample = before(1.0);
    let mut rig = Rig::new(&sample);
    for rate in [10, 100] {
        sample.draft.streams[0].rate = rate;
        rig.change(&sample, "operator");
        for _ in 0..20 {
            rig.load(20);
            rig.wait(200);
        }
    }
    rig.drain();
    assert_eq!(rig.world.counters(rig.id("x"))[Counter::LinkDowns], 0);
    let logged =
        rig.events.iter().filter(|(_, event)| matches!(event, Event::Alarm { .. } | Event::BadLink { .. }));
    assert_eq!(logged.count(), 0, "{:?}", rig.events);
}

#[test]
fn a_move_to_a_relay_that_is_down_can_be_corrected() {
    // `y` keeps a link up throughout, to the receiver behind it.
    let behind_a_relay = || {
        let mut sample = before(1.0);
        sample.draft.links.pop();
        sample.link("y", "x").link("a", "y")
    };
    for mut sample in [before(1.0), behind_a_relay()] {
        sample = sample.link("a", "dead");
        let moved = sample.draft.links.len() - 2;
        let mut rig = Rig::new(&sample);
        rig.world.kill(rig.id("dead"));
        for relay in ["dead", "b"] {
            sample.draft.links[moved].ends[0] = relay.into();
            rig.change(&sample, "operator");
            rig.wait(100_000);
        }
        assert_served(&mut rig, "it is moved on");
    }
}

#[test]
fn a_receiver_listens_at_its_old_address_until_it_has_a_link_at_the_new_one() {
    let mut sample = before(1.0).link("a", "dead");
    let moved = sample.draft.links.len() - 2;
    let (first, mut rig) = (sample.clone(), Rig::new(&sample));
    rig.world.kill(rig.id("dead"));
    sample.draft.links[moved].ends[0] = "dead".into();
    move_node(&mut sample, "x");
    rig.change(&sample, "operator");
    rig.wait(100_000);
    rig.change(&first, "operator");
    assert_served(&mut rig, "the move is undone");
}

#[test]
fn a_receiver_comes_back_with_a_disk_from_before_its_only_relay_moved() {
    let mut sample = before(1.0);
    let mut rig = Rig::new(&sample);
    let first = rig.mesh.clone();
    move_node(&mut sample, "a");
    rig.change(&sample, "operator");
    assert_served(&mut rig, "its relay moves");
    rig.world.kill(rig.id("x"));
    start_with(&mut rig, &first);
    assert_served(&mut rig, "an old disk knows only an address that its relay has left");
}

#[test]
fn so_it_does_whichever_end_dials_and_though_its_other_relay_is_dead() {
    for (delay_ms, dials) in [(1.0, false), (1.0, true), (300.0, false), (300.0, true)] {
        let mut sample = before(delay_ms).link("b", "x");
        // The node with the lower id dials.
        sample.draft.nodes.rotate_right(dials.into());
        sample.draft.links.rotate_right(1);
        let mut rig = Rig::new(&sample);
        let first = rig.mesh.clone();
        assert_eq!(rig.id("x") < rig.id("a"), dials);
        ["b", "x"].iter().for_each(|name| rig.world.kill(rig.id(name)));
        move_node(&mut sample, "a");
        rig.change(&sample, "operator");
        rig.wait(10_000);
        // The relay is on another machine, which has never had the old address.
        rig.world.kill(rig.id("a"));
        rig.world.forget_links(rig.id("a"));
        rig.world.start(rig.id("a"));
        start_with(&mut rig, &first);
        rig.wait(15_000);
        assert_served(&mut rig, "its relay is on another machine");
    }
}

#[test]
fn so_it_does_if_its_link_was_renamed_too() {
    for restarts in [false, true] {
        let mut sample = before(1.0);
        let mut rig = Rig::new(&sample);
        let first = rig.mesh.clone();
        move_node(&mut sample, "a");
        EDITS[0].1(&mut sample);
        rig.change(&sample, "operator");
        if restarts {
            // By then the relay has closed the former link.
            rig.wait(70_000);
            restart(&mut rig, "a");
        }
        assert_served(&mut rig, "its relay moves");
        rig.world.kill(rig.id("x"));
        start_with(&mut rig, &first);
        rig.wait(15_000);
        assert_served(&mut rig, "an old disk knows neither its relay's address nor its link");
    }
}

#[test]
fn a_relay_that_was_off_while_its_only_upstream_moved_comes_back_though_its_receiver_is_up() {
    let mut sample = Sample::new().stream("s", &["a"]).attach("m", Role::Monitor, &["a"]);
    sample = sample.link("a", "edge").receiver("x", &["edge"]);
    let mut rig = Rig::new(&sample);
    rig.world.kill(rig.id("edge"));
    move_node(&mut sample, "a");
    rig.change(&sample, "operator");
    rig.wait(10_000);
    rig.world.kill(rig.id("a"));
    rig.world.forget_links(rig.id("a"));
    ["a", "edge"].iter().for_each(|name| rig.world.start(rig.id(name)));
    assert_served(&mut rig, "its relay's relay is on another machine");
}

/// `a` moves to another machine while `x` and these relays are off, and `edit` changes more.
fn after_the_only_upstream_moved(mut sample: Sample, off: &[&str], edit: Edit) -> Rig {
    let mut rig = Rig::new(&sample);
    let first = rig.mesh.clone();
    rig.world.kill(rig.id("x"));
    off.iter().for_each(|name| rig.world.kill(rig.id(name)));
    move_node(&mut sample, "a");
    edit(&mut sample);
    rig.change(&sample, "operator");
    rig.wait(10_000);
    rig.world.kill(rig.id("a"));
    rig.world.forget_links(rig.id("a"));
    off.iter().chain(&["a"]).for_each(|name| rig.world.start(rig.id(name)));
    start_with(&mut rig, &first);
    rig.wait(60_000);
    rig
}

#[test]
fn so_do_two_linked_relays_that_were_off_together() {
    let sample = Sample::new().stream("s", &["a"]).attach("m", Role::Monitor, &["a"]).link("a", "edge");
    let alone = sample.clone().receiver("x", &["edge"]);
    assert_served(&mut after_the_only_upstream_moved(alone, &["edge"], |_| ()), "one relay");
    let linked = sample.link("edge", "far").receiver("x", &["far"]);
    let rig = &mut after_the_only_upstream_moved(linked, &["edge", "far"], |_| ());
    assert_served(rig, "each relay has a link up, to the other");
}

#[test]
fn a_receiver_comes_back_though_it_and_its_only_relay_were_both_moved() {
    assert_served(&mut after_the_only_upstream_moved(before(1.0), &[], |_| ()), "it stays");
    for dials in [false, true] {
        let mut sample = before(1.0);
        sample.draft.nodes.rotate_right(dials.into());
        let rig = &mut after_the_only_upstream_moved(sample, &[], |it| move_node(it, "x"));
        assert_served(rig, "each calls an address that the other has left");
    }
}
