//! Rigs with lanes that misbehave, and what the monitor `m` makes of them.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use rankcast_lab::{
    liar,
    scenario::{Liar, LiarLog, Lie, LieKind},
};
use rankcast_protocol::{Input, Machine, Output, machine};
use rankcast_topology::{Sample, SecretKey};
use rankcast_wire::{Identity, Lane, Time};

use crate::rig::{Always, Rig};

/// A lane whose inputs go through a function, which passes on what it likes and may change the output.
struct Tampered<F>(Box<dyn Machine>, F);

impl<F: FnMut(&mut dyn Machine, Input, &mut Output) + Send> Machine for Tampered<F> {
    fn handle(&mut self, input: Input, out: &mut Output) {
        (self.1)(&mut *self.0, input, out);
    }

    fn deadline(&self) -> Option<Time> {
        self.0.deadline()
    }
}

pub fn tampered(
    lane: Box<dyn Machine>,
    handle: impl FnMut(&mut dyn Machine, Input, &mut Output) + Send + 'static,
) -> Box<dyn Machine> {
    Box::new(Tampered(lane, handle))
}

/// A rig in which the lanes of these nodes are wrapped.
pub fn rig_with(
    sample: &Sample,
    names: &'static [&str],
    wrap: impl Fn(Box<dyn Machine>, &Identity, Lane) -> Box<dyn Machine> + Send + Sync + 'static,
) -> Rig {
    let factory = move |me: &Identity, lane| match machine(me, lane) {
        honest if names.contains(&&*me.mesh.node_name(me.node)) => wrap(honest, me, lane),
        honest => honest,
    };
    Rig::with(sample, Box::new(factory))
}

pub fn lying(honest: Box<dyn Machine>, me: &Identity, lane: Lane, kind: LieKind) -> Box<dyn Machine> {
    let script = Liar { kind, ..Liar::errors(me.mesh.node_name(me.node), 2) };
    liar::wrap(honest, me, lane, 1, &[(script, Arc::new(Always))])
}

pub fn named(rig: &mut Rig) -> Vec<String> {
    rig.status("m").named.into_iter().map(|named| named.relay).collect()
}

/// Each suspected link, as `sender>accuser`.
pub fn suspected(rig: &mut Rig) -> Vec<String> {
    rig.status("m").suspected.into_iter().map(|it| it.ends.join(">")).collect()
}

pub fn bad_links(rig: &mut Rig) -> Vec<String> {
    rig.status("m").bad_links.into_iter().map(|bad| bad.link).collect()
}

pub fn unheard(rig: &mut Rig) -> Vec<String> {
    rig.status("m").nodes.into_iter().filter(|node| node.unheard).map(|node| node.name).collect()
}

pub fn alarms(rig: &mut Rig, name: &str) -> Vec<String> {
    rig.status("m").nodes.into_iter().find(|node| node.name == name).unwrap().alarms
}

/// `liar` seals bytes that it has not signed.
pub fn false_bytes(sample: &Sample) -> Rig {
    rig_with(sample, &["liar"], |honest, me, lane| lying(honest, me, lane, LieKind::FalseBytes))
}

/// Whether a lane holds a key that lies. If not, its liar's time has not begun.
struct HoldsKey(AtomicBool);

impl LiarLog for HoldsKey {
    fn now(&self) -> f64 {
        if self.0.load(Relaxed) { 0.0 } else { f64::NEG_INFINITY }
    }

    fn claim(&self) -> bool {
        true
    }

    fn record(&self, _: Lie) {}
}

/// A lane that lies while its node holds one of `keys`.
pub fn lying_under(
    keys: &'static [&str],
    script: Liar,
    me: &Identity,
    lane: Lane,
) -> Option<Box<dyn Machine>> {
    let lies = |key: &SecretKey| keys.iter().any(|name| Sample::key(name).public() == key.public());
    let log = lies(&me.key).then(|| Arc::new(HoldsKey(true.into())))?;
    let liar = liar::wrap(machine(me, lane), me, lane, 1, &[(script, log.clone())]);
    Some(tampered(liar, move |lane, input, out| {
        if let Input::Key(key) = &input {
            log.0.store(lies(key), Relaxed);
        }
        lane.handle(input, out);
    }))
}
