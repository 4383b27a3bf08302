//! What a keeper holds in memory. See "Known bugs" in `docs/testing.md`.

use std::time::Duration;

use rankcast_wire::api::{Publish, Request};

use crate::{
    publisher::publish,
    world::{KEEPER, RETENTION, SOURCE, STREAM, World, ms},
};

/// What `docs/promises.md` allows a node.
const PROMISED_MIB: i64 = 864;
const RATE: u64 = 3000;
const HOUR: Duration = Duration::from_secs(3600);
/// Long enough for the usual retention time, and the receipts that a source remembers, to fill.
const SPELL_S: u64 = 12;

/// The MiB that a keeper holds after an hour, if it goes on growing as in the second spell. A whole hour is too slow.
fn mib_after_an_hour(retention: Duration) -> i64 {
    let world = &mut World::new(1, 3);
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
    (first + (second - first) * (HOUR.as_secs() / SPELL_S - 1) as i64) >> 20
}

#[test]
#[should_panic(expected = "known bug: it grows with the batches that it keeps")]
fn a_keeper_stays_within_its_memory_at_a_retention_of_an_hour() {
    let [short, long] = [RETENTION, HOUR].map(mib_after_an_hour);
    assert!(short < PROMISED_MIB, "{short} MiB");
    assert!(long < PROMISED_MIB, "known bug: it grows with the batches that it keeps, to {long} MiB");
}
