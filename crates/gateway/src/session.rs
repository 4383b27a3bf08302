//! One connection's frames, sequence numbers and timers (IEC 60870-5-104, section 5), without I/O.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};

use crate::{
    asdu::{self, Asdu},
    message::TO_CONFIRM,
};

const START: u8 = 0x68;
const CONTROL_BYTES: usize = 4;
/// The standard's defaults: the most frames unacknowledged, the time for an answer, and the idle time before a test.
/// It acknowledges at once, so it has no w or t2.
const K: usize = 12;
const T1: Duration = Duration::from_secs(15);
const T3: Duration = Duration::from_secs(20);
/// A confirmation and a termination for each command that a master may have open.
const MOST_WAITING: usize = 2 * crate::master::MOST_OPEN;

const SUPERVISORY: u8 = 0x01;
const STARTDT_ACT: u8 = 0x07;
const STARTDT_CON: u8 = 0x0b;
const STOPDT_ACT: u8 = 0x13;
const STOPDT_CON: u8 = 0x23;
const TESTFR_ACT: u8 = 0x43;
const TESTFR_CON: u8 = 0x83;

#[derive(Clone, Copy, PartialEq)]
enum Transfer {
    Stopped,
    /// This end asked for it then.
    Starting(Instant),
    Started,
    /// The peer has asked for a stop, and has yet to acknowledge what it was sent.
    Stopping,
}

/// After any error, close the connection.
pub struct Session {
    /// The bytes to send.
    pub output: Vec<u8>,
    input: Vec<u8>,
    transfer: Transfer,
    /// V(S) and V(R), doubled as frames have them, so that they wrap as they should.
    sent: u16,
    received: u16,
    /// When each frame was sent that the peer has yet to acknowledge.
    unacknowledged: VecDeque<Instant>,
    waiting: VecDeque<(Asdu, Instant)>,
    heard: Instant,
    tested: Option<Instant>,
}

impl Session {
    /// The end that a master has called.
    pub fn controlled(now: Instant) -> Self {
        let (output, input, sent, received, unacknowledged, waiting, tested) = Default::default();
        Self {
            output,
            input,
            transfer: Transfer::Stopped,
            sent,
            received,
            unacknowledged,
            waiting,
            heard: now,
            tested,
        }
    }

    /// The end that has called an RTU.
    pub fn controlling(now: Instant) -> Self {
        let mut session = Self { transfer: Transfer::Starting(now), ..Self::controlled(now) };
        session.unnumbered(STARTDT_ACT);
        session
    }

    /// Whether data may flow.
    pub fn is_started(&self) -> bool {
        self.transfer == Transfer::Started
    }

    /// Whether [`send`](Self::send) would not have to wait.
    pub fn has_room(&self) -> bool {
        self.is_started() && self.unacknowledged.len() < K
    }

    /// Sends one as soon as there is room.
    pub fn send(&mut self, asdu: Asdu, now: Instant) {
        self.waiting.push_back((asdu, now));
        self.release(now);
    }

    /// Takes bytes from the peer, and returns the ASDUs that they complete.
    pub fn receive(&mut self, bytes: &[u8], now: Instant) -> Result<Vec<Asdu>> {
        self.input.extend(bytes);
        let mut asdus = Vec::new();
        while let [start, length, ..] = self.input[..] {
            let length = usize::from(length);
            let is_frame =
                start == START && (CONTROL_BYTES..=CONTROL_BYTES + asdu::MAX_BYTES).contains(&length);
            ensure!(is_frame, "it does not speak IEC 104");
            if self.input.len() < 2 + length {
                break;
            }
            let frame = Vec::from_iter(self.input.drain(..2 + length).skip(2));
            asdus.extend(self.take(&frame, now)?);
            self.heard = now;
        }
        if !asdus.is_empty() {
            self.frame(SUPERVISORY.into(), self.received, &[]);
        }
        self.release(now);
        Ok(asdus)
    }

    /// Acts on the time, and returns when to do so again.
    pub fn tick(&mut self, now: Instant) -> Result<Instant> {
        ensure!(self.waiting.len() <= MOST_WAITING, "it does not take its answers");
        if self.tested.is_none() && now >= self.heard + T3 {
            self.tested = Some(now);
            self.unnumbered(TESTFR_ACT);
        }
        let starting = if let Transfer::Starting(asked) = self.transfer { Some(asked) } else { None };
        let asked = [starting, self.tested, self.unacknowledged.front().copied()].into_iter().flatten().min();
        let due = asked.map_or(self.heard + T3, |asked| asked + T1);
        ensure!(now < due, "it has not answered for {T1:?}");
        Ok(due)
    }

    fn take(&mut self, frame: &[u8], now: Instant) -> Result<Option<Asdu>> {
        let [number, acknowledged] = [0, 2].map(|at| u16::from_le_bytes([frame[at], frame[at + 1]]));
        match (frame[0], self.transfer) {
            (first, _) if first & 1 == 0 => {
                ensure!(self.is_started(), "it sent data before STARTDT");
                ensure!(number == self.received, "its sequence numbers skip or repeat");
                self.received = self.received.wrapping_add(2);
                self.acknowledge(acknowledged)?;
                return Asdu::new(&frame[CONTROL_BYTES..])
                    .map(Some)
                    .context("it sent an ASDU with no object");
            }
            (SUPERVISORY, _) => self.acknowledge(acknowledged)?,
            (STARTDT_ACT, _) => {
                // Its master has given these up, and would take them for the answers to its next commands.
                self.waiting.retain(|&(_, since)| now < since + TO_CONFIRM);
                self.transfer = Transfer::Started;
                self.unnumbered(STARTDT_CON);
            }
            (STARTDT_CON, Transfer::Starting(_)) => self.transfer = Transfer::Started,
            (STOPDT_ACT, _) => self.transfer = Transfer::Stopping,
            (TESTFR_ACT, _) => self.unnumbered(TESTFR_CON),
            (TESTFR_CON, _) => self.tested = None,
            (other, _) => bail!("it sent the unexpected control byte {other:#04x}"),
        }
        Ok(None)
    }

    fn acknowledge(&mut self, below: u16) -> Result<()> {
        let left = usize::from(self.sent.wrapping_sub(below) / 2);
        let done =
            self.unacknowledged.len().checked_sub(left).context("it acknowledged what was not sent")?;
        self.unacknowledged.drain(..done);
        Ok(())
    }

    fn release(&mut self, now: Instant) {
        while self.has_room()
            && let Some((asdu, _)) = self.waiting.pop_front()
        {
            self.frame(self.sent, self.received, asdu.bytes());
            self.sent = self.sent.wrapping_add(2);
            self.unacknowledged.push_back(now);
        }
        if self.transfer == Transfer::Stopping && self.unacknowledged.is_empty() {
            self.transfer = Transfer::Stopped;
            self.unnumbered(STOPDT_CON);
        }
    }

    fn unnumbered(&mut self, function: u8) {
        self.frame(function.into(), 0, &[]);
    }

    fn frame(&mut self, first: u16, second: u16, asdu: &[u8]) {
        let head = [[START, (CONTROL_BYTES + asdu.len()) as u8], first.to_le_bytes(), second.to_le_bytes()];
        self.output.extend(head.as_flattened().iter().chain(asdu));
    }
}

#[cfg(test)]
mod tests {
    use std::mem::take;

    use super::*;

    fn command(number: u32) -> Asdu {
        Asdu::new(&[&[45, 1, 6, 0, 17, 0][..], &number.to_le_bytes()].concat()).unwrap()
    }

    #[test]
    fn asdus_arrive_in_order_a_window_at_a_time_however_they_are_cut_and_after_the_numbers_wrap() {
        let now = Instant::now();
        let (mut master, mut rtu, mut got) =
            (Session::controlling(now), Session::controlled(now), Vec::new());
        for round in 0..3000 {
            (0..13).for_each(|at| master.send(command(13 * round + at), now));
            for bytes in take(&mut master.output).chunks(1 + round as usize % 40) {
                got.extend(rtu.receive(bytes, now).unwrap());
            }
            assert_eq!(got.len(), K * round as usize);
            master.receive(&take(&mut rtu.output), now).unwrap();
        }
        assert!(got.into_iter().zip(0..).all(|(asdu, number)| asdu == command(number)));
    }

    #[test]
    fn an_idle_peer_is_tested_and_a_silent_one_given_up() {
        let now = Instant::now();
        let mut session = Session::controlled(now);
        assert_eq!(session.tick(now + T3).unwrap(), now + T3 + T1);
        assert_eq!(session.output, [START, 4, TESTFR_ACT, 0, 0, 0]);
        session.receive(&[START, 4, TESTFR_CON, 0, 0, 0], now + T3).unwrap();
        let due = session.tick(now + 2 * T3).unwrap();
        assert!(session.tick(due).is_err());
    }

    #[test]
    fn a_master_that_starts_again_gets_no_answer_that_it_has_given_up() {
        let (then, now) = (Instant::now(), Instant::now() + TO_CONFIRM);
        let (mut master, mut gateway) = (Session::controlling(now), Session::controlled(then));
        gateway.send(command(1), then);
        gateway.send(command(2), now);
        gateway.receive(&master.output, now).unwrap();
        assert_eq!(master.receive(&gateway.output, now).unwrap(), [command(2)]);
    }

    #[test]
    fn a_repeated_frame_ends_the_session() {
        let now = Instant::now();
        let (mut session, frame) =
            (Session::controlled(now), [&[START, 14, 0, 0, 0, 0], command(1).bytes()].concat());
        session.receive(&Session::controlling(now).output, now).unwrap();
        assert_eq!(session.receive(&frame, now).unwrap(), [command(1)]);
        assert!(session.receive(&frame, now).is_err());
    }
}
