//! What sealing costs a batch, and a topology. `journal/sealed-streams.md` has what this prints.

use std::{hint::black_box, time::Instant};

use rankcast_topology::{Sample, StreamId, encode};
use rankcast_wire::{batch_hash, request_fingerprint};

/// The least microseconds that `work` takes, over so many tries.
fn micros<T>(tries: usize, mut work: impl FnMut() -> T) -> f64 {
    let time = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed().as_secs_f64() * 1e6
    };
    (0..tries).map(time).fold(f64::MAX, f64::min)
}

fn grid(receivers: usize, sealed: bool) -> Sample {
    let relays = Vec::from_iter((0..100).map(|nth| format!("r{nth}")));
    let mut sample = relays.iter().fold(Sample::new().stream("s", &["a"]), |it, relay| it.link("a", relay));
    sample.draft.streams[0].sealed = sealed;
    (0..receivers).fold(sample, |it, nth| it.receiver(&format!("x{nth}"), &[&relays[nth % 100]]))
}

fn main() {
    let keys = grid(1, true).mesh().stream_keys(StreamId(0), &Sample::key("s"));
    let key = |fingerprint| keys.payloads[0].1.for_batch(1, fingerprint);
    for payload in [100, 4096, 49_152].map(|len| vec![7; len]) {
        let hash = batch_hash(&payload);
        let seal = micros(5000, || {
            let fingerprint = request_fingerprint(keys.fingerprints.first(), "publisher", 1, &hash);
            batch_hash(&key(fingerprint).encrypt(&payload).0)
        });
        let (ciphertext, tag) = key([0; 8]).encrypt(&payload);
        let open = micros(5000, || key([0; 8]).decrypt(&ciphertext, &tag).unwrap());
        println!("{} B: {seal:.2} µs to seal, {open:.2} to open", payload.len());
    }
    for receivers in [900, 9000] {
        let first = grid(receivers, true).mesh();
        let sizes = [grid(receivers, false).mesh().signed().size(), first.signed().size()];
        let open = micros(20, || first.stream_keys(StreamId(0), &Sample::key("x7")));
        println!("{receivers} receivers: {sizes:?} B open and sealed; a node finds its keys in {open:.0} µs");
        for (change, next) in [("adding", receivers + 1), ("removing", receivers - 1)] {
            let next = grid(next, true);
            let delta = encode(&next.after(&first).signed().delta_from(first.signed())).len();
            let millis = micros(2, || next.after(&first)) / 1e3;
            println!("  {change} one: {delta} B on each link, {millis:.0} ms to sign");
        }
    }
}
