//! What a node has measured, as it tells its monitors. Unasked, it tells only of what is wrong, so a sound mesh sends none of this.

use std::collections::BTreeMap;

use rankcast_receipts::ConsumerLag;
use rankcast_topology::{LinkId, Mesh, NodeId, Role, StreamId};
use rankcast_wire::{LinkFault, decode};
use serde::{Deserialize, Serialize};

use super::board::Direction;
use crate::stream::timing::{Route, Sample};

/// So many fit in a node's word beside its events.
pub const MOST_LINKS: usize = 256;
pub const MOST_CONSUMERS: usize = 32;
pub const MOST_HOPS: usize = 512;
const MOST_NAME_BYTES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Readings {
    /// If it is short of processor time: the thousandths of the time for which its work waits.
    pub stalled: Option<u16>,
    /// Its links that are faulty, or that a monitor has asked about.
    pub links: BTreeMap<LinkId, LinkReading>,
    /// A receiver's slow consumers, and the others too if it has been asked.
    pub consumers: Vec<(StreamId, ConsumerLag)>,
    /// From a receiver that has been asked: each stream's route, and its latest batches.
    pub streams: Option<BTreeMap<StreamId, (Route, Sample)>>,
}

/// One end's figures of a link. Rates are in bytes a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkReading {
    pub round_trip_us: u64,
    pub is_slow: bool,
    /// Of the datagrams that are sent to this end.
    pub loss_permille: u16,
    pub is_lossy: bool,
    pub sending: u64,
    /// What the line carries each way, if it is narrow.
    pub inward_rate: Option<u64>,
    pub outward_rate: Option<u64>,
}

impl LinkReading {
    /// Its faults, each with whether it is on the way out.
    pub fn faults(self) -> impl Iterator<Item = (LinkFault, bool)> {
        [
            (self.is_slow, (LinkFault::Slow, false)),
            (self.is_lossy, (LinkFault::Lossy, false)),
            (self.inward_rate.is_some(), (LinkFault::Narrow, false)),
            (self.outward_rate.is_some(), (LinkFault::Narrow, true)),
        ]
        .into_iter()
        .filter_map(|(found, fault)| found.then_some(fault))
    }
}

impl Readings {
    /// Keeps only what a node can know: a liar can speak ill of nothing but itself, its links and its consumers.
    pub fn read(bytes: &[u8], mesh: &Mesh, node: NodeId) -> Self {
        let mut readings: Self = decode(bytes).unwrap_or_default();
        let is_receiver = mesh.nodes.get(&node).is_some_and(|node| node.role == Role::Receiver);
        let takes = |stream| is_receiver && mesh.streams.contains_key(&stream) && mesh.carries(node, stream);
        let is_plain = |name: &String| {
            name.len() <= MOST_NAME_BYTES && !name.contains(|it: char| it.is_control() || "\"\\".contains(it))
        };
        readings.links.retain(|&link, _| mesh.neighbour(node, link).is_some());
        readings.consumers.retain(|(stream, consumer)| takes(*stream) && consumer.name.iter().all(is_plain));
        readings.consumers.truncate(MOST_CONSUMERS);
        if let Some(streams) = &mut readings.streams {
            streams.retain(|&stream, _| takes(stream));
            for (stream, (route, _)) in streams {
                route.source.take_if(|source| !mesh.streams[stream].sources.contains(source));
                route.hops.retain(|hop| mesh.neighbour(hop.to, hop.link).is_some());
                route.hops.truncate(MOST_HOPS);
            }
        }
        readings
    }

    /// The faults of the links of the `node` whose readings these are.
    pub fn faults<'a>(
        &'a self,
        mesh: &'a Mesh,
        node: NodeId,
    ) -> impl Iterator<Item = (Direction, LinkFault)> + 'a {
        self.links.iter().flat_map(move |(&link, reading)| {
            reading.faults().filter_map(move |(fault, is_outward)| {
                let far = mesh.neighbour(node, link)?.node;
                Some(((link, if is_outward { far } else { node }), fault))
            })
        })
    }
}
