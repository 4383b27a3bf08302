//! What a writer tells of its log's past must never get a good position refused.

use std::time::Duration;

use rankcast_sim::{Conditions, Happening};
use rankcast_topology::{Sample, StreamId};
use rankcast_wire::{
    Counter, Lane,
    api::{Answer, Delivery, Request, Start},
};

use crate::rig::Rig;

#[test]
fn a_position_is_good_once_keepers_have_served_the_batch_before_though_the_writer_has_yet_to_commit_it() {
    let mut rig = Rig::new(&Sample::new().stream("s", &["a"]).receiver("x", &["a"]).receiver("y", &["a"]));
    let (s, y, keepers) = (rig.id("s"), rig.id("y"), ["s-k1", "s-k2", "s-k3"]);
    let blocked = Conditions { blocked: true, ..Conditions::default() };
    let slow = Conditions { delay: Duration::from_millis(40), ..Conditions::default() };
    for far in rig.mesh.neighbours(s).iter().filter(|far| rig.mesh.node_name(far.node) != "a") {
        rig.world.set_conditions(far.link, s, slow);
    }
    rig.set("a", "y", blocked);
    rig.wait(3000);

    // The keepers have answered for the batch, and its commit mark is on its way to them.
    rig.load(20);
    rig.wait(50);
    keepers.iter().for_each(|keeper| rig.set(keeper, "s", blocked));
    rig.wait(5000);
    assert_eq!(rig.world.counters(rig.id("x"))[Counter::Repaired], 1, "a reader has had it");
    let subscribe = Request::Subscribe { ticket: 1, from: Start::At(2), credit: 0, timely: false };
    rig.world.request(y, Lane::Stream(StreamId(0)), subscribe);
    rig.wait(500);
    keepers.iter().for_each(|keeper| rig.set(keeper, "s", Conditions::default()));
    rig.wait(2000);
    rig.set("a", "y", Conditions::default());

    let limit = rig.world.now() + Duration::from_secs(10);
    let first = std::iter::from_fn(|| rig.world.run_until(limit)).find_map(|happening| match happening {
        Happening::Reply(_, reply) if reply.ticket == 1 => Some(reply.answer),
        _ => None,
    });
    assert!(matches!(first, Some(Answer::History(_) | Answer::Delivery(Delivery::Begin(2)))), "{first:?}");
}
