//! Flights that were committed under a key that has since been revoked. Nobody takes its signature any more, so the
//! writer puts its own in that place, for a keeper that holds such a flight.
//!
//! A thief can sign any header with the old key, and only a keeper's word shows that the log holds it. So that a keeper
//! and a thief together cannot make new commands, the writer signs only numbers from before its own epoch.

use rankcast_topology::{NodeId, PublicKey, Signed, Verified};
use rankcast_wire::{FlightHeader, Outbox};

use super::Writer;
use crate::message::{MAX_ENDORSED, Message};

impl Writer {
    /// Answers a keeper with the same headers under this source's key, up to the first that it may not sign.
    pub(super) fn endorse(
        &self,
        keeper: NodeId,
        ticket: u64,
        headers: Vec<Signed<FlightHeader>>,
        out: &mut Outbox,
    ) {
        let mut last_key = None;
        let endorse = |signed| {
            let header = self.check_old(signed, last_key)?;
            last_key = Some(header.signed_by());
            let header = FlightHeader { signer: self.group.me, ..FlightHeader::clone(&header) };
            Some(Verified::sign(header, &self.key).signed().clone())
        };
        let headers = headers.into_iter().take(MAX_ENDORSED).map_while(endorse).collect();
        self.group.send(keeper, &Message::Endorsed { ticket, headers }, out);
    }

    /// Accepts an earlier epoch's header under a revoked key, which is most likely the `last_key` again.
    fn check_old(
        &self,
        signed: Signed<FlightHeader>,
        last_key: Option<PublicKey>,
    ) -> Option<Verified<FlightHeader>> {
        let (mesh, pipeline) = (&self.group.mesh, &self.lead()?.pipeline);
        let claimed = signed.peek().ok()?;
        let end = claimed.first.checked_add(claimed.batches.len() as u64)?;
        let is_earlier = (claimed.deployment, claimed.stream) == (mesh.deployment, self.group.id)
            && claimed.epoch < self.epoch()?
            && (mesh.expire_before(self.group.id).saturating_add(1)..=pipeline.first).contains(&end);
        let likely = last_key.into_iter().chain(mesh.revoked_signers(self.group.id).map(|(_, key)| key));
        let mut keys = likely.chain(mesh.additions.past.revoked.iter().copied()).filter(|_| is_earlier);
        keys.find_map(|key| signed.clone().verify(|_| Some(key)).ok())
    }

    /// Why it takes no batch, if operators have expired numbers that the log has yet to reach.
    pub(super) fn expired_ahead(&self) -> Option<String> {
        let (before, next) =
            (self.group.mesh.expire_before(self.group.id), self.lead()?.register.ledger.next);
        (before > next).then(|| {
            format!(
                "the stream's `expire_before` is {before}, so its next batch, {next}, would expire at once. Lower that \
                 in the topology"
            )
        })
    }
}
