//! What all nodes of a deployment must agree on, and cannot settle link by link.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Deserializer, Serialize};

use crate::{Hash, LinkId, NodeId, PublicKey, Signed, StreamId, era::Turnover, handover::Handover};

/// The form of what crosses the whole mesh. Operators raise it once every node runs a release that knows it.
/// A node of an earlier release cannot read such a topology, so it never judges by the wrong rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "u8", try_from = "u8")]
pub enum Format {
    /// Statements hash packets with BLAKE2b.
    One = 1,
    /// Statements hash packets with BLAKE3.
    Two = 2,
    /// Every node knows what releases after 0.3.0 say to each other, and the topology's newer keys.
    Three = 3,
    /// Every node knows what release 0.4.0 says to its peers, and the topology's keys of that release.
    Four = 4,
    /// Every node knows what release 0.5.0 says to its peers, and the topology's keys of that release.
    Five = 5,
}

impl Format {
    /// What a new deployment gets.
    pub const NEWEST: Self = Self::Five;

    pub(crate) fn is_first(&self) -> bool {
        *self == Self::One
    }

    /// Reads the last field of a topology, which the first format lacks. An unknown number is an error.
    pub(crate) fn at_end<'de, D: Deserializer<'de>>(rest: D) -> Result<Self, D::Error> {
        u8::deserialize(rest)
            .map_or(Ok(Self::One), |number| number.try_into().map_err(serde::de::Error::custom))
    }
}

/// The fields that format 3 adds. They end a signed topology, and take no byte while all have their defaults,
/// as they do under earlier formats.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Additions {
    /// The links that lose datagrams in runs, each with a run's mean length.
    pub bursts: BTreeMap<LinkId, u8>,
    /// The streams that began in an era other than 0, each with that era.
    pub first_eras: BTreeMap<StreamId, u16>,
    /// The first era that no deleted stream has reached.
    pub fresh_era: u64,
    /// Each change of the operators, oldest first.
    pub handovers: Vec<Signed<Handover>>,
    /// The nodes whose stores are not of the default size, each with its megabytes.
    pub stores: BTreeMap<NodeId, u32>,
    /// What only format 4 can say.
    #[serde(skip_serializing_if = "is_default", deserialize_with = "default_at_end")]
    pub past: Past,
}

/// What a version of format 4 remembers of those before it. Under earlier formats it is empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Past {
    /// Every key that this version or an earlier one has revoked.
    pub revoked: BTreeSet<PublicKey>,
    /// The keys that were operators' and no longer are, except the revoked ones.
    pub former_operators: BTreeSet<PublicKey>,
    /// The latest versions that it was made from, each with a hash of its contents.
    pub ancestors: BTreeSet<(u64, Hash)>,
    /// How its streams have changed.
    #[serde(skip_serializing_if = "is_default", deserialize_with = "default_at_end")]
    pub streams: StreamsPast,
}

/// The end of a [`Past`]. Only a last field can be left out, so each further one needs a level of its own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamsPast {
    /// The streams whose members have changed within their present eras.
    pub turnover: BTreeMap<StreamId, Turnover>,
    /// The streams that have declared a higher rate than they do now, each with the highest.
    #[serde(skip_serializing_if = "is_default", deserialize_with = "default_at_end")]
    pub rates: BTreeMap<StreamId, u32>,
}

pub(crate) fn is_default<T: Default + PartialEq>(fields: &T) -> bool {
    *fields == T::default()
}

/// Reads fields that end a topology, and are left out while they have their defaults.
pub(crate) fn default_at_end<'de, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

impl From<Format> for u8 {
    fn from(format: Format) -> Self {
        format as u8
    }
}

impl TryFrom<u8> for Format {
    type Error = String;

    fn try_from(number: u8) -> Result<Self, String> {
        match number {
            1 => Ok(Self::One),
            2 => Ok(Self::Two),
            3 => Ok(Self::Three),
            4 => Ok(Self::Four),
            5 => Ok(Self::Five),
            _ => Err(format!("format is {number}, and this release knows 1 to 5")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Sample, Topology};

    #[test]
    fn the_first_format_adds_no_byte_and_an_unknown_one_is_refused() {
        let new = Topology::clone(&Sample::new().stream("s", &["r"]).mesh());
        let old = Topology { format: Format::One, ..new.clone() };
        let bytes = postcard::to_stdvec(&old).unwrap();
        let read = |end: &[u8]| postcard::from_bytes::<Topology>(&[&bytes, end].concat()).ok();
        assert_eq!([read(&[]), read(&[5]), read(&[6])], [Some(old), Some(new), None]);
    }
}
