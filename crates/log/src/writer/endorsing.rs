//! Flights that were committed under a key that has since been revoked. Nobody takes its signature any more, so the
//! writer puts its own in that place, for a keeper that holds such a flight.
//!
//! A thief can sign any header with the old key, and only a keeper's word shows that the log holds it. So that a keeper
//! and a thief together cannot make new commands, the writer signs only numbers from before its own epoch.

use rankcast_topology::{NodeId, PublicKey, Signed, StreamId, Topology, Verified};
use rankcast_wire::{Epoch, FlightHeader, Outbox, Seq};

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
        let own = self.epoch().zip(self.lead()).map(|(epoch, lead)| (epoch, lead.pipeline.first));
        let mut last_key = None;
        let endorse = |signed| {
            let header = check_old(signed, own?, last_key, &self.group.mesh, self.group.id)?;
            last_key = Some(header.signed_by());
            let header = FlightHeader { signer: self.group.me, ..FlightHeader::clone(&header) };
            Some(Verified::sign(header, &self.key).signed().clone())
        };
        let headers = headers.into_iter().take(MAX_ENDORSED).map_while(endorse).collect();
        self.group.send(keeper, &Message::Endorsed { ticket, headers }, out);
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

/// Accepts a header from before the writer's epoch and its first number, under a revoked key. That is most likely the
/// `last_key` again.
fn check_old(
    signed: Signed<FlightHeader>,
    (epoch, first): (Epoch, Seq),
    last_key: Option<PublicKey>,
    topology: &Topology,
    stream: StreamId,
) -> Option<Verified<FlightHeader>> {
    let claimed = signed.peek().ok()?;
    let end = claimed.seqs().end;
    let is_earlier = (claimed.deployment, claimed.stream) == (topology.deployment, stream)
        && claimed.epoch < epoch
        && end <= first
        && end > topology.expire_before(stream);
    let likely = last_key.into_iter().chain(topology.revoked_signers(stream).map(|(_, key)| key));
    let mut keys = likely.chain(topology.additions.past.revoked.iter().copied()).filter(|_| is_earlier);
    keys.find_map(|key| signed.clone().verify(|_| Some(key)).ok())
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;
    use rankcast_wire::{Content, GenerationInfo, Time};

    use super::*;

    #[test]
    fn only_an_earlier_unexpired_header_under_a_revoked_key_is_signed_anew() {
        let mut sample = Sample::new().stream("s", &["r"]).stream("t", &["r"]);
        sample.draft.revoked.push(Sample::key("stolen").public().to_string());
        sample.draft.streams[0].expire_before = Some(3);
        let mesh = sample.mesh();
        let is_signed = |key, stream, epoch, first| {
            let (content, hash) = (Content::Batch(Default::default()), Default::default());
            let header = FlightHeader {
                deployment: mesh.deployment,
                stream: StreamId(stream),
                signer: NodeId(0),
                epoch,
                plan: Default::default(),
                code: mesh.code,
                accepted: Time(0),
                wall: 0,
                first,
                generations: vec![GenerationInfo { len: 1, hash, content }],
                lineage: None,
                version: None,
                counts: None,
            };
            let signed = Verified::sign(header, &Sample::key(key)).signed().clone();
            check_old(signed, (5, 10), None, &mesh, StreamId(0)).is_some()
        };
        assert!(is_signed("stolen", 0, 4, 3) && is_signed("stolen", 0, 4, 9));
        for (key, stream, epoch, first) in [
            ("made up", 0, 4, 9),
            ("stolen", 1, 4, 9),
            ("stolen", 0, 5, 9),
            ("stolen", 0, 4, 10),
            ("stolen", 0, 4, 2),
        ] {
            assert!(!is_signed(key, stream, epoch, first), "{key}, {stream}, {epoch}, {first}");
        }
    }
}
