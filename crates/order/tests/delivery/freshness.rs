//! Ages, and whether a source looks live.

use rankcast_order::{Head, message::HeadMessage};
use rankcast_topology::{Sample, StreamId, Verified};
use rankcast_wire::{
    Counter, Extent, Topic,
    api::{Start, StreamState},
    encode,
};

use crate::{
    chain,
    liar::Liar,
    ring,
    world::{World, ms, secs},
};

#[test]
fn ages_stay_tight_across_restarts_of_the_source() {
    let mut world = World::new(&ring(), 1);
    let y = world.subscribe("y", Start::At(1));
    for _ in 0..3 {
        world.load(10, 100, secs(60));
        world.start("s");
    }
    let client = &world.clients[y];
    assert!(client.batches.iter().all(|got| !got.stale && got.age.unwrap() < got.latency + ms(80)));
    assert_eq!(client.states, [StreamState::Live]);
}

#[test]
fn an_uplink_that_holds_everything_for_a_minute_makes_nothing_look_fresh() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.load(10, 100, secs(1));
    world.liars.insert(world.id("b"), Liar::Delays(secs(60)));
    world.live.delay = secs(60);
    world.load(10, 100, secs(4));
    assert_eq!(world.clients[x].state(), StreamState::Silent);
    let late = world.subscribe("x", Start::Now);
    world.load(10, 100, secs(116));
    let client = &world.clients[x];
    assert_eq!(client.states, [StreamState::Live, StreamState::Silent]);
    assert!(client.batches.len() > 500 && client.batches[10..].iter().all(|got| got.stale));
    assert_eq!(world.clients[late].begin, None);
    assert_eq!(world.alarms(), ["not_connected"; 2]);
}

#[test]
fn a_dead_source_is_silent_although_its_keepers_speak() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(5));
    world.kill("s");
    world.run(ms(3600));
    assert_eq!(world.clients[x].states, [StreamState::Live, StreamState::Silent]);
    // A restarted receiver is handed the source's last heartbeat, which proves nothing.
    world.start("y");
    let y = world.subscribe("y", Start::Now);
    world.run(secs(20));
    assert_eq!(world.clients[y].states, [StreamState::Silent]);
    assert_eq!(world.alarms(), [""; 0]);
    world.start("s");
    world.run(ms(1100));
    assert_eq!([x, y].map(|client| world.clients[client].state()), [StreamState::Live; 2]);
}

#[test]
fn a_busy_stream_renews_its_leases_a_few_times_a_second() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.load(500, 100, secs(10));
    let leases = &world.clients[x].leases;
    assert!((30..=51).contains(&leases.len()) && leases.is_sorted(), "{leases:?}");
}

#[test]
fn an_idle_stream_costs_about_one_message_a_second_on_each_link() {
    for dead in [None, Some("s")] {
        let mut world = World::new(&ring(), 1);
        dead.into_iter().for_each(|name| world.kill(name));
        world.run(secs(5));
        world.sent.clear();
        world.run(secs(60));
        let sent: usize = world.sent.values().map(|sent| sent.0).sum();
        assert!(sent < 60 * world.mesh.links.len() * 3 / 2, "{sent}");
        assert!(world.sent.keys().all(|&(_, topic)| topic == Topic::Head));
    }
}

#[test]
fn forged_heartbeats_change_nothing_and_do_not_shut_out_true_ones() {
    let mut world = World::new(&ring(), 1);
    let y = world.subscribe("y", Start::At(1));
    let (liar, victim) = (world.id("r4"), world.id("y"));
    let link = world.mesh.neighbours(victim).iter().find(|uplink| uplink.node == liar).unwrap().link;
    let head = Head {
        deployment: world.mesh.deployment,
        stream: StreamId(0),
        signer: world.id("s"),
        serial: u64::MAX,
        clock: None,
        extent: Extent { oldest: 9000, next: 9000, voids: Vec::new() },
        nonces: Vec::new(),
    };
    for signer in [world.id("s"), liar].into_iter().cycle().take(400) {
        let head = Verified::sign(Head { signer, ..head.clone() }, &Sample::key("r4")).signed().clone();
        world.send(liar, link, Topic::Head, encode(&HeadMessage::Beat { head, distance_us: 0 }));
    }
    world.live.loss = 1.0;
    world.load(10, 100, secs(5));
    world.run(secs(1));
    world.assert_complete(y);
    assert_eq!(world.clients[y].states, [StreamState::Live]);
    assert!(world.counter("y", Counter::Malformed) >= 400);
}
