//! The sending side of a session's messages: what QUIC is given next, and when it is polled.

use std::{sync::atomic::Ordering::Relaxed, time::Instant};

use quinn_proto::Connection;
use rankcast_wire::{Time, earliest, flow::Priority};

use super::{Acks, Conditions, Outgoing, Repeats, Window};
use crate::{Gate, MAX_BATCH_BYTES, MAX_BATCH_DATAGRAMS, Terms, flow::Fates};

/// A little more than QUIC adds to each packet of a stream, so that what is written for a batch fits it.
const PACKET_OVERHEAD: usize = 44;

pub(crate) struct Sender {
    pub outgoing: Outgoing,
    pub window: Window,
    pub repeats: Repeats,
    /// Whether a ping should follow what is being sent.
    pub chase: bool,
    /// Whether QUIC filled its last batch, and so holds more. It does only while it resends.
    is_resending: bool,
    /// The priority of the last bulk that was written, which its resending has too.
    bulk: Priority,
    /// How many pieces of messages QUIC has sent, and how many packets it has lost.
    stream_frames: u64,
    lost_packets: u64,
}

/// Datagrams that are ready to leave.
pub(crate) struct Batch {
    pub segment: usize,
    /// `None` for what takes no turn.
    pub priority: Option<Priority>,
    pub has_message: bool,
    /// Whether more could follow at once.
    pub more_wait: bool,
}

impl Sender {
    pub fn new(terms: &Terms) -> Self {
        let (outgoing, window, repeats) = (Outgoing::new(terms), Window::new(terms), Repeats::new(terms));
        Self {
            outgoing,
            window,
            repeats,
            chase: false,
            is_resending: false,
            bulk: Priority::Control,
            stream_frames: 0,
            lost_packets: 0,
        }
    }

    /// Takes what acknowledgements have shown, and returns that as the fates of packets. Pings if they have shown nothing for long.
    pub fn take_acks(&mut self, now: Time, acks: &Acks, quic: &mut Connection) -> Fates {
        self.window.flight = acks
            .flight
            .map_or(self.window.flight.saturating_sub(acks.lost_bytes as usize), |flight| flight as usize);
        self.repeats.lost(acks.lost_bytes as usize);
        if acks.flight.is_some() {
            self.repeats.acked(self.window.flight > 0);
        }
        if self.repeats.take_ping(now) {
            quic.ping();
        }
        let lost = if acks.losses > 0 { quic.stats().path.lost_packets } else { self.lost_packets };
        let lost = lost - std::mem::replace(&mut self.lost_packets, lost);
        Fates { arrived: acks.packets as f64, lost: lost as f64, runs: acks.losses as f64 }
    }

    /// Whether messages wait.
    pub fn is_backlogged(&self) -> bool {
        self.is_resending || self.outgoing.next().is_some()
    }

    /// Fills `buffer` with the next batch, or else says when to try again.
    pub fn transmit(
        &mut self,
        (now, instant): (Time, Instant),
        quic: &mut Connection,
        gate: &Gate,
        path: Conditions,
        buffer: &mut Vec<u8>,
    ) -> Result<Batch, Option<Time>> {
        let wake = loop {
            match self.poll((now, instant), quic, gate, path, buffer) {
                Ok(Some(batch)) => return Ok(batch),
                Ok(None) => {}
                Err(wake) => break wake,
            }
        };
        let marked = gate.measures.load(Relaxed);
        let has_copy = self.repeats.has_copy(now, marked);
        let idle = if has_copy { gate.scheduler().allowance(now, None).err() } else { None };
        let copy =
            (has_copy && idle.is_none()).then(|| self.repeats.take_copy(now, marked, buffer)).flatten();
        copy.map(|segment| Batch { segment, priority: None, has_message: false, more_wait: false })
            .ok_or_else(|| earliest([wake, idle, self.repeats.deadline(now)]))
    }

    /// Returns `Ok(None)` if QUIC has just finished resending, so that new messages may follow.
    fn poll(
        &mut self,
        (now, instant): (Time, Instant),
        quic: &mut Connection,
        gate: &Gate,
        path: Conditions,
        buffer: &mut Vec<u8>,
    ) -> Result<Option<Batch>, Option<Time>> {
        // Only what is urgent is written behind what QUIC resends, which it then overtakes.
        let until = if self.is_resending { Priority::Current } else { Priority::Backlog };
        let (next, room) = (self.outgoing.next().filter(|&next| next <= until), self.window.room(now, false));
        let (priority, room, is_new) = match (next, room) {
            (Some(next), Ok(room)) => (next, room, true),
            _ if self.is_resending => (self.bulk, self.window.room(now, true)?, false),
            // QUIC may have an acknowledgement or a probe, or may begin to resend.
            _ => (Priority::Control, 1, false),
        };
        let wake = self.window.room(now, false).err().flatten().filter(|_| next.is_some());
        let (mtu, allowance) =
            (usize::from(quic.current_mtu()), gate.scheduler().allowance(now, Some(priority)));
        let datagrams =
            allowance?.min(room).div_ceil(mtu).min(MAX_BATCH_BYTES / mtu).min(MAX_BATCH_DATAGRAMS);
        if is_new {
            let wrote = self.outgoing.write(
                quic,
                datagrams * (mtu - PACKET_OVERHEAD),
                until,
                self.window.most_unacked(path),
            );
            self.bulk = wrote.filter(|&wrote| wrote > Priority::Control).unwrap_or(self.bulk);
        }
        let transmit = quic.poll_transmit(instant, datagrams, buffer).or_else(|| {
            // The ping's acknowledgement shows a lost last packet a probe timeout sooner.
            (self.outgoing.next().is_none() && std::mem::take(&mut self.chase)).then(|| quic.ping())?;
            quic.poll_transmit(instant, 1, buffer)
        });
        let was_resending = std::mem::replace(&mut self.is_resending, buffer.len() >= datagrams * mtu);
        let Some(transmit) = transmit else { return if was_resending { Ok(None) } else { Err(wake) } };
        let (segment, stream_frames) =
            (transmit.segment_size.unwrap_or(transmit.size), quic.stats().frame_tx.stream);
        let has_message = std::mem::replace(&mut self.stream_frames, stream_frames) < stream_frames;
        let is_queued = self.is_backlogged();
        if has_message {
            self.window.sent(now, buffer.len(), is_queued);
        }
        self.repeats.sent(now, buffer, segment, has_message, self.window.spare());
        let more_wait = is_queued && self.window.room(now, self.is_resending).is_ok();
        Ok(Some(Batch { segment, priority: Some(priority), has_message, more_wait }))
    }
}
