//! Which uplink is asked for what.
//!
//! Holes fill the window of the best link, and spill over to others if that is a bottleneck. With nowhere to spill, the best
//! link is told of the rest too, so no window limits it. When a link is late, only its oldest hole is tried elsewhere, as a probe.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use rangemap::{RangeMap, RangeSet};
use rankcast_topology::Format;
use rankcast_wire::{Budget, Counter, Outbox, Seq, Time};

use super::{
    Fetcher, Reader,
    uplink::{Ask, Stand, Uplink},
};
use crate::{
    fetch::{ASK_LIFE, Owner, probe_budget},
    message::{Class, MAX_HOLES},
    repair::{Known, Want, count, overlap},
    routes::Routes,
};

/// Runs that no link will bring, each with who wanted it.
type Hopeless = Vec<(Owner, Range<Seq>)>;

/// One reader's holes of one class.
struct Line {
    owner: Owner,
    weight: f64,
    is_current: bool,
    wants: Vec<Want>,
    /// The link that is told of all that no window had room for.
    rest: Option<usize>,
}

/// An uplink, as it stands in one pass.
struct Way<'a> {
    uplink: &'a mut Uplink,
    /// Whether it is suspended, how long holes queue for it, and how far the log is.
    rank: (bool, Duration, Duration),
    /// What the far end waits for here.
    awaits: RangeSet<Seq>,
    /// The batches in its window, by their payers.
    held: BTreeMap<Owner, u64>,
}

/// One pass over all that a node's readers lack.
pub(super) struct Pass<'a> {
    ways: Vec<Way<'a>>,
    lines: Vec<Line>,
    /// What some link is expected to answer.
    open: RangeSet<Seq>,
    hopeless: Hopeless,
    probes: &'a mut BTreeMap<Owner, Budget>,
    backlogged: bool,
    choked: bool,
    known: &'a Known,
    routes: &'a Routes,
    now: Time,
}

impl<'a> Pass<'a> {
    pub fn new(
        fetcher: &'a mut Fetcher,
        readers: Vec<Reader>,
        known: &'a Known,
        routes: &'a Routes,
        out: &Outbox,
    ) -> Self {
        let now = out.now;
        let mut open = RangeSet::new();
        let way = |uplink: &'a mut Uplink| {
            let mut held = BTreeMap::new();
            for (seqs, ask) in uplink.open() {
                *held.entry(ask.payer).or_default() += count(&seqs);
                open.insert(seqs);
            }
            let far = readers.iter().filter(|reader| reader.owner == Owner::Link(uplink.link()));
            let awaits = far.flat_map(|reader| &reader.wants).map(|want| want.seqs.clone()).collect();
            let rank =
                (uplink.suspension.holds(now), uplink.queued(uplink.expected(now)), uplink.route.distance);
            Way { uplink, rank, awaits, held }
        };
        let ways = Vec::from_iter(fetcher.uplinks.values_mut().map(way));
        let mut lines = Vec::new();
        for Reader { owner, weight, wants } in readers {
            let (current, backlog): (Vec<_>, _) =
                wants.into_iter().partition(|want| want.class <= Class::Ahead);
            let both = [(true, current), (false, backlog)].into_iter().filter(|(_, wants)| !wants.is_empty());
            lines.extend(both.map(|(is_current, wants)| Line {
                owner,
                weight,
                is_current,
                wants,
                rest: None,
            }));
        }
        // Backlogs take turns: the one that has waited longest goes first, for as much as its share of the window.
        let turn = |line: &Line| {
            let first = line.wants[0].seqs.start;
            let asked = ways.iter().filter_map(|way| Some(way.uplink.asks.get(&first)?.since));
            if line.is_current { Ok(first) } else { Err(asked.min().unwrap_or(now)) }
        };
        lines.sort_by_cached_key(turn);
        let Fetcher { probes, backlogged, choked, .. } = fetcher;
        Self {
            ways,
            lines,
            open,
            hopeless: Vec::new(),
            probes,
            // Its own queue is no link's fault.
            backlogged: *backlogged && !out.is_overloaded(),
            choked: *choked,
            known,
            routes,
            now,
        }
    }

    /// Fills the windows. Each backlog gets its share of them, and then what the others leave.
    pub fn assign(&mut self, out: &mut Outbox) {
        let backlogs = || self.lines.iter().filter(|line| !line.is_current);
        let (weights, are_many) = (backlogs().map(|line| line.weight).sum::<f64>(), backlogs().count() > 1);
        let mut hungry = Vec::new();
        for line in 0..self.lines.len() {
            let Line { is_current, weight, .. } = self.lines[line];
            if !self.fill(line, Some(if is_current { 1.0 } else { weight / weights }), out)
                && !is_current
                && are_many
            {
                hungry.push(line);
            }
        }
        hungry.sort_by(|&a, &b| self.lines[b].weight.total_cmp(&self.lines[a].weight));
        hungry.into_iter().for_each(|line| _ = self.fill(line, None, out));
    }

    /// Asks for a line's holes in their order, as far as its `share` of the windows goes, or all that is free of them.
    /// Returns whether that was far enough.
    fn fill(&mut self, line: usize, share: Option<f64>, out: &mut Outbox) -> bool {
        let owner = self.lines[line].owner;
        self.lines[line].rest = None;
        for want in 0..self.lines[line].wants.len() {
            let Want { mut seqs, class, .. } = self.lines[line].wants[want].clone();
            while class != Class::Ahead
                && let Some(piece) = self.next_piece(&seqs)
            {
                let candidates = self.candidates(piece.start, owner);
                let Some(is_probe) = self.may_search(&piece, owner, &candidates) else {
                    seqs.start = piece.end;
                    continue;
                };
                let usable = Vec::from_iter(
                    candidates
                        .iter()
                        .copied()
                        .filter(|&way| self.is_usable(way, candidates[0], piece.start, class)),
                );
                let room = |&way: &usize| {
                    Some((way, self.room(way, way == candidates[0], owner, share, count(&piece))?))
                };
                let Some((way, room)) = usable.iter().find_map(room) else {
                    let is_sole = usable.len() == 1 && self.now >= self.ways[usable[0]].uplink.parts_until;
                    self.lines[line].rest =
                        Some(usable[0]).filter(|_| is_sole && self.routes.mesh.format >= Format::Seven);
                    return false;
                };
                self.budget(owner).take(out.now, is_probe.into());
                let piece = if usable.len() > 1 { self.striped(piece, seqs.end, way) } else { piece };
                self.ask(way, piece.start..piece.end.min(piece.start + room), line, out);
            }
        }
        true
    }

    /// The first run of `seqs` that no link is expected to answer, as far as all links stand alike with it.
    fn next_piece(&self, seqs: &Range<Seq>) -> Option<Range<Seq>> {
        let gap = self.open.gaps(Some(seqs).filter(|seqs| !seqs.is_empty())?).next()?;
        let asks = self.ways.iter().filter_map(|way| way.uplink.asks.overlapping(&gap).next());
        let edges =
            asks.flat_map(|(seqs, _)| [seqs.start, seqs.end]).chain([self.known.gone, self.known.held.end]);
        Some(gap.start..edges.filter(|&edge| edge > gap.start).fold(gap.end, Seq::min))
    }

    fn ask_of(&self, way: usize, seq: Seq) -> Option<Ask> {
        self.ways[way].uplink.asks.get(&seq).copied()
    }

    fn has_part(&self, way: usize, seq: Seq) -> bool {
        self.ask_of(way, seq).is_some_and(|ask| ask.stand == Stand::Parted)
    }

    /// The links that can be asked for a number on behalf of `owner`, the best first.
    fn candidates(&self, seq: Seq, owner: Owner) -> Vec<usize> {
        let is_free = |&way: &usize| {
            let Way { uplink, .. } = &self.ways[way];
            let ask = self.ask_of(way, seq);
            uplink.is_way
                && owner != Owner::Link(uplink.link())
                && ask.is_none_or(|it| !it.is_standing() && !it.is_refused(self.now))
        };
        let mut candidates = Vec::from_iter((0..self.ways.len()).filter(is_free));
        candidates.sort_by_cached_key(|&way| {
            let Way { uplink, rank: (suspended, queue, distance), awaits, .. } = &self.ways[way];
            (
                *suspended,
                awaits.contains(&seq),
                !uplink.route.near,
                self.has_part(way, seq),
                !uplink.statement.stands_ahead_of(seq),
                *queue,
                *distance,
            )
        });
        candidates
    }

    /// Whether to ask another link for a piece, and if so, whether that takes one of `owner`'s probes. A search for what nobody
    /// has would flood the mesh, so it does until a refusal is shown wrong. A piece that has no hope is noted as such.
    fn may_search(&mut self, piece: &Range<Seq>, owner: Owner, candidates: &[usize]) -> Option<bool> {
        let now = self.now;
        let asks = Vec::from_iter(
            self.ways.iter().filter_map(|way| Some((way, *way.uplink.asks.get(&piece.start)?))),
        );
        let is_probe =
            asks.iter().any(|(way, ask)| ask.is_refused(now) && way.uplink.route.near && !way.rank.0);
        let (refusals, stands) = (
            asks.iter().map(|(_, ask)| ask.refusals).sum::<u32>(),
            asks.iter().any(|(_, ask)| ask.is_standing()),
        );
        let affords = !is_probe || self.budget(owner).has(now, 1);
        // What the log is not known to hold is tried on two links at most, or whoever asked for it could clog the mesh.
        let is_denied = refusals > u32::from(affords) && !self.known.held.contains(&piece.start);
        let is_gone = piece.start < self.known.gone;
        // This node's own holes wait for a link to come up, or to think again. A neighbour may have another way.
        if !stands && (is_gone || (is_denied || candidates.is_empty()) && owner.link().is_some()) {
            self.hopeless.push((owner, piece.clone()));
            return None;
        }
        (affords && !is_gone && !candidates.is_empty()).then_some(is_probe)
    }

    /// A second way costs its relays a copy, which is worth it only if the `best` is a bottleneck.
    fn is_usable(&self, way: usize, best: usize, seq: Seq, class: Class) -> bool {
        let (now, Way { uplink, rank: (suspended, ..), awaits, .. }, first) =
            (self.now, &self.ways[way], &self.ways[best].uplink);
        let spills = if uplink.route.near {
            (self.backlogged || first.route.narrow) && (!suspended || uplink.has_answered(ASK_LIFE, now))
        } else {
            self.choked && !suspended
        };
        // A current reader would only wait longer for a much slower link.
        let spills = spills && (class >= Class::Backlog || self.keeps_up(way, best));
        // A link that has sent its part fetches the whole only if the best one has no part to add.
        let adds = now < first.parts_until || !first.has_answered(ASK_LIFE, now);
        way == best
            || (spills || now < uplink.stands_in_until && !suspended)
                && !(adds && self.has_part(way, seq))
                && !awaits.contains(&seq)
    }

    /// Whether holes queue for a link at most twice as long as for the `best`.
    fn keeps_up(&self, way: usize, best: usize) -> bool {
        self.ways[way].rank.1 <= 2 * self.ways[best].rank.1
    }

    /// How many more batches `owner` may ask of a link. A run begins only with room for several, or flights would be cut into
    /// single batches, each with the whole header.
    fn room(&self, way: usize, is_best: bool, owner: Owner, share: Option<f64>, wanted: u64) -> Option<u64> {
        let Way { uplink, held, .. } = &self.ways[way];
        let window = uplink.window(is_best, self.routes, self.now);
        let (window, held) = match share {
            Some(share) => ((window as f64 * share).ceil() as u64, held.get(&owner).copied().unwrap_or(0)),
            None => (window, held.values().sum()),
        };
        window
            .checked_sub(held)
            .filter(|&room| room >= (window / 4).clamp(1, self.routes.flight()).min(wanted))
    }

    /// The link among `ways` to which a number falls. Receivers that need the same two uplinks should want the same batches
    /// of each, or the links into both would carry everything.
    fn stripe_owner(&self, seq: Seq, ways: &[usize]) -> Option<usize> {
        let mut ways = ways.to_vec();
        ways.sort_by_key(|&way| self.ways[way].uplink.route.node);
        ways.get((seq / self.routes.flight()) as usize % ways.len().max(1)).copied()
    }

    /// What to ask of `way` in place of the `first` piece that is missing: one of its own stripes, if there is one soon.
    fn striped(&self, first: Range<Seq>, end: Seq, way: usize) -> Range<Seq> {
        let near = Vec::from_iter(
            (0..self.ways.len()).filter(|&it| self.ways[it].uplink.is_way && self.ways[it].uplink.route.near),
        );
        let stripes = stripes(first.start..end, self.routes.flight()).take(2 * near.len());
        let own = stripes.filter(|stripe| self.stripe_owner(stripe.start, &near) == Some(way));
        let is_fresh =
            |piece: &Range<Seq>| (0..self.ways.len()).all(|way| self.ask_of(way, piece.start).is_none());
        let piece = own
            .filter_map(|stripe| self.next_piece(&stripe))
            .next()
            .filter(|piece| is_fresh(piece) && is_fresh(&first));
        piece.unwrap_or_else(|| {
            first.start..first.end.min((first.start / self.routes.flight() + 1) * self.routes.flight())
        })
    }

    fn budget(&mut self, owner: Owner) -> &mut Budget {
        self.probes.entry(owner).or_insert_with(probe_budget)
    }

    fn ask(&mut self, way: usize, seqs: Range<Seq>, line: usize, out: &mut Outbox) {
        let Line { owner: payer, is_current, .. } = self.lines[line];
        let refused = self.ask_of(way, seqs.start).filter(|ask| ask.stand != Stand::Parted);
        let (since, refusals) = refused.map_or((self.now, 0), |ask| (ask.since, ask.refusals));
        let Way { uplink, held, .. } = &mut self.ways[way];
        uplink.asked(self.now);
        uplink.asks.insert(seqs.clone(), Ask { since, payer, is_current, refusals, stand: Stand::Open });
        uplink.probed = if since < self.now { self.now } else { uplink.probed };
        *held.entry(payer).or_default() += count(&seqs);
        out.count(Counter::Requested, count(&seqs));
        self.open.insert(seqs);
    }

    /// Tries each late link's oldest hole on the best other link that can be expected to take under half as long.
    /// A liar can slow only its own link, so it cannot teach a node to wait for it.
    pub fn probe(&mut self, out: &mut Outbox) {
        let now = self.now;
        for late in 0..self.ways.len() {
            let uplink = &mut *self.ways[late].uplink;
            if uplink.probe_at().is_none_or(|due| now < due) {
                continue;
            }
            let (wait, patience, mut asks) =
                (uplink.wait(now), uplink.patience(), Vec::from_iter(uplink.open()));
            asks.sort_by_key(|(_, ask)| ask.since);
            uplink.probed = now;
            let oldest = (asks[0].0.start, asks[0].1);
            if uplink.is_stuck(oldest, now) {
                uplink.statement.repeat(wait, now);
            }
            // Its own queue is no link's fault. A race would add to that, and give one stream two links' share of its time.
            if out.is_overloaded() && uplink.has_answered(ASK_LIFE, now) && !uplink.has_passed(oldest) {
                continue;
            }
            let stuck_since = uplink.stuck_since(oldest);
            // A race between two queues that both move would only send batches twice.
            let is_quicker = |&way: &usize| {
                let other = &self.ways[way].uplink;
                let is_worth = other.queued(other.wait(now)).is_zero() || 2 * now.since(stuck_since) > wait;
                2 * other.expected(now) < wait && is_worth || other.has_run_since(stuck_since)
            };
            let other_way = |seq: Seq| {
                let affords =
                    |line: &Line| self.probes.get(&line.owner).is_none_or(|budget| budget.has(now, 1));
                let wants = |line: &Line| {
                    seq >= self.known.gone && line.wants.iter().any(|want| want.seqs.contains(&seq))
                };
                let line = self.lines.iter().position(|line| wants(line) && affords(line))?;
                Some((seq, line, self.candidates(seq, self.lines[line].owner).into_iter().find(is_quicker)?))
            };
            // The oldest may be one that nobody has, so each second of waiting admits one more.
            let oldest = asks.iter().flat_map(|(seqs, _)| overlap(seqs, &(self.known.gone..Seq::MAX)));
            let first = oldest.take(1 + wait.as_secs() as usize).find_map(other_way);
            // A link that works through its queue wins the race for the oldest. So an idle one tries the far end too.
            let last = asks
                .iter()
                .rfind(|(_, ask)| ask.since + patience <= now)
                .and_then(|(seqs, _)| other_way(seqs.end - 1));
            let last = last.filter(|&(seq, _, way)| {
                self.ways[way].held.is_empty() && first.is_none_or(|it| it.0 != seq)
            });
            for (seq, line, way) in first.into_iter().chain(last) {
                if self.budget(self.lines[line].owner).take(now, 1) {
                    self.ask(way, seq..seq + 1, line, out);
                    self.ways[way].uplink.statement.is_urgent = true;
                }
            }
        }
    }

    /// The holes of each link's cursor, and those that have no hope.
    pub fn finish(self) -> (Vec<Vec<Want>>, Hopeless) {
        let mut wants = Vec::from_iter(self.lines.iter().flat_map(|line| &line.wants));
        wants.sort_by_key(|want| want.until);
        let lives = RangeMap::from_iter(wants.into_iter().map(|want| (want.seqs.clone(), want.until)));
        let pushing = Vec::from_iter(self.lines.iter().map(|line| self.pushing(line)));
        let cursor = |way: usize| {
            let (mut holes, mut listed) = (Vec::<Want>::new(), RangeSet::new());
            for want in self.holes_of(way, &pushing) {
                for mut hole in Vec::from_iter(want.without(&listed)) {
                    hole.until =
                        lives.overlapping(&hole.seqs).map(|(_, &until)| until).fold(hole.until, Time::max);
                    listed.insert(hole.seqs.clone());
                    match holes.last_mut().filter(|last| {
                        last.seqs.end == hole.seqs.start && hole.of(last.seqs.clone()) == **last
                    }) {
                        Some(last) => last.seqs.end = hole.seqs.end,
                        None => holes.push(hole),
                    }
                }
            }
            holes.truncate(MAX_HOLES);
            holes
        };
        ((0..self.ways.len()).map(cursor).collect(), self.hopeless.clone())
    }

    /// What a link is told of, in order: all for current readers, what is in its window, and the rest.
    fn holes_of(&self, way: usize, pushing: &[Vec<usize>]) -> Vec<Want> {
        let (uplink, mut holes, mut rests) = (&self.ways[way].uplink, Vec::new(), Vec::new());
        let lines = self.lines.iter().zip(pushing);
        for (line, pushing) in
            lines.filter(|(line, _)| uplink.is_way && line.owner != Owner::Link(uplink.link()))
        {
            let mut rest = Vec::new();
            for want in &line.wants {
                holes.extend(
                    uplink
                        .within(want.seqs.clone())
                        .filter(|(_, ask)| ask.is_standing())
                        .map(|(seqs, _)| want.of(seqs)),
                );
                if want.class == Class::Ahead {
                    rest.extend(self.ahead(want, pushing, way));
                } else if line.rest == Some(way) {
                    let seqs = overlap(&want.seqs, &(self.known.gone..Seq::MAX));
                    let unasked = Some(&seqs)
                        .filter(|seqs| !seqs.is_empty())
                        .into_iter()
                        .flat_map(|seqs| uplink.asks.gaps(seqs));
                    rest.extend(unasked.map(|seqs| want.of(seqs)));
                }
            }
            let mut rest = Vec::from_iter(rest.iter().flat_map(|want| want.without(&self.open)));
            if line.is_current { holes.append(&mut rest) } else { rests.push((line.weight, rest)) }
        }
        // Current readers lack much the same batches, so all gain most if the oldest come first.
        let current = holes.partition_point(|hole| hole.class <= Class::Ahead);
        holes[..current].sort_by_key(|hole| (hole.class, hole.seqs.start));
        rests.sort_by(|a, b| b.0.total_cmp(&a.0));
        holes.extend(rests.into_iter().flat_map(|(_, rest)| rest));
        holes
    }

    /// The links that are to push a line's batches that may not exist yet: the best, or all that holes spill over.
    fn pushing(&self, line: &Line) -> Vec<usize> {
        if self.routes.mesh.format < Format::Seven || line.wants.iter().all(|want| want.class != Class::Ahead)
        {
            return Vec::new();
        }
        let candidates = self.candidates(Seq::MAX, line.owner);
        let is_used = |&way: &usize| {
            let uplink = &self.ways[way].uplink;
            way == candidates[0]
                || uplink.route.near
                    && self.keeps_up(way, candidates[0])
                    && uplink.has_answered(ASK_LIFE, self.now)
        };
        candidates.iter().copied().filter(is_used).collect()
    }

    /// What falls to `way` of such batches.
    fn ahead(&self, want: &Want, pushing: &[usize], way: usize) -> Vec<Want> {
        if !pushing.contains(&way) {
            return Vec::new();
        }
        let width = if pushing.len() > 1 { self.routes.flight() } else { Seq::MAX };
        let stripes = stripes(want.seqs.clone(), width).take(MAX_HOLES / 8);
        let own = stripes.filter(|it| self.stripe_owner(it.start, pushing) == Some(way));
        own.map(|seqs| want.of(seqs)).collect()
    }
}

/// Cuts `seqs` at each multiple of `width`.
fn stripes(mut seqs: Range<Seq>, width: u64) -> impl Iterator<Item = Range<Seq>> {
    std::iter::from_fn(move || {
        let stripe = seqs.start..seqs.end.min((seqs.start / width + 1).saturating_mul(width));
        seqs.start = stripe.end;
        Some(stripe).filter(|stripe| !stripe.is_empty())
    })
}
