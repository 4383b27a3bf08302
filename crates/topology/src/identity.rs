//! What tells nodes apart across versions. A counted id does not: each side of a fork, and a version that was abandoned,
//! may give it to another node, and a merge then changes it. See journal/badges.md.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Format, NodeId, PublicKey, Role, Topology, encode};

/// Ids from here on come from names, and lower ones are counted.
const FIRST_NAMED_ID: NodeId = NodeId(1 << 31);

/// More than a region's substations, in about 30 KB.
const MAX_LEFT_OUT: usize = 256;

/// Those of eight merges in a row. A batch from before them has long expired.
const MAX_SIDES: usize = 16;

/// What a batch calls a receiver, from format 6: the start of its first key. It stays through new keys, names and ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Badge(pub [u8; 8]);

impl Badge {
    fn of(bytes: [u8; 32]) -> Self {
        Self(std::array::from_fn(|at| bytes[at]))
    }
}

/// What a version remembers of who its nodes have been.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Identities {
    /// The receivers whose badges are not the starts of their present keys.
    badges: BTreeMap<NodeId, Badge>,
    /// Receivers, each with an id that has stood for it in one version, and not in another.
    doubtful: BTreeSet<(NodeId, NodeId)>,
    /// The ids that receivers have had and no longer do, each with its badge, unless a fork gave it two.
    former: BTreeMap<NodeId, Option<Badge>>,
    /// The named ids of nodes that have been deleted.
    retired: BTreeSet<NodeId>,
    /// The receivers that merges have left out, the latest first. One that comes back with its name and key is the same.
    left_out: Vec<Member>,
    /// The receivers that have been given another receiver's key, each with the last version that did so.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    replaced: BTreeMap<NodeId, u64>,
    /// Release 0.6.0 set this where it lowered the format to 5. It is only read, as a part of the hash of such a version.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_lowered: bool,
    /// From format 7, for each side of the latest merges: the badges that it gave to ids which the other side gave otherwise.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    sides: Vec<BTreeMap<NodeId, Badge>>,
    /// In the stand-in for a merge: the nodes of both sides.
    #[serde(skip)]
    merged: Vec<Member>,
}

/// A node, as one version knows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Member {
    id: NodeId,
    /// In lower case.
    name: String,
    key: PublicKey,
    role: Role,
    badge: Badge,
    /// Whether that version records badges. Otherwise a new key changes one, and only the name is left.
    is_badged: bool,
    doubtful: Vec<NodeId>,
    /// See [`Topology::replaced_in`].
    #[serde(skip)]
    replaced_in: u64,
}

impl Topology {
    /// A receiver's badge. Until format 6, it lasts only as long as the key.
    pub fn badge(&self, id: NodeId) -> Option<Badge> {
        let node = self.nodes.get(&id).filter(|node| node.role == Role::Receiver)?;
        Some(self.extensions.identities.badges.get(&id).copied().unwrap_or(Badge::of(node.key.0)))
    }

    /// Its receivers, by their badges.
    pub fn bearers(&self) -> BTreeMap<Badge, NodeId> {
        self.nodes.keys().filter_map(|&id| Some((self.badge(id)?, id))).collect()
    }

    /// The badge of the receiver that has an id, or that had it before it was removed or renamed.
    pub fn badge_once_of(&self, id: NodeId) -> Option<Badge> {
        self.badge(id).or_else(|| *self.extensions.identities.former.get(&id)?)
    }

    /// Each list of badges that some ids may have stood for, in this version or one that it was made from.
    pub fn readings_of(&self, ids: &[NodeId]) -> impl Iterator<Item = Vec<Badge>> {
        let sides = std::iter::once(None).chain(self.extensions.identities.sides.iter().map(Some));
        sides.filter_map(move |side| {
            let badge = |id: &NodeId| side.and_then(|side| side.get(id).copied()).or(self.badge_once_of(*id));
            ids.iter().map(badge).collect()
        })
    }

    /// How it and the sides of its own merges read the ids that an `other` version reads otherwise.
    fn sides_against(&self, other: &Self) -> Vec<BTreeMap<NodeId, Badge>> {
        let Identities { former, sides, .. } = &self.extensions.identities;
        let read =
            self.nodes.keys().chain(former.keys()).filter_map(|&id| Some((id, self.badge_once_of(id)?)));
        let own = BTreeMap::from_iter(read.filter(|&(id, badge)| other.badge_once_of(id) != Some(badge)));
        let earlier = sides.iter().map(|side| own.clone().into_iter().chain(side.clone()).collect());
        std::iter::once(own.clone()).chain(earlier).collect()
    }

    /// The last version in which another receiver's machine took this one's name, or 0. What either machine had
    /// confirmed by then says nothing of the other.
    pub fn replaced_in(&self, id: NodeId) -> u64 {
        self.extensions.identities.replaced.get(&id).copied().unwrap_or(0)
    }

    /// Receivers, each with an id that by itself does not show whether that receiver is meant.
    pub fn doubtful_ids(&self) -> impl Iterator<Item = (NodeId, NodeId)> + Clone {
        self.extensions.identities.doubtful.iter().copied()
    }

    /// Whether this version or an earlier one has had a node with this id.
    pub fn has_given_out(&self, id: NodeId) -> bool {
        id < self.unused.0 || self.nodes.contains_key(&id) || self.extensions.identities.retired.contains(&id)
    }

    /// The named ids that this version or an earlier one has given out.
    pub(crate) fn named_ids(&self) -> impl Iterator<Item = NodeId> {
        let Identities { retired, merged, .. } = &self.extensions.identities;
        let ids = self.nodes.keys().chain(retired).chain(merged.iter().map(|member| &member.id));
        ids.copied().filter(|&id| id >= FIRST_NAMED_ID)
    }

    /// The ids that a new source or keeper may get in the next version, the best first. Its log knows it by its id, so no
    /// merge may change that. It comes from the name, so the other side of a fork gives it to no other node.
    pub(crate) fn free_ids_for(&self, name: &str) -> impl Iterator<Item = NodeId> + use<'_> {
        let name = name.to_lowercase();
        let id = move |attempt: u32| {
            let hash = blake3::derive_key("rankcast node id 1", &encode(&(&name, attempt)));
            NodeId(u32::from_le_bytes(std::array::from_fn(|at| hash[at])) | FIRST_NAMED_ID.0)
        };
        let is_free =
            |id: &_| !self.nodes.contains_key(id) && !self.extensions.identities.retired.contains(id);
        (0..).map(id).filter(is_free)
    }

    /// Has the stand-in for a merge remember both `sides`.
    pub(crate) fn merge_identities(&mut self, sides: [&Self; 2]) {
        let own = &mut self.extensions.identities;
        own.merged = sides.into_iter().flat_map(Self::members).collect();
        let [ours, theirs] = [sides[0].sides_against(sides[1]), sides[1].sides_against(sides[0])];
        // By turns, so that the oldest of either come last.
        let nth = |at| ours.get(at).into_iter().chain(theirs.get(at));
        own.sides = (0..MAX_SIDES).flat_map(nth).take(MAX_SIDES).cloned().collect();
        let former = sides.into_iter().flat_map(|side| &side.extensions.identities.former);
        former.for_each(|(&id, &badge)| note_former(&mut own.former, id, badge));
        own.left_out.extend(Vec::from_iter(
            sides[1].extensions.identities.left_out.iter().filter(|it| !own.left_out.contains(it)).cloned(),
        ));
        own.retired.extend(sides.into_iter().flat_map(|side| &side.extensions.identities.retired));
    }

    /// Its receivers, each with an id whose meaning for that receiver is another in a `rival` version.
    fn ids_disputed_by(&self, rival: &Self) -> BTreeSet<(NodeId, NodeId)> {
        doubts(&self.receiving_members(), &rival.receiving_members())
    }

    /// Whether a `rival` version puts more ids in doubt.
    pub fn numbers_receivers_unlike(&self, rival: &Self) -> bool {
        !self.ids_disputed_by(rival).is_subset(&self.extensions.identities.doubtful)
    }

    /// Doubts the ids that a batch from beyond a fork may use otherwise.
    pub(crate) fn doubt_ids_of(&mut self, rival: &Self) {
        let disputed = self.ids_disputed_by(rival);
        self.extensions.identities.doubtful.extend(disputed);
    }

    fn members(&self) -> Vec<Member> {
        let Identities { doubtful, merged, .. } = &self.extensions.identities;
        let member = |(&id, node): (&NodeId, &crate::Node)| Member {
            id,
            name: node.name.to_lowercase(),
            key: node.key,
            role: node.role,
            badge: self.badge(id).unwrap_or(Badge::of(node.key.0)),
            is_badged: self.format >= Format::Six,
            replaced_in: self.replaced_in(id),
            doubtful: doubtful.range((id, NodeId(0))..=(id, NodeId(u32::MAX))).map(|pair| pair.1).collect(),
        };
        if merged.is_empty() { self.nodes.iter().map(member).collect() } else { merged.clone() }
    }

    fn receiving_members(&self) -> Vec<Member> {
        self.members().into_iter().filter(|member| member.role == Role::Receiver).collect()
    }
}

/// Fills in who `topology`'s nodes were in `previous`.
pub(crate) fn inherit(topology: &mut Topology, previous: &Topology) {
    let (mut before, mut now) = (previous.receiving_members(), topology.receiving_members());
    let Identities { left_out, merged, sides, .. } = &previous.extensions.identities;
    let keys = BTreeMap::from_iter(now.iter().map(|member| (member.name.clone(), member.key)));
    let candidates = before.iter().filter(|_| !merged.is_empty()).chain(left_out);
    let still_out =
        candidates.filter(|it| !keys.contains_key(&it.name)).take(MAX_LEFT_OUT).cloned().collect();
    before.extend(left_out.iter().filter(|it| keys.get(&it.name) == Some(&it.key)).cloned());
    let mut former = previous.extensions.identities.former.clone();
    for member in before.iter().filter(|it| it.is_badged && !topology.nodes.contains_key(&it.id)) {
        note_former(&mut former, member.id, Some(member.badge));
    }
    pass_badges(&before, &mut now, former.values().flatten().copied());
    let is_recorded = |member: &&Member| member.badge != Badge::of(member.key.0);
    topology.extensions.identities = Identities {
        is_lowered: false,
        badges: now.iter().filter(is_recorded).map(|member| (member.id, member.badge)).collect(),
        doubtful: doubts(&now, &before),
        retired: previous.named_ids().filter(|id| !topology.nodes.contains_key(id)).collect(),
        former,
        left_out: still_out,
        replaced: replacements(topology, &before, &now),
        sides: sides
            .iter()
            .filter(|side| topology.format >= Format::Seven && !side.is_empty())
            .cloned()
            .collect(),
        merged: Vec::new(),
    };
}

/// When each receiver last got a key that had been another's.
fn replacements(topology: &Topology, before: &[Member], now: &[Member]) -> BTreeMap<NodeId, u64> {
    let by_key = BTreeMap::from_iter(before.iter().rev().map(|member| (member.key, member)));
    let by_name = BTreeMap::from_iter(before.iter().rev().map(|member| (&member.name, member)));
    let version = |member: &Member| match (by_name.get(&member.name), by_key.get(&member.key)) {
        (Some(named), Some(keyed)) if named.key != member.key && keyed.name != member.name => {
            topology.version
        }
        (named, keyed) => named.into_iter().chain(keyed).map(|it| it.replaced_in).max().unwrap_or(0),
    };
    let versions = now.iter().map(|member| (member.id, version(member)));
    versions.filter(|&(_, version)| version > 0).collect()
}

fn note_former(former: &mut BTreeMap<NodeId, Option<Badge>>, id: NodeId, badge: Option<Badge>) {
    former.entry(id).or_insert(badge).take_if(|known| Some(*known) != badge);
}

/// Gives each receiver the badge that its name had `before`, or else its key, or else one that nobody has or has `had`.
fn pass_badges(before: &[Member], now: &mut [Member], had: impl Iterator<Item = Badge>) {
    let (mut taken, mut left) = (BTreeSet::new(), Vec::from_iter(now));
    for is_badged in [true, false] {
        // Each side of a fork may have a receiver of one name, and then the key decides.
        for (by_name, by_key) in [(true, true), (true, false), (false, true)] {
            let mark = |it: &Member| (by_name.then(|| it.name.clone()), by_key.then_some(it.key));
            // In a merge, the signer's own side comes first, and wins.
            let before = before.iter().rev().filter(|member| member.is_badged == is_badged);
            let badges = BTreeMap::from_iter(before.map(|member| (mark(member), member.badge)));
            left.retain_mut(|member| {
                let free = badges.get(&mark(member)).filter(|&&badge| taken.insert(badge));
                free.map(|&badge| member.badge = badge).is_none()
            });
        }
    }
    taken.extend(had);
    for member in left {
        // Its key may have been another receiver's first.
        while !taken.insert(member.badge) {
            member.badge = Badge::of(blake3::derive_key("rankcast badge 1", &member.badge.0));
        }
    }
}

/// Each of `own`, with the ids that mean it in only one of the two lists.
fn doubts(own: &[Member], others: &[Member]) -> BTreeSet<(NodeId, NodeId)> {
    let by_id = BTreeMap::from_iter(own.iter().map(|member| (member.id, member)));
    let by_badge = BTreeMap::from_iter(own.iter().map(|member| (member.badge, member)));
    let by_name = BTreeMap::from_iter(own.iter().map(|member| (&member.name, member)));
    let mut doubts = BTreeSet::new();
    for other in others {
        for own in
            [by_id.get(&other.id), by_badge.get(&other.badge), by_name.get(&other.name)].into_iter().flatten()
        {
            let is_same =
                own.badge == other.badge || (own.name == other.name && !(own.is_badged && other.is_badged));
            doubts.extend((is_same != (own.id == other.id)).then_some((own.id, other.id)));
            doubts.extend(other.doubtful.iter().filter(|_| is_same).map(|&id| (own.id, id)));
        }
    }
    doubts
}
