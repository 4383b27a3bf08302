//! A source that the rest of the mesh may have replaced.

use rankcast_wire::api::{Answer, Outcome, Request};

use crate::{
    keeping::{busy, finish, flows},
    publisher::publish,
    world::{KEEPER, RETENTION, SOURCE, World, ms},
};

fn refusal(world: &mut World) -> String {
    match world.call(SOURCE, |ticket| Request::Publish { ticket, publish: publish("p", 1) }) {
        Answer::Outcome(Outcome::NotSent { reason, retry: true }) => reason,
        answer => panic!("{answer:?}"),
    }
}

#[test]
fn a_writer_takes_no_batch_once_it_and_its_keepers_have_had_no_relay_for_the_retention_time() {
    let (world, load) = &mut busy(3);
    world.order(|stream| stream.sources.truncate(1));
    [SOURCE, KEEPER, KEEPER + 1].into_iter().for_each(|host| world.set_relay(host, false));
    load.run(2 * RETENTION.as_millis() as u64, world);
    assert!(flows(world, load), "one keeper still serves the mesh");

    world.set_relay(KEEPER + 2, false);
    let since = world.now;
    load.run(2 * RETENTION.as_millis() as u64, world);
    let went_on = world.checker.released.last_key_value().unwrap().1.since(since);
    assert!(went_on.abs_diff(RETENTION) < ms(200), "{went_on:?}");
    assert!(refusal(world).contains("reached a relay"));

    world.set_relay(SOURCE, true);
    assert!(flows(world, load));
    finish(world, load);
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
