//! The topology in force, and the older ones that a node back from a long absence needs.

use std::collections::BTreeMap;

use rankcast_topology::{Delta, Format, Hash, LinkId, Mesh, Rejected, Signed, Topology, all_operators};
use rankcast_wire::{Outbox, Topic, decode, encode};

use super::{message::Message, store};

pub const FILE_PREFIX: &str = "operators-";

/// The versions that changed the operators. Each vouches for the next, so they lead a node that
/// trusts only earlier operators up to the present.
#[derive(Default)]
pub struct Versions {
    handovers: BTreeMap<u64, Signed<Topology>>,
    /// The hashes of the topology before the one in force and of that one, and what changed between them.
    change: Option<([Hash; 2], Delta)>,
}

/// What an offered topology is to the one in force.
pub enum Offer {
    Newer(Mesh),
    Same,
    Refused(String),
    /// An operator signed it as a higher version, but not on top of this one.
    Fork(String),
}

impl Versions {
    pub fn offer(&mut self, current: &Mesh, signed: Signed<Topology>, out: &mut Outbox) -> Offer {
        if signed.hash() == current.hash() {
            return Offer::Same;
        }
        let fork = |version, cause: &str| {
            Offer::Fork(format!(
                "version {version} is refused, as it does not follow from version {}: {cause}",
                current.version
            ))
        };
        let by_former_operator = |next: &Topology| {
            let is_higher = next.deployment == current.deployment && next.version > current.version;
            all_operators(current).find(|&operator| is_higher && operator == next.signer)
        };
        match current.vouch(signed.clone()) {
            Err(Rejected::Signer) if let Ok(next) = signed.verify(by_former_operator) => {
                fork(next.version, "its signer is no longer an operator")
            }
            Err(cause) => Offer::Refused(format!("the topology is refused: {cause}")),
            Ok(next) if next.version <= current.version => Offer::Refused(format!(
                "version {} is refused, as version {} is in force; sign the change on top of that one",
                next.version, current.version
            )),
            Ok(next) if next.format < Format::OLDEST_LIVE => Offer::Refused(format!(
                "version {} is refused, as this release runs no format below 6; sign it with `format = 6`",
                next.version
            )),
            Ok(next) if let Err(cause) = next.descends_from(current) => fork(next.version, &cause),
            Ok(next) => {
                if next.operators != current.operators {
                    store::save(format!("{FILE_PREFIX}{}", next.version), encode(next.signed()), out);
                    self.handovers.insert(next.version, next.signed().clone());
                }
                let change = ([current.hash(), next.hash()], next.signed().delta_from(current.signed()));
                self.change = Some(change);
                Offer::Newer(next)
            }
        }
    }

    pub fn load(&mut self, bytes: &[u8]) -> Option<()> {
        let mesh = Mesh::trust(decode(bytes)?).ok()?;
        self.handovers.insert(mesh.version, mesh.signed().clone());
        Some(())
    }

    /// Brings a neighbour up from version `theirs`, whose hash is `base`.
    pub fn update(&self, current: &Mesh, (theirs, base): (u64, Hash), link: LinkId, out: &mut Outbox) {
        if let Some((_, delta)) = self.change.as_ref().filter(|(hashes, _)| *hashes == [base, current.hash()])
        {
            let (delta, signature) = (delta.clone(), current.signed().signature());
            return out.send(link, Topic::Gossip, &Message::TopologyChange { base, delta, signature });
        }
        let between =
            self.handovers.iter().filter(|&(&version, _)| theirs < version && version < current.version);
        for signed in between.map(|(_, signed)| signed).chain([current.signed()]) {
            out.send(link, Topic::Gossip, &Message::Topology(signed.clone()));
        }
    }
}
