//! A header's bytes. They are release 0.4.0's until a flight has a bundle, addressees, a seal or a version. Those go in a tail, which makes
//! that release refuse the whole header, and so never take a bundle for a batch.

use rankcast_topology::{Code, DeploymentId, Hash, KeyId, NodeId, StreamId, Tag, Tail};
use serde::{Deserialize, Serialize};

use super::{Addressees, BatchInfo, Content, Epoch, FlightHeader, GenerationInfo, OwnCounts, Seal, Seq};
use crate::{Lineage, Time, api::Fingerprint};

#[derive(Serialize, Deserialize)]
pub(super) struct Layout {
    start: (DeploymentId, StreamId, NodeId, Epoch, Hash, Code, Time, u64, Seq),
    entries: Vec<Entry>,
    #[serde(
        skip_serializing_if = "Option::is_none",
        deserialize_with = "rankcast_topology::or_default_at_end"
    )]
    lineage: Option<Lineage>,
    more: Tail<More>,
}

/// A bundle's has only its length and its hash.
#[derive(Serialize, Deserialize)]
struct Entry {
    publisher: String,
    request: u64,
    len: u32,
    hash: Hash,
    valid_for_ms: Option<u32>,
}

/// Each item of a list starts with its generation's place.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct More {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    bundles: Vec<(usize, u16, Hash)>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    to: Vec<(usize, Addressees)>,
    /// As tuples, which spares each the names of its fields.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    seals: Vec<(usize, KeyId, Fingerprint, Tag)>,
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    counts: Option<Box<OwnCounts>>,
}

impl From<FlightHeader> for Layout {
    fn from(header: FlightHeader) -> Self {
        let FlightHeader { deployment, stream, signer, epoch, plan, code, accepted, wall, first, .. } =
            header;
        let (mut entries, mut more) =
            (Vec::new(), More { version: header.version, counts: header.counts, ..More::default() });
        for (at, GenerationInfo { len, hash, content }) in header.generations.into_iter().enumerate() {
            let BatchInfo { publisher, request, valid_for_ms, to, seal } = match content {
                Content::Batch(info) => info,
                Content::Bundle { count, root } => {
                    more.bundles.push((at, count, root));
                    BatchInfo::default()
                }
            };
            more.to.extend((!to.is_everyone()).then_some((at, to)));
            more.seals.extend(seal.map(|Seal { key, fingerprint, tag }| (at, key, fingerprint, tag)));
            entries.push(Entry { publisher, request, len, hash, valid_for_ms });
        }
        let lineage = header.lineage.or((more != More::default()).then(Lineage::default));
        let start = (deployment, stream, signer, epoch, plan, code, accepted, wall, first);
        Self { start, entries, lineage, more: Tail(more) }
    }
}

fn lone_batch(generations: &mut [GenerationInfo], at: usize) -> Option<&mut BatchInfo> {
    if let Content::Batch(info) = &mut generations.get_mut(at)?.content { Some(info) } else { None }
}

impl TryFrom<Layout> for FlightHeader {
    type Error = &'static str;

    fn try_from(Layout { start, entries, lineage, more: Tail(more) }: Layout) -> Result<Self, Self::Error> {
        const MISPLACED: &str = "a header's tail does not fit its entries";
        let (deployment, stream, signer, epoch, plan, code, accepted, wall, first) = start;
        let generation = |Entry { publisher, request, len, hash, valid_for_ms }| {
            let content = Content::Batch(BatchInfo {
                publisher,
                request,
                valid_for_ms,
                to: Addressees::EVERYONE,
                seal: None,
            });
            GenerationInfo { len, hash, content }
        };
        let mut generations = Vec::from_iter(entries.into_iter().map(generation));
        for (at, count, root) in more.bundles {
            generations.get_mut(at).ok_or(MISPLACED)?.content = Content::Bundle { count, root };
        }
        for (at, to) in more.to {
            lone_batch(&mut generations, at).ok_or(MISPLACED)?.to = to;
        }
        for (at, key, fingerprint, tag) in more.seals {
            lone_batch(&mut generations, at).ok_or(MISPLACED)?.seal = Some(Seal { key, fingerprint, tag });
        }
        Ok(Self {
            deployment,
            stream,
            signer,
            epoch,
            plan,
            code,
            accepted,
            wall,
            first,
            generations,
            lineage,
            version: more.version,
            counts: more.counts,
        })
    }
}
