//! The flood of heartbeats. A node keeps each signer's latest, and passes on only what is later still,
//! so neither rings nor replays make traffic.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range, time::Duration};

use rankcast_topology::{LinkId, METERED_PERIOD, NodeId, Rejected, Role, Signed, Verified};
use rankcast_wire::{BEAT, Carriage, Outbox, QUICK_BEAT, Seq, Time, Topic, encode, era_of};

use super::{
    HEARTBEAT,
    audience::{Audience, carriage_to},
    overtaken::Overtaken,
};
use crate::{Head, forgeries::Forgeries, message::HeadMessage, routes::Routes};

/// In a stream of fewer batches a second, heartbeats would wake receivers about as often as flights do.
const SPARSE_RATE: u64 = 20;
/// A signer that runs has beaten again by then, even if its heartbeat waited for a [`BEAT`].
const OVERDUE: Duration = HEARTBEAT.saturating_mul(2);
/// The rate that was seen fades by one part in this many at each look.
const SURGE_LOOKS: u64 = 16;

/// Each signer's latest heartbeat.
#[derive(Default)]
pub(super) struct Board {
    latest: BTreeMap<NodeId, Verified<Head>>,
    /// When each of those came from a neighbour.
    came: BTreeMap<NodeId, Time>,
    /// The writer's heartbeat that reached furthest. If a later one has replaced it, the log has gone back in time.
    /// It outlives its signer's key, since a source that is set up anew has another.
    furthest: Option<Verified<Head>>,
    /// What that was when its key was revoked, until the log reaches as far under another. It is kept apart, as a
    /// thief's would displace all others.
    revoked: Option<Verified<Head>>,
    /// The furthest that any node has recalled from its disk. It says nothing of where the log is now.
    recalled: Option<Verified<Head>>,
    /// The same under a revoked key.
    recalled_revoked: Option<Verified<Head>>,
    overtaken: Overtaken,
    forgeries: Forgeries,
    audience: Audience,
    /// The log's extent is looked at once in each heartbeat's period: when it last was, and what it was then.
    look: Option<(Time, Range<Seq>)>,
    /// The expiry mark at the look before that.
    earlier_oldest: Seq,
}

/// A heartbeat, by the key that signed it.
enum Beat {
    Current(Verified<Head>),
    Former(Verified<Head>),
    Revoked(Verified<Head>),
}

impl Board {
    /// Takes a neighbour's heartbeat, and returns it if it is news.
    pub fn take(
        &mut self,
        link: LinkId,
        signed: Signed<Head>,
        distance: Duration,
        routes: &mut Routes,
        out: &mut Outbox,
    ) -> Option<Verified<Head>> {
        let mut is_news = true;
        if let Ok(claimed) = signed.peek()
            && let Some(held) = self.latest.get(&claimed.signer).filter(|held| claimed.serial <= held.serial)
        {
            if *held.signed() == signed {
                routes.heard(link, distance, false, out.now);
            } else if claimed.serial < held.serial
                && self.came.get(&held.signer).is_some_and(|&came| came + OVERDUE <= out.now)
            {
                // The signer's serials may have gone back, so it must learn where they had got to.
                send(held, [link], routes, out);
            }
            // An earlier heartbeat may show that the log has gone back in time.
            let is_further =
                self.furthest.as_ref().is_some_and(|held| held.extent.next < claimed.extent.next);
            let is_missed =
                passes_on(routes) && claimed.serial < held.serial && self.overtaken.wants(&claimed, out.now);
            if claimed.clock.is_none() || claimed.serial == 0 || !(is_further || is_missed) {
                return None;
            }
            is_news = false;
        }
        let head = self.forgeries.check(link, out, || {
            match Head::verify(signed.clone(), &routes.mesh, routes.stream) {
                // A fresh head is no heartbeat, and says nothing of where the log is now.
                Ok(head) if head.serial == 0 => Err(Rejected::Malformed),
                Ok(head) => Ok(Beat::Current(head)),
                Err(_) => {
                    Head::verify_former(&signed, &routes.mesh, routes.stream).map(Beat::Former).or_else(
                        |_| Head::verify_revoked(&signed, &routes.mesh, routes.stream).map(Beat::Revoked),
                    )
                }
            }
        })?;
        let head = match head {
            Beat::Current(head) if is_news => head,
            Beat::Current(head) | Beat::Former(head) => {
                self.take_former(link, head, routes, out);
                return None;
            }
            Beat::Revoked(head) => {
                self.take_revoked(link, head, routes, out);
                return None;
            }
        };
        let epoch = |head: &Head| head.clock.map(|reading| reading.epoch);
        if let Some(former) =
            self.furthest.as_ref().filter(|it| it.signer != head.signer && epoch(it) < epoch(&head))
        {
            routes.forget(former.signer);
        }
        routes.heard(link, distance, true, out.now);
        routes.note_log(&head.extent, out.now);
        self.overtaken.follow(&head);
        if head.clock.is_some()
            && self.furthest.as_ref().is_none_or(|held| held.extent.next <= head.extent.next)
        {
            self.furthest = Some(head.clone());
            self.revoked.take_if(|revoked| revoked.extent.next <= head.extent.next);
        }
        let before = self.latest.insert(head.signer, head.clone());
        self.came.insert(head.signer, out.now);
        self.look(routes, out.now);
        if passes_on(routes) {
            let onward = routes.peers().filter(|&(other, peer)| other != link && peer.role != Role::Receiver);
            flood(&head, Carriage::Soft, onward.map(|(link, _)| link), routes, out);
            self.tell_receivers(&head, before.as_deref(), routes, out);
        }
        Some(head)
    }

    /// Most copies go to receivers, and each wakes both ends. So they wait for a beat where they can, with all streams'.
    fn tell_receivers(
        &mut self,
        head: &Verified<Head>,
        before: Option<&Head>,
        routes: &Routes,
        out: &mut Outbox,
    ) {
        let epoch = |head: &Head| head.clock.map(|reading| reading.epoch);
        let before = before.filter(|before| epoch(before) == epoch(head));
        let is_same = before.is_some_and(|before| before.extent == head.extent);
        let carriage = match is_same {
            true => Carriage::OnBeat(BEAT),
            false if routes.rate() < SPARSE_RATE => Carriage::OnBeat(QUICK_BEAT),
            false => Carriage::Soft,
        };
        // Metered links get news, and the first heartbeat of each period. Periods go by serials, so all relays pick the same.
        let opens_period = before.is_none_or(|before| {
            // Serials count microseconds, but only heartbeats after the signer's wall clock has stepped back.
            let beats = METERED_PERIOD.div_duration_f64(HEARTBEAT) as u64;
            let period =
                if head.serial - before.serial <= beats { beats } else { METERED_PERIOD.as_micros() as u64 };
            head.serial / period != before.serial / period
        });
        let seats = self.audience.of(routes);
        let is_due = |&link: &LinkId| match routes.mesh.is_metered(link) {
            true => opens_period || !is_same && seats.may_have_batches(link, head),
            false => seats.is_told(link, head),
        };
        let receivers = routes.peers().filter(|(_, peer)| peer.role == Role::Receiver).map(|(link, _)| link);
        flood(head, carriage, receivers.filter(is_due), routes, out);
    }

    /// Passes on an earlier heartbeat, maybe under a former key, if it reaches further than any here or the writer may
    /// have missed it.
    fn take_former(&mut self, link: LinkId, head: Verified<Head>, routes: &Routes, out: &mut Outbox) {
        let is_further = self.furthest.as_ref().is_none_or(|held| held.extent.next < head.extent.next);
        if self.overtaken.take(&head, out.now) || is_further {
            pass_on(&head, link, routes, out);
        }
        if is_further {
            self.furthest = Some(head);
        }
    }

    /// Only a node that has heard no writer takes one under a revoked key, so a thief can make no flood.
    fn take_revoked(&mut self, link: LinkId, head: Verified<Head>, routes: &Routes, out: &mut Outbox) {
        self.forgeries.charge(link, out.now);
        if self.furthest.is_none() && self.revoked.is_none() {
            pass_on(&head, link, routes, out);
            self.revoked = Some(head);
        }
    }

    /// Takes a writer's heartbeat from a disk: this node's own, or one beyond a link.
    pub fn recall(&mut self, from: Option<LinkId>, signed: Signed<Head>, routes: &Routes, out: &mut Outbox) {
        let known = self.recalled.as_ref().map(|head| head.reach());
        if !signed
            .peek()
            .is_ok_and(|head| head.serial > 0 && head.clock.is_some() && Some(head.reach()) > known)
        {
            return;
        }
        let verify = || {
            Head::verify(signed.clone(), &routes.mesh, routes.stream)
                .or_else(|_| Head::verify_former(&signed, &routes.mesh, routes.stream))
                .map(|head| (head, false))
                .or_else(|_| {
                    Head::verify_revoked(&signed, &routes.mesh, routes.stream).map(|head| (head, true))
                })
        };
        let head = match from {
            Some(link) => self.forgeries.check(link, out, verify),
            None => verify().ok(),
        };
        let Some((head, is_revoked)) = head else { return };
        if is_revoked {
            from.into_iter().for_each(|link| self.forgeries.charge(link, out.now));
            // Once a writer is heard, a thief can make no flood.
            if self.furthest.is_some()
                || self.recalled_revoked.as_ref().is_some_and(|it| it.reach() >= head.reach())
            {
                return;
            }
        }
        let onward = routes.peers().filter(|&(link, _)| Some(link) != from);
        onward.for_each(|(link, _)| send_recalled(&head, link, routes, out));
        *(if is_revoked { &mut self.recalled_revoked } else { &mut self.recalled }) = Some(head);
    }

    pub fn furthest(&self) -> Option<&Verified<Head>> {
        self.furthest.as_ref()
    }

    fn look(&mut self, routes: &mut Routes, now: Time) {
        if self.look.as_ref().is_some_and(|&(at, _)| now < at + HEARTBEAT) {
            return;
        }
        let (oldest, next) = (self.oldest(), self.next());
        if let Some((at, before)) = self.look.replace((now, oldest..next)) {
            let rate = |batches: u64, time: Duration| (batches as f64 / time.as_secs_f64()).ceil() as u64;
            let lately = rate(next.saturating_sub(before.end), now.since(at));
            // A surge is remembered while its backlog may last.
            let surge = routes.seen_rate.map_or(0, |seen| seen - seen.div_ceil(SURGE_LOOKS));
            routes.seen_rate = Some(
                lately
                    .max(surge)
                    .max(rate(next.saturating_sub(self.due()), routes.mesh.retention))
                    .min(routes.rate()),
            );
            self.earlier_oldest = before.start;
        }
    }

    /// The serial of this node's next heartbeat. The wall clock nearly always carries it over a restart.
    /// If that has stepped back, neighbours hand the node its own last heartbeat, and it goes on from there.
    pub fn next_serial(&self, node: NodeId, wall: u64) -> u64 {
        self.latest.get(&node).map_or(0, |head| head.serial).saturating_add(1).max(wall)
    }

    /// The furthest that any heartbeat says the log reaches.
    pub fn next(&self) -> Seq {
        self.latest.values().map(|head| head.extent.next).max().unwrap_or_default()
    }

    /// The batches that expired in the last second or two. Keepers still serve them, for those who are catching
    /// up at that edge.
    pub fn lately_expired(&self, routes: &Routes) -> Range<Seq> {
        let oldest = self.oldest();
        // After an outage the earlier mark is as old as that.
        self.earlier_oldest.clamp(oldest.saturating_sub(routes.batches_in(2 * HEARTBEAT)), oldest)..oldest
    }

    /// By the heartbeat that reaches furthest. A later restart may bring back numbers that an earlier one gave up.
    pub fn voids(&self) -> &[Range<Seq>] {
        let furthest = self.latest.values().map(|head| &head.extent).max_by_key(|extent| extent.next);
        furthest.map_or(&[], |extent| &extent.voids)
    }

    /// See [`Head::due`].
    pub fn due(&self) -> Seq {
        self.latest.values().map(|head| head.due()).max().unwrap_or_default()
    }

    fn oldest(&self) -> Seq {
        self.latest.values().map(|head| head.extent.oldest).max().unwrap_or_default()
    }

    /// Floods this node's own heartbeat.
    pub fn post(&mut self, head: Verified<Head>, routes: &Routes, out: &mut Outbox) {
        let seats = self.audience.of(routes);
        let links = routes.peers().map(|(link, _)| link).filter(|&link| seats.is_told(link, &head));
        flood(&head, Carriage::Soft, links, routes, out);
        self.came.remove(&head.signer);
        self.latest.insert(head.signer, head);
    }

    /// Brings the neighbour on a new link up to date. Receivers do so too: after a blackout, they may be the only
    /// ones who can tell a signer where its serials had got to.
    pub fn greet(&self, link: LinkId, routes: &Routes, out: &mut Outbox) {
        self.recalled
            .iter()
            .chain(&self.recalled_revoked)
            .for_each(|head| send_recalled(head, link, routes, out));
        if let Some(peer) = routes.peer(link) {
            // Once its signer's latest has been pruned, nothing else tells a neighbour that has restarted.
            let is_due = |head: &&Verified<Head>| match peer.role {
                Role::Source => true,
                Role::Receiver => false,
                _ => !self.latest.contains_key(&head.signer),
            };
            let furthest = self.furthest.iter().chain(&self.revoked).filter(is_due);
            // A receiver acts on each as it comes, so none of an earlier era may come first.
            let mut latest = Vec::from_iter(self.latest.values());
            latest.sort_by_key(|head| Reverse(era_of(head.extent.next)));
            latest.into_iter().chain(furthest).for_each(|head| send(head, [link], routes, out));
        }
    }

    /// Drops heartbeats whose signers have lost their place or their key.
    pub fn prune(&mut self, routes: &Routes) {
        self.audience = Audience::default();
        let holds =
            |head: &Verified<Head>| Head::verify(head.signed().clone(), &routes.mesh, routes.stream).is_ok();
        self.latest.retain(|_, head| holds(head));
        self.came.retain(|signer, _| self.latest.contains_key(signer));
        let vouches =
            |head: &Verified<Head>| Head::verify_former(head.signed(), &routes.mesh, routes.stream).is_ok();
        for (sound, revoked) in
            [(&mut self.furthest, &mut self.revoked), (&mut self.recalled, &mut self.recalled_revoked)]
        {
            let dropped = sound.take_if(|head| !holds(head) && !vouches(head));
            *revoked = (revoked.take().into_iter().chain(dropped))
                .filter(|head| Head::verify_revoked(head.signed(), &routes.mesh, routes.stream).is_ok())
                .max_by_key(|head| head.extent.next);
        }
    }
}

fn send_recalled(head: &Verified<Head>, link: LinkId, routes: &Routes, out: &mut Outbox) {
    if routes.peer(link).is_some_and(|peer| peer.role != Role::Receiver) {
        out.send(link, Topic::Head, &HeadMessage::Recalled(head.signed().clone()));
    }
}

fn passes_on(routes: &Routes) -> bool {
    routes.role != Role::Receiver && !routes.writes
}

/// Sends a heartbeat that only shows how far the log has reached on toward the sources.
fn pass_on(head: &Verified<Head>, from: LinkId, routes: &Routes, out: &mut Outbox) {
    let onward = routes.peers().filter(|&(other, peer)| other != from && peer.role != Role::Receiver);
    send(head, onward.filter(|_| passes_on(routes)).map(|(link, _)| link), routes, out);
}

/// Sends a heartbeat that no later one makes up for.
fn send(head: &Verified<Head>, links: impl IntoIterator<Item = LinkId>, routes: &Routes, out: &mut Outbox) {
    flood(head, Carriage::Reliable, links.into_iter(), routes, out);
}

fn flood(
    head: &Verified<Head>,
    by: Carriage,
    to: impl Iterator<Item = LinkId>,
    routes: &Routes,
    out: &mut Outbox,
) {
    let distance_us = u32::try_from(routes.distance().as_micros()).unwrap_or(u32::MAX);
    let bytes = encode(&HeadMessage::Beat { head: head.signed().clone(), distance_us });
    to.for_each(|link| out.send_by(carriage_to(link, by, routes), link, Topic::Head, bytes.clone()));
}
