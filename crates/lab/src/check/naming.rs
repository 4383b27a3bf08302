//! The fourth promise: a liar is named in time, and an honest relay never is.

use std::collections::{BTreeMap, BTreeSet};

use rankcast_topology::Role;
use rankcast_wire::{Event, LinkFault};

use super::{Judge, Named, Rule, suspicion};
use crate::{
    records::{Micros, SECOND, Seen, micros, seconds},
    scenario::{Liar, Lie, LieKind},
};

/// The spoiled generations after which a liar must be named.
const GENERATIONS: usize = 20;
/// How soon after them.
pub(super) const DEADLINE: Micros = 5 * SECOND;
/// How long an error may take to cross the mesh.
const CROSSING: Micros = SECOND / 2;
/// A node with no session knocks this often.
const HANDSHAKE: Micros = SECOND / 10;

/// Who lied, and who was named.
pub struct Verdicts {
    pub spoiled: BTreeMap<String, u64>,
    pub named: Vec<Named>,
}

/// One relay's lies.
#[derive(Default)]
pub(super) struct Offences {
    /// When it first did wrong.
    pub began: Option<Micros>,
    /// When each generation was spoiled.
    spoiled: Vec<Micros>,
    /// The same, for those that an honest node was in a position to audit or check.
    exposed: Vec<Micros>,
}

impl Offences {
    /// When the deadline for naming it began to run.
    pub fn twentieth(&self) -> Option<Micros> {
        self.exposed.get(GENERATIONS - 1).copied()
    }
}

pub fn judge(judge: &mut Judge) -> Verdicts {
    let lies = lies(judge);
    let relays: BTreeSet<_> = judge.scenario().liars.iter().map(|liar| liar.relay.as_str()).collect();
    let offences: BTreeMap<_, _> =
        relays.iter().map(|&relay| (relay, offences(judge, &lies, relay))).collect();
    let mut namings = BTreeMap::new();
    for (_, at, event) in judge.operator_output() {
        if let Event::Named { relay, .. } = event {
            namings
                .entry(relay.as_str())
                .and_modify(|first: &mut Micros| *first = at.min(*first))
                .or_insert(at);
        }
    }
    let (mut named, clean) = (Vec::new(), Offences::default());
    for (&relay, &at) in &namings {
        let offences = offences.get(relay).unwrap_or(&clean);
        if offences.began.is_none_or(|began| at + judge.slack < began) {
            judge.fail(Rule::HonestNamed, || format!("{relay} was named, and had not lied"));
        }
        let after = |spoiled: Option<&Micros>| spoiled.map_or(0.0, |&from| seconds((at - from).max(0)));
        named.push(Named {
            relay: relay.to_owned(),
            after_s: after(offences.spoiled.get(GENERATIONS - 1)),
            after_first_s: after(offences.spoiled.first()),
        });
    }
    for (relay, offences) in &offences {
        let Some(twentieth) = offences.twentieth() else { continue };
        if namings.get(relay).unwrap_or(&judge.records.end) - twentieth > DEADLINE {
            let at = seconds(twentieth - judge.records.manifest.zero);
            judge.fail(Rule::LateNaming, || {
                format!("{relay} spoiled its 20th generation at {at} s, and was not named within 5 s")
            });
        }
    }
    judge_monitors(judge, &offences);
    suspicion::judge(judge, &offences);
    let lied = offences.iter().filter(|(_, offences)| offences.began.is_some());
    Verdicts { spoiled: lied.map(|(&relay, o)| (relay.to_owned(), o.spoiled.len() as u64)).collect(), named }
}

/// Operators learn of a liar from a monitor, so each that is in reach of a proof must name it by the deadline too.
fn judge_monitors(judge: &mut Judge, offences: &BTreeMap<&str, Offences>) {
    let mut proved = BTreeMap::new();
    for (node, at, event) in judge.operator_output() {
        if let Event::Named { relay, proof: Some(_) } = event {
            proved
                .entry((relay.as_str(), node))
                .and_modify(|first: &mut Micros| *first = at.min(*first))
                .or_insert(at);
        }
    }
    for (&relay, offences) in offences {
        let Some(due) = offences.twentieth().map(|twentieth| twentieth + DEADLINE) else { continue };
        let provers = proved.iter().filter(|&(&(liar, _), &at)| liar == relay && at <= due);
        let monitors =
            provers.flat_map(|(&(_, prover), &at)| suspicion::monitors_in_reach(judge, prover, at, due));
        let is_late = |monitor: &&str| *proved.get(&(relay, monitor)).unwrap_or(&judge.records.end) > due;
        // The search takes long on a large mesh, where every node has the proof.
        if !judge.roles.iter().any(|(node, role)| *role == Role::Monitor && is_late(node)) {
            continue;
        }
        for monitor in BTreeSet::from_iter(monitors.filter(is_late)) {
            let at = seconds(due - DEADLINE - judge.records.manifest.zero);
            judge.fail(Rule::LateNaming, || {
                format!(
                    "{relay} spoiled its 20th generation at {at} s, and was not named within 5 s by {monitor}"
                )
            });
        }
    }
}

/// A lie, and when it was sent.
struct Told<'a> {
    at: Micros,
    liar: &'a Liar,
    lie: &'a Lie,
}

/// Every lie, in order of time.
fn lies<'a>(judge: &Judge<'a>) -> Vec<Told<'a>> {
    let liars = &judge.scenario().liars;
    let told = judge.records.seen.values().flatten().filter_map(|line| match &line.what {
        Seen::Lie { liar, lie } => {
            let liar = liars.get(*liar)?;
            Some(Told { at: let_go(judge, &liar.relay, lie, line.at), liar, lie })
        }
        Seen::Errors { .. } => None,
    });
    let mut lies: Vec<_> = told.collect();
    lies.sort_by_key(|told| told.at);
    lies
}

/// When a lie left a relay that may also delay its traffic.
fn let_go(judge: &Judge, relay: &str, lie: &Lie, made: Micros) -> Micros {
    let time = |seconds| judge.records.manifest.zero + micros(seconds);
    let delays =
        judge.scenario().liars.iter().filter(|liar| liar.relay == relay && liar.kind == LieKind::Delay);
    let mut spans = delays.map(|liar| (liar, time(liar.from)..liar.until.map_or(Micros::MAX, time)));
    spans
        .find(|(_, span)| span.contains(&made))
        .filter(|(liar, _)| liar.victims.is_empty() || lie.to.iter().all(|to| liar.victims.contains(to)))
        .map_or(made, |(liar, span)| span.end.min(made + micros(liar.delay)))
}

fn offences(judge: &Judge, lies: &[Told], relay: &str) -> Offences {
    let mut offences = Offences::default();
    let (mut spoiled, mut exposed) = (BTreeSet::new(), BTreeSet::new());
    let sightings = sightings(judge);
    for told in lies.iter().filter(|told| told.liar.relay == relay) {
        let generation = (&told.lie.stream, told.lie.seq);
        offences.began.get_or_insert(told.at);
        // Packets with no statement reach no decoder.
        let direct =
            if told.liar.kind == LieKind::NoStatement { Vec::new() } else { fed_receivers(judge, told) };
        // An error that went through other relays counts once a decoder meets one. Beside another
        // liar's, only its way there tells whose it was.
        let seen = sightings.get(told.lie.stream.as_str()).filter(|_| passes_relays(told.liar));
        let seen = seen
            .map_or(&[][..], |seen| between(seen, |seen| seen.0, told.at - CROSSING / 5, told.at + CROSSING));
        if (!direct.is_empty() || !seen.is_empty()) && spoiled.insert(generation) {
            offences.spoiled.push(told.at);
        }
        if exposed.len() == GENERATIONS || told.lie.covered || told.liar.kind == LieKind::Repair {
            continue;
        }
        let rivals = between(lies, |other| other.at, told.at - CROSSING, told.at + CROSSING);
        let alone =
            !rivals.iter().any(|other| other.liar.relay != relay && other.lie.stream == told.lie.stream);
        let mut witnesses = direct.into_iter().chain(seen.iter().filter(|_| alone).map(|seen| seen.1));
        let audited = witnesses.any(|receiver| can_audit(judge, told, receiver))
            || reached(judge, told).is_some_and(|node| seen.iter().any(|seen| seen.1 == node))
            || is_checked_by_a_relay(judge, told);
        if audited && exposed.insert(generation) {
            offences.exposed.push(told.at);
        }
    }
    let withholds = |liar: &&Liar| {
        matches!(liar.kind, LieKind::Delay | LieKind::Drop | LieKind::Omit) || liar.accuse.is_some()
    };
    let spans = judge.scenario().liars.iter().filter(|liar| liar.relay == relay).filter(withholds);
    let starts = spans.map(|liar| judge.records.manifest.zero + micros(liar.from));
    offences.began = starts.chain(offences.began).min();
    offences
}

/// Whether bytes that no valid statement vouches for went to an honest relay that could not do without them.
fn is_checked_by_a_relay(judge: &Judge, told: &Told) -> bool {
    let (Liar { relay, kind, spares_only, .. }, timeline) = (told.liar, judge.timeline);
    let sealed = LieKind::UNVOUCHED.contains(kind) && *kind != LieKind::NoStatement && !spares_only;
    let link = told.lie.onward.first().filter(|_| sealed).and_then(|link| judge.links.get(link.as_str()));
    link.is_some_and(|link| {
        let (from, to) = (told.at - CROSSING, told.at + DEADLINE);
        let checks = |end: &String| {
            end != relay
                && judge.roles.get(end.as_str()) == Some(&Role::Relay)
                && judge.scenario().liars.iter().all(|liar| liar.relay != *end)
                && timeline.running[end].covers(from, to)
        };
        link.ends.iter().any(checks)
            && timeline.working[&link.name].covers(from, told.at + CROSSING)
            && timeline.running[relay].covers(from, told.at)
    })
}

/// A relay drops packets that their sender did not sign, so only signed lies travel on.
fn passes_relays(liar: &Liar) -> bool {
    use LieKind::{Coefficients, Error, FlipBit, Forge, Replay};
    matches!(liar.kind, Error | FlipBit | Coefficients | Forge | Replay)
}

/// For each stream, when which receiver met errors, in order of time.
fn sightings<'a>(judge: &Judge<'a>) -> BTreeMap<&'a str, Vec<(Micros, &'a str)>> {
    let mut sightings = BTreeMap::<_, Vec<_>>::new();
    for (node, lines) in &judge.records.seen {
        for line in lines {
            if let Seen::Errors { stream } = &line.what {
                sightings.entry(stream.as_str()).or_default().push((line.at, node.as_str()));
            }
        }
    }
    sightings.values_mut().for_each(|seen| seen.sort_unstable());
    sightings
}

fn between<T>(sorted: &[T], time: impl Fn(&T) -> Micros, from: Micros, to: Micros) -> &[T] {
    &sorted[sorted.partition_point(|item| time(item) < from)..sorted.partition_point(|item| time(item) <= to)]
}

/// The running receivers that a lie went straight to, over a working link.
fn fed_receivers<'a>(judge: &Judge<'a>, told: &Told) -> Vec<&'a str> {
    let timeline = judge.timeline;
    let links = told.lie.links.iter().filter_map(|link| judge.links.get(link.as_str()));
    let working = links.filter(|link| timeline.working[&link.name].covers(told.at, told.at));
    let ends = working.flat_map(|link| &link.ends).map(String::as_str);
    ends.filter(|&end| judge.roles.get(end) == Some(&Role::Receiver))
        .filter(|&end| timeline.running[end].covers(told.at, told.at) && !gave_up(judge, told, end))
        .collect()
}

/// The node that must have decoded a lie that spoiled every packet, by honest relays and working links, and that then
/// had the time to name its maker.
fn reached<'a>(judge: &Judge<'a>, told: &Told<'a>) -> Option<&'a str> {
    let (timeline, from, to) = (judge.timeline, told.at, told.at + DEADLINE);
    let whole = !told.liar.spares_only && told.liar.kind != LieKind::FlipBit;
    let step = |near: &str, name: &String| {
        let link = judge.links.get(name.as_str())?;
        let far = link.ends.iter().find(|end| *end != near)?.as_str();
        let honest = judge.scenario().liars.iter().all(|liar| liar.relay != far);
        (honest && timeline.working[name].covers(from, to) && timeline.running[far].covers(from, to))
            .then_some(far)
    };
    let counts = whole && !told.lie.onward.is_empty() && timeline.within_t.covers(from, from);
    told.lie.onward.iter().try_fold(told.liar.relay.as_str(), step).filter(|_| counts)
}

/// Whether the liar had just woken, and the receiver had meanwhile ended their session. Nobody can open
/// what it sends until it has another.
fn gave_up(judge: &Judge, told: &Told, receiver: &str) -> bool {
    let mut stops = judge.timeline.running[&told.liar.relay].holes(Micros::MIN, told.at);
    stops.any(|(from, woke)| {
        let mut events = judge.records.events.get(receiver).into_iter().flatten();
        told.at - woke < HANDSHAKE
            && events.any(|line| {
                matches!(&line.what, Event::BadLink { link, kind: LinkFault::Down, .. } if told.lie.links.contains(link))
                    && (from..=told.at).contains(&line.at)
            })
    })
}

/// An audit needs a receiver that stays up, and the true batch: by decoding, or by another path.
fn can_audit(judge: &Judge, told: &Told, receiver: &str) -> bool {
    let (timeline, from, to) = (judge.timeline, told.at, told.at + DEADLINE);
    let stream = judge.scenario().streams.iter().position(|stream| stream.name == told.lie.stream);
    let connected = stream.and_then(|stream| timeline.connected[stream].get(receiver));
    connected.is_some_and(|connected| {
        let decodes = timeline.within_t.covers(from, from) && connected.covers(from, from);
        connected.covers(from, to) || (decodes && timeline.running[receiver].covers(from, to))
    })
}
