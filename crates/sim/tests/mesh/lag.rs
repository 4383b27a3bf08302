//! A monitor never shows a receiver as current while its batches do not reach its applications.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use rankcast_protocol::{Input, Machine, Output, status::State};
use rankcast_wire::api::{Request, Start, Waiting};

use crate::{
    receipts::STREAM,
    rig::{Rig, two_paths},
    tamper::{rig_with, tampered},
};

fn shown(rig: &mut Rig) -> (State, u64) {
    let standing = rig.status("m").nodes.iter().find(|node| node.name == "x").unwrap().streams["s"];
    (standing.state, standing.lag)
}

fn tell(rig: &mut Rig, request: Request) {
    rig.world.request(rig.id("x"), STREAM, request);
}

fn waits(from: Option<Waiting>) -> Request {
    Request::Waiting { consumer: "c".into(), from }
}

#[test]
fn an_application_that_stops_reading_or_acknowledging_is_behind_until_it_goes_on() {
    let reads = |next| Request::Read { ticket: 0, next: Some(next) };
    let acknowledges = |next| waits((next < 61).then_some(Waiting::Unacknowledged(next)));
    let has_left_at = |next| waits(Some(Waiting::Absent(next)));
    for reaches in [reads, acknowledges, has_left_at] {
        let mut rig = Rig::new(&two_paths());
        tell(&mut rig, reaches(1));
        rig.load(1200);
        // A quicker subscriber hides nothing.
        tell(&mut rig, Request::Subscribe { ticket: 1, from: Start::Now, credit: 9, timely: false });
        for (next, expected) in [(1, (State::Behind, 60)), (60, (State::Behind, 1)), (61, (State::Live, 0))] {
            tell(&mut rig, reaches(next));
            rig.wait(6000);
            assert_eq!(shown(&mut rig), expected);
        }
    }
}

#[test]
fn a_receiver_with_no_subscriber_is_behind_while_its_feed_fails_and_counts_what_it_lacks() {
    let is_deaf = Arc::new(AtomicBool::new(false));
    let switch = is_deaf.clone();
    let mut rig = rig_with(&two_paths(), &["x"], move |honest, _, _| {
        let is_deaf = switch.clone();
        tampered(honest, move |lane: &mut dyn Machine, input: Input, out: &mut Output| match input {
            Input::Request(Request::Subscribe { .. }) => {}
            Input::Frames { .. } if is_deaf.load(SeqCst) => {}
            input => lane.handle(input, out),
        })
    });
    for _ in 0..8 {
        rig.load(1000);
        assert_eq!(shown(&mut rig).0, State::Live);
    }
    rig.wait(3000);
    assert_eq!(shown(&mut rig), (State::Live, 0));
    is_deaf.store(true, SeqCst);
    rig.load(8000);
    rig.wait(4000);
    assert_eq!(shown(&mut rig), (State::Behind, 400));
    // Nothing is late any longer, and nothing fetches those.
    rig.wait(15_000);
    assert_eq!(shown(&mut rig), (State::Live, 400));
}
