//! Judges this node's own inbound links, slowly enough that plans do not flap.

use std::{
    collections::BTreeMap,
    mem::{replace, take},
    time::Duration,
};

use rankcast_carry::{Cited, Gaps, Tallies};
use rankcast_plan::Loss;
use rankcast_topology::{LinkId, Mesh, NodeId, PublicKey, Role, StreamId, Tail};
use rankcast_wire::{LinkHealth, Time};

use super::{
    report::{Finding, Findings, MoreFindings},
    starvation::{EXCUSE, Starvation, Yield},
};

/// How long neighbours get to appear after this node starts.
const START_GRACE: Duration = Duration::from_secs(3);
/// Or this long for each node, if that is more. A large mesh starts unevenly, and each early report costs it a round of plans.
const START_GRACE_EACH: Duration = Duration::from_millis(10);
/// While neighbours keep appearing, the others get this long after the last. A knock is answered in a twentieth of it.
const STILL_STARTING: Duration = Duration::from_secs(2);
/// Links are looked at four times in this time, unless the node is off its processor.
const ABSENCE: Duration = Duration::from_secs(1);
/// How long a link must stay up to count as up again. It doubles with each recent failure.
const FIRST_HOLD: Duration = Duration::from_millis(500);
const MOST_DOUBLINGS: u32 = 7;
/// A link that has been down for this long has stopped flapping.
const FLAP: Duration = Duration::from_secs(3);
/// How long a fault is remembered after its last sign.
const MEMORY: Duration = Duration::from_secs(60);
/// Spares for a loss that is past take the room in which its gap must be repaired. So while repairs queue, a loss is
/// forgotten this soon after its last sign, if a whole sample has shown under a quarter of it.
const LOSS_MEMORY: Duration = Duration::from_secs(3);
/// How long word that repairs queue holds. Lanes repeat it ten times as often.
const BACKLOG_MEMORY: Duration = Duration::from_secs(1);
/// Loss is judged over this many datagrams, or this many losses, times the declared length of a burst.
const LOSS_SAMPLE: (u64, u64) = (20_000, 150);
/// The first few failed seals may be strays from an earlier connection.
const DAMAGE_SAMPLE: u64 = 5;
/// The two ends change sessions at different times, and meanwhile seals fail. So failures count only this long
/// after a session's start, and before its end.
const DAMAGE_DOUBT: Duration = Duration::from_millis(500);
/// A feed is judged over at least this many generations, and this long.
const FEED_SAMPLE: (u64, Duration) = (4, Duration::from_millis(250));
/// After a new plan or a restart, a feed falls short for a moment through nobody's fault.
const SHORT_FOR: Duration = Duration::from_millis(700);
/// A verdict outlasts its feed's place in the plan by this long, so that monitors settle it too. The sender's
/// [`EXCUSE`] lasts longer.
const SETTLING: Duration = Duration::from_millis(1500);
/// A verdict on a feed lapses unless traffic renews it.
const FEED_MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
struct Seen {
    up: bool,
    /// It counts as down from the first time until the second.
    down: (Time, Option<Time>),
    failures: u32,
    /// Whether one of its ends is a monitor. No plan uses such a link, so it is not held down.
    to_monitor: bool,
    /// Whether it leads to a receiver, and has yet to be up.
    never_up: bool,
    /// Whether it may lead to a keeper, and the format can say that it is only held down.
    tells_of_hold: bool,
    fell_while_held: bool,
    loss_from: LinkHealth,
    loss: Option<(Loss, Time)>,
    damage_from: u64,
    /// When its health was first and last seen in this session.
    sampled: Option<(Time, Time)>,
    /// When enough seals had failed, and how many datagrams had opened by then.
    suspected: Option<(Time, u64)>,
    damaged_at: Option<Time>,
    /// The far end's key, and when it last sealed false bytes.
    key: Option<PublicKey>,
    false_at: Option<Time>,
    /// Until when the far end's word that it lacks time or room for a feed is recent.
    short_until: Time,
    /// For each stream that falls short: the first and the last of the samples running.
    short: BTreeMap<StreamId, (Time, Time)>,
    /// The batches that a charge cites, and since when. Each change costs a report.
    cited: BTreeMap<StreamId, (Cited, Time)>,
}

#[derive(Default)]
struct Stream {
    judged: Tallies,
    judged_at: Time,
    /// As the latest tallies had it.
    expected: u64,
    /// When something was last committed that no link owed.
    unowed_at: Time,
    starvation: Starvation,
    /// As the latest tallies had them.
    missed: BTreeMap<LinkId, Gaps>,
    spoiled: Gaps,
}

#[derive(Default)]
pub struct Watch {
    links: BTreeMap<LinkId, Seen>,
    streams: BTreeMap<StreamId, Stream>,
    /// Until when this node's repairs count as queueing.
    backlogged_until: Time,
    /// When an auditor last failed to check a relay below a liar.
    pub unverifiable_at: Option<Time>,
    /// When the node was last seen to run.
    ran: Option<Time>,
}

impl Watch {
    /// Starts watching new links, and forgets removed ones.
    pub fn set_mesh(&mut self, mesh: &Mesh, node: NodeId, now: Time) {
        self.links.retain(|link, _| mesh.links.contains_key(link));
        let grace = START_GRACE.max(START_GRACE_EACH * mesh.nodes.len() as u32);
        for neighbour in mesh.neighbours(node) {
            let to_monitor = [node, neighbour.node].iter().any(|end| mesh.nodes[end].role == Role::Monitor);
            let never_up = neighbour.role == Role::Receiver;
            let unseen = Seen { down: (now + grace, None), to_monitor, never_up, ..Seen::default() };
            let (seen, key) = (self.links.entry(neighbour.link).or_insert(unseen), mesh.key(neighbour.node));
            let roles = [mesh.nodes[&node].role, neighbour.role];
            seen.tells_of_hold = matches!(roles, [Role::Source | Role::Relay, Role::Relay | Role::Keeper]);
            if seen.key != key {
                (seen.key, seen.false_at) = (key, None);
            }
        }
    }

    /// A suspicion is of two keys, so this node's new one ends those that it has raised.
    pub fn forgive(&mut self) {
        self.links.values_mut().for_each(|seen| seen.false_at = None);
    }

    pub fn is_up(&self, link: LinkId) -> bool {
        self.links.get(&link).is_some_and(|seen| seen.up)
    }

    /// Whether the far end has ended a feed for a shortage, so lately that a charge may still stand for that.
    pub fn is_short(&self, link: LinkId, now: Time) -> bool {
        self.links
            .get(&link)
            .is_some_and(|seen| seen.short_until > Time(0) && now < seen.short_until + FEED_MEMORY)
    }

    /// Call it before each input. Time in which this node did not run is not held against neighbours that have yet to appear.
    pub fn runs(&mut self, now: Time) {
        if let Some(left) = self.ran.replace(now).filter(|&left| now.since(left) >= ABSENCE) {
            self.extend_grace(left, now);
        }
    }

    /// Gives more time to the neighbours whose grace had not ended `by` then.
    fn extend_grace(&mut self, by: Time, now: Time) {
        for seen in self.links.values_mut().filter(|seen| seen.is_unseen() && by < seen.down.0) {
            seen.down.0 = seen.down.0.max(now + STILL_STARTING);
        }
    }

    pub fn link(&mut self, link: LinkId, up: bool, now: Time) {
        if up && self.links.get(&link).is_some_and(Seen::is_unseen) {
            self.extend_grace(now, now);
        }
        let Some(seen) = self.links.get_mut(&link) else { return };
        (seen.up, seen.sampled, seen.suspected) = (up, None, None);
        if up {
            seen.never_up = false;
            let hold = seen.failures.checked_sub(1).map(|more| FIRST_HOLD * (1 << more.min(MOST_DOUBLINGS)));
            seen.down.1 = Some(now + hold.filter(|_| !seen.to_monitor).unwrap_or_default());
        } else {
            let forgiven = seen.down.1.is_some_and(|mended| now.since(mended) > MEMORY);
            seen.failures = if forgiven { 1 } else { seen.failures + 1 };
            seen.fell_while_held = seen.is_down(now);
            seen.down = (now, None);
            seen.short.clear();
        }
    }

    /// A stream's requests for repairs wait for a full link.
    pub fn backlogged(&mut self, now: Time) {
        self.backlogged_until = now + BACKLOG_MEMORY;
    }

    pub fn health(&mut self, link: LinkId, health: LinkHealth, declared: Loss, now: Time) {
        let Some(seen) = self.links.get_mut(&link) else { return };
        if !seen.up || seen.is_down(now) {
            // What an outage loses says nothing about the link when it works.
            (seen.loss_from, seen.damage_from) = (health, health.damaged);
            return;
        }
        seen.judge_damage(health, now);
        let lost = health.lost.saturating_sub(seen.loss_from.lost);
        // Losses are counted late, and those of a heavy feed that has stopped must not be held against the little that follows.
        let settled = |health: LinkHealth| health.received.saturating_sub(health.unsettled);
        let sent = settled(health).saturating_sub(settled(seen.loss_from)) + lost;
        let runs = health.loss_runs.saturating_sub(seen.loss_from.loss_runs);
        let burst = u64::from(declared.burst.max(1));
        seen.loss.take_if(|(_, at)| now.since(*at) >= MEMORY);
        // A sample also ends when the remembered loss would have filled it.
        let foretold = seen.loss.map_or(0, |(held, _)| sent.saturating_mul(held.permille.into()) / 1000);
        let telling =
            seen.loss.is_some_and(|(held, _)| foretold >= LOSS_SAMPLE.1 * u64::from(held.burst.max(1)));
        // Spares that are in nobody's way stay, since a loss often comes back. Those of an ended feed are in none.
        let ended =
            telling && lost < foretold / 4 && (seen.short_until..self.backlogged_until).contains(&now);
        seen.loss.take_if(|(_, at)| ended && now.since(*at) >= LOSS_MEMORY);
        // A few long runs are a stall or a brief outage, which spares could not have covered.
        if telling || sent >= LOSS_SAMPLE.0 * burst || (lost >= LOSS_SAMPLE.1 * burst && runs >= 20) {
            seen.loss_from = health;
            if runs >= 20 {
                seen.judge_loss(lost as f32 / sent as f32, lost as f32 / runs as f32, declared, now);
            }
        }
    }

    /// Word of a key that has since been replaced counts for nothing.
    pub fn false_packets(&mut self, link: LinkId, key: PublicKey, now: Time) {
        if let Some(seen) = self.links.get_mut(&link).filter(|seen| seen.key == Some(key)) {
            seen.false_at = Some(now);
        }
    }

    pub fn tallies(&mut self, id: StreamId, mut tallies: Tallies, now: Time) {
        let stream = self.streams.entry(id).or_default();
        (stream.missed, stream.spoiled) = (take(&mut tallies.missed), take(&mut tallies.spoiled));
        // False packets wait for no sample, or their sender could keep back the heartbeats that end one.
        for (link, tally) in &tallies.links {
            let before = stream.judged.links.entry(*link).or_default();
            if tally.is_short {
                self.links.entry(*link).and_modify(|seen| seen.short_until = now + EXCUSE);
            }
            if replace(&mut before.false_packets, tally.false_packets) < tally.false_packets
                && let Some(seen) = self.links.get_mut(link).filter(|seen| seen.key == tally.false_key)
            {
                seen.false_at = Some(now);
            }
        }
        let expected = tallies.expected.saturating_sub(stream.judged.expected);
        // A charge that nothing can renew would outlast the sender's excuse.
        if replace(&mut stream.judged.unplanned, tallies.unplanned) < tallies.unplanned {
            self.links.values_mut().for_each(|seen| _ = seen.short.remove(&id));
        }
        if replace(&mut stream.judged.unowed, tallies.unowed) < tallies.unowed {
            stream.unowed_at = now;
            // A withholder can make a node leave the feed before a second sample. A sound link brings something meanwhile.
            for (link, tally) in &tallies.links {
                let has_brought = stream.judged.links.get(link).is_none_or(|then| then.came < tally.came);
                if let Some((first, last)) = self.links.get_mut(link).and_then(|seen| seen.short.get_mut(&id))
                    && !has_brought
                    && (SHORT_FOR..EXCUSE).contains(&now.since(*last))
                {
                    *first = (*first).min(Time(last.0.saturating_sub(SHORT_FOR.as_micros() as u64)));
                }
            }
        }
        // A sample ends at a heartbeat. Between two, what has come is ahead of what is expected.
        let heard = replace(&mut stream.expected, tallies.expected) < tallies.expected;
        if !heard
            || expected < FEED_SAMPLE.0.max(tallies.sample)
            || now.since(stream.judged_at) < FEED_SAMPLE.1
        {
            return;
        }
        let mut yields = BTreeMap::new();
        let is_settling =
            |&(first, last): &(Time, Time)| last.since(first) >= SHORT_FOR && now.since(last) < SETTLING;
        for (link, tally) in &tallies.links {
            let Some(seen) = self.links.get_mut(link) else { continue };
            let before = stream.judged.links.get(link).copied().unwrap_or_default();
            let expected = tally.expected.saturating_sub(before.expected);
            let got = tally.came.saturating_sub(before.came);
            let good = got.saturating_sub(tally.late.saturating_sub(before.late));
            yields.extend((expected > 0).then_some((*link, Yield { expected, got, good })));
            // A feed that brings 40% has a sample above half now and then, which must not withdraw a verdict unsettled.
            let has_mended = expected > 0 && 4 * got > 3 * expected;
            if expected >= FEED_SAMPLE.0 && 2 * got < expected && !seen.is_down(now) {
                let (first, last) = seen.short.entry(id).or_insert((now, now));
                let stands = last.since(*first) >= SHORT_FOR && now.since(*last) < FEED_MEMORY;
                let is_kept =
                    seen.cited.get(&id).is_some_and(|&(_, at)| stands && now.since(at) < FEED_MEMORY);
                if !is_kept && !tally.cited.contains(&0) {
                    seen.cited.insert(id, (tally.cited, now));
                }
                (*first, *last) = (if now.since(*last) < FEED_MEMORY { *first } else { now }, now);
            } else if has_mended || !seen.short.get(&id).is_some_and(is_settling) {
                seen.short.remove(&id);
            }
        }
        let got = tallies.emitted.saturating_sub(stream.judged.emitted);
        let good = tallies.enough.saturating_sub(stream.judged.enough);
        stream.starvation.judge(Yield { expected, got, good }, yields, [stream.judged_at, now]);
        (stream.judged, stream.judged_at) = (tallies, now);
    }

    /// Charges the links that starved this node of the streams which `findings` give as its excuse. One that was down
    /// or brought false packets has been reported for that.
    pub fn name_causes(&self, findings: &mut Findings, now: Time) {
        for id in findings.starved.clone() {
            let Some((causes, since)) = self.streams.get(&id).map(|it| it.starvation.blames(now)) else {
                continue;
            };
            let unreported = |link: &LinkId| {
                self.links
                    .get(link)
                    .is_some_and(|seen| !seen.was_down(since, now) && seen.false_at < Some(since))
            };
            causes.into_iter().filter(unreported).for_each(|link| findings.charge(link, id));
        }
    }

    /// If this relay lacked every batch that a child cites, it was starved of them, and cites them to the inputs at fault.
    pub fn look_up(&self, (id, cited): (StreamId, Cited), findings: &mut Findings, now: Time) {
        let Some(Stream { missed, spoiled, starvation, .. }) = self.streams.get(&id) else { return };
        let lacked = |gaps: &Gaps| cited.iter().all(|&seq| gaps.has(seq, now));
        let mut causes =
            Vec::from_iter(missed.iter().filter(|(_, gaps)| lacked(gaps)).map(|(&link, _)| link));
        if causes.is_empty() && lacked(spoiled) {
            causes.extend(starvation.inputs());
        }
        for link in causes {
            findings.charge(link, id);
            if !findings.starved.contains(&id) {
                findings.starved.push(id);
            }
            if findings.more.cited.iter().all(|&(other, stream, _)| (other, stream) != (link, id)) {
                findings.more.cited.push((link, id, cited));
            }
        }
    }

    pub fn findings(&self, now: Time) -> Findings {
        let within = |at: Option<Time>, span| at.is_some_and(|at| now.since(at) < span);
        // A node that has left the feed cannot see it mend. Its charge gets time to settle, and ends with the sender's excuse.
        let memory = |id, last| if self.streams[&id].unowed_at > last { EXCUSE } else { FEED_MEMORY };
        let finding = |seen: &Seen| Finding {
            down: seen.is_down(now),
            corrupting: within(seen.damaged_at, MEMORY),
            false_packets: within(seen.false_at, MEMORY),
            loss: seen.loss.filter(|&(_, at)| within(Some(at), MEMORY)).map(|(loss, _)| loss),
            withheld: seen
                .short
                .iter()
                .filter(|&(&id, &(first, last))| {
                    last.since(first) >= SHORT_FOR && within(Some(last), memory(id, last))
                })
                .map(|(&id, _)| id)
                .collect(),
        };
        let links = self.links.iter().map(|(&link, seen)| (link, finding(seen)));
        let starved = self.streams.iter().filter(|(_, stream)| within(stream.starvation.at, FEED_MEMORY));
        let never_up = self.links.iter().filter(|(_, seen)| seen.never_up && seen.is_down(now));
        let held_down = self.links.iter().filter(|(_, seen)| seen.tells_of_hold && seen.is_held_down(now));
        let links = Vec::from_iter(links.filter(|(_, finding)| *finding != Finding::default()));
        let charges = links.iter().flat_map(|(link, it)| it.withheld.iter().map(|&id| (*link, id)));
        let cited =
            charges.filter_map(|(link, id)| Some((link, id, self.links[&link].cited.get(&id)?.0))).collect();
        Findings {
            links,
            starved: starved.map(|(&id, _)| id).collect(),
            more: Tail(MoreFindings {
                never_up: never_up.map(|(&link, _)| link).collect(),
                held_down: held_down.map(|(&link, _)| link).collect(),
                cited,
                unverifiable: within(self.unverifiable_at, MEMORY),
                ..MoreFindings::default()
            }),
        }
    }
}

impl Seen {
    fn is_unseen(&self) -> bool {
        self.failures == 0 && self.down.1.is_none()
    }

    fn is_down(&self, now: Time) -> bool {
        self.was_down(now, now)
    }

    /// The first hold ends before anybody could act on word of it. A link that keeps flapping stays held between its
    /// spells, or each would cost a report.
    fn is_held_down(&self, now: Time) -> bool {
        self.failures > 1
            && self.is_down(now)
            && (self.up || (self.fell_while_held && now.since(self.down.0) < FLAP))
    }

    fn was_down(&self, from: Time, to: Time) -> bool {
        self.down.0 <= to && self.down.1.is_none_or(|until| from < until)
    }

    fn judge_damage(&mut self, health: LinkHealth, now: Time) {
        let (first, last) = self.sampled.unwrap_or((now, now));
        self.sampled = Some((first, now));
        if last.since(first) < DAMAGE_DOUBT {
            self.damage_from = health.damaged;
        } else if health.damaged >= self.damage_from + DAMAGE_SAMPLE {
            self.damage_from = health.damaged;
            self.suspected.get_or_insert((now, health.received));
        }
        let lives =
            |(at, opened): &mut (Time, u64)| now.since(*at) >= DAMAGE_DOUBT && health.received > *opened;
        if self.suspected.take_if(lives).is_some() {
            self.damaged_at = Some(now);
        }
    }

    /// A figure rises at once, with headroom, and falls only when it has not been seen for a while.
    fn judge_loss(&mut self, share: f32, burst: f32, declared: Loss, now: Time) {
        let (usual, usual_burst) = (f32::from(declared.permille) / 1000.0, f32::from(declared.burst.max(1)));
        if share < 1.5 * usual + 0.002 && (burst < 2.0 * usual_burst || share < 0.3 * usual) {
            return;
        }
        let measured = Loss { permille: (share * 1200.0).min(900.0) as u16 + 1, burst: burst.round() as u8 };
        match &mut self.loss {
            Some((held, at))
                if share * 1000.0 <= held.permille.into() && burst <= 1.5 * f32::from(held.burst) =>
            {
                if 2 * measured.permille >= held.permille {
                    *at = now;
                }
            }
            held => *held = Some((measured, now)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a link counts as lossy at the end of each second, in which it carries so many datagrams and loses so many.
    fn lossy(backlogged: bool, seconds: impl Iterator<Item = (u64, u64)>) -> Vec<bool> {
        let (link, mut health) = (LinkId(0), LinkHealth::default());
        let mut watch = Watch { links: [(link, Seen::default())].into(), ..Watch::default() };
        watch.link(link, true, Time(0));
        let judge = |((sent, lost), second): ((u64, u64), u64)| {
            health.received += sent - lost;
            (health.lost, health.loss_runs) = (health.lost + lost, health.loss_runs + lost);
            let now = Time(second * 1_000_000);
            if backlogged {
                watch.backlogged(now);
            }
            watch.health(link, health, Loss { permille: 1, burst: 1 }, now);
            watch.findings(now).links.iter().any(|(_, finding)| finding.loss.is_some())
        };
        seconds.zip(1..).map(judge).collect()
    }

    #[test]
    fn a_loss_is_forgotten_soon_after_it_ends_and_not_between_the_samples_of_a_quiet_link() {
        assert_eq!(
            lossy(true, [(1000, 300), (1000, 0), (1000, 0), (1000, 0)].into_iter()),
            [true, true, true, false]
        );
        assert!(lossy(true, [(100, 5); 200].into_iter())[30..].iter().all(|&lossy| lossy));
    }

    #[test]
    fn a_loss_that_comes_and_goes_is_remembered_while_no_repairs_queue() {
        let seconds = (0..100).map(|second| (1000, if second % 10 == 0 { 300 } else { 0 }));
        assert_eq!(lossy(false, seconds), [true; 100]);
    }

    /// Whether a link is called corrupting, if 50 seals fail in this second of a session that lasts so many.
    fn blamed((failed, lasts): (u64, u64)) -> bool {
        let (link, at) = (LinkId(0), |second: u64| Time(second * 1_000_000));
        let mut watch = Watch { links: [(link, Seen::default())].into(), ..Watch::default() };
        watch.link(link, true, at(0));
        for second in 1..10 {
            let damaged = if second >= failed { 50 } else { 0 };
            watch.health(
                link,
                LinkHealth { received: second, damaged, ..LinkHealth::default() },
                Loss::default(),
                at(second),
            );
            if second == lasts {
                [false, true].into_iter().for_each(|up| watch.link(link, up, at(second)));
            }
        }
        watch.findings(at(10)).links.iter().any(|(_, finding)| finding.corrupting)
    }

    #[test]
    fn seals_that_fail_while_sessions_change_are_not_damage() {
        assert_eq!([(1, 10), (2, 10), (4, 4), (4, 10)].map(blamed), [false, false, false, true]);
    }
}
