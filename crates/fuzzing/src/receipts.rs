//! One message of the way back, to a writer that waits for the receivers `x` and `y`, to a relay, and to `x`.
//!
//! An input is a byte that says what the rest is: a message, a query that the writer signs, or an appeal or a letter's
//! body that `x` puts its key to.

use std::{sync::LazyLock, time::Duration};

use bytes::Bytes;
use rankcast_receipts::{
    Forwarder, Log, Part, Responder, Sight, Tally,
    message::{Appeal, Contents, LetterKey, Message, Query},
};
use rankcast_topology::{LinkId, Mesh, Sample, StreamId, Verified};
use rankcast_wire::{
    Action, Epoch, Extent, History, Identity, Lane, Outbox, Time,
    api::{Answer, Reply, Request},
    decode, encode,
    receipt::{self, Receipt, Run, Wait},
};

const STREAM: StreamId = StreamId(0);
const EPOCH: Epoch = 1;
const HISTORY: History = 77;
const LOG: Extent = Extent { oldest: 1, next: 10, voids: Vec::new() };

static MESH: LazyLock<Mesh> =
    LazyLock::new(|| Sample::new().stream("s", &["a"]).receiver("x", &["a"]).receiver("y", &["a"]).mesh());

fn identity(name: &str) -> Identity {
    let node = MESH.node_named(name).expect("the sample has it");
    Identity {
        node,
        key: Sample::key(name),
        room: usize::MAX,
        held_keys: Vec::new(),
        mesh: MESH.clone(),
        entropy: [0; 32],
    }
}

/// A node's link to the relay.
fn link(name: &str) -> LinkId {
    MESH.neighbours(identity(name).node)[0].link
}

/// A writer whose wait is overdue, and its query.
fn waiting(out: &mut Outbox) -> (Tally, Bytes) {
    let mut tally = Tally::new(&identity("s"), STREAM);
    tally.link(link("s"), true);
    tally.set_epoch(Some(EPOCH), || Some(Log { extent: LOG, history: HISTORY }), out);
    out.now = Time(1_000_000);
    let wait = Wait {
        seq: 9,
        who: MESH.receivers(STREAM).collect(),
        is_for_all: true,
        beside_all: [].into(),
        sent_to: Some(Default::default()),
        taken_by: None,
        replies: true,
        timeout: Duration::from_secs(1),
    };
    tally.request(Request::Wait { ticket: 0, wait }, out);
    tally.pump(|_| true, |_, _| None, out);
    let Some(Action::Message { bytes, .. }) = out.actions.pop() else { panic!("the writer sent no query") };
    (tally, bytes)
}

pub fn seeds() -> Vec<Vec<u8>> {
    let message = waiting(&mut Outbox::new(Lane::Stream(STREAM))).1;
    let Some(Message::Query(query)) = decode(&message) else { panic!("it is a query") };
    let query = query.peek().expect("the writer made it");
    let receipt = Receipt { runs: vec![Run { seqs: 1..10, history: HISTORY }], next: 10 };
    let contents = Contents {
        sealed: None,
        receipts: vec![(None, receipt)],
        replies: vec![receipt::Reply { seq: 9, consumer: "c".into(), payload: "done".into() }],
    };
    let letter = encode(&(0_u8, &contents));
    let appeal = Appeal {
        deployment: MESH.deployment,
        stream: STREAM,
        from: identity("x").node,
        query: query.number,
        contents,
    };
    (0..)
        .zip([message, encode(&query), encode(&appeal), letter])
        .map(|(form, bytes)| [&[form], &bytes[..]].concat())
        .collect()
}

/// Whatever `x` says, `y` lacks the batch.
pub fn run(data: &[u8]) {
    assert!(lacking_after(data).is_none_or(|lacking| lacking.ends_with('y')));
}

fn lacking_after(data: &[u8]) -> Option<String> {
    let ((form, bytes), [writer, relay, x]) = (data.split_first()?, ["s", "a", "x"].map(identity));
    let message = match form % 4 {
        0 => Bytes::copy_from_slice(bytes),
        1 => encode(&Message::Query(Verified::<Query>::sign(decode(bytes)?, &writer.key).signed().clone())),
        2 => encode(&Message::Appeal(Verified::<Appeal>::sign(decode(bytes)?, &x.key).signed().clone())),
        _ => {
            let key = LetterKey::new(&x, STREAM, writer.key.public())?;
            encode(&Message::Letters(vec![key.seal(x.node, EPOCH, Bytes::copy_from_slice(bytes))]))
        }
    };
    let out = &mut Outbox::new(Lane::Stream(STREAM));
    let ((mut tally, query), mut forwarder, mut responder) =
        (waiting(out), Forwarder::new(&relay, STREAM), Responder::new(&x, STREAM));
    forwarder.message(link("s"), &query, out);
    forwarder.message(link("x"), &message, out);
    responder.message(link("x"), &message, out);
    responder.pump(|| Sight { log: LOG, round_trip: Duration::ZERO }, out);
    tally.message(link("s"), &message, out);
    out.now = Time(2_000_000);
    forwarder.pump(out);
    tally.pump(|_| true, |_, _| None, out);
    let Some(Action::Reply(Reply { answer: Answer::Waited(Ok(waited)), .. })) = out.actions.pop() else {
        panic!("the wait did not run to its end");
    };
    Some(waited.lacking.iter().map(|&node| MESH.node_name(node)).collect())
}

#[test]
fn the_seeds_of_an_appeal_and_a_letter_reach_the_writer() {
    assert_eq!(Vec::from_iter(seeds().iter().filter_map(|seed| lacking_after(seed))), ["xy", "xy", "y", "y"]);
}
