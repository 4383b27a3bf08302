//! Mixing a generation from one feed's packets before they are checked.

use rankcast_codec::Rank;
use rankcast_evidence::{Tentative, Terms};
use rankcast_topology::Hash;
use smallvec::SmallVec;

use crate::{
    format::{Draft, Packet},
    route::OwnStage,
};

/// Mixes the first of a generation's `packets` that reach rank n, if any do. `feed` is their place in the route.
pub fn premix(
    (terms, stage): (&Terms, &OwnStage),
    generation: u8,
    (feed, parent_root): (usize, Hash),
    packets: &[Packet],
) -> Option<(Draft, Tentative)> {
    let shape = terms.shape(generation)?;
    let packets = packets.iter().filter(|packet| packet.generation == generation);
    let mut packets = SmallVec::<[_; 64]>::from_iter(packets.map(|it| (it.index, &it.bytes[..])));
    if packets.len() < shape.n {
        return None;
    }
    packets.truncate(Rank::packets_to_fill(shape.n, packets.iter().map(|&(_, packet)| packet))?);
    packets.sort_unstable_by_key(|&(index, _)| index);

    let parent = ((feed - stage.feeds.start) as u16, parent_root);
    let (draft, tentative) = Draft::new((stage.width, shape.packet_len()), |out, stride| {
        Tentative::new(terms, (stage.id, generation), parent, &packets, (out, stride))
    });
    Some((draft, tentative?))
}
