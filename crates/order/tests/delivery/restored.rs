//! A node that is restored from a snapshot of its memory, and is shown what was recorded after that snapshot.
//!
//! Two components with one identity and the same inputs stand for the two runs. Only the driver's entropy differs.

use bytes::Bytes;
use rankcast_order::{
    Head, Keeper, Receiver,
    message::{Ask, HeadMessage, Polled},
};
use rankcast_topology::{LinkId, Sample, StreamId, Tagged, Verified};
use rankcast_wire::{
    Action, Entropy, Extent, Identity, Lane, Outbox, Time, Topic,
    api::{Answer, Delivery, Request, Start},
    charter::{Charter, Run, Vote},
    decode, encode,
};

use crate::chain;

const STREAM: StreamId = StreamId(0);
const EXTENT: Extent = Extent { oldest: 1, next: 7, voids: Vec::new() };

fn identity(name: &str) -> Identity {
    let mesh = chain().mesh();
    Identity {
        node: mesh.node_named(name).unwrap(),
        key: Sample::key(name),
        mesh,
        room: usize::MAX,
        held_keys: Vec::new(),
        entropy: [1; 32],
    }
}

fn link(me: &Identity, far: &str) -> LinkId {
    let far = me.mesh.node_named(far).unwrap();
    me.mesh.neighbours(me.node).iter().find(|neighbour| neighbour.node == far).unwrap().link
}

fn outbox(run: u8) -> Outbox {
    Outbox { entropy: Entropy::seeded([run; 32]), ..Outbox::new(Lane::Stream(STREAM)) }
}

fn sent(out: &Outbox) -> impl Iterator<Item = HeadMessage> {
    out.actions.iter().filter_map(|action| match action {
        Action::Message { topic: Topic::Head, bytes, .. } => decode(bytes),
        _ => None,
    })
}

#[test]
fn a_recorded_head_does_not_tell_a_receiver_where_now_is() {
    let me = identity("x");
    let uplink = link(&me, "b");
    let sign = |serial, nonces| {
        let (deployment, signer) = (me.mesh.deployment, me.mesh.node_named("s-k1").unwrap());
        let (clock, stamps) = Default::default();
        let head = Head {
            deployment,
            stream: STREAM,
            signer,
            serial,
            clock,
            extent: EXTENT,
            nonces,
            stamps,
            stops: Vec::new(),
            history: None,
            tail: Default::default(),
        };
        Verified::sign(head, &Sample::key("s-k1")).signed().clone()
    };
    // Each run has a new subscriber, and gives the head that answers its own nonces.
    let run = |run| {
        let (mut receiver, mut out) = (Receiver::new(&me, STREAM), outbox(run));
        receiver.link(uplink, true, &mut out);
        receiver
            .request(Request::Subscribe { ticket: 1, from: Start::Now, credit: 1, timely: false }, &mut out);
        let beat = HeadMessage::Beat { head: sign(1, Vec::new()), distance_us: 0 };
        receiver.message(uplink, Topic::Head, &encode(&beat), &mut out);
        let asked = sent(&out).flat_map(|message| match message {
            HeadMessage::Ask(ask) => ask.keys,
            _ => Vec::new(),
        });
        let fresh = encode(&HeadMessage::Fresh(sign(0, asked.map(|(nonce, _)| nonce).collect())));
        (receiver, out, fresh)
    };
    let ((.., recorded), (mut restored, mut out, own)) = (run(1), run(2));
    let mut begins = |head: Bytes| {
        restored.message(uplink, Topic::Head, &head, &mut out);
        out.actions.iter().any(|action| {
            matches!(action, Action::Reply(reply) if matches!(reply.answer, Answer::Delivery(Delivery::Begin(7))))
        })
    };
    assert!(!begins(recorded));
    assert!(begins(own));
}

#[test]
fn a_recorded_answer_to_a_poll_does_not_make_a_fresh_head() {
    let me = identity("s-k1");
    let [relay, peer] = ["a", "s-k2"].map(|far| link(&me, far));
    // Each run is asked for a fresh head, and gives its peer's answer to its poll.
    let run = |run| {
        let (mut keeper, mut out) = (Keeper::new(&me, STREAM), outbox(run));
        let vote = Some(Vote::stand_in(&me.mesh.streams[&STREAM]));
        keeper.set_extent(&EXTENT, 0, vote.clone(), &mut out);
        [relay, peer].into_iter().for_each(|link| keeper.link(link, true, &mut out));
        let ask = Ask { keys: vec![([run; 16], 3000)], reminder: false, coded: false };
        keeper.message(relay, Topic::Head, &encode(&HeadMessage::Ask(ask)), &mut out);
        out.now = Time(10_000);
        keeper.tick(&mut out);
        let answer = sent(&out)
            .filter_map(|message| match message {
                HeadMessage::Poll(poll) => {
                    let answer = Polled {
                        number: poll.number,
                        log: Some((EXTENT, 0)),
                        vote: vote.clone(),
                        ..Default::default()
                    };
                    Some(encode(&HeadMessage::Polled(Tagged(answer))))
                }
                _ => None,
            })
            .last();
        (keeper, out, answer.unwrap())
    };
    let ((.., recorded), (mut restored, mut out, own)) = (run(1), run(2));
    let mut signs = |answer: Bytes| {
        restored.message(peer, Topic::Head, &answer, &mut out);
        sent(&out).any(|message| matches!(message, HeadMessage::Fresh(_)))
    };
    assert!(!signs(recorded));
    assert!(signs(own));
}

#[test]
fn most_of_the_listed_keepers_make_no_fresh_head_unless_they_are_a_quorum_of_the_best_charter() {
    let me = identity("s-k1");
    let [relay, peer] = ["a", "s-k2"].map(|far| link(&me, far));
    let seated = Vote::stand_in(&me.mesh.streams[&STREAM]);
    let signs = |vote: Vote| {
        let (mut keeper, mut out) = (Keeper::new(&me, STREAM), outbox(1));
        keeper.set_extent(&EXTENT, 0, Some(seated.clone()), &mut out);
        [relay, peer].into_iter().for_each(|link| keeper.link(link, true, &mut out));
        let ask = Ask { keys: vec![([1; 16], 3000)], reminder: false, coded: false };
        keeper.message(relay, Topic::Head, &encode(&HeadMessage::Ask(ask)), &mut out);
        out.now = Time(10_000);
        keeper.tick(&mut out);
        let Some(HeadMessage::Poll(poll)) = sent(&out).filter(|it| matches!(it, HeadMessage::Poll(_))).last()
        else {
            panic!("it polls")
        };
        let answer =
            Polled { number: poll.number, log: Some((EXTENT, 0)), vote: Some(vote), ..Default::default() };
        keeper.message(peer, Topic::Head, &encode(&HeadMessage::Polled(Tagged(answer))), &mut out);
        sent(&out).any(|message| matches!(message, HeadMessage::Fresh(_)))
    };
    assert!(signs(seated.clone()));
    let restarted = Vote { run: Run { id: 2, ..seated.run }, ..seated.clone() };
    assert!(!signs(restarted));
    let mut without_me = Charter::clone(seated.charter.as_ref().unwrap());
    without_me.seats.runs.remove(&me.node);
    assert!(!signs(Vote { tip: (seated.tip.0, 2), charter: Some(without_me.into()), ..seated }));
}
