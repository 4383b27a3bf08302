//! A child's side of repair: it turns what a node's readers lack into one cursor for each uplink.
//!
//! Each batch is asked for once, however many wait for it. So a hole that comes round a ring cannot multiply.

mod choice;
mod statement;
mod uplink;

use std::{collections::BTreeMap, ops::Range, time::Duration};

use choice::Pass;
use rangemap::{RangeMap, RangeSet};
use rankcast_topology::{LinkId, Role};
use rankcast_wire::{Budget, Counter, Outbox, Seq, Time, earliest};
pub(super) use statement::Told;
use uplink::{Stand, Uplink};

use super::{Known, Want, count, overlap, want::Busy};
use crate::{
    fetch::{ASK_LIFE, Owner, RENEWAL, SWEEP, life_until},
    message::{Class, MAX_HOLES, Serial},
    routes::Routes,
};

/// A link's first suspension, after which one that had a bad moment has lost little.
const SUSPENSION: Duration = Duration::from_millis(500);

/// What one of those who wait at a node lacks.
pub(crate) struct Reader {
    pub owner: Owner,
    /// Its backlog's share of each uplink, against the others'.
    pub weight: f64,
    /// In the order in which it needs them.
    pub wants: Vec<Want>,
}

/// The end of the life of a node's own holes. It moves in steps, so that they are renewed once in each.
pub(crate) fn own_life(now: Time) -> Time {
    Time(now.0 - now.0 % RENEWAL.as_micros() as u64) + ASK_LIFE
}

#[derive(Default)]
pub(crate) struct Fetcher {
    uplinks: BTreeMap<LinkId, Uplink>,
    /// What the node wants for itself, and until when.
    own: RangeMap<Seq, Time>,
    /// What anybody waited for at the last pass, and has yet to come.
    wanted: RangeSet<Seq>,
    /// Those who waited then, each with whether it was for more than batches that may not exist.
    waiting: BTreeMap<Owner, bool>,
    probes: BTreeMap<Owner, Budget>,
    sweep_at: Time,
    busy: Busy,
    /// Whether holes queue for any link, and for one whose declared capacity explains it. Elsewhere the cause
    /// may be a busy processor, which longer ways or more traffic would only burden.
    backlogged: bool,
    choked: bool,
}

impl Fetcher {
    /// The node wants a batch for itself.
    pub fn want(&mut self, seq: Seq, until: Time) {
        if seq < Seq::MAX {
            self.own.insert(seq..seq + 1, self.own.get(&seq).map_or(until, |&before| before.max(until)));
            self.wanted.insert(seq..seq + 1);
        }
    }

    /// How many runs the node wants for itself.
    pub fn own_runs(&self) -> usize {
        self.own.len()
    }

    /// The lowest of these numbers that anybody waits for.
    pub fn first_wanted(&self, seqs: Range<Seq>) -> Option<Seq> {
        Some(
            self.wanted
                .overlapping(Some(&seqs).filter(|seqs| !seqs.is_empty())?)
                .next()?
                .start
                .max(seqs.start),
        )
    }

    pub fn wants(&self, seq: Seq) -> bool {
        self.wanted.contains(&seq)
    }

    /// Whether a pass would do nothing, if no reader lacks anything.
    pub fn is_idle(&self) -> bool {
        self.wanted.is_empty()
            && self.waiting.is_empty()
            && self.uplinks.values().all(|it| it.statement.is_idle())
    }

    /// Whether `owner` waits for batches that exist.
    pub fn is_waiting(&self, owner: Owner) -> bool {
        self.waiting.get(&owner) == Some(&true)
    }

    /// The runs of `seqs` for which some link answers.
    pub fn asked(&self, seqs: Range<Seq>) -> RangeSet<Seq> {
        let asks = self.uplinks.values().filter(|_| !seqs.is_empty()).flat_map(|it| it.within(seqs.clone()));
        asks.filter(|(_, ask)| ask.is_standing()).map(|(seqs, _)| seqs).collect()
    }

    /// The runs of `seqs` that some link has been told of. It may have sent them, even if they lie beyond its window.
    pub fn told(&self, seqs: Range<Seq>) -> impl Iterator<Item = Range<Seq>> {
        self.uplinks.values().flat_map(move |it| it.statement.told(seqs.clone()))
    }

    /// The neighbours whose holes wait for a full link further up.
    pub fn starved(&self) -> impl Iterator<Item = LinkId> {
        self.waiting.iter().filter(|&(_, &waits)| waits && self.choked).filter_map(|(owner, _)| owner.link())
    }

    /// Whether a link has been asked and has long answered nothing, while another has.
    pub fn withholds(&self, link: LinkId, now: Time) -> bool {
        self.uplinks.get(&link).is_some_and(|it| it.is_silent(now))
            && self.uplinks.values().any(|other| other.has_answered(ASK_LIFE, now))
    }

    /// Whether holes queue for any link.
    pub fn is_backlogged(&self) -> bool {
        self.backlogged
    }

    /// Nobody needs these from an uplink any longer.
    pub fn forget(&mut self, seqs: Range<Seq>) {
        if !seqs.is_empty() {
            self.own.remove(seqs.clone());
            self.wanted.remove(seqs);
        }
    }

    /// An answer has come, whatever it holds. One with no bytes is a ping.
    pub(super) fn acknowledge(&mut self, link: LinkId, serial: Serial, bytes: usize) {
        if let Some(Uplink { statement, .. }) = self.uplinks.get_mut(&link) {
            statement.acknowledge(serial, bytes);
            statement.is_urgent |= bytes == 0;
        }
    }

    /// `link` no longer has these holes, whether it has answered them or not.
    pub(super) fn settled(&mut self, link: LinkId, seqs: Range<Seq>) {
        self.uplinks.entry(link).and_modify(|uplink| uplink.statement.answered(seqs));
    }

    /// `link` has brought a true generation. Any link that was asked for it earlier is to blame, in hindsight (F8).
    pub(super) fn answered(&mut self, link: LinkId, seqs: Range<Seq>, routes: &Routes, out: &mut Outbox) {
        self.forget(seqs.clone());
        let (now, Some(mut winner)) = (out.now, self.uplinks.remove(&link)) else { return };
        let asks = Vec::from_iter(winner.within(seqs.clone()).filter(|(_, ask)| ask.is_standing()));
        out.count(Counter::Requested, count(&seqs) - asks.iter().map(|(seqs, _)| count(seqs)).sum::<u64>());
        let asked = asks.iter().map(|(seqs, ask)| (seqs.start, *ask)).min_by_key(|(_, ask)| ask.since);
        let since = asked.map(|(_, ask)| ask.since);
        winner.asks.remove(seqs.clone());
        winner.brought(&seqs, routes, now);
        winner.answer(asked, now);
        for other in self.uplinks.values_mut() {
            let Some(((_, ask), since)) =
                other.within(seqs.clone()).min_by_key(|(_, ask)| ask.since).zip(since)
            else {
                continue;
            };
            match ask.stand {
                // A link that lets go of each hole in time is never late, and its window alone would set the pace.
                Stand::Doubted | Stand::Parted if ask.since <= since => {
                    winner.stands_in_until = now + ASK_LIFE
                }
                Stand::Open | Stand::Refused(_) if ask.since <= since => {
                    other.suspension.begin(SUSPENSION, now);
                    winner.suspension.pardon(now);
                    if ask.stand == Stand::Open {
                        other.lose_race(now.since(ask.since), now);
                        take_over(other, winner.oldest().is_none(), 2 * now.since(since), out);
                    }
                }
                Stand::Open => other.lose_race(now.since(ask.since).min(Uplink::MOST_BEATEN), now),
                _ => {}
            }
        }
        self.uplinks.insert(link, winner);
    }

    /// `link` has sent its part of a generation. Other links are now asked before it.
    pub(super) fn parted(&mut self, link: LinkId, seqs: Range<Seq>, now: Time) {
        if let Some(uplink) = self.uplinks.get_mut(&link) {
            uplink.adopt(seqs.clone(), &self.wanted, now);
            uplink.change(seqs, |_| Stand::Parted);
            uplink.parts_until = now + ASK_LIFE;
        }
    }

    /// The parts of these links have added up to a generation.
    pub(super) fn pooled(
        &mut self,
        links: impl Iterator<Item = LinkId>,
        seqs: Range<Seq>,
        routes: &Routes,
        now: Time,
    ) {
        links.for_each(|link| _ = self.uplinks.entry(link).and_modify(|it| it.brought(&seqs, routes, now)));
        self.forget(seqs);
    }

    /// `link` cannot get these.
    pub(super) fn refused(&mut self, link: LinkId, seqs: Range<Seq>, now: Time) {
        if let Some(uplink) = self.uplinks.get_mut(&link).filter(|_| !seqs.is_empty()) {
            uplink.adopt(seqs.clone(), &self.wanted, now);
            uplink.refuse(seqs.clone(), now);
            uplink.statement.answered(seqs);
        }
    }

    /// `link`'s answer was as an honest node sends it, or was not.
    pub(super) fn checked(&mut self, link: LinkId, clean: bool) {
        self.uplinks.entry(link).and_modify(|uplink| uplink.statement.checked(clean));
    }

    /// `link`'s answer was of no use. It is asked last from now on, and again at once only for a coded one.
    pub(super) fn lied(&mut self, link: LinkId, seqs: Range<Seq>, now: Time) {
        let Some(uplink) = self.uplinks.get_mut(&link).filter(|_| !seqs.is_empty()) else { return };
        let coded = uplink.statement.has_asked_for_coded;
        uplink.suspension.begin(SUSPENSION, now);
        uplink.statement.is_urgent = true;
        if coded { self.refused(link, seqs, now) } else { uplink.asks.remove(seqs) }
    }

    /// A neighbour has newly asked for these. They may be this node's own holes, back from that link or round a ring.
    pub fn echoed(&mut self, link: LinkId, runs: &[Range<Seq>], routes: &Routes) {
        let passes_on = routes.peer(link).is_some_and(|peer| peer.role != Role::Receiver);
        for uplink in self.uplinks.values_mut().filter(|it| it.link() == link || passes_on && !it.route.near)
        {
            runs.iter().for_each(|run| uplink.change(run.clone(), |_| Stand::Doubted));
        }
    }

    /// A link came up or went down, so its parent has no cursor, and counts its answers anew.
    pub fn link(&mut self, link: LinkId) {
        self.uplinks.entry(link).and_modify(Uplink::reset);
    }

    pub fn deadline(&self) -> Option<Time> {
        let links = self.uplinks.values().flat_map(|uplink| [uplink.probe_at(), uplink.statement.due]);
        earliest(links.chain([(!self.waiting.is_empty()).then_some(self.sweep_at)]))
    }

    /// Takes all that the node's readers lack, and states the cursors that have changed. Returns what neighbours must be refused.
    pub fn pump(
        &mut self,
        mut readers: Vec<Reader>,
        known: &Known,
        routes: &Routes,
        out: &mut Outbox,
    ) -> Vec<(LinkId, Range<Seq>)> {
        let now = out.now;
        readers.push(self.own_reader(routes, now));
        readers.iter_mut().for_each(|it| it.wants.retain(|want| life_until(want.until, now) >= SWEEP));
        readers.retain(|reader| !reader.wants.is_empty());
        self.wanted = readers.iter().flat_map(|reader| &reader.wants).map(|want| want.seqs.clone()).collect();
        let exist = |reader: &Reader| reader.wants.iter().any(|want| want.class != Class::Ahead);
        self.waiting = readers.iter().map(|reader| (reader.owner, exist(reader))).collect();
        self.review(known.gone, routes, out);
        let queues = Vec::from_iter(self.uplinks.values().filter(|it| !it.queued(it.wait(now)).is_zero()));
        (self.backlogged, self.choked) = (!queues.is_empty(), queues.iter().any(|it| it.route.narrow));
        if now >= self.sweep_at || self.sweep_at > now + SWEEP {
            out.count(Counter::OutOfCredit, u64::from(self.backlogged));
            let any_exist = self.waiting.values().any(|&exist| exist);
            self.sweep_at = if any_exist {
                now.next_beat(SWEEP, out.phase())
            } else {
                Time(own_life(now + RENEWAL).0 - ASK_LIFE.as_micros() as u64)
            };
        }
        let is_busy = self.busy.update(self.backlogged, out);
        let mut pass = Pass::new(self, readers, known, routes, out);
        pass.assign(out);
        pass.probe(out);
        let (cursors, hopeless) = pass.finish();
        for (uplink, holes) in self.uplinks.values_mut().zip(cursors) {
            uplink.statement.state(uplink.route.link, holes, is_busy, routes, out);
        }
        hopeless.iter().for_each(|(_, seqs)| self.forget(seqs.clone()));
        if cfg!(debug_assertions) {
            self.check();
        }
        hopeless.into_iter().filter_map(|(owner, seqs)| Some((owner.link()?, seqs))).collect()
    }

    fn own_reader(&mut self, routes: &Routes, now: Time) -> Reader {
        self.own = std::mem::take(&mut self.own).into_iter().filter(|&(_, until)| now < until).collect();
        let want = |(seqs, &until): (&Range<Seq>, &Time)| {
            let is_current = seqs.start.saturating_add(routes.near_the_head()) >= routes.newest;
            Want {
                seqs: seqs.clone(),
                class: if is_current { Class::Current } else { Class::Backlog },
                until: if until > now + ASK_LIFE { own_life(now) } else { until },
            }
        };
        Reader { owner: Owner::Node, weight: 1.0, wants: self.own.iter().take(MAX_HOLES).map(want).collect() }
    }

    /// Follows the routes, and takes back what nobody waits for.
    fn review(&mut self, gone: Seq, routes: &Routes, out: &mut Outbox) {
        let (now, ways) = (out.now, routes.ways(out));
        // A new topology can make a dead end of a link that stays up.
        self.uplinks.retain(|&link, uplink| {
            uplink.is_way = ways.iter().any(|way| way.link == link);
            routes.peer(link).is_some()
        });
        for route in ways {
            self.uplinks.entry(route.link).or_insert_with(|| Uplink::new(route)).route = route;
        }
        for uplink in self.uplinks.values_mut() {
            // A line that has just widened carries far more than its window. What expires on the way is still of use.
            for seqs in Vec::from_iter(uplink.statement.told(0..gone)) {
                uplink.adopt(seqs, &self.wanted, now);
            }
            let mut unwanted = Vec::new();
            for (seqs, &ask) in uplink.asks.iter() {
                let cut = if !uplink.is_way {
                    Seq::MAX
                } else if seqs.start < gone && uplink.is_hopeless((seqs.start, ask), now) {
                    gone
                } else {
                    0
                };
                let (expired, rest) = (overlap(seqs, &(0..cut)), overlap(seqs, &(cut..Seq::MAX)));
                let gaps = Some(&rest)
                    .filter(|rest| !rest.is_empty())
                    .into_iter()
                    .flat_map(|rest| self.wanted.gaps(rest));
                unwanted
                    .extend(gaps.chain([expired]).filter(|seqs| !seqs.is_empty()).map(|seqs| (seqs, ask)));
            }
            for (seqs, ask) in unwanted {
                out.count(Counter::Cancelled, if ask.is_standing() { count(&seqs) } else { 0 });
                uplink.asks.remove(seqs);
            }
        }
    }

    fn check(&self) {
        for uplink in self.uplinks.values() {
            assert!(uplink.is_way || uplink.asks.is_empty(), "a dead end has been asked");
        }
    }
}

/// A link that works through its queue may keep it, unless the winner of a race has nothing else to do. What it has passed
/// over goes elsewhere, if that has waited for `long`.
fn take_over(late: &mut Uplink, is_idle: bool, long: Duration, out: &mut Outbox) {
    let long = long.max(late.patience());
    let overdue = late.open().filter(|(seqs, ask)| {
        out.now >= ask.since + long && (is_idle || late.is_stuck((seqs.start, *ask), out.now))
    });
    for (seqs, _) in Vec::from_iter(overdue) {
        out.count(Counter::Cancelled, count(&seqs));
        late.asks.remove(seqs);
    }
}
