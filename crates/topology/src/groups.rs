//! The names by which clients pick receivers: a receiver's own, a group's, and `all`.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use crate::{NodeId, Role, StreamId, Topology, draft, validate};

/// Stands for every receiver that takes a stream.
const ALL: &str = "all";
/// Keeps the groups of the largest mesh to a few megabytes.
const MAX_GROUPS_OF_A_NODE: usize = 32;

/// A node's groups, in lower case.
pub(crate) fn compile(
    node: &draft::Node,
    is_node: impl Fn(&str) -> bool,
) -> Result<BTreeSet<String>, String> {
    if !node.groups.is_empty() && node.role != Role::Receiver {
        return Err("only a receiver has `groups`".into());
    } else if node.groups.len() > MAX_GROUPS_OF_A_NODE {
        return Err(format!("a receiver may be in {MAX_GROUPS_OF_A_NODE} groups at most"));
    }
    let group = |name: &String| match validate::name(name).map(|()| name.to_lowercase())? {
        key if key == ALL => Err("`all` stands for every receiver, so no group may have that name".into()),
        key if is_node(&key) => Err(format!("group {name} has the name of a node")),
        key => Ok(key),
    };
    node.groups.iter().map(group).collect()
}

/// Fills in when each stream's groups last changed. A new group, or a receiver that goes, misdirects nothing.
pub(crate) fn inherit(topology: &mut Topology, previous: &Topology) {
    // A receiver that is renamed gets a new id, and keeps its badge.
    let bearers = topology.bearers();
    let present = |id| {
        if topology.nodes.contains_key(&id) { Some(id) } else { bearers.get(&previous.badge(id)?).copied() }
    };
    let since = |&stream| {
        let takers = BTreeSet::from_iter(
            previous.receivers(stream).filter_map(present).filter(|&id| topology.carries(id, stream)),
        );
        let has_changed = previous.extensions.groups.iter().any(|(group, before)| {
            let now = topology.extensions.groups.get(group).into_iter().flatten().copied();
            let before = BTreeSet::from_iter(before.iter().copied().filter_map(present));
            !before
                .into_iter()
                .filter(|id| takers.contains(id))
                .eq(now.filter(|&id| topology.carries(id, stream)))
        });
        Some((stream, if has_changed { topology.version } else { previous.grouped_since(stream) }))
            .filter(|&(_, version)| version > 0)
    };
    topology.extensions.regrouped = topology.streams.keys().filter_map(since).collect();
}

/// What each name stands for in one stream.
#[derive(Debug)]
pub struct Directory {
    stream: String,
    /// By name in lower case. A name that stands for no receiver of the stream has an empty list.
    receivers: HashMap<String, Arc<[NodeId]>>,
}

impl Directory {
    /// Indexes a topology's names.
    pub fn new(topology: &Topology, stream: StreamId) -> Self {
        let takers = BTreeSet::from_iter(topology.receivers(stream));
        let taking = |ids: &[NodeId]| ids.iter().copied().filter(|id| takers.contains(id)).collect();
        let nodes = topology.nodes.iter().map(|(&id, node)| (node.name.to_lowercase(), taking(&[id])));
        let groups = topology.extensions.groups.iter().map(|(name, ids)| (name.clone(), taking(ids)));
        let all = (ALL.to_owned(), takers.iter().copied().collect());
        Self { stream: topology.stream_name(stream), receivers: nodes.chain(groups).chain([all]).collect() }
    }

    /// Whether a name stands for every receiver.
    pub fn is_all(name: &str) -> bool {
        name.trim().eq_ignore_ascii_case(ALL)
    }

    /// The receivers that some names stand for, in order. Each name must stand for at least one.
    pub fn resolve(&self, names: &[String]) -> Result<Arc<[NodeId]>, String> {
        let find = |name: &String| match self.receivers.get(&name.trim().to_lowercase()) {
            None => {
                Err(format!("no receiver or group is named {:?}", &name[..name.floor_char_boundary(140)]))
            }
            Some(ids) if ids.is_empty() => {
                Err(format!("{} stands for no receiver that takes stream {}", name.trim(), self.stream))
            }
            Some(ids) => Ok(ids),
        };
        if let [name] = names {
            return find(name).cloned();
        }
        // By address, so that a name which is repeated costs nothing more.
        let lists = names.iter().map(|name| find(name).map(|ids| (ids.as_ptr(), ids)));
        let lists = lists.collect::<Result<BTreeMap<_, _>, _>>()?;
        let ids = BTreeSet::from_iter(lists.values().flat_map(|ids| ids.iter().copied()));
        if ids.is_empty() {
            Err("name `all`, or some receivers and groups".into())
        } else {
            Ok(ids.into_iter().collect())
        }
    }
}

impl Topology {
    /// The receivers that take a stream, in order.
    pub fn receivers(&self, stream: StreamId) -> impl Iterator<Item = NodeId> {
        self.nodes.keys().copied().filter(move |&id| self.receiver_key(stream, id).is_some())
    }

    /// `node`'s key, if it is a receiver that takes the stream.
    pub fn receiver_key(&self, stream: StreamId, node: NodeId) -> Option<crate::PublicKey> {
        let receiver = self.nodes.get(&node).filter(|it| it.role == Role::Receiver)?;
        self.carries(node, stream).then_some(receiver.key)
    }

    /// The version that a source needs, to address a stream's groups as this one does. It is 0 if they never changed.
    pub fn grouped_since(&self, stream: StreamId) -> u64 {
        self.extensions.regrouped.get(&stream).copied().unwrap_or(0)
    }

    /// Has the stand-in for a merge count as a change of groups, if the `other` side's differ. A log may be on that side.
    pub(crate) fn merge_groups(&mut self, other: &Self) {
        if self.extensions.groups != other.extensions.groups {
            self.extensions.regrouped = self.streams.keys().map(|&id| (id, self.version + 1)).collect();
        }
    }

    /// The groups that a node is in.
    pub fn groups_of(&self, node: NodeId) -> impl Iterator<Item = &str> {
        let groups = self.extensions.groups.iter();
        groups.filter(move |(_, members)| members.binary_search(&node).is_ok()).map(|(name, _)| name.as_str())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Sample;

    fn sample(groups: [&[&str]; 3]) -> Sample {
        let mut sample = Sample::new().stream("s", &["r"]).stream("t", &["r"]);
        for (name, groups) in ["x", "y", "z"].into_iter().zip(groups) {
            sample = sample.receiver(name, &["r"]);
            sample.draft.nodes.last_mut().unwrap().groups = groups.iter().map(|&it| it.into()).collect();
        }
        sample.draft.nodes.last_mut().unwrap().takes = Some(vec!["t".into()]);
        sample
    }

    #[test]
    fn a_name_stands_for_the_receivers_that_take_the_stream_and_never_for_none() {
        let mesh = sample([&["Nord"], &[], &["nord", "ost"]]).mesh();
        let directory = Directory::new(&mesh, mesh.stream_named("s").unwrap());
        let resolve = |names: &[&str]| {
            let ids = directory.resolve(&Vec::from_iter(names.iter().map(|&it| it.into())))?;
            Ok::<_, String>(String::from_iter(ids.iter().map(|&id| mesh.node_name(id))))
        };
        assert_eq!(resolve(&["ALL"]).unwrap(), "xy");
        assert_eq!(resolve(&["nord"]).unwrap(), "x");
        assert_eq!(resolve(&[" Y", "nord", "x"]).unwrap(), "xy");
        for names in [&[][..], &[""], &["z"], &["ost"], &["r"], &["x", "nobody"]] {
            assert!(resolve(names).is_err(), "{names:?}");
        }
    }

    #[test]
    fn a_streams_groups_change_when_one_of_its_receivers_joins_or_leaves_on_either_side_of_a_merge() {
        let since = |mesh: &Topology| [0, 1].map(|id| mesh.grouped_since(StreamId(id)));
        let (usual, joined) = (sample([&["a"], &[], &[]]), sample([&["a"], &[], &["a"]]));
        let first = usual.mesh();
        assert_eq!(since(&sample([&["a"], &["new"], &[]]).after(&first)), [0, 0]);
        let mut renamed = sample([&[], &[], &[]]);
        renamed.draft.nodes.iter_mut().find(|node| node.name == "x").unwrap().name = "new".into();
        renamed
            .draft
            .links
            .iter_mut()
            .flat_map(|link| &mut link.ends)
            .filter(|end| *end == "x")
            .for_each(|end| *end = "new".into());
        assert_eq!(since(&renamed.after(&first)), [2, 2]);
        let other = joined.after(&joined.after(&first));
        assert_eq!(since(&other), [0, 2]);
        let merged =
            usual.draft.sign(Some(&usual.after(&first).merged_with(&other)), &Sample::key("operator"));
        assert_eq!(since(&merged.unwrap())[1], 4);
    }

    #[test]
    fn a_new_receiver_changes_the_groups_that_it_joins() {
        let mut grown = sample([&["a"], &[], &[]]).receiver("new", &["r"]);
        grown.draft.nodes.last_mut().unwrap().groups = vec!["a".into()];
        assert_eq!(grown.after(&sample([&["a"], &[], &[]]).mesh()).grouped_since(StreamId(0)), 2);
    }

    #[test]
    fn a_group_whose_name_is_taken_or_is_no_name_is_refused() {
        for name in ["All", "Y", "a,b", ""] {
            let refusal = sample([&[name], &[], &[]]).draft.sign(None, &Sample::key("operator")).unwrap_err();
            assert!(refusal.cause.starts_with("node x: "), "{refusal}");
        }
    }
}
