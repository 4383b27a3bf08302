//! Errors, within the bound and above it.

use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rankcast_carry::{Packet, Parcel};
use rankcast_codec::{
    Decoder, Shape, Truth,
    craft::{Forgery, RandomError},
};
use rankcast_evidence::{Emitter, Finding, Terms, craft::Rewrite};
use rankcast_topology::Sample;
use rankcast_wire::{Counter, Event, Flight};

use crate::net::*;

const SHAPE: Shape = Shape { k: 36, n: 44, w: 27 };

fn alter(packets: &mut [Packet], mut change: impl FnMut(&mut [u8])) {
    for packet in packets {
        let mut bytes = packet.bytes.to_vec();
        change(&mut bytes);
        packet.bytes = bytes.into();
    }
}

pub fn random_error(rank: usize) -> impl FnMut(&mut Parcel) {
    let mut rng = ChaCha8Rng::seed_from_u64(rank as u64);
    move |parcel| {
        let error = RandomError::new(SHAPE, rank, &mut rng);
        alter(&mut parcel.packets, |packet| error.add_to(packet, &mut rng));
    }
}

/// Sends a flight whose coded packets were altered before stage 0 mixed and signed them. No relay can
/// tell, so the error spreads as that of a liar next to the source does.
fn send_polluted(net: &mut Net, flight: &Flight, children: &[&str], change: impl FnOnce(&mut [u8])) {
    let (terms, key) = (Terms::new(flight.header().clone(), net.plan.clone()).unwrap(), Sample::key("s"));
    let mut coded: Vec<_> = Truth::new(SHAPE, &flight.payloads()[0]).packets().flatten().copied().collect();
    change(&mut coded);
    let (len, mut emitter) = (SHAPE.packet_len(), Emitter::new(&terms, 0, &key).unwrap());
    let mut mixed = vec![0; usize::from(net.plan.plan.whole().stages[0].width) * len];
    emitter.mix_source(0, &coded, &mut mixed, len);
    let (emission, mixed) = (emitter.sign().unwrap(), Bytes::from(mixed));
    for child in children {
        let (emission, mixed) = (emission.clone(), mixed.clone());
        net.rewrite(("s", child), HOP, move |parcel| {
            parcel.voucher = emission.voucher(&parcel.label.packets);
            for packet in &mut parcel.packets {
                packet.bytes = mixed.slice(usize::from(packet.index) * len..).slice(..len);
            }
        });
    }
    net.send(flight);
    net.run(2 * WAIT);
}

fn counts(net: &Net, name: &str) -> [u64; 4] {
    [Counter::Corrected, Counter::CorrectedAtT, Counter::Refused, Counter::Short]
        .map(|c| net.node(name).count(c))
}

fn findings(net: &Net, name: &str) -> Vec<Finding> {
    net.node(name).jobs.iter().map(|job| job.finding).filter(|&finding| finding != Finding::Clean).collect()
}

#[test]
fn errors_up_to_t_that_relays_spread_are_corrected_and_audited() {
    for sketch in [BUTTERFLY, RING] {
        let (mut net, mut rng) = (Net::new(sketch), ChaCha8Rng::seed_from_u64(2));
        for rank in 1..=4 {
            let (flight, error) = (net.flight(&[48_000]), RandomError::new(SHAPE, rank, &mut rng));
            send_polluted(&mut net, &flight, &["a", "b"], |coded| {
                coded.chunks_mut(SHAPE.packet_len()).for_each(|packet| error.add_to(packet, &mut rng));
            });
        }
        net.settle();
        for name in ["x", "y"] {
            net.assert_complete(name);
            assert_eq!(counts(&net, name), [4, 1, 0, 0]);
            assert_eq!(findings(&net, name), [1, 2, 3, 4].map(Finding::Corrected));
            for job in &net.node(name).jobs {
                assert!(job.arrivals.iter().all(|arrival| !arrival.voucher.is_empty()));
                assert!(
                    job.arrivals.iter().all(|arrival| arrival.packets.len() == arrival.feed.packets.len())
                );
            }
        }
    }
}

#[test]
fn cancelled_coefficients_reach_the_decoder_as_deviations() {
    let mut net = Net::new(CHAIN);
    let flight = net.flight(&[48_000]);
    send_polluted(&mut net, &flight, &["a"], |coded| {
        coded.chunks_mut(SHAPE.packet_len()).take(4).for_each(|packet| packet[..SHAPE.n].fill(0));
    });
    net.assert_complete("x");
    assert_eq!(counts(&net, "x"), [1, 1, 0, 0]);
}

#[test]
fn a_crafted_error_that_decodes_to_another_codeword_is_refused() {
    let mut net = Net::new(CHAIN);
    let flight = net.flight(&[48_000]);
    let forgery = Forgery::new(SHAPE, b"close");
    send_polluted(&mut net, &flight, &["a"], |coded| {
        coded.chunks_mut(SHAPE.packet_len()).for_each(|packet| forgery.add_to(packet));
    });
    assert_eq!((net.decoded("x"), counts(&net, "x")), (vec![], [0, 0, 1, 0]));
    assert_eq!(net.node("x").events, [Event::Refused { stream: "s".into(), seq: 1 }]);
    // It is reported as it arrives, with no timeout.
    assert_eq!(net.node("x").failed, [(rankcast_wire::Time(3000), 1)]);

    let truth = flight.generations().next().unwrap();
    net.with_collector("x", |collector, out| collector.repaired(&truth, out));
    net.settle();
    assert_eq!(findings(&net, "x"), [Finding::Dirty]);

    // What the receiver got really was an error of rank t + 1 that fools the decoder.
    let job = net.node("x").jobs.last().unwrap();
    let packets: Vec<_> = job.arrivals[0].packets.iter().map(|(_, packet)| &packet[..]).collect();
    assert_eq!(Truth::new(SHAPE, truth.payload()).error(&packets).unwrap().rank(), 5);
    let mut forged = vec![0; SHAPE.capacity()];
    assert!(Decoder::new([0; 32]).decode(SHAPE, &packets, &mut forged).is_ok());
    assert!(forged[..5] != truth.payload()[..5] && forged[5..48_000] == truth.payload()[5..]);
}

#[test]
fn a_forged_codeword_that_differs_only_in_padding_is_refused_too() {
    let mut net = Net::new(CHAIN);
    let shape = Shape { w: 1, ..SHAPE };
    let forgery = Forgery::new(shape, &[0, 0, 7]);
    net.rewrite(("b", "x"), HOP, move |parcel| alter(&mut parcel.packets, |packet| forgery.add_to(packet)));
    net.publish(1, &[2]);
    assert_eq!(counts(&net, "x"), [0, 0, 1, 0]);
}

#[test]
fn above_t_a_receiver_leaves_the_bad_uplink_out() {
    let mut net = Net::new(DIAMOND);
    net.rewrite(("a", "y"), HOP, random_error(12));
    net.delay(("b", "y"), 5 * HOP);
    net.publish(3, &[48_000; 2]);
    net.settle();
    net.assert_complete("y");
    assert_eq!((counts(&net, "y"), net.node("y").count(Counter::UplinkLeftOut)), ([0, 0, 6, 0], 6));
    assert_eq!((net.node("y").failed.len(), findings(&net, "y")), (0, vec![Finding::Dirty; 6]));
}

#[test]
fn an_error_in_one_spare_or_late_packet_is_noticed() {
    let flip = |parcel: &mut Parcel| alter(&mut parcel.packets[49..], |packet| packet[700] ^= 1);
    let mut net = Net::new(DIAMOND);
    net.rewrite(("c", "x"), HOP, flip);
    net.rewrite(("b", "y"), 3 * WAIT, flip);
    net.publish(1, &[48_000]);
    net.settle();
    assert_eq!(
        (findings(&net, "x"), findings(&net, "y")),
        (vec![Finding::Corrected(1)], vec![Finding::Dirty])
    );
}

#[test]
fn packets_that_come_after_the_repair_are_checked() {
    let mut net = Net::new(CHAIN);
    net.rewrite(("b", "x"), HOP, random_error(2));
    let flight = net.flight(&[48_000]);
    net.with_collector("x", |collector, out| {
        collector.repaired(&flight.generations().next().unwrap(), out);
        collector.advance(2);
    });
    net.send(&flight);
    net.settle();
    assert_eq!((net.decoded("x"), findings(&net, "x")), (vec![], vec![Finding::Dirty]));
}

#[test]
fn a_relay_never_mixes_what_its_parent_did_not_sign() {
    let lies: [fn(&mut Parcel); 3] = [
        |parcel| alter(&mut parcel.packets, |packet| packet[100] ^= 1),
        |parcel| parcel.voucher.clear(),
        |parcel| {
            parcel.voucher =
                parcel.voucher.iter().enumerate().map(|(at, b)| b ^ u8::from(at == 200)).collect()
        },
    ];
    for lie in lies {
        let mut net = Net::new(DIAMOND);
        net.rewrite(("a", "c"), HOP, lie);
        net.delay(("b", "c"), 5 * HOP);
        net.publish(2, &[48_000]);
        net.settle();
        net.assert_complete("x");
        assert_eq!(counts(&net, "x"), [0; 4]);
        let false_packets = |from| net.node("c").tallies().links[&net.link(from, "c")].false_packets;
        assert_eq!((false_packets("a"), false_packets("b")), (100, 0));
    }
}

#[test]
fn a_distrusted_uplink_is_checked_before_use() {
    let mut net = Net::new(DIAMOND);
    net.rewrite(("a", "y"), HOP, random_error(12));
    net.delay(("b", "y"), 5 * HOP);
    let links = [net.link("a", "y"), net.link("b", "y")];
    for uplink in ["a", "b"] {
        net.with_collector("y", |collector, _| collector.distrust(Sample::key(uplink).public()));
    }
    net.publish(2, &[48_000]);
    net.settle();
    net.assert_complete("y");
    assert_eq!(counts(&net, "y"), [0; 4]);
    assert_eq!(links.map(|link| net.node("y").tallies().links[&link].false_packets), [100, 0]);
}

#[test]
fn a_distrusted_uplinks_errors_within_t_are_still_corrected_when_there_is_no_other() {
    let mut net = Net::new(CHAIN);
    net.rewrite(("b", "x"), HOP, random_error(4));
    net.with_collector("x", |collector, _| collector.distrust(Sample::key("b").public()));
    net.publish(2, &[48_000]);
    net.assert_complete("x");
    assert_eq!((counts(&net, "x"), net.node("x").failed.len()), ([2, 2, 0, 0], 0));
}

/// Sends the label and the packets at once, and the rest of the manifest after a while, or never.
fn hold_back_vouchers(net: &mut Net, link: (&str, &str), rank: usize, delay: Option<Duration>) {
    let (framing, mut lie) = (net.framing(link.0, link.1), random_error(rank));
    net.tamper(link, move |frames| {
        let mut parcel = Parcel::parse(&frames).unwrap();
        lie(&mut parcel);
        let (mut rest, mut packets): (Vec<_>, Vec<_>) =
            parcel.frames(framing).into_iter().partition(Parcel::is_manifest);
        packets.insert(0, rest.remove(0));
        [(HOP, packets)].into_iter().chain(delay.map(|delay| (delay, rest))).collect()
    });
}

#[test]
fn packets_with_no_voucher_reach_no_decoder_and_count_as_withheld() {
    let mut net = Net::new(DIAMOND);
    hold_back_vouchers(&mut net, ("a", "y"), 2, None);
    hold_back_vouchers(&mut net, ("a", "c"), 2, None);
    net.delay(("b", "y"), 5 * HOP);
    net.publish(3, &[48_000]);
    net.settle();
    net.assert_complete("y");
    assert_eq!((counts(&net, "y"), findings(&net, "y")), ([0; 4], vec![]));
    for node in ["y", "c"] {
        let tally =
            |from| net.node(node).tallies().links.get(&net.link(from, node)).copied().unwrap_or_default();
        assert_eq!([tally("a"), tally("b")].map(|tally| (tally.came, tally.false_packets)), [(0, 0), (3, 0)]);
    }
}

#[test]
fn packets_wait_for_a_late_voucher_and_are_audited_with_it() {
    let mut net = Net::new(CHAIN);
    hold_back_vouchers(&mut net, ("b", "x"), 2, Some(10 * WAIT));
    net.publish(1, &[48_000]);
    net.run(9 * WAIT);
    assert_eq!(net.decoded("x"), []);
    net.settle();
    net.assert_complete("x");
    assert_eq!(findings(&net, "x"), [Finding::Corrected(2)]);
    assert!(!net.node("x").jobs[0].arrivals[0].voucher.is_empty());
}

#[test]
fn a_relay_takes_packets_that_their_statement_does_not_cover_for_false() {
    let (mut net, key) = (Net::new(CHAIN), Sample::key("a"));
    net.rewrite(("a", "b"), HOP, move |parcel| {
        let (mut rewrite, _) = Rewrite::new(&parcel.voucher).unwrap();
        rewrite.omit_generation(1);
        parcel.voucher = rewrite.sign(&key).voucher(&parcel.voucher, 50, &parcel.label.packets);
    });
    net.publish(1, &[48_000; 2]);
    net.settle();
    assert_eq!(net.decoded("x"), [1]);
    assert_eq!(net.node("b").tallies().links[&net.link("a", "b")].false_packets, 50);
}

#[test]
fn errors_that_defeated_the_decoder_are_audited_however_slow_the_repair() {
    // Above t, and within t but short of packets.
    for (rank, frames, finding) in [(12, usize::MAX, Finding::Dirty), (2, 38, Finding::Short)] {
        let mut net = Net::new(CHAIN);
        let (framing, mut lie) = (net.framing("b", "x"), random_error(rank));
        net.tamper(("b", "x"), move |honest| {
            let mut parcel = Parcel::parse(&honest).unwrap();
            lie(&mut parcel);
            let (manifest, packets): (Vec<_>, Vec<_>) =
                parcel.frames(framing).into_iter().partition(Parcel::is_manifest);
            vec![(HOP, manifest.into_iter().chain(packets.into_iter().take(frames)).collect())]
        });
        let flight = net.flight(&[48_000]);
        net.send(&flight);
        net.settle();
        assert_eq!((net.decoded("x"), findings(&net, "x")), (vec![], vec![]));
        net.with_collector("x", |collector, out| {
            collector.repaired(&flight.generations().next().unwrap(), out)
        });
        net.run(HOP);
        assert_eq!(findings(&net, "x"), [finding]);
    }
}

#[test]
fn an_audit_survives_the_shedding_of_its_flight() {
    let mut net = Net::new(DIAMOND);
    let mut lie = random_error(1);
    net.cut(("b", "y"));
    net.rewrite(("a", "y"), HOP, move |parcel| match parcel.label.header.peek().unwrap().first {
        1 => lie(parcel),
        _ => parcel.voucher = vec![0; 3 << 20].into(),
    });
    for _ in 0..10 {
        let flight = net.flight(&[48_000]);
        net.send(&flight);
    }
    net.settle();
    assert!(net.node("y").count(Counter::FlightsShed) > 0);
    assert_eq!(findings(&net, "y"), [Finding::Corrected(1)]);
}

/// As from a relay that wakes from a pause.
#[test]
fn lies_about_batches_long_delivered_reach_no_decoder() {
    for repaired in [false, true] {
        let mut net = Net::new(DIAMOND);
        net.rewrite(("a", "y"), Duration::from_secs(7), random_error(2));
        if repaired {
            net.cut(("b", "y"));
        }
        net.publish(21, &[48_000]);
        net.run(WAIT);
        net.with_collector("y", |collector, _| collector.advance(22));
        let receptions = net.node("y").count(Counter::Receptions);
        net.run(Duration::from_secs(7));
        net.settle();
        assert_eq!((net.node("y").count(Counter::Receptions), counts(&net, "y")), (receptions, [0; 4]));
        assert_eq!(receptions, if repaired { 0 } else { 21 });
    }
}

#[test]
fn clean_generations_are_sampled_and_dirty_ones_are_budgeted() {
    let mut net = Net::new(CHAIN);
    for _ in 0..100 {
        net.publish(1, &[100]);
        net.run(10 * WAIT);
    }
    assert!((5..20).contains(&net.node("x").jobs.len()));

    net.rewrite(("b", "x"), HOP, random_error(1));
    net.publish(25, &[48_000; 8]);
    net.settle();
    assert!((32..=52).contains(&findings(&net, "x").len()));
}
