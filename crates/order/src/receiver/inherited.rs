//! Whether the stream clock can date the batches that a writer of release 0.4.0 sent before its log was upgraded.
//!
//! That writer's list of its clock's stops ended with it. What is left is the wall clock in each header, which a stop puts
//! further behind this receiver's than the stamp is behind the stream clock. Wall clocks only ever take an age away here.

use std::collections::BTreeMap;

use rankcast_wire::{Epoch, FlightHeader, Time};

use crate::Bounds;

/// Wall clocks that are kept in time differ by less than so many microseconds.
const WALL_ERROR: i128 = 250_000;
/// More writers than a log has within its retention time.
const MAX_EPOCHS: usize = 64;

/// How many microseconds wall clocks have been ahead of the stream clock.
#[derive(Default)]
pub(super) struct Inherited {
    /// The least in each epoch's headers.
    sent: BTreeMap<Epoch, i128>,
    /// The epoch whose clock was inherited, and this receiver's own at its last tie.
    own: Option<(Epoch, i128)>,
}

impl Inherited {
    /// Returns whether this header is the first to show that ties must not date its epoch.
    pub fn note(&mut self, header: &FlightHeader) -> bool {
        let was_refuted = self.is_refuted();
        let least = self.sent.entry(header.epoch).or_insert(i128::MAX);
        *least = lead(header.wall, header.accepted).min(*least);
        if self.sent.len() > MAX_EPOCHS {
            self.sent.pop_first();
        }
        self.is_refuted() && !was_refuted
    }

    /// A fresh head's bounds, without an inherited epoch whose clock may have lost time. `wall` is of the nonce's drawing.
    pub fn check(&mut self, bounds: Bounds, wall: u64) -> Bounds {
        if bounds.watched == Bounds::INHERITED && bounds.since < bounds.epoch && !self.is_refuted() {
            self.own = Some((bounds.since, lead(wall, bounds.most)));
        }
        let is_refuted = self.is_refuted() && self.own.is_some_and(|(epoch, _)| epoch == bounds.since);
        Bounds { since: bounds.since + Epoch::from(is_refuted), ..bounds }
    }

    fn is_refuted(&self) -> bool {
        self.own.is_some_and(|(epoch, own)| self.sent.get(&epoch).is_some_and(|sent| sent + WALL_ERROR < own))
    }
}

fn lead(wall: u64, stamp: Time) -> i128 {
    i128::from(wall) - i128::from(stamp.0)
}

#[cfg(test)]
mod tests {
    use rankcast_topology::{Sample, StreamId, Verified};
    use rankcast_wire::{Age, Identity, Lane, Outbox};

    use super::*;
    use crate::{Head, Receiver};

    #[test]
    fn a_receiver_that_was_paused_with_a_writer_of_release_0_4_0_heeds_the_stop_that_it_lists() {
        let (mesh, key) = (Sample::new().stream("s", &["r"]).receiver("x", &["r"]).mesh(), Sample::key("x"));
        let node = mesh.node_named("x").unwrap();
        let me = Identity { node, key, held_keys: Vec::new(), room: usize::MAX, mesh, entropy: [0; 32] };
        let (mut receiver, out) = (Receiver::new(&me, StreamId(0)), &mut Outbox::new(Lane::Mesh));
        let at = |seconds: u64| Time(seconds * 1_000_000);
        let is_dated = [(10, &[][..]), (13, &[at(11)])].map(|(now, stops)| {
            (out.now, out.wall) = (at(now), at(now).0);
            let nonce = receiver.nonces.draw(true, &mut out.entropy, out.now, out.wall).unwrap();
            receiver.fresh(&Verified::sign(Head::of_old_writer(at(now), stops), &me.key), &[nonce], out);
            matches!(receiver.clock.ties().age(1, at(10), out.now), Age::AtMost(_))
        });
        assert_eq!(is_dated, [true, false]);
    }

    #[test]
    fn an_inherited_epoch_is_dated_unless_its_wall_clock_shows_a_stop() {
        let since = |watched, stop: u64| {
            let mut inherited = Inherited { sent: [(3, 1_000_000)].into(), own: None };
            let bounds =
                Bounds { since: 3, epoch: 4, least: Time(50), most: Time(50), watched, ..Bounds::default() };
            inherited.check(bounds, 1_000_050 + stop).since
        };
        assert_eq!(
            [since(Bounds::INHERITED, 0), since(Bounds::INHERITED, 900_000), since(Time(0), 900_000)],
            [3, 4, 3]
        );
    }
}
