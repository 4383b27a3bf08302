//! Repair messages that travel as frames with spares, on the lane's own thread.
//!
//! Under a heavy load, a link's messages cost more than the live feed does, and all share one thread. As frames,
//! a batch costs every hop less than it does live, so a node that could carry the live feed can also catch up.

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, Bytes};
use rankcast_pieces::{Partial, Piece};
use rankcast_plan::Loss;
use rankcast_topology::Link;
use rankcast_wire::REPAIR_FRAME;

/// [`REPAIR_FRAME`], then the sender's count of such messages.
const LABEL_BYTES: usize = 5;
/// Spares are cheap beside a repair that must be asked for again, so they allow for at least this loss.
const LEAST_LOSS: f32 = 0.01;
/// More loss than this is an overflow, which more spares would feed.
const MOST_LOSS: f32 = 0.5;
const LOSS_STEP: f32 = 0.05;
/// The longest message that may travel so.
pub(crate) const MAX_BYTES: usize = 256 << 10;
/// What is held of one link's messages. Past this the oldest go.
const MAX_OPEN: usize = 512;
const MAX_HELD_BYTES: usize = 4 << 20;

/// How frames are cut for a link.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cut {
    max_frame: usize,
    loss_permille: u16,
    is_lean: bool,
}

impl Cut {
    /// The cut that suits `link`.
    pub fn new(link: &Link) -> Self {
        Self {
            max_frame: link.max_frame(),
            loss_permille: Loss::independent(link.loss.max(LEAST_LOSS)).permille,
            is_lean: false,
        }
    }

    /// The same for a link that is measured to lose this share. It goes in steps, so that like links share their frames.
    pub(crate) fn losing(self, loss: f32) -> Self {
        let measured = (loss.min(MOST_LOSS) / LOSS_STEP).round() * LOSS_STEP;
        Self { loss_permille: self.loss_permille.max(Loss::independent(measured).permille), ..self }
    }

    /// The same with the spares that bring the most batches a second, if `is_lean`. About one answer in a hundred is then
    /// lost and sent again, which only a backlog has time for.
    pub(crate) fn lean(self, is_lean: bool) -> Self {
        Self { is_lean, ..self }
    }

    fn spares(self, data: usize) -> usize {
        if !self.is_lean {
            return Loss { permille: self.loss_permille, burst: 1 }.spares(data);
        }
        // The mean and two standard deviations of the losses before so many have arrived.
        let loss = (f32::from(self.loss_permille) / 1000.0).min(MOST_LOSS);
        let lost = data as f32 * loss;
        ((lost + 2.0 * lost.sqrt()) / (1.0 - loss)).ceil() as usize
    }

    /// The frames of an encoded [`crate::message::RepairMessage`], which may be in several parts.
    pub fn frames(self, serial: u32, message: &[Bytes]) -> Vec<Bytes> {
        let mut label = [REPAIR_FRAME; LABEL_BYTES];
        label[1..].copy_from_slice(&serial.to_le_bytes());
        rankcast_pieces::cut_with(&label, message, self.max_frame, |data| self.spares(data))
    }
}

/// Puts one link's messages back together.
#[derive(Default)]
pub struct Joiner {
    /// One that has been passed on stays as `None`, so that its spares
    /// start nothing.
    open: BTreeMap<u32, Option<Partial>>,
    order: VecDeque<u32>,
    held_bytes: usize,
}

/// A message that has come whole.
#[derive(Debug, PartialEq, Eq)]
pub struct Joined {
    /// The sender's count.
    pub serial: u32,
    /// The message.
    pub bytes: Bytes,
}

/// A frame that is no piece of a repair, or does not fit the others.
#[derive(Debug)]
pub struct Malformed;

/// The message that some frames hold, if they hold one.
pub fn join(frames: &[Bytes]) -> Option<Joined> {
    let mut joiner = Joiner::default();
    frames.iter().map_while(|frame| joiner.add(frame.clone()).ok()).flatten().next()
}

impl Joiner {
    /// Takes a frame, and returns the message that it completes.
    pub fn add(&mut self, mut frame: Bytes) -> Result<Option<Joined>, Malformed> {
        if frame.len() < LABEL_BYTES || frame.get_u8() != REPAIR_FRAME {
            return Err(Malformed);
        }
        let serial = frame.get_u32_le();
        let piece = Piece::parse(frame, MAX_BYTES).ok_or(Malformed)?;
        self.trim();
        let slot = self.open.entry(serial).or_insert_with(|| {
            self.order.push_back(serial);
            Some(Partial::default())
        });
        let Some(partial) = slot else { return Ok(None) };
        let before = partial.weight();
        partial.add(piece).then_some(()).ok_or(Malformed)?;
        self.held_bytes += partial.weight() - before;
        let Some(whole) = slot.take_if(|partial| partial.is_whole()) else { return Ok(None) };
        self.held_bytes -= whole.weight();
        Ok(Some(Joined { serial, bytes: whole.join().ok_or(Malformed)? }))
    }

    fn trim(&mut self) {
        while (self.order.len() > MAX_OPEN || self.held_bytes > MAX_HELD_BYTES)
            && let Some(oldest) = self.order.pop_front()
        {
            self.held_bytes -= self.open.remove(&oldest).flatten().map_or(0, |partial| partial.weight());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CUT: Cut = Cut { max_frame: 1450, loss_permille: 10, is_lean: false };

    #[test]
    fn a_message_is_passed_on_once_whatever_is_lost_within_its_spares() {
        let message = Bytes::from_iter((0..100_000_u32).map(|byte| (byte % 251) as u8));
        let mut frames = CUT.frames(7, std::slice::from_ref(&message));
        frames.drain(3..6);
        let mut joiner = Joiner::default();
        let twice = frames.iter().chain(&frames);
        let joined: Vec<_> = twice.filter_map(|frame| joiner.add(frame.clone()).unwrap()).collect();
        assert_eq!((joined, joiner.held_bytes), (vec![Joined { serial: 7, bytes: message }], 0));
    }

    #[test]
    fn lean_spares_bring_nearly_as_many_answers_a_second_as_any_number_would() {
        for (data, loss_permille) in [(3, 100), (14, 100), (34, 10), (34, 400), (128, 50)] {
            let loss = f64::from(loss_permille) / 1000.0;
            // The chance that an answer gets through, for each frame that it takes.
            let worth = |spares: usize| {
                let exactly = (1..=spares).scan(1.0, |it, lost| {
                    *it *= loss * (data + lost - 1) as f64 / lost as f64;
                    Some(*it)
                });
                (1.0 - loss).powi(data as i32) * (1.0 + exactly.sum::<f64>()) / (data + spares) as f64
            };
            let cut = Cut { loss_permille, ..CUT };
            let (lean, best) = (cut.lean(true).spares(data), (0..100).map(worth).fold(0.0, f64::max));
            assert!(lean < cut.spares(data) && worth(lean) > 0.8 * best, "{data} at {loss}");
        }
    }

    #[test]
    fn messages_that_never_end_hold_bounded_memory() {
        let mut joiner = Joiner::default();
        for serial in 0..1000 {
            for frame in CUT.frames(serial, &[vec![0; 50_000].into()]).into_iter().take(30) {
                assert!(joiner.add(frame).unwrap().is_none());
            }
        }
        assert!(joiner.held_bytes <= MAX_HELD_BYTES + 2000 && joiner.open.len() <= MAX_OPEN);
        assert!(joiner.add(Bytes::from_static(&[REPAIR_FRAME; 40])).is_err());
    }
}
