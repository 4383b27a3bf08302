//! Sources and keepers that the rest of the mesh may have replaced.

use rankcast_topology::{Founding, Sample};
use rankcast_wire::api::{Answer, Outcome, Request};

use crate::{
    keeping::{busy, finish, flows},
    publisher::publish,
    world::{KEEPER, RETENTION, SOURCE, STANDBY, STREAM, World, ms},
};

fn refusal(world: &mut World) -> String {
    match world.call(SOURCE, |ticket| Request::Publish { ticket, publish: publish("p", 1) }) {
        Answer::Outcome(Outcome::NotSent { reason, retry: true }) => reason,
        answer => panic!("{answer:?}"),
    }
}

#[test]
fn a_writer_takes_no_batch_once_it_and_its_keepers_have_had_no_relay_for_as_long_as_the_log_keeps_one() {
    // Behind the cut, the last keeper's word reaches the source by way of its peers.
    stops_without_relays(false, ms(200));
    stops_without_relays(true, ms(300));
}

fn stops_without_relays(is_cut: bool, within: std::time::Duration) {
    let (world, load) = &mut busy(3);
    world.order(|stream| stream.sources.truncate(1));
    [SOURCE, KEEPER, KEEPER + 1].into_iter().for_each(|host| world.set_relay(host, false));
    if is_cut {
        world.cut = [(SOURCE, KEEPER + 2), (KEEPER + 2, SOURCE)].into();
    }
    load.run(2 * RETENTION.as_millis() as u64, world);
    assert!(flows(world, load), "one keeper still serves the mesh, and copies from its peers");
    world.cut.clear();

    world.set_relay(KEEPER + 2, false);
    let since = world.now;
    load.run(2 * RETENTION.as_millis() as u64, world);
    let went_on = world.checker.released.last_key_value().unwrap().1.since(since);
    assert!(went_on.abs_diff(RETENTION) < within, "{went_on:?}");
    assert!(refusal(world).contains("reached a relay"));

    world.set_relay(SOURCE, true);
    assert!(flows(world, load));
    finish(world, load);
}

#[test]
fn a_restart_does_not_reopen_a_writer_whose_keepers_have_long_had_no_relay() {
    let (world, _) = &mut busy(3);
    world.order(|stream| stream.sources.truncate(1));
    world.keepers().into_iter().chain([SOURCE]).for_each(|host| world.set_relay(host, false));
    world.run(2 * RETENTION);
    world.kill(SOURCE);
    world.start(SOURCE);
    world.set_relay(SOURCE, false);
    assert!(refusal(world).contains("reached a relay"));
}

#[test]
fn a_dismissed_writer_takes_no_batch_until_it_has_the_version_that_dismissed_it() {
    let (world, load) = &mut busy(3);
    world.order(|stream| stream.sources.truncate(1));
    load.finish(world);
    world.dismiss(SOURCE, world.mesh.version + 1);
    assert!(refusal(world).contains("has removed this source"));
    world.order(|_| {});
    assert!(flows(world, load));
}

/// Two keepers take new keys after an order, and before a source has carried it out.
fn goes_on_after_new_keys(names_runs: bool) -> bool {
    let (world, load) = &mut busy(3);
    [SOURCE, STANDBY].into_iter().for_each(|host| world.kill(host));
    let seats = world.keepers().into_iter().map(|host| (world.hosts[host].node, None)).collect();
    world.amend(|topology| {
        topology.streams.get_mut(&STREAM).unwrap().era += 1;
        topology
            .extensions
            .orders
            .extend((!names_runs).then_some((STREAM, Founding { writer: None, seats })));
    });
    for host in [KEEPER, KEEPER + 1] {
        world.run(ms(300));
        world.hosts[host].name.push('+');
        let (node, key) = (world.hosts[host].node, Sample::key(&world.hosts[host].name).public());
        world.amend(|topology| topology.nodes.get_mut(&node).unwrap().key = key);
    }
    world.start(SOURCE);
    flows(world, load)
}

#[test]
fn an_order_that_names_runs_outlasts_its_keepers_new_keys() {
    assert!(goes_on_after_new_keys(true));
}

/// New keys may be new machines, and the old ones may have begun the era.
#[test]
#[should_panic(expected = "known bug: it takes another order")]
fn an_order_that_names_no_runs_outlasts_its_keepers_new_keys() {
    assert!(goes_on_after_new_keys(false), "known bug: it takes another order");
}
