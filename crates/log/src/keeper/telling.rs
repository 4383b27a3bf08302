//! What a keeper tells sources and peers.

use std::ops::Range;

use rankcast_topology::{Format, NodeId, Tail};
use rankcast_wire::{Carriage, Outbox, Seq, Time, some_runs};

use super::replica::Replica;
use crate::{
    epoch::Position,
    group::{BEAT, Group},
    message::{Gossip, Holdings, Message, MoreNews, News, Report, Serial, State},
};

/// How a keeper's reports go out.
#[derive(Default)]
pub struct Telling {
    /// How many reports it has made.
    count: u64,
    /// The fence's holder is owed a report.
    pub is_due: bool,
    /// The writer last spoke in frames, so it takes them.
    pub hurried: bool,
    /// A mark came as a message since the last report. The writer may have missed frames.
    probed: bool,
    /// The tip and the commit that the holder was last told of.
    reached: (Position, Position),
}

impl Telling {
    /// A mark has passed the fence.
    pub fn marked(&mut self, hurried: bool) {
        (self.is_due, self.hurried, self.probed) = (true, hurried, self.probed || !hurried);
    }
}

impl Replica {
    /// What others may be told. It is told even if this run has written nothing, so that they copy what the disk holds.
    fn told(&self) -> State {
        let state = self.store.durable();
        // A run that has synced nothing has no vote, and its reports must not pass for those of the run before.
        let run = if self.store.synced().is_some() { state.run } else { self.tenure.run };
        State { run, sound: self.is_sound(), ..state }
    }

    /// A spare in reserve holds nothing, so expiry neither counts it nor waits for it.
    fn serves(&self, group: &Group, now: Time) -> bool {
        !self.cannot_serve() && self.is_wanted(group, now)
    }

    /// See [`MoreNews::addressed`].
    pub fn has_addressed(&self, group: &Group) -> bool {
        group.mesh.format >= Format::Seven && self.store.index().addresses(self.commit).has_addressed()
    }

    fn news(&self, of: &[NodeId], group: &Group, now: Time) -> News {
        let vote = self.vote();
        News {
            sightings: group.sightings.tell(of, vote.charter.as_deref(), now),
            vote,
            has_relay: group.has_relay(),
            doubt: self.tenure.doubt.as_ref().map(|doubt| doubt.id),
            doubts: self.peers.values().filter_map(|peer| peer.doubt).collect(),
            invites: false,
            sealed_since: group.mesh.sealed_since(group.id),
        }
    }

    fn next_report(&mut self, group: &Group, out: &mut Outbox) -> Report {
        // A report of the grant with no promise before it tells the source that the promise was lost.
        self.promise(group, out);
        self.telling.count += 1;
        Report {
            state: self.told(),
            echo: self.fencing.echo,
            quiet: self.fencing.is_quiet(out.now),
            // Restored memory takes the count back, and gets a new run or a new lap.
            serial: Serial {
                run: self.tenure.run.id ^ u64::from(group.sightings.laps),
                count: self.telling.count,
            },
            withholds: self.fencing.withholds(),
            sync_time: self.store.sync_time,
            cannot_serve: !self.serves(group, out.now),
        }
    }

    /// Gives a source a report with news.
    pub fn report(&mut self, to: NodeId, group: &Group, out: &mut Outbox) {
        self.report_by(Carriage::Reliable, to, group, out);
    }

    fn report_by(&mut self, carriage: Carriage, to: NodeId, group: &Group, out: &mut Outbox) {
        let report = self.next_report(group, out);
        let mut news = self.news(&group.members, group, out.now);
        news.invites = self.fencing.detector.invites(to, out.now);
        news.has_relay = self.has_relay(group, out.now);
        let slow_sync = Some(BEAT * self.store.sync_beats()).filter(|&time| time > BEAT);
        let copying = self.copying(group, out.now);
        // A source that is not heard here could not take its stream back, and would only depose the writer.
        let stand_in =
            self.fencing.stand_in.filter(|it| it.home != to || self.fencing.detector.hears(to, out.now));
        let others = group.stream.sources.iter().filter(|&&source| source != to);
        let witnessed = others.filter_map(|source| *self.fencing.witnessed.get(source)?).max();
        group.send_by(
            carriage,
            to,
            &Message::Report(
                report,
                Some(news),
                Tail(MoreNews {
                    grouped_since: Some(group.mesh.grouped_since(group.id)).filter(|&version| version > 0),
                    stand_in,
                    lost: some_runs(&self.stock.lost(), out.now),
                    away: self.stock.away(),
                    served_from: self
                        .stock
                        .own
                        .as_ref()
                        .map(|own| own.served_from)
                        .filter(|&from| from > self.oldest),
                    witnessed: witnessed.filter(|&(_, next)| next > self.store.index().at(self.commit).1),
                    slow_sync,
                    copying,
                    addressed: self.has_addressed(group),
                    salvageable: self.salvageable(),
                }),
            ),
            out,
        );
    }

    /// Answers a sync or a mark, in as few bytes as will do.
    pub fn report_to_holder(&mut self, group: &Group, out: &mut Outbox) {
        self.telling.is_due = false;
        let probed = std::mem::take(&mut self.telling.probed);
        let report = self.next_report(group, out);
        let Some(source) = self.fencing.fence.source else { return };
        let reached = (report.state.tip, report.state.commit);
        let is_news = std::mem::replace(&mut self.telling.reached, reached) != reached;
        let report = Message::Report(report, None, Tail::default());
        if self.telling.hurried && !probed {
            group.hurry(source, &report, out);
        } else {
            group.send_by(if is_news { Carriage::Reliable } else { Carriage::InTurn }, source, &report, out);
        }
    }

    /// Tells every source and peer where this keeper stands.
    pub fn announce(&mut self, group: &Group, out: &mut Outbox) {
        self.announce_by(Carriage::Reliable, group, out);
    }

    pub fn announce_by(&mut self, carriage: Carriage, group: &Group, out: &mut Outbox) {
        group.stream.sources.iter().for_each(|&source| self.report_by(carriage, source, group, out));
        for peer in group.peers() {
            group.send_by(carriage, peer, &self.gossip_for(peer, None, group, out.now), out);
        }
    }

    /// See [`Holdings::wants`].
    pub fn gossip_for(
        &self,
        peer: NodeId,
        wants: Option<(Range<Seq>, u64)>,
        group: &Group,
        now: Time,
    ) -> Message {
        Message::Gossip(Gossip {
            state: Some(self.told()),
            news: self.news(&[group.me, peer], group, now),
            cannot_serve: !self.serves(group, now),
            floor: self.told_floor(),
            bequest: self.store.bequest().cloned(),
            holdings: self.stock.own.clone().map(|own| Holdings { wants, ..own }.into()),
            salvageable: self.salvageable(),
        })
    }
}
