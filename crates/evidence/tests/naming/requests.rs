//! What a hostile auditor can make a relay do.

use std::ops::Range;

use proptest::{collection::vec, prelude::*};
use rankcast_evidence::{
    Witness,
    fetch::{Message, Route, Want},
};
use rankcast_topology::StreamId;
use rankcast_wire::{Lane, Outbox, decode, encode};

use crate::{flight::Flight, grid::Grid};

/// A seed, columns with their blinders, and checksums, as a request's terms for a sketch have them.
type SketchTerms = (u64, Vec<(u16, [u8; 4])>, [u8; 4]);

/// How many answers a relay gives when its receiver sends one request so many times at once.
fn answers(times: usize, slice: Range<u8>, used: Vec<u8>, sketch: &SketchTerms) -> usize {
    let grid = Grid::new("s>a a>x");
    let (flight, me) = (Flight::new(&grid, 1, &[]), grid.identity("a"));
    let (mut witness, mut out) = (Witness::new(&me), Outbox::new(Lane::Stream(StreamId(0))));
    witness.keep(flight.variants[1][0].sent.clone(), &mut out);
    let (link, statement) =
        (me.mesh.neighbours(grid.identity("x").node)[0].link, flight.variants[1][0].hash());
    let want = Want::Packets { statement, generation: 0, slice, used, sketch: decode(&encode(sketch)) };
    let ask = encode(&Message::Ask(Route { id: 1, links: vec![link], hop: 0 }, want));
    (0..times).for_each(|_| witness.message(link, &ask, &mut out));
    out.actions.len()
}

#[test]
fn a_link_gets_no_more_answers_for_their_being_short() {
    let count = answers(5000, 0..1, vec![0], &SketchTerms::default());
    assert!((1..=1000).contains(&count), "{count}");
}

proptest! {
    #[test]
    fn any_terms_get_one_answer_at_most(
        (start, len) in (0..60u8, 0..60u8),
        (bits, spacing) in (vec(any::<u8>(), 8), 1..9usize),
        sketch in (any::<u64>(), vec((prop_oneof![0..64u16, any::<u16>()], any::<[u8; 4]>()), 0..40), any::<[u8; 4]>()),
    ) {
        let used = (0..usize::from(len).div_ceil(8)).map(|at| if at % spacing == 0 { bits[at] } else { 0 });
        prop_assert!(answers(1, start..start + len, used.collect(), &sketch) <= 1);
    }
}
