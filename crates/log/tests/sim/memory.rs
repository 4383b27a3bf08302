//! What a keeper holds in memory.

use std::time::Duration;

use rankcast_topology::Sample;
use rankcast_wire::api::{Publish, Request};

use crate::{
    archiving::keeping,
    publisher::publish,
    world::{KEEPER, RETENTION, SOURCE, STREAM, ms},
};

/// What `docs/promises.md` allows a node.
const PROMISED_MIB: i64 = 864;
const RATE: u64 = 3000;
const HOUR: Duration = Duration::from_secs(3600);
/// Long enough for the usual retention time, and the receipts that a source remembers, to fill.
const SPELL_S: u64 = 12;

/// The MiB that a keeper holds after `span`, if it goes on growing as in the second spell. The whole is too slow.
fn mib_after(span: Duration, retention: Duration) -> i64 {
    let world = &mut keeping(1, span.as_secs() as u32, Some(1_000_000));
    world.amend(|topology| {
        topology.retention = retention;
        topology.streams.get_mut(&STREAM).unwrap().rate = RATE as u32;
    });
    world.run(ms(1000));
    let (id, mut request) = ("p".repeat(64), 0);
    // Keepers hold the same, so one is weighed after each spell, by what its end frees.
    let [first, second] = [KEEPER, KEEPER + 1].map(|host| {
        for _ in 0..SPELL_S * RATE {
            request += 1;
            let publish = Publish { payload: "x".into(), ..publish(&id, request) };
            world.ask(SOURCE, |ticket| Request::Publish { ticket, publish });
            world.run(ms(1000) / RATE as u32);
        }
        world.run(ms(200));
        assert_eq!(world.checker.released.len() as u64, request);
        -allocation_counter::measure(|| world.kill(host)).bytes_current
    });
    (first + (second - first) * (span.as_secs() / SPELL_S - 1) as i64) >> 20
}

#[test]
fn a_keeper_that_keeps_batches_for_an_hour_takes_little_more_memory() {
    let mib = mib_after(HOUR, RETENTION);
    assert!(mib < PROMISED_MIB / 10, "{mib} MiB");
}

#[test]
fn a_keeper_stays_within_its_memory_at_the_longest_retention_time_that_its_rate_allows() {
    let mut draft = Sample::new().stream("s", &["r"]).draft;
    draft.streams[0].rate = RATE as u32;
    let mut is_taken = |seconds: &u32| {
        draft.retention_s = *seconds;
        draft.compile(None, Sample::key("operator").public()).is_ok()
    };
    let longest = Duration::from_secs((45..=3600).rfind(&mut is_taken).unwrap().into());
    let mib = mib_after(longest, longest);
    assert!(mib < PROMISED_MIB, "{mib} MiB at {longest:?}");
}
