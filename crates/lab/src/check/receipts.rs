//! Receipts against deliveries: none is early, and none stays away.

use std::collections::BTreeMap;

use super::{
    Judge, Rule,
    addressees::Membership,
    ledger::{Ledger, Offer, can_commit},
};
use crate::records::{Effect, Got, Micros, Published, SECOND};

/// Appeals get round any liar well within this time.
const HIDDEN: Micros = 8 * SECOND;

/// When each receiver first handed each request to a subscriber, and which were for it.
type Deliveries<'a> = BTreeMap<&'a str, (BTreeMap<u64, Micros>, Membership<'a>)>;

pub fn judge(judge: &mut Judge, index: usize, ledger: &Ledger) {
    let (records, scenario) = (judge.records, judge.scenario());
    let stream = &scenario.streams[index];
    if !stream.traffic.confirm {
        return;
    }
    let takers = scenario.nodes.iter().filter(|node| node.takes(stream));
    let deliveries = Deliveries::from_iter(takers.map(|node| {
        let lines = records.received.get(&node.name).into_iter().flatten().rev();
        let batches = lines.filter_map(|line| match line.what.got {
            Got::Batch { request, .. } if line.what.stream == index => Some((request, line.at)),
            _ => None,
        });
        (node.name.as_str(), (batches.collect(), Membership::new(judge, &node.name)))
    }));
    for line in records.published.get(&stream.name).into_iter().flatten() {
        let Published::Confirmed { request, lacking } = &line.what else { continue };
        for (&receiver, (delivered, membership)) in &deliveries {
            // Deliveries are in order, so a receipt that spans a gap is early too.
            if delivered.get(request).is_none_or(|&at| at > line.at + judge.slack)
                && ledger.offers.get(request).is_none_or(|offer| membership.includes(offer) == Some(true))
                && !lacking.iter().any(|name| name == receiver)
                && !was_unrecorded(judge, receiver, ledger.offers.get(request), line.at)
            {
                judge.fail(Rule::FalseReceipt, || {
                    format!("{receiver} was said to have request {request} of {} before it had", stream.name)
                });
            }
        }
    }
    judge_arrival(judge, index, ledger, &deliveries);
}

/// On real processes, a receiver may have had a batch while its recorder was cut off from it.
fn was_unrecorded(judge: &Judge, receiver: &str, offer: Option<&Offer>, confirmed: Micros) -> bool {
    let Some(offer) = offer.filter(|_| !judge.records.manifest.simulated) else { return false };
    judge.records.faults.iter().any(|fault| {
        fault.what.node() == Some(receiver)
            && !matches!(fault.what, Effect::Wire { .. })
            && (offer.due - judge.slack..confirmed + judge.slack).contains(&fault.at)
    })
}

/// A batch that all have, and that the log still holds, must be confirmed once the mesh is whole.
fn judge_arrival(judge: &mut Judge, index: usize, ledger: &Ledger, deliveries: &Deliveries) {
    let (stream, end) = (&judge.scenario().streams[index], judge.records.end);
    let is_connected = |receiver: &&str| {
        judge.timeline.connected[index].get(*receiver).is_some_and(|it| it.covers(end - HIDDEN, end))
    };
    if !(deliveries.keys().all(is_connected) && can_commit(judge, stream)) {
        return;
    }
    let held_from = ledger.restarts.iter().map(|at| at + HIDDEN).fold(end - judge.lives[index], Micros::max);
    for (request, offer) in
        ledger.offers.iter().filter(|(_, it)| it.confirmed.is_none() && it.due > held_from)
    {
        let is_old = |at: Option<&Micros>| at.is_some_and(|at| at + HIDDEN < end);
        if is_old(offer.acknowledged.as_ref())
            && deliveries
                .values()
                .all(|(delivered, it)| it.includes(offer) == Some(false) || is_old(delivered.get(request)))
        {
            judge.fail(Rule::Unconfirmed, || {
                format!("all had request {request} of {}, and it was never confirmed", stream.name)
            });
        }
    }
}
