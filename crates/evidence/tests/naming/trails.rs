//! What a relay accepts from its parents.

use bytes::Bytes;
use proptest::prelude::*;
use rankcast_evidence::{
    Cited, Emitter, Flaw, Intake, Statement, Trail, Witness,
    craft::{Malformation, Rewrite},
};
use rankcast_topology::{Sample, Signed, StreamId};
use rankcast_wire::{Lane, Outbox, decode, encode};

use crate::{
    desk::{Desk, convicted, names},
    flight::{Act, Flight},
    grid::Grid,
};

#[test]
fn a_packet_passes_only_at_its_own_index_and_length() {
    let grid = Grid::new("s>a s>b a>x b>x");
    let flight = Flight::new(&grid, 1, &[]);
    let (feed, source) = (&grid.plan.plan.whole().stages[2].feeds[0], &flight.variants[0][0]);
    let voucher = Trail::new(flight.terms.clone()).admit(feed, &source.voucher(feed)).unwrap();
    let all = &source.packets[&0];
    let offered = [
        (12, all[12].clone()),
        (13, all[12].clone()),
        (11, all[11].clone()),
        (14, all[14].slice(1..)),
        (15, source.packets[&1][15].clone()),
        (255, all[12].clone()),
    ];
    let mut intake = Intake::new(&voucher, 0).unwrap();
    assert_eq!(intake.add(&offered), [true, false, false, false, false, false]);
    assert_eq!(intake.packets().collect::<Vec<_>>(), [(12, &all[12])]);
}

#[test]
fn a_trail_must_be_whole_and_hold_nothing_else() {
    let grid = Grid::new("s>a s>b a>c b>x c>x");
    let flight = Flight::new(&grid, 1, &[]);
    let feed = &grid.plan.plan.whole().sinks[0].feeds[1];
    let voucher = flight.variants[3][0].voucher(feed);
    let (trail, leaves) = postcard::take_from_bytes::<Vec<Signed<Statement>>>(&voucher).unwrap();
    let stranger = Rewrite::new(&flight.variants[2][0].sent.emission.voucher(&(0..1))).unwrap().0;
    let stranger = stranger.sign(&Sample::key("b")).statement.signed().clone();
    let admit = |trail: &[&Signed<Statement>]| {
        Trail::new(flight.terms.clone()).admit(feed, &[&encode(&trail), leaves].concat().into()).err()
    };
    let [source, a, c] = &trail[..] else { panic!("c has two ancestors") };
    assert_eq!(admit(&[source, a, c]), None);
    for wrong in [&[a, c][..], &[source, a, a, c], &[source, &stranger, a, c], &[source, a], &[]] {
        assert_eq!(admit(wrong), Some(Flaw::False));
    }
}

#[test]
fn the_next_relay_convicts_whoever_signs_a_malformed_statement() {
    let grid = Grid::new("s>a a>b b>c c>x");
    for how in Malformation::ALL.into_iter().filter(|&how| how != Malformation::ForgedParent) {
        let flight = Flight::new(&grid, 1, &[("b", Act::Malforms(how))]);
        assert_eq!(convicted(&grid, &flight.proofs), names(&["b"]), "{how:?}");
        assert!(flight.variants[3].is_empty());
    }
}

#[test]
fn a_forgery_is_thrown_out_where_it_meets_the_truth_whichever_came_first() {
    for edges in ["s>a a>b a>c b>m c>m m>x", "s>a a>c a>b c>m b>m m>x"] {
        let grid = Grid::new(edges);
        let mut flight = Flight::new(&grid, 1, &[("b", Act::Malforms(Malformation::ForgedParent))]);
        assert_eq!(convicted(&grid, &flight.proofs), names(&["b"]));
        assert_eq!(flight.variants[4][0].sent.emission.statement().parents.len(), 1);
        assert!(!crate::flight::is_spoiled(&flight.job(0)));
    }
}

#[test]
fn no_stage_mixes_what_has_been_through_it_and_whoever_fakes_that_is_convicted() {
    let mut grid = Grid::new("s>a a>b s>c b>x c>x");
    let mut plan = grid.plan.plan.whole();
    let back = rankcast_plan::Feed { parent: 2, flow: 0, ..plan.stages[2].feeds[0].clone() };
    plan.stages[1].feeds.push(back.clone());
    grid.plan.plan = rankcast_topology::Verified::sign(plan, &Sample::key("s")).into();
    for (act, guilty) in [(Act::Honest, &[][..]), (Act::Malforms(Malformation::ForgedParent), &["b"])] {
        let flight = Flight::new(&grid, 1, &[("b", act)]);
        let mut trail = Trail::new(flight.terms.clone());
        let voucher = trail.admit(&back, &flight.variants[2][0].voucher(&back)).unwrap();
        assert!(trail.may_feed(&voucher, 3) && !trail.may_feed(&voucher, 1));
        assert_eq!(convicted(&grid, &Vec::from_iter(trail.take_proof())), names(guilty));
    }
}

#[test]
fn a_link_brings_two_statements_for_a_slot_at_most() {
    let grid = Grid::new("s>a a>b b>x");
    let flight = Flight::new(&grid, 1, &[("a", Act::Equivocates)]);
    let (feed, mut trail) = (&grid.plan.plan.whole().stages[2].feeds[0], Trail::new(flight.terms.clone()));
    let mut admit = |variant: usize| trail.admit(feed, &flight.variants[1][variant].voucher(feed)).err();
    assert_eq!([0, 1, 2, 1].map(&mut admit), [None, None, Some(Flaw::Conflict), None]);
}

#[test]
fn a_trail_with_more_variants_than_any_honest_one_is_false_and_no_conflict() {
    let grid = Grid::new("s>first first>a a>b b>x");
    let mut flight = Flight::of(5, &grid, 1, &[]);
    let (terms, honest, key) = (flight.terms.clone(), flight.variants[2][0].clone(), Sample::key("b"));
    let (feed, mut emitter) =
        (&grid.plan.plan.whole().stages[3].feeds[0], Emitter::new(&terms, 3, &key).unwrap());
    for generation in 0..5 {
        let variant = flight.spoil(&honest, Act::Lies(1), &Sample::key("a"));
        let voucher = Trail::new(terms.clone()).admit(feed, &variant.voucher(feed)).unwrap();
        let mut intake = Intake::new(&voucher, generation).unwrap();
        intake.add(&variant.slice(generation, feed));
        let len = terms.shape(generation).unwrap().packet_len();
        assert!(emitter.mix(generation, &[&intake], &mut vec![0; 255 * len], len));
    }
    let feed = &grid.plan.plan.whole().sinks[0].feeds[0];
    let voucher = emitter.sign().unwrap().voucher(&feed.packets);
    assert_eq!(Trail::new(terms).admit(feed, &voucher).err(), Some(Flaw::False));
}

#[test]
fn a_list_of_empty_items_is_not_decoded_into_many_times_its_size() {
    // A list is its length and then its items, and empty packets with no opening are two zeros.
    let count = 1_000_000;
    let bytes = [&encode(&count)[..], &vec![0; 2 * count]].concat();
    assert!(decode::<Vec<Cited>>(&bytes).is_none());
}

#[test]
fn a_relay_signs_nothing_under_a_plan_that_gives_its_stage_another_key() {
    let (terms, _) = Grid::new("s>a a>x").flight(1, 1);
    assert!(Emitter::new(&terms, 1, &Sample::key("a")).is_some());
    assert!(Emitter::new(&terms, 1, &Sample::key("a, rotated")).is_none());
}

proptest! {
    #[test]
    fn no_damaged_voucher_is_admitted_or_convicts_anyone(at: prop::sample::Index, flip in 1..=255u8, cut: bool) {
        let grid = Grid::new("s>a a>b b>x");
        let flight = Flight::new(&grid, 1, &[]);
        let feed = &grid.plan.plan.whole().sinks[0].feeds[0];
        let mut bytes = flight.variants[2][0].voucher(feed).to_vec();
        let at = at.index(bytes.len());
        if cut { bytes.truncate(at) } else { bytes[at] ^= flip }
        let mut trail = Trail::new(flight.terms);
        prop_assert_eq!(trail.admit(feed, &bytes.into()).err(), Some(Flaw::False));
        prop_assert_eq!(trail.take_proof(), None);
    }

    #[test]
    fn junk_messages_do_nothing_to_an_auditor_or_a_witness(junk in prop::collection::vec(0..6u8, 0..80)) {
        let grid = Grid::new("s>a a>x");
        let (me, junk) = (grid.identity("a"), Bytes::from(junk));
        let (mut desk, mut out) = (Desk::new(&grid, &[]), Outbox::new(Lane::Stream(StreamId(0))));
        for neighbour in me.mesh.neighbours(me.node) {
            Witness::new(&me).message(neighbour.link, &junk, &mut out);
            prop_assert!(desk.auditor.message(neighbour.link, &junk, &mut desk.out).is_none());
        }
    }
}
