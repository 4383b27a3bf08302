//! What an order keeps, and what its era needs for a commit.

use rankcast_topology::{Format, Founding, Sample};
use rankcast_wire::{
    Seq,
    api::{Answer, Numbering, Request},
};

use crate::{
    keeping::{busy, finish, flows},
    publisher::Load,
    regrouping::keepers,
    restoring::{offer, split, take_over},
    world::{SOURCE, STANDBY, STREAM, World, ms},
};

fn restart_read_only(world: &mut World, host: usize) {
    world.cut_power(host);
    world.hosts[host].disk.failing_syncs = Some(0);
    world.start(host);
}

fn sign_order(world: &mut World, writer: usize, keepers: &[usize]) {
    let named = |&host: &usize| {
        (world.hosts[host].node, world.keeper(host).unwrap().ballot().unwrap().0.map(|vote| vote.run.id))
    };
    let order =
        Founding { writer: Some(world.hosts[writer].node), seats: keepers.iter().map(named).collect() };
    world.sign(|topology| {
        topology.streams.get_mut(&STREAM).unwrap().era += 1;
        topology.extensions.orders.insert(STREAM, order);
    });
}

fn check_goes_on_without_loss(world: &mut World, load: &mut Load) {
    let acknowledged = *world.checker.released.last_key_value().unwrap().0;
    assert!(flows(world, load));
    let voids = world.extent(SOURCE).unwrap().voids;
    assert!(voids.iter().all(|void| void.start > acknowledged), "{voids:?} has {acknowledged}");
}

/// Two disks are new, and the third keeper has started on one that takes no write.
fn with_a_read_only_survivor() -> (World, Load) {
    let ([a, b, c], (mut world, mut load)) = (keepers(), busy(3));
    load.finish(&mut world);
    [SOURCE, a, b].into_iter().for_each(|host| world.wipe(host));
    restart_read_only(&mut world, c);
    world.run(ms(1500));
    [SOURCE, a, b].into_iter().for_each(|host| world.start(host));
    (world, load)
}

#[test]
fn an_order_keeps_what_a_keeper_holds_that_has_never_been_able_to_write() {
    let (world, load) = &mut with_a_read_only_survivor();
    world.run(ms(500));
    world.order(|stream| stream.era += 1);
    check_goes_on_without_loss(world, load);
}

#[test]
fn an_order_waits_for_a_survivor_that_falls_silent_before_the_others_have_copied_from_it() {
    let ([a, b, c], (world, load)) = (keepers(), &mut with_a_read_only_survivor());
    world.cut.extend([(c, a), (c, b)]);
    world.run(ms(500));
    world.order(|stream| stream.era += 1);
    world.run(ms(500));
    split(world, &[c]);
    world.run(ms(8000));
    world.cut.clear();
    world.run(ms(12_000));
    check_goes_on_without_loss(world, load);
}

#[test]
fn an_order_keeps_what_a_keeper_holds_that_only_its_peers_hear() {
    let ([a, b, c], (world, load)) = (keepers(), &mut with_a_read_only_survivor());
    world.cut.extend([(c, SOURCE), (c, STANDBY), (a, c), (b, c)]);
    world.run(ms(1500));
    world.order(|stream| stream.era += 1);
    world.run(ms(2000));
    world.cut.retain(|&(from, _)| from == c);
    check_goes_on_without_loss(world, load);
}

#[test]
fn a_source_repeats_log_diverged_until_an_order() {
    let (world, load) = &mut busy(3);
    keepers::<3>().into_iter().for_each(|host| world.wipe(host));
    world.run(ms(1500));
    keepers::<3>().into_iter().for_each(|host| world.start(host));
    let is_repeated = |world: &mut World| {
        world.run(ms(5000));
        world.alarms.clear();
        world.run(ms(70_000));
        world.alarmed(SOURCE, "log_diverged")
    };
    assert!(is_repeated(world));
    world.order(|stream| stream.era += 1);
    assert!(!is_repeated(world) && flows(world, load));
}

/// One side has two of the keepers. The other has the third and a spare, and orders the same era.
/// Returns each side's first number.
fn order_on_both_sides() -> [Seq; 2] {
    let ([a, b, c, d], world) = (keepers(), &mut split_beside_a_spare());
    let before = world.mesh.clone();
    [[SOURCE, a, b], [STANDBY, c, d]].map(|side| {
        world.mesh = before.clone();
        sign_order(world, side[0], &side[1..]);
        side.into_iter().for_each(|host| world.spread_mesh(host));
        world.run(ms(3000));
        offer(world, side[0], &format!("at {}", side[0]), 1).unwrap()
    })
}

#[test]
fn two_sides_that_order_the_same_era_use_different_numbers() {
    let first_numbers = order_on_both_sides();
    assert_eq!(first_numbers.map(rankcast_wire::era_of), [1, 1]);
    assert!(first_numbers[0].abs_diff(first_numbers[1]) > 1 << 40);
}

#[test]
#[should_panic(expected = "known bug: it takes another order")]
fn an_order_outlasts_a_restart_of_a_keeper_that_it_names() {
    let ([a], (world, load)) = (keepers(), &mut busy(3));
    [SOURCE, STANDBY].into_iter().for_each(|host| world.kill(host));
    world.order(|stream| stream.era += 1);
    world.cut_power(a);
    [a, SOURCE].into_iter().for_each(|host| world.start(host));
    assert!(flows(world, load), "known bug: it takes another order");
}

#[test]
fn spares_that_an_order_names_first_copy_what_the_listed_keepers_hold() {
    let ([a, b, c, d, e], (world, load)) = (keepers(), &mut busy(5));
    world.relist(&[a, b, c]);
    load.run(1000, world);
    load.finish(world);
    [a, b, c].into_iter().for_each(|host| restart_read_only(world, host));
    [d, e].into_iter().for_each(|host| world.wipe(host));
    [d, e].into_iter().for_each(|host| world.start(host));
    world.run(ms(1500));
    sign_order(world, SOURCE, &[d, e]);
    (0..world.hosts.len()).for_each(|host| world.spread_mesh(host));
    check_goes_on_without_loss(world, load);
}

#[test]
fn two_of_five_keepers_acknowledge_nothing_after_an_order_that_names_three() {
    let ([_, _, c, d, e], (world, load)) = (keepers(), &mut busy(5));
    [d, e].into_iter().for_each(|host| world.kill(host));
    world.order(|stream| stream.era += 1);
    assert!(flows(world, load));
    world.kill(c);
    assert_eq!(offer(world, SOURCE, "p", 1), None);
}

/// The source has two keepers, and the standby has the third and a spare.
fn split_beside_a_spare() -> World {
    let ([_, _, c, d], (mut world, mut load)) = (keepers(), busy(3));
    load.finish(&mut world);
    let spare = world.hosts[d].node;
    world.amend(|topology| _ = topology.extensions.spares.insert(STREAM, vec![spare]));
    world.hosts[d].mesh = world.mesh.clone();
    world.start(d);
    world.run(ms(500));
    split(&mut world, &[STANDBY, c, d]);
    world
}

/// The source goes on, while an order is carried out beyond the split. Returns a batch that it acknowledged.
fn order_beyond_a_split() -> (World, u64) {
    let ([_, _, c, d], mut world) = (keepers(), split_beside_a_spare());
    let seq = offer(&mut world, SOURCE, "p", 1).unwrap();
    sign_order(&mut world, STANDBY, &[c, d]);
    [STANDBY, c, d].into_iter().for_each(|host| world.spread_mesh(host));
    world.run(ms(2000));
    world.cut.clear();
    (0..world.hosts.len()).for_each(|host| world.spread_mesh(host));
    world.run(ms(2000));
    (world, seq)
}

#[test]
fn keepers_say_which_acknowledged_batches_an_order_beyond_a_split_has_given_up() {
    let (world, seq) = order_beyond_a_split();
    let told = world.alarms.iter().filter(|(_, kind, _)| kind == "log_cut");
    let told = Vec::from_iter(
        told.map(|(host, _, detail)| (*host, detail.contains(&format!("batches {seq} to {seq},")))),
    );
    assert!(
        told.len() == 2 && keepers::<2>().iter().all(|&host| told.contains(&(host, true))),
        "{:?}",
        world.alarms
    );
}

#[test]
fn what_an_order_beyond_a_split_gives_up_lies_in_its_signed_void_and_no_number_is_used_again() {
    let (mut world, seq) = order_beyond_a_split();
    let voids = world.extent(STANDBY).unwrap().voids;
    let void = voids.iter().find(|void| void.contains(&seq)).expect("subscribers get no notice of it");
    assert!(offer(&mut world, STANDBY, "q", 1).is_some_and(|next| next >= void.end));
}

fn numbering(world: &mut World, publisher: &str) -> Numbering {
    match world.call(SOURCE, |ticket| Request::LastRequest { ticket, publisher: publisher.into() }) {
        Answer::LastRequest(numbering) => numbering,
        other => panic!("{other:?}"),
    }
}

/// Commits a request of `p`'s, and then loses every disk that holds it. Returns its number.
fn lose_a_request(world: &mut World) -> Seq {
    let [a, b, c] = keepers();
    world.kill(c);
    let seq = offer(world, SOURCE, "p", 1).unwrap();
    [SOURCE, a, b].into_iter().for_each(|host| world.wipe(host));
    world.run(ms(100));
    [SOURCE, a, b, c].into_iter().for_each(|host| world.start(host));
    world.run(ms(500));
    seq
}

#[test]
#[should_panic(expected = "known bug: it is sent again")]
fn at_format_6_a_publisher_is_told_not_to_repeat_a_request_that_an_order_gave_up() {
    let world = &mut World::at_format(1, 3, Format::Six);
    world.run(ms(1500));
    offer(world, SOURCE, "q", 1).unwrap();
    let seq = lose_a_request(world);
    world.order(|stream| stream.era += 1);
    world.run(ms(3000));
    let told = numbering(world, "p");
    assert!(told.last == 0 && world.extent(SOURCE).unwrap().voids.iter().any(|void| void.contains(&seq)));
    assert!(told.forgotten_below > seq, "known bug: it is sent again");
}

#[test]
fn a_publisher_is_told_not_to_repeat_a_request_that_was_lost_with_most_disks() {
    let (world, load) = &mut busy(3);
    let seq = lose_a_request(world);
    world.amend(|topology| {
        topology.streams.get_mut(&STREAM).unwrap().era += 1;
        topology.extensions.lossy_eras.insert(STREAM, 1);
    });
    assert!(flows(world, load));
    assert!(world.extent(SOURCE).unwrap().voids.iter().any(|void| void.contains(&seq)));
    // A later order that loses nothing does not make up for it.
    for _ in 0..2 {
        let told = numbering(world, "p");
        assert!(told.last == 0 && told.may_be_lost && told.forgotten_below > seq, "{told:?}");
        assert!(told.forgotten_below <= told.next, "a new batch could never be offered again");
        world.order(|stream| stream.era += 1);
        assert!(flows(world, load));
    }
    offer(world, SOURCE, "p", 1).unwrap();
    let told = numbering(world, "p");
    assert_eq!((told.may_be_lost, told.forgotten_below), (false, 0));
}

#[test]
#[should_panic(expected = "known bug: publishing waits for a dead keeper")]
fn after_a_power_cut_that_kills_one_keeper_publishing_needs_no_order() {
    let ([a, b, c], (world, load)) = (keepers(), &mut busy(3));
    [SOURCE, a, b, c].into_iter().for_each(|host| world.cut_power(host));
    [SOURCE, a, b].into_iter().for_each(|host| world.start(host));
    assert!(flows(world, load), "known bug: publishing waits for a dead keeper");
}

#[test]
fn a_standby_whose_disk_shows_later_numbers_stops_a_writer_on_restored_keepers() {
    let ([a, b, c], (world, load)) = (keepers(), &mut busy(3));
    load.finish(world);
    let backups = [SOURCE, a, b, c].map(|host| (host, world.hosts[host].disk.clone()));
    take_over(world);
    offer(world, STANDBY, "p", 1).unwrap();
    world.run(ms(100));
    world.kill(STANDBY);
    for (host, backup) in backups {
        world.kill(host);
        world.hosts[host].disk = backup;
    }
    world.run(ms(100));
    [a, b, c, STANDBY].into_iter().for_each(|host| world.start(host));
    world.run(ms(1000));
    world.start(SOURCE);
    assert!(offer(world, SOURCE, "q", 1).is_none() && world.alarmed(SOURCE, "log_diverged"));
}

#[test]
fn a_keeper_writes_nothing_after_a_failed_sync_of_what_it_loaded_until_it_has_loaded_again() {
    let ([a], (world, load)) = (keepers(), &mut busy(3));
    restart_read_only(world, a);
    load.run(500, world);
    world.hosts[a].disk.failing_syncs = None;
    let used = world.hosts[a].disk.used();
    assert!((0..2000).any(|_| {
        world.run(ms(1));
        world.extent(a).is_none()
    }));
    assert_eq!(world.hosts[a].disk.used(), used);
    assert!(flows(world, load));
    finish(world, load);
}

#[test]
fn an_order_does_without_what_a_keeper_reported_before_it_died_though_the_writer_has_run_on() {
    let ([a, b, c], (world, load)) = (keepers(), &mut busy(3));
    world.kill(c);
    load.run(500, world);
    world.kill(a);
    world.wipe(b);
    world.run(ms(3000));
    [b, c].into_iter().for_each(|host| world.start(host));
    world.run(ms(1000));
    world.order(|stream| stream.era += 1);
    assert!(flows(world, load));
}

/// The first order's opening reaches two keepers and is never committed. The spare knows later entries to be committed.
/// Whether a second order opens its era, though a spare holds what the first gave up.
fn opens_at_a_second_order(is_read_only: bool) -> bool {
    let ([a, b, c, d, e], (world, load)) = (keepers(), &mut busy(5));
    split(world, &[a, b]);
    load.run(200, world);
    [STANDBY, c, d, e].into_iter().for_each(|host| world.kill(host));
    world.kill(SOURCE);
    world.relist(&[a, b, c]);
    world.cut.clear();
    world.run(ms(1500));
    sign_order(world, SOURCE, &[a, b]);
    [a, b].into_iter().for_each(|host| world.spread_mesh(host));
    world.run(ms(300));
    world.wipe(SOURCE);
    world.start(SOURCE);
    let has_opening = |world: &World| {
        world.keeper(a).unwrap().ballot().unwrap().0.is_some_and(|vote| vote.tip.0 >> 48 == 1)
    };
    while !has_opening(world) {
        world.run(std::time::Duration::from_micros(100));
    }
    world.wipe(SOURCE);
    world.run(ms(1000));
    world.hosts[d].mesh = world.mesh.clone();
    world.hosts[d].disk.failing_syncs = is_read_only.then_some(0);
    world.start(d);
    world.run(ms(1000));
    sign_order(world, SOURCE, &[a, b]);
    [a, b, d].into_iter().for_each(|host| world.spread_mesh(host));
    world.hosts[SOURCE].mesh = world.mesh.clone();
    world.start(SOURCE);
    flows(world, load)
}

#[test]
fn a_second_order_opens_its_era_though_a_spare_holds_what_the_first_gave_up() {
    assert!(opens_at_a_second_order(false));
}

#[test]
#[should_panic(expected = "known bug: it waits for that keeper")]
fn even_if_that_spare_cannot_write() {
    assert!(opens_at_a_second_order(true), "known bug: it waits for that keeper");
}

#[test]
fn a_keeper_forgets_what_a_standby_said_under_a_key_that_has_been_replaced() {
    let (world, load) = &mut busy(3);
    world.kill(SOURCE);
    world.witness(STANDBY, 99, 1 << 40);
    world.run(ms(1000));
    world.kill(STANDBY);
    let standby = world.hosts[STANDBY].node;
    world.amend(|topology| {
        let key = &mut topology.nodes.get_mut(&standby).unwrap().key;
        topology.additions.past.revoked.insert(std::mem::replace(key, Sample::key("new").public()));
    });
    world.run(ms(1000));
    world.start(SOURCE);
    assert!(flows(world, load) && !world.alarmed(SOURCE, "log_diverged"));
}
