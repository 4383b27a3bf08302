//! Minutes on a mesh as utilities have them: a fibre ring, microwave chains, and links with little to spare.
//!
//! Faults overlap for 90 s. The full load goes on for a while, and then a quarter of it, which leaves the
//! narrowest link time to carry all that is still kept. By the load's end every lag must be gone.

use super::{Draft, List, round};

/// When the last fault ends.
const FAULTS_END: f64 = 95.0;
/// When the load falls to a quarter.
const QUIET_FROM: usize = 110;
/// A link of twice the load carries about 1.3 s of it each second, after coding and spares. The quiet load
/// takes 0.25 of that, so 45 s of backlog take 43 s.
const DURATION: f64 = 160.0;
/// What a batch adds to the load beyond its size. A flight's packets, leaves and trail take 14 KB on the wire
/// however small it is, and its bytes a third more than their number.
const BATCH_OVERHEAD: f64 = 11_000.0;

/// What the faults need to know of the mesh.
#[derive(Default)]
struct Mesh {
    /// The declared load, in Mbit/s.
    load: f64,
    /// The declared batches a second, of the slowest stream and of all together.
    slowest: f64,
    batches: f64,
    sources: Vec<String>,
    ring: Vec<String>,
    /// Each chain's relays, from the ring outwards.
    chains: Vec<Vec<String>>,
    /// Each substation, with the relays that it links to.
    substations: Vec<(String, Vec<String>)>,
    /// The longest round trip, less the few milliseconds of ordinary hops.
    round_trip_ms: f64,
}

pub(super) fn fill(draft: &mut Draft) {
    let (quarantine, plan) = (draft.chance(0.7), draft.pick(&["lean", "lean", "n-1"]));
    draft.set(format!("duration = {DURATION}\nquarantine = {quarantine}\nplan = {plan:?}"));
    draft.set("keeper_links = { delay_ms = 0.2 }".into());
    let mut mesh = Mesh { slowest: f64::MAX, ..Mesh::default() };
    mesh.streams(draft);
    mesh.ring(draft);
    mesh.chains(draft);
    mesh.substations(draft);
    if draft.chance(0.35) {
        mesh.district(draft);
    }
    for _ in 0..draft.count(1, 4) {
        mesh.outage(draft);
    }
    for _ in 0..draft.count(0, 2) {
        mesh.disturbance(draft);
    }
    if draft.chance(0.3) {
        mesh.liar(draft);
    }
    // A batch that a burst destroys is still noticed, asked for and sent again, maybe twice.
    let lag = round(3000.0 + 3.0 * mesh.round_trip_ms);
    draft.set(format!("expect = {{ final_lag_ms = {{ max = {lag} }} }}"));
}

/// When something that takes `lasts` begins, so that it ends in time.
fn start(draft: &mut Draft, lasts: f64) -> f64 {
    draft.between(2.0, FAULTS_END - lasts)
}

/// How long an outage lasts: a moment, a good part of the promised 30 s, nearly all of it, or past the retention time.
fn outage_length(draft: &mut Draft) -> f64 {
    let (least, most) = draft.pick(&[(1.0, 8.0), (8.0, 22.0), (8.0, 22.0), (22.0, 30.0), (30.0, 60.0)]);
    draft.between(least, most)
}

impl Mesh {
    fn streams(&mut self, draft: &mut Draft) {
        let (centers, batches) = (draft.pick(&[1, 1, 2]), draft.between(10.0, 30.0));
        let first = if centers == 1 { 1.0 } else { draft.between(0.55, 0.85) };
        for (number, share) in (1..=centers).zip([first, 1.0 - first]) {
            let (name, declared) = (format!("center{number}"), (batches * share).ceil());
            let (sizes, mean) = draft.pick(&[
                ("size = 48000", 48_000.0),
                ("size = 2000", 2_000.0),
                ("sizes = [{ min = 1, max = 4000, weight = 1 }]", 2_000.0),
                (
                    "sizes = [{ min = 1, max = 200, weight = 4 }, { min = 48000, max = 48000, weight = 1 }]",
                    9_680.0,
                ),
                ("sizes = [{ min = 1, max = 48000, weight = 1 }]", 24_000.0),
            ]);
            let (arrivals, rates) = (draft.pick(&["even", "poisson", "clumped"]), rates(draft, declared));
            draft.node(&name, "source");
            let traffic = format!("declared_rate = {declared}, arrivals = {arrivals:?}, clump = 4, {sizes}");
            draft.add(List::Stream, format!("name = {name:?}, {traffic}, rate = {rates:?}"));
            self.load += declared * (mean + BATCH_OVERHEAD) * 8e-6;
            (self.slowest, self.batches) = (self.slowest.min(declared), self.batches + declared);
            self.sources.push(name);
        }
    }

    fn capacity(&self, draft: &mut Draft, least: f64, most: f64) -> f64 {
        draft.between(least * self.load, most * self.load)
    }

    fn fibre(&self, draft: &mut Draft) -> String {
        let (delay, capacity) = (draft.between(0.5, 5.0), self.capacity(draft, 3.0, 6.0));
        format!("delay_ms = {delay}, capacity_mbit = {capacity}, loss = {}", draft.pick(&[0.0, 0.0, 0.001]))
    }

    fn microwave(&self, draft: &mut Draft, more_delay: f64) -> String {
        let (delay, jitter) = (round(draft.between(1.0, 10.0) + more_delay), draft.pick(&[0, 0, 1, 3]));
        let (loss, burst) = (draft.between(0.002, 0.025), draft.pick(&[1, 2, 3, 5, 8, 12]));
        let (least, most) = draft.pick(&[(2.0, 3.0), (3.0, 6.0)]);
        let capacity = self.capacity(draft, least, most);
        format!(
            "delay_ms = {delay}, jitter_ms = {jitter}, capacity_mbit = {capacity}, loss = {loss}, burst = {burst}"
        )
    }

    fn ring(&mut self, draft: &mut Draft) {
        self.ring = (1..=draft.count(3, 5)).map(|number| format!("ring{number}")).collect();
        for (relay, next) in self.ring.iter().zip(self.ring.iter().cycle().skip(1)) {
            draft.node(relay, "relay");
            let conditions = self.fibre(draft);
            draft.link(relay, next, conditions);
        }
        for source in &self.sources {
            for relay in draft.some(&self.ring, 2) {
                let conditions = self.fibre(draft);
                draft.link(source, &relay, conditions);
            }
        }
    }

    /// The first chain may be very long, in one hop as by satellite, or spread over all of its hops.
    fn chains(&mut self, draft: &mut Draft) {
        for letter in ['a', 'b'].into_iter().take(draft.count(1, 2)) {
            let chain: Vec<_> = (1..=draft.count(1, 3)).map(|hop| format!("chain-{letter}{hop}")).collect();
            let (least, most) = draft.pick(&[(0.0, 0.0), (0.0, 0.0), (100.0, 1000.0), (1000.0, 2900.0)]);
            let round_trip = if letter == 'a' { draft.between(least, most) } else { 0.0 };
            let (long_hops, root) = (draft.pick(&[1, chain.len()]), draft.pick(&self.ring));
            for (hop, (before, relay)) in [&root].into_iter().chain(&chain).zip(&chain).enumerate() {
                draft.node(relay, "relay");
                let more_delay = if hop < long_hops { round_trip / 2.0 / long_hops as f64 } else { 0.0 };
                let conditions = self.microwave(draft, more_delay);
                draft.link(before, relay, conditions);
            }
            let back = draft.pick(&self.ring);
            if back != root && round_trip == 0.0 && draft.chance(0.4) {
                let conditions = self.microwave(draft, 0.0);
                draft.link(&chain[chain.len() - 1], &back, conditions);
            }
            self.round_trip_ms = self.round_trip_ms.max(round_trip);
            self.chains.push(chain);
        }
    }

    /// Each chain ends in a substation, and the others are anywhere.
    fn substations(&mut self, draft: &mut Draft) {
        let relays = [self.ring.clone(), self.chains.concat(), self.chains.concat()].concat();
        for number in 0..draft.count(3, 5) {
            let name = format!("sub{}", number + 1);
            let end = self.chains.get(number).and_then(|chain| chain.last().cloned());
            let narrow = end.is_none() && draft.chance(0.25);
            let mut uplinks = match end {
                Some(end) => vec![end],
                None if narrow => self.ring.windows(draft.count(2, 3)).take(1).flatten().cloned().collect(),
                None => draft.some(&relays, 2),
            };
            uplinks.dedup();
            for relay in &uplinks {
                let conditions = match narrow {
                    // The n coded packets of a generation are 1.22 times its bytes, so one such link is too narrow.
                    true => format!("capacity_mbit = {}, loss = 0.002", self.capacity(draft, 1.05, 1.2)),
                    false if draft.chance(0.5) => self.fibre(draft),
                    false => self.microwave(draft, 0.0),
                };
                draft.link(relay, &name, conditions);
            }
            let slow: Vec<_> =
                (0..draft.pick(&[0, 0, 0, 0, 1, 1, 2])).map(|_| self.slow_reader(draft)).collect();
            let slow = if slow.is_empty() {
                String::new()
            } else {
                format!(", slow_readers = [{}]", slow.join(", "))
            };
            draft.add(List::Node, format!("name = {name:?}, role = \"receiver\"{slow}"));
            self.substations.push((name, uplinks));
        }
    }

    /// Adds substations that share the last chain, and that are cut off one after another. They come back together, or in turn.
    fn district(&mut self, draft: &mut Draft) {
        let relay = self.chains.concat().pop().expect("there is a chain");
        let names: Vec<_> =
            (0..draft.count(3, 5)).map(|more| format!("sub{}", self.substations.len() + more + 1)).collect();
        for name in &names {
            draft.node(name, "receiver");
            let conditions = self.fibre(draft);
            draft.link(&relay, name, conditions);
            self.substations.push((name.clone(), vec![relay.clone()]));
        }
        let (longest, together) = (draft.between(18.0, 29.0), draft.chance(0.5));
        let stagger = draft.between(2.0, longest / 5.0);
        let first = start(draft, longest + stagger * (names.len() - 1) as f64);
        for (turn, name) in names.iter().enumerate() {
            let later = stagger * turn as f64;
            let (at, lasts) = (round(first + later), round(if together { longest - later } else { longest }));
            draft.add(
                List::Fault,
                format!("kind = \"partition\", nodes = {name:?}, at = {at}, for = {lasts}"),
            );
        }
    }

    fn slow_reader(&self, draft: &mut Draft) -> String {
        let (rate, lasts) =
            (round(self.slowest * draft.pick(&[0.0, 0.1, 0.3, 0.7])), draft.between(10.0, 90.0));
        let from = start(draft, lasts);
        format!("{{ rate = {rate}, from = {from}, until = {} }}", round(from + lasts))
    }

    fn substation_names(&self) -> Vec<String> {
        self.substations.iter().map(|(name, _)| name.clone()).collect()
    }

    /// Takes away some substations, together or in turn; or a relay; or a chain with all that hangs on it alone.
    fn outage(&self, draft: &mut Draft) {
        let (lasts, mut kind) =
            (outage_length(draft), draft.pick(&["partition", "partition", "kill", "pause"]));
        let nodes = match draft.count(0, 4) {
            0 => vec![draft.pick(&[self.ring.clone(), self.chains.concat()].concat())],
            1 => {
                let mut region = draft.pick(&self.chains);
                let within = |(_, uplinks): &&(_, Vec<_>)| uplinks.iter().all(|relay| region.contains(relay));
                let substations: Vec<_> = self.substations.iter().filter(within).cloned().collect();
                region.extend(substations.into_iter().map(|(name, _)| name));
                kind = "partition";
                region
            }
            _ => draft.some(&self.substation_names(), 5),
        };
        let in_turn = nodes.len() > 1 && nodes[0].starts_with("sub") && draft.chance(0.7);
        let stagger = if in_turn { draft.between(1.0, 7.0) } else { 0.0 };
        let at = start(draft, lasts + stagger * (nodes.len() - 1) as f64);
        let stagger = if in_turn { format!(", stagger = {stagger}") } else { String::new() };
        draft.add(
            List::Fault,
            format!("kind = {kind:?}, nodes = {nodes:?}, at = {at}, for = {lasts}{stagger}"),
        );
    }

    /// A fade, a starved processor, or a short stop at a control center.
    fn disturbance(&self, draft: &mut Draft) {
        let node = draft.pick(&[self.ring.clone(), self.chains.concat(), self.substation_names()].concat());
        let (what, lasts) = match draft.count(0, 4) {
            0 => {
                let (loss, burst) = (draft.between(0.05, 0.3), draft.count(1, 12));
                (format!("kind = \"degrade\", nodes = {node:?}, loss = {loss}, burst = {burst}"), 20.0)
            }
            1 => {
                let capacity = self.capacity(draft, 0.4, 1.2);
                (format!("kind = \"degrade\", nodes = {node:?}, capacity_mbit = {capacity}"), 25.0)
            }
            2 | 3 => {
                // A batch that travels alone costs a node 200 to 500 µs, so this is from far too little to just enough.
                let share = draft.between(self.batches * 100e-6, self.batches * 500e-6);
                (format!("kind = \"starve\", nodes = {node:?}, cpu_share = {share}"), 25.0)
            }
            _ => {
                let node = draft.pick(&self.sources) + draft.pick(&["", "-keeper1"]);
                (format!("kind = {:?}, nodes = {node:?}", draft.pick(&["kill", "pause"])), 5.0)
            }
        };
        let lasts = draft.between(lasts / 5.0, lasts);
        let at = start(draft, lasts);
        draft.add(List::Fault, format!("{what}, at = {at}, for = {lasts}"));
    }

    /// A liar whose errors decoding corrects goes on to the end. Any other cuts some substations off, and stops.
    fn liar(&self, draft: &mut Draft) {
        let relay = draft.pick(&[self.ring.clone(), self.ring.clone(), self.chains.concat()].concat());
        let kind =
            draft.pick(&["error", "error", "error", "repair", "false-bytes", "forge", "drop", "delay"]);
        let (lasts, rank) = (outage_length(draft), draft.count(1, 4));
        let from = start(draft, lasts);
        let until = if kind == "error" { DURATION } else { round(from + lasts) };
        draft.add(
            List::Liar,
            format!("relay = {relay:?}, kind = {kind:?}, rank = {rank}, from = {from}, until = {until}"),
        );
    }
}

/// A rate for each second: near the declared one, with surges above it that the source holds back.
fn rates(draft: &mut Draft, declared: f64) -> Vec<f64> {
    let mut rates = vec![draft.between(0.6 * declared, 0.95 * declared); QUIET_FROM];
    for _ in 0..draft.count(0, 2) {
        let (from, lasts) = (draft.count(0, FAULTS_END as usize - 5), draft.count(1, 4));
        rates[from..from + lasts].fill(draft.between(1.2 * declared, 2.5 * declared));
    }
    rates.push(round(declared / 4.0));
    rates
}
