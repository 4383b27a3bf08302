//! Lies in live traffic.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use bytes::{Bytes, BytesMut};
use rankcast_carry::{Framing, Parcel};
use rankcast_evidence::craft::{Malformation, Rewrite};
use rankcast_plan::{Feed, Plan, Stage, StageId, narrowness};
use rankcast_protocol::Output;
use rankcast_topology::LinkId;
use rankcast_wire::{Action, FlightHeader, Seq, Time};

use super::{
    Relay, Script, accuse,
    choice::Choices,
    confess::Confessions,
    copies,
    errors::{Error, shape},
    vouchers,
};
use crate::scenario::{Liar, Lie, LieKind};

/// A parcel on its way out.
struct Outgoing {
    action: usize,
    link: LinkId,
    parcel: Parcel,
    /// The actions and links that carry the very same frames. A relay makes those once, and so does a liar.
    twins: Vec<(usize, LinkId)>,
}

impl Outgoing {
    fn links(&self) -> impl Iterator<Item = LinkId> {
        [self.link].into_iter().chain(self.twins.iter().map(|&(_, link)| link))
    }
}

/// What all the parcels of one emission share.
struct Emission<'a> {
    relay: &'a Relay,
    header: FlightHeader,
    plan: Cow<'a, Plan>,
    width: u8,
}

/// The generations that some links are lied to about, each with its script.
type Lies = Vec<(u8, usize)>;

/// A dormant feed's children call for the same few flights one after another.
const FORGERIES_KEPT: usize = 4;

/// A parcel that was forged for one link.
struct Forgery {
    link: LinkId,
    honest: Vec<Bytes>,
    forged: Vec<Bytes>,
    /// Each with its script.
    lies: Vec<(usize, Lie)>,
}

#[derive(Default)]
pub struct Parcels {
    /// Newest first.
    forgeries: VecDeque<Forgery>,
    /// True packets of an earlier batch, to replay.
    old: Vec<Bytes>,
    /// The true voucher that went with them.
    old_voucher: Bytes,
    next_accusation: Time,
}

impl Parcels {
    pub fn rewrite(
        &mut self,
        relay: &Relay,
        choices: &mut Choices,
        confessions: &mut Confessions,
        out: &mut Output,
    ) {
        if !relay.scripts.iter().any(|script| alters_packets(script) && script.is_running()) {
            return;
        }
        let done = self.repeat(relay, &mut out.io.actions);
        for parcels in emissions(relay, &out.io.actions, &done).into_values() {
            let Some(emission) = Emission::of(relay, &parcels[0].parcel) else { continue };
            let (copied, parcels): (Vec<_>, Vec<_>) =
                parcels.into_iter().partition(|it| it.parcel.label.packets.is_empty());
            for outgoing in copied {
                for (lies, mut parcels) in self.decide(&emission, vec![outgoing], choices) {
                    emission.falsify_copy(&lies, &mut parcels[0]);
                    parcels.into_iter().for_each(|it| _ = emission.send(it, &lies, &mut out.io.actions));
                }
            }
            if parcels.is_empty() {
                continue;
            }
            let newest = parcels[0].parcel.packets.chunk_by(|a, b| a.generation == b.generation).next_back();
            let newest = newest.unwrap_or_default().iter().map(|packet| packet.bytes.clone()).collect();
            let voucher = parcels[0].parcel.voucher.clone();
            for (lies, mut parcels) in self.decide(&emission, parcels, choices) {
                let told = self.tell(&emission, &lies, &mut parcels, confessions, out);
                let is_alone = matches!(&parcels[..], [only] if only.twins.is_empty());
                for outgoing in parcels {
                    let link = outgoing.link;
                    let sent = emission.send(outgoing, &lies, &mut out.io.actions);
                    if let Some((honest, forged)) = sent.filter(|_| is_alone) {
                        self.forgeries.truncate(FORGERIES_KEPT - 1);
                        self.forgeries.push_front(Forgery { link, honest, forged, lies: told.clone() });
                    }
                }
            }
            (self.old, self.old_voucher) = (newest, voucher);
        }
    }

    /// Sends what it has forged for one link to others that call for the same parcel. Returns those actions.
    fn repeat(&self, relay: &Relay, actions: &mut [Action]) -> Vec<usize> {
        let repeat = |(action, sent): (usize, &mut Action)| {
            let Action::Frames { link, frames, .. } = sent else { return None };
            let mut others = self.forgeries.iter().filter(|it| it.link != *link && relay.up.contains(link));
            let forgery = others.find(|it| are_twins(relay, (it.link, &it.honest), (*link, frames)))?;
            frames.clone_from(&forgery.forged);
            for (script, lie) in &forgery.lies {
                let (to, links) = (vec![relay.neighbour(*link).into()], vec![relay.me.mesh.link_name(*link)]);
                // No plan counts on a feed that has to be called for.
                relay.scripts[*script].log.record(Lie { to, links, onward: Vec::new(), ..lie.clone() });
            }
            Some(action)
        };
        actions.iter_mut().enumerate().filter_map(repeat).collect()
    }

    /// Groups the parcels that get the same lies. Each group gets a statement of its own.
    fn decide(
        &self,
        emission: &Emission,
        parcels: Vec<Outgoing>,
        choices: &mut Choices,
    ) -> BTreeMap<Lies, Vec<Outgoing>> {
        let Emission { relay, header, .. } = emission;
        let able = |script: &Script| {
            alters_packets(script)
                && (script.liar.kind != LieKind::Replay || !self.old.is_empty())
                && parcels.iter().any(|outgoing| script.lies_to(relay.neighbour(outgoing.link)))
        };
        let covered = (0..16).filter(|generation| parcels[0].parcel.label.generations >> generation & 1 == 1);
        let choose = |generation| {
            Some((generation, choices.choose(relay, header.stream, emission.seq(generation), able)?))
        };
        let lies: Lies = covered.filter_map(choose).collect();

        let mut groups = BTreeMap::<Lies, Vec<_>>::new();
        for outgoing in parcels {
            let told =
                |script: &Script| alters_packets(script) && script.lies_to(relay.neighbour(outgoing.link));
            let lies: Lies =
                lies.iter().copied().filter(|&(_, script)| told(&relay.scripts[script])).collect();
            if !lies.is_empty() {
                groups.entry(lies).or_default().push(outgoing);
            }
        }
        groups
    }

    /// Alters the parcels' packets and vouchers. Returns what it has recorded, each with its script.
    fn tell(
        &mut self,
        emission: &Emission,
        lies: &Lies,
        parcels: &mut [Outgoing],
        confessions: &mut Confessions,
        out: &mut Output,
    ) -> Vec<(usize, Lie)> {
        let Emission { relay, width, .. } = *emission;
        let Some((mut rewrite, honest)) = Rewrite::new(&parcels[0].parcel.voucher) else { return Vec::new() };
        let (mut hides, mut malformed, mut told) = (false, None, Vec::new());
        for &(generation, script) in lies {
            let Script { liar, log } = &relay.scripts[script];
            let lie = emission.account(liar, generation, parcels, &rewrite);
            told.push((script, lie.clone()));
            log.record(lie);
            let packets = self.alter(emission, liar, generation, parcels);
            if !matches!(liar.kind, LieKind::FalseBytes | LieKind::NoStatement) {
                rewrite.vouch_for(relay.me.mesh.format, generation, packets);
            }
            vouchers::before_signing(liar.kind, generation, &mut rewrite);
            hides |= !liar.colluders.is_empty();
            malformed = malformed.or((liar.kind == LieKind::Malformed).then_some(emission.seq(generation)));
            if let Some(accused) = liar.accuse.as_ref().filter(|_| self.next_accusation <= out.io.now) {
                self.next_accusation = out.io.now + accuse::GAP;
                accuse::accuse(relay, accused, &parcels[0].parcel, &rewrite, out);
            }
        }
        if let Some(seq) = malformed {
            let how = (relay.seed.wrapping_add(seq) % Malformation::ALL.len() as u64) as usize;
            rewrite.malform(Malformation::ALL[how], &relay.me.key);
        }
        let lie = rewrite.sign(&relay.me.key);
        for Outgoing { parcel, .. } in parcels {
            parcel.voucher = lie.voucher(&parcel.voucher, width, &parcel.label.packets);
            let scripts: BTreeSet<_> = lies.iter().map(|&(_, script)| script).collect();
            for script in scripts {
                vouchers::after_signing(relay.scripts[script].liar.kind, parcel, &self.old_voucher);
            }
        }
        if !hides {
            confessions.keep(lie, honest, out.io.now);
        }
        told
    }

    /// Alters one generation in the parcels. Returns the whole emission, with blanks for what they lack.
    fn alter(
        &self,
        emission: &Emission,
        liar: &Liar,
        generation: u8,
        parcels: &mut [Outgoing],
    ) -> Vec<Bytes> {
        let Some(shape) = shape(&emission.header, generation) else { return Vec::new() };
        let batch = (emission.header.stream, emission.seq(generation));
        let mut error = Error::new(emission.relay.seed, liar, batch, shape, parcels[0].parcel.serial);
        let targets: Vec<_> =
            parcels.iter().map(|outgoing| targets(liar, &outgoing.parcel.label.packets, shape.n)).collect();
        let mut altered = BytesMut::with_capacity(usize::from(emission.width) * shape.packet_len());
        let mut falsify = |index: u8, packet: &Bytes| {
            if !targets.iter().any(|target| target.contains(&index)) {
                return packet.clone();
            }
            if liar.kind == LieKind::Replay {
                altered.extend_from_slice(&self.old[usize::from(index) % self.old.len()]);
                altered.resize(shape.packet_len(), 0);
            } else {
                altered.extend_from_slice(packet);
                error.add_to(&mut altered);
            }
            altered.split().freeze()
        };
        let mut made = vec![None; emission.width.into()];
        let packets = parcels.iter_mut().flat_map(|outgoing| &mut outgoing.parcel.packets);
        for packet in packets.filter(|packet| packet.generation == generation) {
            let made =
                made[usize::from(packet.index)].get_or_insert_with(|| falsify(packet.index, &packet.bytes));
            packet.bytes = made.clone();
        }
        made.into_iter().map(Option::unwrap_or_default).collect()
    }
}

impl<'a> Emission<'a> {
    fn of(relay: &'a Relay, parcel: &Parcel) -> Option<Self> {
        let header = parcel.label.header.peek().ok()?;
        let (.., plan) = relay.plans.iter().find(|(hash, ..)| *hash == header.plan)?;
        let mut plan = Cow::Borrowed(plan);
        let mesh = relay.earlier.iter().find(|mesh| mesh.code.t == header.code.t).unwrap_or(&relay.me.mesh);
        if narrowness(mesh, header.code).is_some() {
            plan.to_mut().narrow(mesh, header.code);
        }
        Some(Self { relay, header, width: plan.stages.get(usize::from(parcel.label.stage))?.width, plan })
    }

    fn seq(&self, generation: u8) -> Seq {
        self.header.seqs_of(generation).start
    }

    /// The lab's record of a lie.
    fn account(&self, liar: &Liar, generation: u8, parcels: &[Outgoing], rewrite: &Rewrite) -> Lie {
        let (mesh, statement) = (&self.relay.me.mesh, &rewrite.statement);
        let feeds = &self.plan.stages[usize::from(statement.stage)].feeds;
        let inputs = statement.mixed(generation).into_iter().flat_map(|mixed| &mixed.inputs);
        let mut parents =
            inputs.map(|input| self.plan.stages[usize::from(feeds[usize::from(input.feed)].parent)].node);
        Lie {
            stream: mesh.stream_name(self.header.stream),
            seq: self.seq(generation),
            to: parcels
                .iter()
                .flat_map(Outgoing::links)
                .map(|link| self.relay.neighbour(link).to_owned())
                .collect(),
            links: parcels.iter().flat_map(Outgoing::links).map(|link| mesh.link_name(link)).collect(),
            covered: parents.any(|parent| liar.colluders.contains(&mesh.node_name(parent))),
            onward: Vec::from_iter(
                self.onward(statement.stage, parcels).into_iter().flatten().map(|link| mesh.link_name(link)),
            ),
        }
    }

    /// Every kind of lie is the same in a signed copy, but for whether the liar signs it.
    fn falsify_copy(&self, lies: &Lies, Outgoing { link, parcel, .. }: &mut Outgoing) {
        let (mesh, mut signs) = (&self.relay.me.mesh, true);
        for &(generation, script) in lies {
            let Script { liar, log } = &self.relay.scripts[script];
            signs &= !LieKind::UNVOUCHED.contains(&liar.kind);
            let (to, links) = (vec![self.relay.neighbour(*link).to_owned()], vec![mesh.link_name(*link)]);
            let (stream, seq) = (mesh.stream_name(self.header.stream), self.seq(generation));
            log.record(Lie { stream, seq, to, onward: links.clone(), links, covered: false });
        }
        copies::falsify(
            self.relay,
            &self.header,
            parcel,
            &Vec::from_iter(lies.iter().map(|lie| lie.0)),
            signs,
        );
    }

    /// A way that leaves by one of the parcels' links, and on which no relay could do without these packets.
    fn onward(&self, stage: StageId, parcels: &[Outgoing]) -> Option<Vec<LinkId>> {
        let mut ways = BTreeMap::from([(stage, Vec::new())]);
        let through = |ways: &BTreeMap<StageId, Vec<LinkId>>, feed: &Feed| {
            let lied_to = feed.parent != stage
                || parcels.iter().flat_map(Outgoing::links).any(|link| Some(link) == feed.link);
            Some(Vec::from_iter(ways.get(&feed.parent).filter(|_| lied_to)?.iter().copied().chain(feed.link)))
        };
        for (id, next) in (0..).zip(&self.plan.stages) {
            let [feed] = Vec::from_iter(Feed::usual(&next.feeds))[..] else { continue };
            match through(&ways, feed) {
                Some(way) if next.need == Stage::DECODE => return Some(way),
                way => ways.extend(way.map(|way| (id, way))),
            }
        }
        self.plan.sinks.iter().flat_map(|sink| Feed::usual(&sink.feeds)).find_map(|feed| through(&ways, feed))
    }

    /// Puts a rewritten parcel in the place of the honest one, and returns the frames of both.
    fn send(
        &self,
        Outgoing { action, link, mut parcel, twins }: Outgoing,
        lies: &Lies,
        actions: &mut [Action],
    ) -> Option<(Vec<Bytes>, Vec<Bytes>)> {
        let stages = self.plan.stages.iter().flat_map(|stage| &stage.feeds);
        let mut feeds = stages.chain(self.plan.sinks.iter().flat_map(|sink| &sink.feeds));
        let feed = feeds.find(|feed: &&Feed| (feed.link, feed.parent) == (Some(link), parcel.label.stage));
        let (feed, wire) = feed.zip(self.relay.me.mesh.links.get(&link))?;
        let framing = Framing::new(wire, feed);
        let resized = !parcel.label.is_inline()
            && std::mem::replace(&mut parcel.label.max_frame, framing.max_frame()) != framing.max_frame();
        let altered = |generation| resized || lies.iter().any(|&(told, _)| told == generation);
        let silent =
            lies.iter().any(|&(_, script)| self.relay.scripts[script].liar.kind == LieKind::NoStatement);
        let Action::Frames { frames: honest, .. } = &mut actions[action] else { return None };
        let told = if silent {
            vouchers::withheld(parcel, framing)
        } else {
            parcel.reframe(framing, honest, altered)
        };
        let honest = std::mem::take(honest);
        for action in twins.into_iter().map(|(action, _)| action).chain([action]) {
            if let Action::Frames { frames, .. } = &mut actions[action] {
                frames.clone_from(&told);
            }
        }
        Some((honest, told))
    }
}

/// Whether two links are sent the very same frames, and would be told the same lies.
fn are_twins(relay: &Relay, one: (LinkId, &[Bytes]), other: (LinkId, &[Bytes])) -> bool {
    let is_victim = |link| relay.scripts.iter().map(move |script| script.lies_to(relay.neighbour(link)));
    let max_frame = |link| relay.me.mesh.links.get(&link).map(|it| it.max_frame());
    one.1.iter().map(|it| it.as_ptr_range()).eq(other.1.iter().map(|it| it.as_ptr_range()))
        && max_frame(one.0) == max_frame(other.0)
        && is_victim(one.0).eq(is_victim(other.0))
}

pub fn alters_packets(script: &Script) -> bool {
    !matches!(
        script.liar.kind,
        LieKind::Repair | LieKind::Delay | LieKind::Drop | LieKind::Omit | LieKind::FalseWord
    )
}

/// The packets of a slice that a liar alters.
fn targets(liar: &Liar, slice: &Range<u8>, n: usize) -> Range<u8> {
    let last = slice.end.saturating_sub(1);
    let start = if liar.spares_only { slice.start.saturating_add(n as u8).min(last) } else { slice.start };
    start..if liar.kind == LieKind::FlipBit { start + 1 } else { slice.end }
}

/// The parcels among a lane's actions, by emission, but for those that are `done`.
fn emissions(relay: &Relay, actions: &[Action], done: &[usize]) -> BTreeMap<u32, Vec<Outgoing>> {
    let mut emissions = BTreeMap::<_, Vec<Outgoing>>::new();
    for (action, sent) in actions.iter().enumerate() {
        let Action::Frames { link, frames, .. } = sent else { continue };
        let is_twin = |first: &&mut Outgoing| {
            let Action::Frames { frames: its, .. } = &actions[first.action] else { return false };
            // Each link's signed copy is falsified and recorded by itself.
            !first.parcel.label.packets.is_empty() && are_twins(relay, (first.link, its), (*link, frames))
        };
        if !relay.up.contains(link) || done.contains(&action) {
            continue;
        } else if let Some(first) = emissions.values_mut().flatten().find(is_twin) {
            first.twins.push((action, *link));
        } else if let Some(parcel) = Parcel::parse(frames) {
            let outgoing = Outgoing { action, link: *link, parcel, twins: Vec::new() };
            emissions.entry(outgoing.parcel.serial).or_default().push(outgoing);
        }
    }
    emissions
}
