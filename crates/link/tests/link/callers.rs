//! A receiver that dials out, and what may move its link.

use std::{net::SocketAddr, time::Duration};

use rankcast_link::{Keyring, Link, Terms};
use rankcast_topology::Sample;
use rankcast_wire::Time;

struct Call {
    now: Time,
    receiver: Link,
    relay: Link,
    /// All that the receiver has sent.
    sent: Vec<Vec<u8>>,
}

fn outside(port: u16) -> Option<SocketAddr> {
    Some(([192, 0, 2, 1], port).into())
}

fn end(name: &str, now: Time) -> Link {
    let mut sample = Sample::new().stream("s", &["r"]).receiver("x", &["r"]);
    sample.draft.nodes.last_mut().unwrap().address = None;
    let (mesh, keys) = (sample.mesh(), Keyring::default());
    let link = mesh.neighbours(mesh.node_named("x").unwrap())[0].link;
    keys.set([&Sample::key(name)]);
    Link::new(now, Terms::new(&mesh, mesh.node_named(name).unwrap(), link).unwrap(), &keys, [7; 32])
}

impl Call {
    fn up() -> Self {
        let now = Time(1);
        let mut call = Self { now, receiver: end("x", now), relay: end("r", now), sent: Vec::new() };
        call.run(1500, outside(1));
        assert!(call.is_up_at(outside(1)));
        call
    }

    fn is_up_at(&self, address: Option<SocketAddr>) -> bool {
        self.receiver.is_up() && self.relay.is_up() && self.relay.gate().caller() == address
    }

    /// Runs with the receiver at an address, or cut off.
    fn run(&mut self, millis: u64, at: Option<SocketAddr>) {
        let Self { now, receiver, relay, sent } = self;
        let mut batch = Vec::new();
        for _ in 0..millis {
            *now = *now + Duration::from_millis(1);
            receiver.advance(*now);
            while let Some(segment) = receiver.transmit(*now, &mut batch) {
                sent.extend(batch.chunks(segment).map(<[u8]>::to_vec));
                let arriving = batch.chunks(segment).filter(|_| at.is_some());
                arriving.for_each(|datagram| _ = relay.receive_from(*now, *now, at, datagram));
            }
            relay.advance(*now);
            while let Some(segment) = relay.transmit(*now, &mut batch) {
                if at.is_some() && relay.destination().or(relay.gate().caller()) == at {
                    batch.chunks(segment).for_each(|datagram| _ = receiver.receive(*now, *now, datagram));
                }
            }
        }
    }
}

#[test]
fn a_link_follows_its_caller_within_a_beat() {
    let mut call = Call::up();
    call.run(501, outside(2));
    assert!(call.is_up_at(outside(2)));
}

#[test]
fn nothing_that_is_repeated_changed_or_held_back_moves_a_link() {
    let mut call = Call::up();
    call.run(600, None);
    call.run(600, outside(1));
    for whole in call.sent.clone() {
        let changed = (0..whole.len().min(40)).flat_map(|at| {
            let mut datagram = whole.clone();
            datagram[at] ^= 1;
            [datagram, whole[..at].to_vec()]
        });
        for datagram in [whole.clone()].into_iter().chain(changed) {
            call.relay.receive_from(call.now, call.now, outside(666), &datagram);
            call.relay.advance(call.now);
            assert!(call.is_up_at(outside(1)));
        }
    }
    call.run(8000, outside(1));
    assert!(call.is_up_at(outside(1)));
}

#[test]
fn a_caller_finds_a_relay_that_has_restarted_or_was_out_of_reach() {
    let mut call = Call::up();
    call.relay = end("r", call.now);
    call.run(1000, outside(2));
    assert!(call.is_up_at(outside(2)));
    call.run(20_000, None);
    call.run(300, outside(3));
    assert!(call.is_up_at(outside(3)));
}
