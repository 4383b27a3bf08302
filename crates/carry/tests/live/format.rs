//! Parcels and their frames.

use bytes::Bytes;
use rankcast_carry::{FRAME_HEAD_BYTES, Parcel};
use rankcast_wire::{Action, Counter};

use crate::net::*;

/// What the source sends for a flight.
fn frames(net: &mut Net, lens: &[usize]) -> Vec<Bytes> {
    let (flight, plan, mut sent) = (net.flight(lens), net.plan.clone(), None);
    net.with("s", |part, out| {
        if let Part::Source(sender) = part {
            sender.send(&flight, &plan, out);
        }
        sent = out.actions.pop();
    });
    let Some(Action::Frames { frames, .. }) = sent else { panic!("nothing was sent") };
    frames
}

#[test]
fn preparing_sends_nothing_and_changes_no_frame_even_if_a_prepared_flight_never_commits() {
    let sent = |prepared: &[usize]| {
        let (mut net, mut sent) = (Net::new(CHAIN), Vec::new());
        let (flights, plan) = ([(); 4].map(|()| net.flight(&[48_000, 100])), net.plan.clone());
        net.with("s", |part, out| {
            let Part::Source(sender) = part else { unreachable!() };
            prepared.iter().for_each(|&at| sender.prepare(&flights[at], &plan).unwrap().give());
            assert_eq!(sender.prepared(), Some(prepared.len()));
            [0, 2, 3].into_iter().for_each(|at| sender.send(&flights[at], &plan, out));
            for action in out.actions.drain(..) {
                let Action::Frames { frames, .. } = action else { panic!("{action:?}") };
                sent.push(frames);
            }
        });
        sent
    };
    assert_eq!(sent(&[]).len(), 3);
    for prepared in [&[0][..], &[0, 2, 3], &[0, 1, 2], &[1, 2]] {
        assert!(sent(prepared) == sent(&[]), "{prepared:?}");
    }
}

#[test]
fn a_flight_of_usual_batches_is_one_run_of_frames_that_fit_ipv6() {
    let frames = frames(&mut Net::new(CHAIN), &[48_000; 8]);
    assert!(frames.iter().all(|frame| frame.len() == 1421 + FRAME_HEAD_BYTES && frame.len() <= 1430));
}

#[test]
fn a_parcel_reads_back_the_same_after_any_short_burst_of_loss() {
    let mut net = Net::new(CHAIN);
    for (lens, burst) in [(&[48_000; 8][..], 12), (&[100, 4096], 2)] {
        let frames = frames(&mut net, lens);
        let whole = Parcel::parse(&frames).unwrap();
        assert_eq!(whole.frames(net.framing("s", "a")), frames);
        for at in 0..frames.len().min(80) - burst {
            let rest = Parcel::parse(&[&frames[..at], &frames[at + burst..]].concat()).unwrap();
            assert_eq!((&rest.label, &rest.voucher), (&whole.label, &whole.voucher));
            assert!(rest.packets == whole.packets || lens[0] == 48_000);
        }
    }
}

#[test]
fn a_voucher_of_many_blocks_survives_loss() {
    let mut net = Net::new(CHAIN);
    let voucher = (0..700_000u32).map(|at| (at % 251) as u8).collect();
    let parcel = Parcel { voucher, ..Parcel::parse(&frames(&mut net, &[100])).unwrap() };
    let frames = parcel.frames(net.framing("s", "a"));
    let rest: Vec<_> = frames.chunks(25).flat_map(|run| run[1..].to_vec()).collect();
    assert!(Parcel::parse(&rest).unwrap() == parcel);
}

#[test]
fn receivers_that_share_a_slice_share_its_frames() {
    let mut net = Net::new(BUTTERFLY);
    let addresses = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    for name in ["x", "y"] {
        let addresses = addresses.clone();
        net.tamper(("d", name), move |frames| {
            addresses.borrow_mut().push(frames.iter().map(|frame| frame.as_ptr()).collect::<Vec<_>>());
            vec![(HOP, frames)]
        });
    }
    net.publish(1, &[48_000, 100]);
    assert_eq!(addresses.borrow()[0], addresses.borrow()[1]);
}

#[test]
fn evidence_is_a_small_part_of_a_flight_of_eight() {
    let mut net = Net::new(CHAIN);
    net.publish(1, &[48_000; 8]);
    let [evidence, packets] =
        [Counter::EvidenceBytesSent, Counter::PacketBytesSent].map(|c| net.node("b").count(c));
    assert_eq!(packets, 8 * 50 * 1427);
    assert!(evidence > 8 * 50 * 32 && evidence * 25 < packets);
}

#[test]
fn a_small_batch_keeps_none_of_the_memory_that_its_padding_took() {
    let mut net = Net::new(CHAIN);
    net.publish(1, &[100]);
    net.settle();
    let receiver = CHAIN.sinks[0].0;
    net.assert_complete(receiver);
    let payload = net.node(receiver).batches[0].1.payload().clone();
    drop(net);
    assert!(payload.try_into_mut().unwrap().capacity() < 200);
}
