//! Which of a receiver's signed words a monitor puts on record, and how to check one later.

use std::{collections::BTreeMap, time::Duration};

use base64::{Engine, engine::general_purpose::STANDARD};
use rankcast_topology::{Mesh, NodeId, PublicKey, Rejected, Role, StreamId, Verified};
use rankcast_wire::{Budget, Event, Outbox, State, Time, decode, encode};

use super::progress::Progress;

/// How often a receiver is put on record while none of its streams changes state.
const PERIOD: Duration = Duration::from_secs(15 * 60);
/// What one receiver may add, in bytes a second and at once. That holds its largest word.
const SHARE: (f64, u64) = (8.0, 128 << 10);

/// A receiver's key and run, and the state of each of its streams.
type Condition = (PublicKey, u64, Vec<(StreamId, State)>);

struct Recorded {
    last: Option<(Time, Condition)>,
    share: Budget,
}

#[derive(Default)]
pub(super) struct Recorder(BTreeMap<NodeId, Recorded>);

impl Recorder {
    pub fn offer(&mut self, mesh: &Mesh, progress: &Verified<Progress>, out: &mut Outbox) {
        if mesh.nodes[&progress.node].role != Role::Receiver {
            return;
        }
        let fresh = Recorded { last: None, share: Budget::new(SHARE.0, SHARE.1) };
        let Recorded { last, share } = self.0.entry(progress.node).or_insert(fresh);
        let states = progress.streams.iter().map(|(stream, standing)| (*stream, standing.state));
        let condition = (progress.signed_by(), progress.number.0, states.collect());
        if last.as_ref().is_some_and(|(at, was)| *was == condition && out.now.since(*at) < PERIOD) {
            return;
        }
        let event = entry(mesh, progress);
        if share.take(out.now, serde_json::to_vec(&event).expect("events encode").len() as u64) {
            *last = Some((out.now, condition));
            out.event(event);
        }
    }
}

fn entry(mesh: &Mesh, progress: &Verified<Progress>) -> Event {
    Event::Progress {
        by: mesh.node_name(progress.node),
        streams: progress.streams.iter().map(|&(id, standing)| (mesh.stream_name(id), standing)).collect(),
        version: mesh.version,
        signed: STANDARD.encode(encode(progress.signed())),
    }
}

/// The event that `signed` bears out under `mesh`. A true line of a monitor's log equals it.
pub fn reread_progress(signed: &str, mesh: &Mesh) -> Result<Event, Rejected> {
    let signed = STANDARD.decode(signed).ok().and_then(|bytes| decode(&bytes)).ok_or(Rejected::Malformed)?;
    Ok(entry(mesh, &Progress::verify(signed, mesh)?))
}

#[cfg(test)]
mod tests {
    use rankcast_topology::Sample;
    use rankcast_wire::{Action, Lane, StreamStatus};

    use super::*;

    /// What is recorded of a day's words, of which `change` may alter each.
    fn a_day(change: impl Fn(u64, &mut Progress)) -> (Mesh, Vec<Event>) {
        let sample = Sample::new().node("a", Role::Relay).stream("s", &["a"]).receiver("x", &["a"]);
        let (mesh, key) = (sample.mesh(), Sample::key("x"));
        let (mut recorder, mut out) = (Recorder::default(), Outbox::new(Lane::Mesh));
        for minute in 0..24 * 60 {
            out.now = Time(minute * 60_000_000);
            let mut progress = Progress {
                deployment: mesh.deployment,
                node: mesh.node_named("x").unwrap(),
                number: (1, minute),
                version: mesh.version,
                clock: out.now,
                counters: Vec::new(),
                streams: vec![(StreamId(0), StreamStatus { state: State::Live, newest: minute, lag: 0 })],
                sightings: Vec::new(),
                events: Vec::new(),
                more: Default::default(),
            };
            change(minute, &mut progress);
            recorder.offer(&mesh, &Verified::sign(progress, &key), &mut out);
        }
        let events = out.actions.into_iter().map(|action| match action {
            Action::Event(event) => event,
            other => panic!("{other:?}"),
        });
        (mesh, events.collect())
    }

    #[test]
    fn each_period_and_each_change_of_state_is_recorded_and_can_be_checked() {
        assert_eq!(a_day(|_, _| {}).1.len(), 96);
        let (mesh, events) = a_day(|minute, progress| {
            if minute == 3 {
                progress.streams[0].1.state = State::Silent;
            }
        });
        let newest = events.iter().take(4).map(|event| {
            let Event::Progress { streams, signed, .. } = event else { panic!("{event:?}") };
            assert_eq!(reread_progress(signed, &mesh).as_ref(), Ok(event));
            streams["s"].newest
        });
        assert_eq!(newest.collect::<Vec<_>>(), [0, 3, 4, 19]);
    }

    #[test]
    fn a_receiver_with_long_and_ever_new_words_gets_only_its_share() {
        let (_, events) = a_day(|minute, progress| {
            progress.number.0 = minute;
            progress.counters = vec![("x".repeat(30_000), 1)];
        });
        let bytes = serde_json::to_vec(&events).unwrap().len();
        assert!((500_000..850_000).contains(&bytes), "{bytes}");
    }
}
