//! The versions that are in force beyond a fork. They spread through this side too, and are never adopted.

use std::collections::BTreeMap;

use rankcast_topology::{Format, Hash, LinkId, Mesh, Signed, Topology};
use rankcast_wire::{Outbox, REMIND, Time, Topic};

use super::message::Message;

/// More sides than a split has. Only operators can make one.
const MAX_RIVALS: usize = 8;

#[derive(Default)]
pub struct Rivals {
    /// Those that matter to this side, from the lowest version up. None has replaced another.
    pub held: Vec<Mesh>,
    /// When a link's far end was last shown a version, or showed it.
    shown: BTreeMap<(LinkId, Hash), Time>,
}

impl Rivals {
    /// Takes a version that a neighbour has shown. Returns whether it is news.
    pub fn offer(&mut self, current: &Mesh, link: LinkId, signed: Signed<Topology>, now: Time) -> bool {
        let hash = signed.hash();
        let holds = |rivals: &Self| rivals.held.iter().any(|held| held.hash() == hash);
        let was_held = holds(self);
        if !was_held {
            self.add(current, signed);
        }
        self.shown.extend(holds(self).then_some(((link, hash), now)));
        holds(self) && !was_held
    }

    fn add(&mut self, current: &Mesh, signed: Signed<Topology>) {
        let Some(rival) = current.vouch(signed).ok().filter(|it| it.format >= Format::OLDEST_LIVE) else {
            return;
        };
        let matters = !current.keys_of_rivals(std::slice::from_ref(&rival)).is_empty()
            || current.numbers_receivers_unlike(&rival)
            || !current.expired_by(&rival).is_empty()
            || current.lacks_stream_keys_of(&rival)
            || self.held.iter().any(|held| !rival.is_rival(held))
            || current
                .streams
                .values()
                .flat_map(|it| &it.sources)
                .any(|&it| current.is_overruled(it, &rival));
        if matters && current.is_rival(&rival) && self.held.iter().all(|held| held.is_rival(&rival)) {
            self.held.retain(|held| rival.is_rival(held));
            self.held.push(rival);
            self.held.sort_by_key(|held| (held.version, held.hash()));
            self.held.drain(..self.held.len().saturating_sub(MAX_RIVALS));
        }
    }

    /// Drops those that a new version has merged, or whose signers it no longer trusts.
    pub fn set_mesh(&mut self, current: &Mesh) {
        std::mem::take(&mut self.held).iter().for_each(|held| self.add(current, held.signed().clone()));
    }

    /// The far end may have restarted.
    pub fn link_up(&mut self, link: LinkId) {
        self.shown.retain(|&(other, _), _| other != link);
    }

    /// Shows a neighbour those that it may lack. One beyond a fork is shown this side's `own` version too.
    pub fn show(&mut self, own: Option<&Mesh>, link: LinkId, out: &mut Outbox) {
        let now = out.now;
        self.shown.retain(|_, at| now.since(*at) < REMIND);
        for mesh in self.held.iter().chain(own) {
            self.shown.entry((link, mesh.hash())).or_insert_with(|| {
                out.send(link, Topic::Gossip, &Message::Rival(mesh.signed().clone()));
                now
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;

    use super::*;

    #[test]
    fn a_rival_is_held_if_it_only_gives_a_receivers_id_to_another() {
        let common = Sample::new().stream("s", &["r"]);
        let [own, rival] = ["x", "y"].map(|name| common.clone().receiver(name, &["r"]).after(&common.mesh()));
        assert!(Rivals::default().offer(&own, LinkId(0), rival.signed().clone(), Time(0)));
    }
}
