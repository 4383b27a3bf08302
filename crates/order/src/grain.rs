//! How many batches one request for repair brings.
//!
//! A request names one batch, and is answered with that batch's whole generation. Nobody knows where the generations in a
//! gap begin. So a receiver asks for one batch in each *stride*, and then again within whatever is still missing.

/// Each is a moving mean of about so many generations. The sizes in one flight differ, but a change of traffic must show soon.
const SMOOTHING: f64 = 4.0;
/// The peak halves in about 45 generations.
const PEAK_KEPT: f64 = 0.985;
/// Below this peak, every batch is asked for. That is few requests for each answer, and leaves no hole for another round trip.
const LEAST_STRIDE: f64 = 16.0;
/// One generation raises the peak by this factor at most, which is undone by about 25 small ones. A writer that stalls for a
/// moment makes one large generation among thousands of tiny ones, and strides of that size would leave nothing but holes.
const PEAK_RISE: f64 = 1.5;

pub(crate) struct Grain {
    /// Batches in a generation.
    stride: f64,
    /// The same, but it falls slowly. The generations in holes are small, and must not pass for a change of traffic.
    peak: f64,
    /// Batches for each request that an answer has met.
    per_request: f64,
}

impl Default for Grain {
    fn default() -> Self {
        Self { stride: 1.0, peak: 1.0, per_request: 1.0 }
    }
}

impl Grain {
    /// A generation of so many batches has come. The stride rises at once, since one that is too short fetches generations
    /// twice, and one that is too long costs only a round trip.
    pub fn note_generation(&mut self, batches: u64) {
        self.stride = (self.stride + (batches as f64 - self.stride) / SMOOTHING).max(batches as f64);
        self.peak = (batches as f64).clamp(self.peak * PEAK_KEPT, self.peak * PEAK_RISE);
    }

    /// It has come by repair, and met so many requests.
    pub fn note_answer(&mut self, batches: u64, requests: usize) {
        self.per_request += (batches as f64 / requests.max(1) as f64 - self.per_request) / SMOOTHING;
    }

    /// How far apart the batches that are asked for should be.
    pub fn stride(&self) -> usize {
        if self.peak < LEAST_STRIDE { 1 } else { self.stride.round() as usize }
    }

    /// The same within a hole of `len` that the strides have left, whose generations are therefore smaller.
    pub fn stride_within(&self, len: u64) -> usize {
        (self.stride.round() as usize).min(len.div_ceil(2) as usize)
    }

    /// The requests that bring so many batches.
    pub fn requests_for(&self, batches: u64) -> u64 {
        batches / self.per_request.round() as u64
    }
}
