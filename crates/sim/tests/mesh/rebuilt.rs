//! A control center that is set up anew.

use std::time::Duration;

use rankcast_sim::Happening;
use rankcast_topology::{Format, Role, Sample, StreamId};
use rankcast_wire::{
    Lane, Seq,
    api::{Answer, Outcome, Publish, Request},
};

use crate::rig::Rig;

/// The source and its keepers are lost after some batches, while the relay and the receiver run on. Returns the number
/// of the first batch of their successors, of which the source has a new key.
fn first_number(format: Format, revokes: bool) -> Option<Seq> {
    let mut sample =
        Sample::new().stream("s", &["r"]).receiver("x", &["r"]).attach("m", Role::Monitor, &["r"]);
    sample.draft.format = Some(format);
    let mut rig = Rig::new(&sample);
    rig.load(200);
    rig.drain();
    let center = [("s", "new"), ("s-k1", "s-k1"), ("s-k2", "s-k2"), ("s-k3", "s-k3")];
    let center = center.map(|(name, key)| (rig.id(name), Sample::key(key)));
    center.iter().for_each(|&(node, _)| rig.world.kill(node));

    let source = sample.draft.nodes.iter_mut().find(|node| node.name == "s").unwrap();
    let old_key = std::mem::replace(&mut source.key, Sample::key("new").public().to_string());
    sample.draft.revoked.extend(revokes.then_some(old_key));
    rig.change(&sample, "operator");
    rig.wait(2000);
    for (node, key) in center {
        rig.world.install(node, key, rig.mesh.clone());
        *rig.world.disk(node) = Default::default();
        rig.world.start(node);
    }
    rig.wait(4000);

    let publish = Publish {
        publisher: "q".into(),
        request: 1,
        resumes: false,
        repeats: false,
        epoch: None,
        made: None,
        valid_for_ms: None,
        to: Default::default(),
        payload: "new".into(),
    };
    rig.world.request(rig.id("s"), Lane::Stream(StreamId(0)), Request::Publish { ticket: 1, publish });
    let limit = rig.world.now() + Duration::from_secs(5);
    loop {
        if let Happening::Reply(_, reply) = rig.world.run_until(limit).expect("the offer is answered")
            && let Answer::Outcome(outcome) = reply.answer
        {
            return if let Outcome::Committed(seq) = outcome { seq } else { None };
        }
    }
}

#[test]
fn a_source_learns_what_its_former_key_committed_even_if_that_is_revoked() {
    for format in [Format::Six, Format::Seven] {
        assert_eq!([first_number(format, true), first_number(format, false)], [None, None]);
    }
}
