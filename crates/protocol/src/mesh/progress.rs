//! What each node tells the monitors about itself, every few seconds.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use rankcast_evidence::Sighting;
use rankcast_topology::{
    DeploymentId, Format, Mesh, NodeId, Rejected, Role, Signable, Signed, StreamId, Tail, Verified,
};
use rankcast_wire::{
    BEAT, Counter, Counters, Event, Identity, Outbox, Time, charter::LogStatus, decode, encode,
};
pub use rankcast_wire::{State, StreamStatus};
use serde::{Deserialize, Serialize};

use super::{allowance::kind, missed::Missed, readings::Readings, store};

pub const RUN_FILE: &str = "run-number";
/// It travels among the counters, where a monitor of any release passes it on.
pub const NEWEST_FORMAT: &str = "newest_format";
/// Travels in the same way, and tells topologies of one version apart.
pub const TOPOLOGY_HASH: &str = "topology_hash";
/// How often a node speaks in a mesh of up to [`BRISK_NODES`], and in any mesh while it has news.
pub const PERIOD: Duration = Duration::from_secs(2);
/// In a larger mesh, nodes without news speak less often, so that monitors and the relays near them carry no more.
const BRISK_NODES: u32 = 1200;
/// So many first words count as news, since links that have yet to come up may lose them.
const FIRST_WORDS: u64 = 4;
/// A stream's lane that has said nothing for four periods is not believed any longer.
pub const QUIET: Duration = PERIOD.saturating_mul(4);
pub const MAX_BYTES: usize = 32 << 10;
pub const MAX_SIGHTINGS: usize = 8;
/// How soon news goes out.
const PROMPT: Duration = Duration::from_millis(200);
const MAX_EVENTS: usize = 8;
const MAX_EVENT_BYTES: usize = 2 << 10;
/// Each event and sighting goes out this often, by different paths where there are any.
const REPEATS: u8 = 3;
/// How long an alarm is shown: twice the time after which a lasting one is raised again. The newest of each kind goes
/// out for as long, since a node cannot tell whether any monitor has it.
pub const ALARM_SHOWN: Duration = rankcast_wire::REMIND.saturating_mul(2);

/// A node's signed account of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    pub deployment: DeploymentId,
    pub node: NodeId,
    /// The node's run, then a number that rises within it. A replayed account cannot make a dead node look alive.
    pub number: (u64, u64),
    pub version: u64,
    /// Its monotonic clock.
    pub clock: Time,
    /// By name, so that versions with other counters still understand each other. A name that starts with `_` is
    /// other news for monitors, and is not shown.
    pub counters: Vec<(String, u64)>,
    pub streams: Vec<(StreamId, StreamStatus)>,
    /// Where the latest errors may have entered.
    pub sightings: Vec<Sighting>,
    /// Recent events as JSON, numbered within the run.
    pub events: Vec<(u64, String)>,
    pub more: Tail<More>,
}

/// An account's tagged fields.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct More {
    /// From a source or a keeper, who keeps and writes its log.
    pub log: Option<LogStatus>,
    /// From format 7: its encoded [`Readings`], if it has any.
    #[serde(skip_serializing_if = "Bytes::is_empty")]
    pub readings: Bytes,
}

impl Signable for Progress {
    const CONTEXT: &'static str = "rankcast progress 1";
}

impl Progress {
    /// Accepts an account that its node signed, and that holds no more than an honest one can.
    pub(super) fn verify(signed: Signed<Self>, mesh: &Mesh) -> Result<Verified<Self>, Rejected> {
        if signed.size() > MAX_BYTES {
            return Err(Rejected::Malformed);
        }
        signed.verify(|progress| {
            let node = mesh.nodes.get(&progress.node)?;
            (progress.deployment == mesh.deployment && progress.is_modest(node.role)).then_some(node.key)
        })
    }

    pub(super) fn counter(&self, name: &str) -> Option<u64> {
        self.counters.iter().find(|(other, _)| other == name).map(|&(_, value)| value)
    }

    fn is_modest(&self, role: Role) -> bool {
        self.counters.iter().all(|(name, _)| is_word(name))
            && self.sightings.len() <= if role == Role::Receiver { MAX_SIGHTINGS } else { 0 }
            && self.events.len() <= MAX_EVENTS
            && self.events.iter().all(|(_, json)| json.len() <= MAX_EVENT_BYTES)
    }
}

/// How often a node without news speaks.
pub fn period(mesh: &Mesh) -> Duration {
    PERIOD * (mesh.nodes.len() as u32).max(BRISK_NODES) / BRISK_NODES
}

/// The same for one node, whose links may be metered.
fn period_of(mesh: &Mesh, node: NodeId) -> Duration {
    period(mesh).max(mesh.metered_rest(node))
}

/// A node that has said nothing for this long is unheard.
pub fn unheard_after(mesh: &Mesh, node: NodeId) -> Duration {
    4 * period_of(mesh, node)
}

/// The first 48 bits of a topology's hash, which every reader of JSON holds exactly.
pub fn short_hash(mesh: &Mesh) -> u64 {
    mesh.hash().0[..6].iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
}

/// Whether another node's name for something is safe to show anywhere.
pub fn is_word(name: &str) -> bool {
    name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
}

/// The counter that gives the seconds for which an alarm is still to be shown.
pub fn alarm_counter(kind: &str) -> String {
    format!("_alarm_{kind}")
}

/// An event that has yet to go out.
struct Untold {
    number: u64,
    kind: String,
    json: String,
    at: Time,
    repeats: u8,
    /// For the newest alarm of its kind: until when it goes out after its repeats.
    until: Option<Time>,
}

#[derive(Default)]
pub struct Teller {
    pub counters: Counters,
    pub missed: Missed,
    /// With when each stream's lane last spoke.
    pub streams: BTreeMap<StreamId, (StreamStatus, Time)>,
    log: Option<LogStatus>,
    /// How many accounts this run has given.
    pub told: u64,
    number: (u64, u64),
    events: Vec<Untold>,
    last_event: u64,
    /// With how often each has yet to go out.
    sightings: Vec<(Sighting, u8)>,
    /// How many more words are to follow soon, as a fault has begun or ended.
    repeats: u8,
    due: Time,
}

impl Teller {
    /// The wall clock orders runs that lost their disk, and the disk orders runs whose clock stepped back.
    pub fn start(&mut self, out: &mut Outbox) {
        self.number.0 = out.wall;
        self.due = out.now + PROMPT;
    }

    pub fn load(&mut self, bytes: &[u8]) -> Option<()> {
        self.number.0 = self.number.0.max(decode::<u64>(bytes)?.saturating_add(1));
        Some(())
    }

    pub fn event(&mut self, event: &Event, now: Time) {
        let Some(json) = serde_json::to_string(event).ok().filter(|json| json.len() <= MAX_EVENT_BYTES)
        else {
            return;
        };
        self.events.retain_mut(|held| {
            held.until.take_if(|_| held.kind == kind(event));
            held.repeats > 0 || held.until.is_some()
        });
        if self.events.len() == MAX_EVENTS {
            // The oldest of the commonest kind goes, so a flood of one kind hides no other.
            let alike =
                |at: &usize| self.events.iter().filter(|held| held.kind == self.events[*at].kind).count();
            let commonest = (0..MAX_EVENTS).rev().max_by_key(alike);
            self.events.remove(commonest.unwrap_or(0));
        }
        self.last_event += 1;
        self.events.push(Untold {
            number: self.last_event,
            kind: kind(event).into(),
            json,
            at: now,
            repeats: REPEATS,
            until: matches!(event, Event::Alarm { kind, .. } if is_word(kind)).then_some(now),
        });
        self.hurry(now);
    }

    /// Operators' commands wait for news of a log, so a change goes out soon.
    pub fn log(&mut self, log: LogStatus, now: Time) {
        if self.log.as_ref() != Some(&log) {
            self.log = Some(log);
            self.hurry(now);
        }
    }

    /// Takes a lane's word. A new state is news, but may change again at any time, so it hurries nothing.
    pub fn standing(&mut self, stream: StreamId, standing: StreamStatus, now: Time) {
        if self.streams.insert(stream, (standing, now)).is_none_or(|(old, _)| old.state != standing.state) {
            self.due = self.due.min(now + PERIOD);
        }
    }

    pub fn sighting(&mut self, sighting: Sighting, now: Time) {
        if self.sightings.len() == MAX_SIGHTINGS {
            self.sightings.remove(0);
        }
        self.sightings.push((sighting, REPEATS));
        self.hurry(now);
    }

    /// A fault has begun or ended. That hurries nothing, as the mesh may be short of time or room just then.
    pub fn fault(&mut self, now: Time) {
        (self.repeats, self.due) = (REPEATS, self.due.min(now + PERIOD));
    }

    pub fn hurry(&mut self, now: Time) {
        self.due = self.due.min(now + PROMPT);
    }

    pub fn deadline(&self) -> Time {
        self.due
    }

    /// A new account, if one is due, with `news` among its counters.
    pub fn tell(
        &mut self,
        me: &Identity,
        news: impl Iterator<Item = (String, u64)>,
        readings: impl FnOnce() -> Readings,
        out: &mut Outbox,
    ) -> Option<Verified<Progress>> {
        if out.now < self.due {
            return None;
        }
        let readings = readings();
        self.repeats = self.repeats.saturating_sub(1);
        let has_news = self.told < FIRST_WORDS
            || self.repeats > 0
            || readings.streams.is_some()
            || !self.sightings.is_empty()
            || self.events.iter().any(|event| event.repeats > 0);
        let mut wait = if has_news { PERIOD } else { period_of(&me.mesh, me.node) };
        // Nodes that started together must not all go on speaking together. Those beside one relay should.
        if self.told == FIRST_WORDS {
            let beside = me.mesh.neighbours(me.node).first().map_or(0, |far| far.node.0);
            wait = wait.min(BEAT * (1 + beside % period(&me.mesh).div_duration_f32(BEAT) as u32));
        }
        // Longer periods are no multiples of the beat.
        self.due = if wait <= PERIOD { (out.now + wait).nearest_beat(out.phase()) } else { out.now + wait };
        self.told += 1;
        // A count alone would go back with a restored memory snapshot, and monitors would ignore the node.
        self.number.1 = (self.number.1 + 1).max(out.wall.saturating_sub(self.number.0) / 1000);
        if self.told == 2 {
            store::save(RUN_FILE.into(), encode(&self.number.0), out);
        }
        let counted = Counter::ALL.iter().filter(|&&counter| self.counters[counter] > 0);
        let totals = counted.map(|&counter| (counter.name().into(), self.counters[counter]));
        let totals = totals.chain(self.missed.counters(out.now)).chain(news);
        let totals = totals.chain([(TOPOLOGY_HASH.into(), short_hash(&me.mesh))]);
        let standing = self.events.iter().filter(|event| event.repeats == 0);
        let alarms = standing
            .filter_map(|event| Some((alarm_counter(&event.kind), event.until?.since(out.now).as_secs())));
        // A lane whose thread hangs cannot take back that it is live.
        let believed = |(standing, at): (StreamStatus, Time)| StreamStatus {
            state: if out.now.since(at) > QUIET { State::Silent } else { standing.state },
            ..standing
        };
        let progress = Progress {
            deployment: me.mesh.deployment,
            node: me.node,
            number: self.number,
            clock: out.now,
            version: me.mesh.version,
            counters: totals
                .chain(alarms)
                .chain([(NEWEST_FORMAT.into(), u8::from(Format::NEWEST).into())])
                .collect(),
            streams: self.streams.iter().map(|(&stream, &said)| (stream, believed(said))).collect(),
            sightings: self.sightings.iter().map(|(sighting, _)| sighting.clone()).collect(),
            events: self.events.iter().map(|event| (event.number, event.json.clone())).collect(),
            more: Tail(More {
                log: self.log.clone(),
                readings: if readings == Readings::default() { Bytes::new() } else { encode(&readings) },
            }),
        };
        Some(Verified::sign(progress, &me.key))
    }

    /// The last account has left the node. Until then its events wait, as a node that is cut off has the most to tell.
    /// An alarm's time runs only once a monitor has `called` after it.
    pub fn sent(&mut self, now: Time, called: Time) {
        self.events.retain_mut(|event| {
            if event.repeats > 0 || called < event.at {
                event.until = event.until.map(|_| now + ALARM_SHOWN);
            }
            event.repeats = event.repeats.saturating_sub(1);
            event.repeats > 0 || event.until.is_some_and(|until| now < until)
        });
        self.sightings.retain_mut(|(_, repeats)| {
            *repeats -= 1;
            *repeats > 0
        });
    }
}
