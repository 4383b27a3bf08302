//! What a publisher offers, and when. All of it follows from the seed and the run's start, so a
//! publisher that restarts offers the same bytes under the same numbers.

use bytes::Bytes;
use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    records::{Manifest, Micros, Published, Stamped, digest, micros},
    scenario::{Arrivals, StreamSpec, Traffic},
    seeded,
};

/// The id under which the lab publishes.
pub const PUBLISHER: &str = "lab";
/// How many batches a publisher lets await their acknowledgement.
pub const WINDOW: usize = 1024;
/// How often a publisher that confirms its batches notes who still lacks one.
pub const CONFIRM_SLICE: std::time::Duration = std::time::Duration::from_secs(1);

/// The same on real processes, where rates go higher: a tenth of a second's batches, if that is more.
pub fn window(traffic: &Traffic) -> usize {
    traffic.rates.iter().map(|rate| (rate / 10.0) as usize).fold(WINDOW, usize::max)
}

/// One batch to offer.
#[derive(Clone, Debug)]
pub struct Due {
    /// The publisher's number for it.
    pub request: u64,
    /// When to offer it, however late earlier ones are.
    pub at: Micros,
    /// The receivers and groups that it is for, unless it is for everyone.
    pub to: Vec<String>,
    len: u32,
    seed: u64,
}

impl Due {
    /// Its bytes, which are new and incompressible, and the record of their offer.
    pub fn make(&self) -> (Bytes, Stamped<Published>) {
        let mut payload = vec![0; self.len as usize];
        Xoshiro256PlusPlus::seed_from_u64(self.seed).fill_bytes(&mut payload);
        let (request, len, to) = (self.request, self.len, self.to.clone());
        let what = Published::Offered { request, len, hash: digest(&payload), to };
        (payload.into(), Stamped { at: self.at, what })
    }
}

/// One stream's batches, in order.
pub struct Load {
    traffic: Traffic,
    duration: f64,
    zero: Micros,
    rng: ChaCha8Rng,
    /// Seconds from the start to the latest arrival.
    time: f64,
    request: u64,
}

impl Load {
    pub fn new(manifest: &Manifest, stream: &StreamSpec) -> Self {
        let Manifest { zero, scenario, .. } = manifest;
        let rng = seeded::rng(scenario.seed, "load", &stream.name);
        Self {
            traffic: stream.traffic.clone(),
            duration: scenario.duration,
            zero: *zero,
            rng,
            time: 0.0,
            request: 0,
        }
    }

    /// The gap to the next arrival, in batches at the current rate.
    fn gap(&mut self) -> f64 {
        let clump = f64::from(self.traffic.clump);
        let mean = match self.traffic.arrivals {
            Arrivals::Even => return if self.request == 0 { 0.5 } else { 1.0 },
            Arrivals::Poisson => 1.0,
            Arrivals::Clumped if self.rng.random_bool(1.0 / clump) => clump,
            Arrivals::Clumped => return 0.0,
        };
        -mean * (1.0 - self.rng.random::<f64>()).ln()
    }
}

impl Iterator for Load {
    type Item = Due;

    fn next(&mut self) -> Option<Due> {
        let mut gap = self.gap();
        while self.time < self.duration {
            let second = self.time.floor();
            let rate = *self.traffic.rates.get(second as usize).or(self.traffic.rates.last())?;
            let room = (second + 1.0 - self.time) * rate;
            if gap < room {
                self.time += gap / rate;
                break;
            }
            (gap, self.time) = (gap - room, second + 1.0);
        }
        if self.time >= self.duration {
            return None;
        }
        let band = *self.traffic.sizes.choose_weighted(&mut self.rng, |band| band.weight).ok()?;
        let audience = self.traffic.audiences.choose_weighted(&mut self.rng, |it| it.weight).ok();
        let to = match audience {
            Some(it) if it.one => Vec::from_iter(it.to.choose(&mut self.rng).cloned()),
            _ => audience.map_or(Vec::new(), |it| it.to.clone()),
        };
        self.request += 1;
        Some(Due {
            request: self.request,
            at: self.zero + micros(self.time),
            to,
            len: audience
                .and_then(|it| it.size)
                .unwrap_or_else(|| self.rng.random_range(band.min..=band.max)),
            seed: self.rng.random::<u64>() ^ self.zero as u64,
        })
    }
}
