//! Lies in live traffic.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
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

#[derive(Default)]
pub struct Parcels {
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
        for parcels in emissions(relay, &out.io.actions).into_values() {
            let Some(emission) = Emission::of(relay, &parcels[0].parcel) else { continue };
            let (copied, parcels): (Vec<_>, Vec<_>) =
                parcels.into_iter().partition(|it| it.parcel.label.packets.is_empty());
            for outgoing in copied {
                for (lies, mut parcels) in self.decide(&emission, vec![outgoing], choices) {
                    emission.falsify_copy(&lies, &mut parcels[0]);
                    parcels.into_iter().for_each(|it| emission.send(it, &lies, &mut out.io.actions));
                }
            }
            if parcels.is_empty() {
                continue;
            }
            let newest = parcels[0].parcel.packets.chunk_by(|a, b| a.generation == b.generation).next_back();
            let newest = newest.unwrap_or_default().iter().map(|packet| packet.bytes.clone()).collect();
            let voucher = parcels[0].parcel.voucher.clone();
            for (lies, mut parcels) in self.decide(&emission, parcels, choices) {
                self.tell(&emission, &lies, &mut parcels, confessions, out);
                for outgoing in parcels {
                    emission.send(outgoing, &lies, &mut out.io.actions);
                }
            }
            (self.old, self.old_voucher) = (newest, voucher);
        }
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

    /// Alters the parcels' packets and vouchers.
    fn tell(
        &mut self,
        emission: &Emission,
        lies: &Lies,
        parcels: &mut [Outgoing],
        confessions: &mut Confessions,
        out: &mut Output,
    ) {
        let Emission { relay, width, .. } = *emission;
        let Some((mut rewrite, honest)) = Rewrite::new(&parcels[0].parcel.voucher) else { return };
        let (mut hides, mut malformed) = (false, None);
        for &(generation, script) in lies {
            let Script { liar, log } = &relay.scripts[script];
            log.record(emission.account(liar, generation, parcels, &rewrite));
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
            to: parcels.iter().map(|outgoing| self.relay.neighbour(outgoing.link).to_owned()).collect(),
            links: parcels.iter().map(|outgoing| mesh.link_name(outgoing.link)).collect(),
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
            let lied_to =
                feed.parent != stage || parcels.iter().any(|outgoing| Some(outgoing.link) == feed.link);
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

    /// Puts a rewritten parcel in the place of the honest one.
    fn send(&self, Outgoing { action, link, mut parcel }: Outgoing, lies: &Lies, actions: &mut [Action]) {
        let stages = self.plan.stages.iter().flat_map(|stage| &stage.feeds);
        let mut feeds = stages.chain(self.plan.sinks.iter().flat_map(|sink| &sink.feeds));
        let feed = feeds.find(|feed: &&Feed| (feed.link, feed.parent) == (Some(link), parcel.label.stage));
        let Some((feed, wire)) = feed.zip(self.relay.me.mesh.links.get(&link)) else { return };
        let framing = Framing::new(wire, feed);
        let resized = !parcel.label.is_inline()
            && std::mem::replace(&mut parcel.label.max_frame, framing.max_frame()) != framing.max_frame();
        let altered = |generation| resized || lies.iter().any(|&(told, _)| told == generation);
        let silent =
            lies.iter().any(|&(_, script)| self.relay.scripts[script].liar.kind == LieKind::NoStatement);
        if let Action::Frames { frames, .. } = &mut actions[action] {
            *frames = if silent {
                vouchers::withheld(parcel, framing)
            } else {
                parcel.reframe(framing, frames, altered)
            };
        }
    }
}

fn alters_packets(script: &Script) -> bool {
    !matches!(script.liar.kind, LieKind::Repair | LieKind::Delay | LieKind::Drop | LieKind::FalseWord)
}

/// The packets of a slice that a liar alters.
fn targets(liar: &Liar, slice: &Range<u8>, n: usize) -> Range<u8> {
    let last = slice.end.saturating_sub(1);
    let start = if liar.spares_only { slice.start.saturating_add(n as u8).min(last) } else { slice.start };
    start..if liar.kind == LieKind::FlipBit { start + 1 } else { slice.end }
}

/// The parcels among a lane's actions, by emission.
fn emissions(relay: &Relay, actions: &[Action]) -> BTreeMap<u32, Vec<Outgoing>> {
    let mut emissions = BTreeMap::<_, Vec<_>>::new();
    for (action, sent) in actions.iter().enumerate() {
        if let Action::Frames { link, frames, .. } = sent
            && relay.up.contains(link)
            && let Some(parcel) = Parcel::parse(frames)
        {
            emissions.entry(parcel.serial).or_default().push(Outgoing { action, link: *link, parcel });
        }
    }
    emissions
}
