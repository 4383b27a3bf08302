//! What all nodes of a deployment must agree on, and cannot settle link by link.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    fmt,
    net::SocketAddr,
};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, SeqAccess, Visitor},
};

use crate::{
    Founding, Hash, LinkId, NodeId, PublicKey, Signed, StreamId, Tagged, Topology, era::Turnover,
    handover::Handover, or_default_at_end,
};

/// The form of what crosses the whole mesh. Operators raise it once every node runs a release that knows it.
/// A node of an earlier release cannot read such a topology, so it never judges by the wrong rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "u8", try_from = "u8")]
pub enum Format {
    /// Statements hash packets with BLAKE2b. A topology that ends without a format has this one.
    #[default]
    One = 1,
    /// Statements hash packets with BLAKE3.
    Two = 2,
    /// Every node knows what releases after 0.3.0 say to each other, and the topology's newer keys.
    Three = 3,
    /// Every node knows what release 0.4.0 says to its peers, and the topology's keys of that release.
    Four = 4,
    /// Every node knows what release 0.5.0 says to its peers, and the topology's keys of that release.
    Five = 5,
    /// Every node knows what release 0.6.0 says to its peers, and the topology's keys of that release.
    Six = 6,
    /// Every node knows what release 0.7.0 says to its peers, and the topology's keys of that release.
    Seven = 7,
}

impl Format {
    /// What a new deployment gets.
    pub const NEWEST: Self = Self::Seven;
    /// The oldest that nodes run. Earlier ones are still read, for the proofs and headers that name them.
    pub const OLDEST_LIVE: Self = Self::Six;
}

/// What only format 5 can say. Its fields are tagged, so a new one needs only a default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Extensions {
    /// The streams that give `keep_s`, `keep_mb` or `expire_before`.
    pub keeping: BTreeMap<StreamId, crate::Keeping>,

    /// The streams whose present eras `log restart` ordered, each with that order.
    pub orders: BTreeMap<StreamId, Founding>,
    /// The monitors that give `history_mb`, each with that.
    pub histories: BTreeMap<NodeId, u32>,
    /// Each group's receivers in order, by its name in lower case.
    pub groups: BTreeMap<String, Vec<NodeId>>,
    /// For each stream, the last version in which one of its receivers joined or left a group.
    #[serde(skip_serializing_if = "is_default")]
    pub regrouped: BTreeMap<StreamId, u64>,
    /// The streams that have spare keepers, each with those.
    pub spares: BTreeMap<StreamId, Vec<NodeId>>,
    /// The latest sources that were removed or given new keys, oldest first.
    pub dismissed: Vec<crate::Dismissed>,
    /// For the key of each listed or dismissed source, the links that it had and no longer has, newest first.
    #[serde(skip_serializing_if = "is_default")]
    pub source_links: BTreeMap<PublicKey, Vec<crate::dismissal::SourceLink>>,
    /// The sources that have left a stream, each with that stream.
    pub left: BTreeSet<(NodeId, StreamId)>,
    /// From format 6: each address that a link's end was moved to, with the one that it had before.
    #[serde(skip_serializing_if = "is_default")]
    pub moved_from: BTreeMap<SocketAddr, SocketAddr>,
    /// The links that are `metered`.
    #[serde(skip_serializing_if = "is_default")]
    pub metered: BTreeSet<LinkId>,
    /// From format 7: the nodes that give `cores`, `nic_mbit` or `memory_mb`.
    #[serde(skip_serializing_if = "is_default")]
    pub resources: BTreeMap<NodeId, crate::Resources>,
    /// From format 7: the receivers that are `addressed_only`.
    #[serde(skip_serializing_if = "is_default")]
    pub addressed_only: BTreeMap<NodeId, crate::OwnRate>,
    /// Who replaces a writer that has failed.
    #[serde(skip_serializing_if = "is_default")]
    pub failover: Failover,
    /// The streams that are `sealed`, or have been.
    #[serde(skip_serializing_if = "is_default")]
    pub sealing: BTreeMap<StreamId, crate::Sealing>,
    /// The streams whose `within_ms` is not the default, each with that.
    #[serde(skip_serializing_if = "is_default")]
    pub within_ms: BTreeMap<StreamId, u32>,
    /// Who its nodes were in earlier versions.
    #[serde(skip_serializing_if = "is_default")]
    pub identities: crate::Identities,
    /// See [`Topology::era_offsets`](crate::Topology::era_offsets).
    #[serde(skip_serializing_if = "is_default")]
    pub era_offsets: BTreeSet<(StreamId, u16, u64)>,
    /// From format 7: see [`Topology::lossy_era`](crate::Topology::lossy_era).
    #[serde(skip_serializing_if = "is_default")]
    pub lossy_eras: BTreeMap<StreamId, u16>,
}

/// Who replaces a stream's writer when that has failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Failover {
    /// An operator, as under earlier formats.
    #[default]
    Manual,
    /// A standby, by itself.
    Auto,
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
    #[serde(default, skip_serializing_if = "is_default", deserialize_with = "or_default_at_end")]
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
    #[serde(default, skip_serializing_if = "is_default", deserialize_with = "or_default_at_end")]
    pub streams: StreamsPast,
}

/// The end of a [`Past`]. Only a last field can be left out, so each further one needs a level of its own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamsPast {
    /// The streams whose members have changed within their present eras.
    pub turnover: BTreeMap<StreamId, Turnover>,
    /// The streams that have declared a higher rate than they do now, each with the highest.
    #[serde(default, skip_serializing_if = "is_default", deserialize_with = "or_default_at_end")]
    pub rates: BTreeMap<StreamId, u32>,
}

fn is_default<T: Default + PartialEq>(fields: &T) -> bool {
    *fields == T::default()
}

/// A topology's fields up to its format, which are the same in every format.
#[derive(Serialize)]
struct Start<'a>(#[serde(serialize_with = "Topology::serialize")] &'a Topology);

#[derive(Deserialize)]
struct OwnedStart(#[serde(deserialize_with = "Topology::deserialize")] Topology);

/// A field that earlier formats end without.
#[derive(Deserialize)]
#[serde(bound = "T: Default + Deserialize<'de>")]
struct Last<T>(#[serde(deserialize_with = "or_default_at_end")] T);

/// What follows the number of format 5 or a later one.
#[derive(Serialize, Deserialize)]
struct Ending<'a> {
    additions: Cow<'a, Additions>,
    extensions: Cow<'a, Extensions>,
}

impl Serialize for Topology {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { format, additions, extensions, .. } = self;
        if *format >= Format::Five {
            let ending =
                Ending { additions: Cow::Borrowed(additions), extensions: Cow::Borrowed(extensions) };
            (Start(self), format, Tagged(ending)).serialize(to)
        } else if !is_default(additions) {
            (Start(self), format, additions).serialize(to)
        } else if *format > Format::One {
            (Start(self), format).serialize(to)
        } else {
            Start(self).serialize(to)
        }
    }
}

impl<'de> Deserialize<'de> for Topology {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(3, AnyFormat)
    }
}

struct AnyFormat;

impl<'de> Visitor<'de> for AnyFormat {
    type Value = Topology;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a topology")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Topology, A::Error> {
        let cut = || A::Error::custom("the topology is cut short");
        let OwnedStart(start) = parts.next_element()?.ok_or_else(cut)?;
        let Last(format) = parts.next_element()?.ok_or_else(cut)?;
        let (additions, extensions) = if format >= Format::Five {
            let Tagged(Ending { additions, extensions }) = parts.next_element()?.ok_or_else(cut)?;
            (additions.into_owned(), extensions.into_owned())
        } else {
            let Last(additions) = parts.next_element()?.ok_or_else(cut)?;
            (additions, Extensions::default())
        };
        Ok(Topology { format, additions, extensions, ..start })
    }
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
            6 => Ok(Self::Six),
            7 => Ok(Self::Seven),
            _ => Err(format!("format is {number}, and this release knows 1 to 7")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Sample, take_decoded};

    fn read(bytes: &[u8]) -> Option<Topology> {
        take_decoded(bytes).map(|(topology, _)| topology)
    }

    #[test]
    fn the_first_format_adds_no_byte_and_an_unknown_one_is_refused() {
        let new = Topology::clone(&Sample::new().stream("s", &["r"]).mesh());
        let [one, four] = [Format::One, Format::Four].map(|format| Topology {
            format,
            extensions: Extensions::default(),
            rival_keys: Default::default(),
            ..new.clone()
        });
        let bytes = postcard::to_stdvec(&one).unwrap();
        let ending_in = |end: &[u8]| read(&[&bytes, end].concat());
        assert_eq!([ending_in(&[]), ending_in(&[4]), ending_in(&[8])], [Some(one), Some(four), None]);
    }

    #[test]
    fn failover_is_automatic_in_a_new_deployment_and_in_an_upgraded_one_only_once_it_is_asked_for() {
        let version = |format, failover, previous: Option<&Topology>| {
            let draft = crate::Draft { format, failover, ..Sample::new().stream("s", &["r"]).draft };
            draft.compile(previous, Sample::key("operator").public())
        };
        let old = Topology {
            format: Format::Four,
            extensions: Extensions::default(),
            ..version(None, None, None).unwrap()
        };
        let upgraded = version(None, None, Some(&old)).unwrap();
        let asked = version(None, Some(Failover::Auto), Some(&upgraded)).unwrap();
        let all = [version(None, None, None).unwrap(), old, upgraded, asked];
        assert_eq!(all.map(|it| it.extensions.failover == Failover::Auto), [true, false, false, true]);
    }

    #[test]
    fn a_topology_that_is_cut_within_its_additions_is_refused() {
        let mut topology = Topology::clone(&Sample::new().stream("s", &["r"]).mesh());
        topology.extensions = Extensions::default();
        topology.additions.stores.insert(NodeId(1), 70_000);
        for format in [Format::Four, Format::Five] {
            topology.format = format;
            let bytes = postcard::to_stdvec(&topology).unwrap();
            assert_eq!([read(&bytes), read(&bytes[..bytes.len() - 1])], [Some(topology.clone()), None]);
        }
    }
}
