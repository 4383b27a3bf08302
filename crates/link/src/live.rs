//! One session of a link, from the end of its handshake.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Instant,
};

use bytes::Bytes;
use quinn_proto::ConnectionError;
use rankcast_topology::SEAL_BYTES;
use rankcast_wire::{Lane, Phase, Time, Topic, flow::Priority};

use crate::{
    Channel, Event, Gate, Session, Terms, Ticket,
    datagram::{PULSE, SOFT},
    flow::Control,
    liveness::{CLEAN, History, Liveness, PADDED},
    messages::{Connection, Sample, Sender, Soft, Turns},
    rekey::{self, Proofs},
};

pub(crate) struct Live {
    gate: Arc<Gate>,
    pub connection: Connection,
    /// Held until the neighbour is heard, which shows that it has accepted this end's key too.
    pub unannounced: Option<Arc<Session>>,
    /// Whether the handshake's last packet, which is the dialer's, has left.
    finish_sent: bool,
    pub proofs: Proofs,
    pub pulses: Channel,
    pub liveness: Liveness,
    pub soft: Soft,
    /// Of the log's messages from this end, and from the neighbour.
    sent_turns: Turns,
    pub heard_turns: Turns,
    pub sender: Sender,
    pub control: Control,
}

impl Live {
    pub fn new(
        now: Time,
        connection: Connection,
        session: Arc<Session>,
        terms: &Terms,
        gate: &Arc<Gate>,
        history: History,
        phase: Phase,
    ) -> Self {
        let health = *gate.health();
        let mut live = Self {
            gate: gate.clone(),
            connection,
            finish_sent: !terms.dials,
            proofs: Proofs::new(session.binding, terms.peer),
            pulses: Channel::new(session.clone(), gate.clone()),
            unannounced: Some(session),
            liveness: Liveness::new(now, terms, gate, history, phase),
            soft: Soft::new(terms, health),
            sent_turns: Turns::default(),
            heard_turns: Turns::default(),
            sender: Sender::new(terms),
            control: Control::new(now, terms, gate),
        };
        live.control.update(now, None, Default::default(), terms, gate, &mut live.sender);
        live
    }

    /// The smoothed round trip would stay high long after one stall.
    pub fn round_trip(&self, terms: &Terms) -> std::time::Duration {
        self.connection.quic.min_rtt().max(terms.round_trip + terms.full_exchange())
    }

    /// The neighbour has been heard.
    pub fn hear(&mut self, events: &mut VecDeque<Event>) {
        events.extend(self.unannounced.take().map(Event::Up));
    }

    pub fn send(
        &mut self,
        now: Time,
        ticket: Ticket,
        lane: Lane,
        topic: Topic,
        message: Bytes,
        terms: &Terms,
    ) -> bool {
        if is_traffic(topic) {
            self.gate.note_traffic(now);
        }
        // A ping costs as much as a small message, and a quorum hides one late reply.
        self.sender.chase |= topic == Topic::Log && message.len() > terms.max_datagram;
        let is_queued = self.sender.outgoing.push(lane, topic, message, ticket);
        if is_queued && topic == Topic::Log {
            self.sent_turns.count_reliable(1);
        }
        is_queued
    }

    /// Puts one of the log's beats in a datagram that is not acknowledged, if it can go that way. See [`Turns`].
    pub fn pack_beat(&mut self, now: Time, lane: Lane, beat: &[u8]) -> bool {
        let is_packed = self.gate.measures.load(Relaxed)
            && !self.sender.is_backlogged()
            && self.sender.window.flight == 0
            && self.control.paces()[0].is_none()
            && self.soft.pack(now, lane, Topic::Log, &self.sent_turns.label(beat));
        if is_packed {
            self.liveness.speak(now);
            self.liveness.logged = Some(now);
        }
        is_packed
    }

    /// Acts on what the connection has taken, and on the time. QUIC's clock counts from `origin`. An error ends the session.
    pub fn advance(
        &mut self,
        now: Time,
        origin: Instant,
        terms: &Terms,
        events: &mut VecDeque<Event>,
    ) -> Result<(), Option<ConnectionError>> {
        self.read(now, events)?;
        let acks = self.connection.take_acks();
        let time = |at: Instant| Time((at - origin).as_micros() as u64);
        let sample = acks.newest.zip(acks.least).map(|((sent, last), least)| {
            let (late, base) = (self.sender.repeats.lateness(time(sent)), self.sender.window.base());
            let [last, least] = [last, least].map(|it| it.saturating_sub(late).max(it.min(base)));
            Sample { sent: time(sent), last, least, packets: acks.packets }
        });
        let fates = self.sender.take_acks(now, &acks, &mut self.connection.quic);
        let asks = self.control.update(
            now,
            sample,
            (fates, acks.lost_sent.map(time)),
            terms,
            &self.gate,
            &mut self.sender,
        );
        if asks {
            self.liveness.ask();
        }
        self.liveness.set_rates(terms, self.control.paces());
        for (lane, topic, message) in self.soft.release(now) {
            // Soft state has a budget of its own, which goes by the declared rate.
            if self.control.paces()[0].is_none() && self.soft.pack(now, lane, topic, &message) {
                self.liveness.speak(now);
            } else if !self.sender.outgoing.push(lane, topic, message, Priority::of(topic).into()) {
                self.connection.incoming.skipped += 1;
            }
        }
        self.liveness.tick(now, &self.gate, self.round_trip(terms)).then_some(()).ok_or(None)
    }

    /// Fills `buffer` with the next batch and returns its segment size, or else says when to try again.
    pub fn transmit(
        &mut self,
        now: (Time, Instant),
        terms: &Terms,
        buffer: &mut Vec<u8>,
    ) -> Result<usize, Option<Time>> {
        // News of waiting goes before the acknowledgements that it explains.
        let has_news = self.finish_sent && self.control.reports.is_news(now.0);
        let (segment, priority, more_wait) = if let Some(bodies) = self.soft.take() {
            let (twice, segment) =
                (Vec::from_iter(bodies.iter().chain(&bodies)), bodies[0].len() + SEAL_BYTES);
            buffer.resize(twice.len() * segment, 0);
            self.pulses.seal_run(SOFT, &twice, buffer);
            (segment, Some(Priority::Control), false)
        } else if has_news {
            let flags = self.liveness.next_pulse(now.0).unwrap_or(0);
            (self.pulse(now.0, flags, terms, buffer), Some(Priority::Control), false)
        } else {
            match self.sender.transmit(
                now,
                &mut self.connection.quic,
                &self.gate,
                self.control.conditions(),
                buffer,
            ) {
                Ok(batch) => {
                    self.finish_sent = true;
                    if batch.has_message && terms.carries_log && self.soft.is_clean() {
                        self.liveness.logged = Some(now.0);
                    }
                    (batch.segment, batch.priority, batch.more_wait)
                }
                Err(wake) => {
                    // The neighbour cannot open a pulse before the handshake's last packet.
                    let flags =
                        self.finish_sent.then(|| self.liveness.next_pulse(now.0)).flatten().ok_or(wake)?;
                    (
                        self.pulse(now.0, flags, terms, buffer),
                        Some(Priority::Control),
                        self.sender.is_backlogged(),
                    )
                }
            }
        };
        self.gate.scheduler().spend(now.0, priority, buffer.len(), buffer.len().div_ceil(segment), more_wait);
        Ok(segment)
    }

    fn pulse(&mut self, now: Time, flags: u8, terms: &Terms, buffer: &mut Vec<u8>) -> usize {
        let health = *self.gate.health();
        let mut pulse = vec![flags | if self.soft.judge(health) { CLEAN } else { 0 }];
        self.control.reports.tell(now, health, self.gate.measures.load(Relaxed), &mut pulse);
        if flags & PADDED != 0 {
            pulse.resize(terms.max_datagram - SEAL_BYTES, 0);
        }
        buffer.resize(pulse.len() + SEAL_BYTES, 0);
        self.pulses.seal_run(PULSE, &[pulse], buffer)
    }

    /// Turns what the connection has received into events.
    fn read(&mut self, now: Time, events: &mut VecDeque<Event>) -> Result<(), Option<ConnectionError>> {
        self.connection.incoming.read(&mut self.connection.quic);
        if std::mem::take(&mut self.connection.incoming.heard) {
            self.gate.note_heard(now);
            self.hear(events);
            self.connection.ack_promptly();
        }
        self.heard_turns.count_reliable(std::mem::take(&mut self.connection.incoming.skipped_turns));
        for (lane, topic, bytes) in self.connection.incoming.end_round() {
            if is_traffic(topic) {
                self.gate.note_traffic(now);
            }
            if topic == Topic::Log {
                self.heard_turns.count_reliable(1);
            }
            if (lane, topic) != rekey::CHANNEL || !self.proofs.take(&bytes) {
                events.push_back(Event::Message { lane, topic, bytes });
            }
        }
        self.connection.incoming.ended.take().map_or(Ok(()), Err)
    }
}

/// Whether a topic makes a link busy. The others flood every link all the time.
fn is_traffic(topic: Topic) -> bool {
    matches!(topic, Topic::Log | Topic::Repair)
}
