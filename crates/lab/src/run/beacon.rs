//! What the hosts of a run tell each other: that they are ready, when the load begins, the time and how fast it runs.
//! They also pass bare datagrams along the longest path, to show the test bed's share of the latency.

use std::{
    collections::BTreeSet,
    io,
    net::{SocketAddr, UdpSocket},
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use rankcast_dilation::{real_time, sleep_in_real_time};
use serde::{Deserialize, Serialize};

use super::{
    clock::Clock,
    pace::{Change, Pace},
    roll::Roll,
};
use crate::records::{Histogram, Micros, Outage, SECOND, Timers};

/// The real time between probes. A ping goes with every fifth.
const TICK: Duration = Duration::from_millis(10);
const TICKS_TO_PING: u64 = 5;
/// Two clocks drift apart by no more than one part in so many.
const DRIFT: Micros = 10_000;
/// Every host has some forty pings in which to learn when the load begins.
const NOTICE: Micros = 2 * SECOND;

#[derive(Serialize, Deserialize)]
enum Signal {
    /// To the first host, at this local time.
    Ping {
        host: usize,
        sent: Micros,
        is_ready: bool,
        timers: Timers,
    },
    Pong {
        sent: Micros,
        now: Micros,
        zero: Option<Micros>,
        changes: Vec<Change>,
    },
    /// To this place in the longest path.
    Probe {
        place: usize,
        sent: Micros,
    },
}

#[derive(Default)]
struct Heard {
    /// The hosts that are known to be ready. Only the first hears of others.
    ready: BTreeSet<usize>,
    zero: Option<Micros>,
    /// When the offset was measured, and how far off it could then be.
    fix: Option<(Micros, Micros)>,
    /// The worst that this has grown to under load.
    worst_error: Option<Micros>,
    probes: Histogram,
    roll: Roll,
}

impl Heard {
    fn error(&self, local: Micros) -> Option<Micros> {
        self.fix.map(|(at, error)| error + (local - at) / DRIFT)
    }
}

pub struct Beacon {
    socket: UdpSocket,
    peers: Vec<SocketAddr>,
    host: usize,
    /// A hash of the scenario, so that hosts with different commands never meet.
    run: u64,
    path: Vec<usize>,
    clock: Clock,
    pace: Option<Arc<Pace>>,
    heard: Mutex<Heard>,
}

impl Beacon {
    /// Its threads run until the process ends. They are its own, so that a busy recorder delays no reading of the clock.
    pub fn start(
        peers: Vec<SocketAddr>,
        host: usize,
        run: u64,
        path: Vec<usize>,
        clock: Clock,
        pace: Option<Arc<Pace>>,
    ) -> io::Result<Arc<Self>> {
        let socket = UdpSocket::bind(peers[host])?;
        let beacon = Arc::new(Self { socket, peers, host, run, path, clock, pace, heard: Mutex::default() });
        for work in [Self::call, Self::listen] {
            let beacon = Arc::clone(&beacon);
            thread::Builder::new().name("beacon".into()).spawn(move || work(&beacon))?;
        }
        Ok(beacon)
    }

    fn heard(&self) -> MutexGuard<'_, Heard> {
        self.heard.lock().expect("no holder panics")
    }

    /// Says that this host is ready. Returns when the load begins, or else the hosts that it waits for.
    pub fn ready(&self) -> Result<Micros, Vec<usize>> {
        let mut heard = self.heard();
        heard.ready.insert(self.host);
        if self.host != 0 {
            return heard.zero.ok_or(vec![0]);
        }
        let awaited = Vec::from_iter((0..self.peers.len()).filter(|host| !heard.ready.contains(host)));
        if awaited.is_empty() {
            Ok(*heard.zero.get_or_insert(self.clock.now() + NOTICE))
        } else {
            Err(awaited)
        }
    }

    /// The load begins at this time.
    pub fn begin(&self, zero: Micros) {
        self.heard().zero = Some(zero);
    }

    /// The most that this host's clock can have been off since then, and how long the probes took that ended here.
    pub fn readings(&self) -> (Option<Micros>, Histogram) {
        let heard = self.heard();
        let error = heard.worst_error.max(heard.error(self.clock.local()));
        (if self.host == 0 { Some(0) } else { error }, heard.probes.clone())
    }

    /// When other hosts were silent, in a run from `zero` to `end`. Only the first host knows.
    pub fn outages(&self, zero: Micros, end: Micros) -> Vec<Outage> {
        self.heard().roll.outages(zero, end, real_time())
    }

    /// A host that cannot be reached is one of the faults that a run may have.
    fn send(&self, host: usize, signal: Signal) {
        let bytes = serde_json::to_vec(&(self.run, signal)).expect("signals always encode");
        let _ = self.peers.get(host).map(|peer| self.socket.send_to(&bytes, peer));
    }

    fn call(&self) {
        for tick in 0.. {
            if self.host != 0 && tick % TICKS_TO_PING == 0 {
                let is_ready = self.heard().ready.contains(&self.host);
                let timers = self.pace.as_ref().map(|pace| pace.timers()).unwrap_or_default();
                self.send(0, Signal::Ping { host: self.host, sent: self.clock.local(), is_ready, timers });
            }
            if self.path.first() == Some(&self.host) {
                self.take(Signal::Probe { place: 0, sent: self.clock.now() });
            }
            sleep_in_real_time(TICK);
        }
    }

    fn listen(&self) {
        let mut buffer = [0; 1024];
        loop {
            if let Ok((len, from)) = self.socket.recv_from(&mut buffer)
                && let Ok((run, signal)) = serde_json::from_slice::<(u64, _)>(&buffer[..len])
                && run == self.run
                && self.peers.contains(&from)
            {
                self.take(signal);
            }
        }
    }

    fn take(&self, signal: Signal) {
        let (local, mut heard) = (self.clock.local(), self.heard());
        let time = local + self.clock.offset();
        let is_loaded = heard.zero.is_some_and(|zero| zero <= time);
        match signal {
            Signal::Ping { host, sent, is_ready, timers } => {
                heard.roll.hear(host, (real_time(), time));
                heard.ready.extend((is_ready && host < self.peers.len()).then_some(host));
                let changes = self.pace.as_ref().map(|pace| pace.hear(host, timers)).unwrap_or_default();
                self.send(host, Signal::Pong { sent, now: time, zero: heard.zero, changes });
            }
            Signal::Pong { sent, now, zero, changes } => {
                // The answer was given at some time in the round trip, so its middle is off by half of that at most.
                let (error, offset) = ((local - sent + 1) / 2, now - sent.midpoint(local));
                // Dilated clocks move apart a little whenever they change their pace, and then the earlier reading is void.
                let apart = (offset - self.clock.offset()).abs();
                let before = heard
                    .error(local)
                    .map(|before| if apart > before + error { apart + error } else { before });
                heard.worst_error = heard.worst_error.max(before.filter(|_| is_loaded));
                if before.is_none_or(|before| error < before) {
                    heard.fix = Some((local, error));
                    self.clock.set_offset(offset);
                }
                self.pace.iter().for_each(|pace| pace.follow(&changes, self.clock.offset()));
                heard.zero = heard.zero.or(zero);
            }
            Signal::Probe { place, sent } => match self.path.get(place.saturating_add(1)) {
                Some(&next) => self.send(next, Signal::Probe { place: place + 1, sent }),
                None if is_loaded => heard.probes.add(time - sent),
                None => {}
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        deployment::{PORT, loopback},
        run::claim_block,
    };

    fn eventually<T>(mut found: impl FnMut() -> Option<T>) -> T {
        (0..6000).map(|_| thread::sleep(TICK)).find_map(|()| found()).expect("it happens within a minute")
    }

    #[test]
    fn hosts_whose_clocks_differ_wait_for_the_last_and_agree_on_the_time_within_their_error() {
        let (block, _claim) = claim_block().unwrap();
        let peers = Vec::from_iter((1..4).map(|host| SocketAddr::from((loopback(block, host), PORT))));
        let clocks = [7200, 3600, 9000].map(|seconds| Clock::new(seconds * SECOND));
        let start = |host: usize| {
            Beacon::start(peers.clone(), host, 7, vec![1, 0, 0, 2], clocks[host], None).unwrap()
        };
        let hosts = [0, 1, 2].map(start);
        assert_eq!(hosts[1].ready(), Err(vec![0]));
        eventually(|| (hosts[0].ready() == Err(vec![2])).then_some(()));
        let zeros = eventually(|| {
            hosts.each_ref().map(|host| host.ready().ok()).into_iter().collect::<Option<Vec<_>>>()
        });
        assert_eq!(zeros, [zeros[0]; 3]);

        let quickest = eventually(|| hosts[2].readings().1.iter().next());
        assert!(quickest < 60 * SECOND, "a probe took {quickest} µs");
        for (host, clock) in hosts.iter().zip(clocks) {
            let (before, own, after) = (clocks[0].now(), clock.now(), clocks[0].now());
            let error = host.readings().0.unwrap() + 2;
            assert!((before - error..=after + error).contains(&own), "{own} for {before}, within {error}");
        }
    }
}
