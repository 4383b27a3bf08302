//! Disks and memory that go back in time.

use rankcast_wire::api::{Answer, Outcome, Request as Ask};

use crate::{
    keeping::{busy, counts, finish, flows},
    publisher::publish,
    world::{KEEPER, SOURCE, STANDBY, World, ms},
};

/// Replaces all cuts by one between `side` and the rest.
fn split(world: &mut World, side: &[usize]) {
    let hosts = world.hosts.len();
    let pairs = (0..hosts).flat_map(|a| (0..hosts).map(move |b| (a, b)));
    world.cut = pairs.filter(|(a, b)| side.contains(a) != side.contains(b)).collect();
}

/// Offers a publisher's request, and returns its number if it is committed.
fn offer(world: &mut World, source: usize, publisher: &str, request: u64) -> Option<u64> {
    match world.call(source, |ticket| Ask::Publish { ticket, publish: publish(publisher, request) }) {
        Answer::Outcome(Outcome::Committed(seq)) => seq,
        _ => None,
    }
}

fn take_over(world: &mut World) {
    world.call(STANDBY, |ticket| Ask::Takeover { ticket });
}

/// Five keepers, of which only the first three have the last batch. They and the source lose power. The first
/// comes back with an empty disk, and the second with an old one. Returns that batch's number.
fn lose_two_of_three_copies(world: &mut World) -> u64 {
    let [a, b, c, d, e] = [0, 1, 2, 3, 4].map(|keeper| KEEPER + keeper);
    let old = world.hosts[b].disk.clone();
    split(world, &[d, e, STANDBY]);
    let seq = offer(world, SOURCE, "p", 1).unwrap();
    [SOURCE, a, b, c].into_iter().for_each(|host| world.cut_power(host));
    world.run(ms(10));
    world.wipe(a);
    world.hosts[b].disk = old;
    world.cut.clear();
    [a, b].into_iter().for_each(|host| world.start(host));
    seq
}

#[test]
fn five_keepers_lose_nothing_when_one_disk_is_empty_and_one_is_old() {
    let (world, load) = &mut busy(5);
    load.finish(world);
    let seq = lose_two_of_three_copies(world);
    world.run(ms(2000));
    take_over(world);
    assert_eq!(offer(world, STANDBY, "q", 1), None);
    world.start(KEEPER + 2);
    world.run(ms(1000));
    take_over(world);
    assert_eq!(offer(world, STANDBY, "q", 1), Some(seq + 1));
}

#[test]
fn what_a_peer_held_before_it_had_merged_is_not_all_that_there_is_to_merge() {
    let (world, load) = &mut busy(5);
    load.finish(world);
    lose_two_of_three_copies(world);
    let [a, b, c] = [0, 1, 2].map(|keeper| KEEPER + keeper);
    world.run(ms(500));
    // Only `b` reaches the keeper that has the batch. `a` hears that `b` counts, and cannot ask for entries.
    world
        .cut
        .extend(world.keepers().into_iter().filter(|&far| far != b).flat_map(|far| [(c, far), (far, c)]));
    world.cut.extend(world.keepers().into_iter().map(|far| (a, far)));
    world.start(c);
    world.run(ms(2000));
    assert!(counts(world, b) && !counts(world, a));
    world.cut.clear();
    world.start(SOURCE);
    assert!(flows(world, load));
    finish(world, load);
}

#[test]
fn five_keepers_that_all_lose_power_go_on_once_all_are_back_or_by_order() {
    for ordered in [false, true] {
        let (world, load) = &mut busy(5);
        world.keepers().into_iter().for_each(|host| world.cut_power(host));
        (KEEPER..KEEPER + 4).for_each(|host| world.start(host));
        assert!(!flows(world, load) && world.alarmed(KEEPER, "keeper_merging"));
        if ordered {
            world.order(|stream| stream.era += 1);
        } else {
            world.start(KEEPER + 4);
        }
        assert!(flows(world, load));
    }
}
