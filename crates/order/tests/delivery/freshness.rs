//! Ages, and whether a source looks live.

use std::time::Duration;

use rankcast_order::{Head, message::HeadMessage};
use rankcast_topology::{Sample, StreamId, Verified};
use rankcast_wire::{
    Age, Counter, Extent, Topic,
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
    assert_eq!(client.states, [StreamState::Live, StreamState::Behind, StreamState::Silent]);
    assert!(client.batches.len() > 500 && client.batches[10..].iter().all(|got| got.stale));
    assert_eq!(world.clients[late].begin, None);
    assert_eq!(world.alarms(), ["not_connected"; 2]);
}

#[test]
fn the_last_heartbeats_of_dead_keepers_do_not_put_off_the_alarm() {
    for back_ms in (3000..8000).step_by(500) {
        let mut world = World::new(&chain(), 1);
        world.load(10, 100, secs(8));
        world.kill("y");
        world.kill("s");
        world.run(secs(6));
        world.set_cut("b--x", true);
        world.run(ms(2500));
        ["s-k1", "s-k2", "s-k3"].into_iter().for_each(|keeper| world.kill(keeper));
        assert_eq!(world.alarms(), [""; 0]);
        world.run(ms(back_ms - 2500));
        world.set_cut("b--x", false);
        world.run(ms(8000 - back_ms));
        assert_eq!(world.alarms(), ["not_connected"], "the link was back after {back_ms} ms");
    }
}

/// Stops a node and its clock for `span`. Ages may then be too low for 2 s.
fn stop(world: &mut World, name: &str, span: Duration) {
    world.stop(name, span);
    world.run(span);
    world.clients.iter_mut().for_each(|client| client.excused_until = world.now + secs(2));
}

/// Demands that the latest `count` batches had ages within 100 ms of the truth.
#[track_caller]
fn assert_tight(world: &World, client: usize, count: usize) {
    let batches = &world.clients[client].batches;
    for got in &batches[batches.len() - count..] {
        assert!(got.age.is_some_and(|age| age < got.latency + ms(100)), "{:?} {:?}", got.age, got.latency);
    }
}

#[test]
fn ages_are_true_again_2_s_after_a_stop_at_either_end() {
    for (name, span) in
        ["x", "s"].into_iter().flat_map(|name| [ms(200), secs(5), secs(90)].map(|it| (name, it)))
    {
        let mut world = World::new(&chain(), 1);
        let x = world.subscribe("x", Start::At(1));
        world.load(50, 100, ms(3300));
        stop(&mut world, name, span);
        world.load(50, 100, secs(2));
        // Batches that wait in a client without ties have to be sent again.
        assert_eq!(world.clients[x].recalls, usize::from(name == "x"));
        let (Age::AtMost(age), truth) = world.age_at_hand_over(x, 1) else { panic!("no age") };
        assert!(age >= truth.mul_f64(0.9995) && age < truth + ms(100) + span / 500, "{age:?} for {truth:?}");
        world.load(50, 100, secs(95));
        assert_eq!(world.clients[x].recalls, usize::from(name == "x"));
        assert_tight(&world, x, 95 * 50);
        assert_eq!(world.clients[x].state(), StreamState::Live);
    }
}

#[test]
fn a_relay_cannot_hide_a_stop_of_the_receiver_behind_a_delay() {
    for span in [ms(500), ms(1200), secs(5)] {
        let mut world = World::new(&chain(), 1);
        let x = world.subscribe("x", Start::At(1));
        world.load(50, 100, secs(3));
        // By the receiver's clock, everything goes on coming as promptly as ever.
        world.liars.insert(world.id("b"), Liar::Delays(span));
        world.live.delay = span;
        world.stop("x", span);
        world.clients[x].excused_until = world.now + span + secs(2);
        world.load(50, 100, secs(20));
        assert!(world.clients[x].batches.len() > 800);
        assert_eq!(world.clients[x].state() == StreamState::Silent, span == secs(5));
    }
}

#[test]
fn what_was_accepted_before_a_stop_keeps_its_age() {
    for names in [&["x"][..], &["s"], &["x", "s"], &["s", "x"]] {
        let mut world = World::new(&chain(), 1);
        world.run(secs(10));
        world.load(50, 100, secs(3));
        for name in names {
            stop(&mut world, name, secs(5));
            world.run(secs(5));
        }
        let x = world.subscribe("x", Start::At(1));
        world.run(secs(1));
        assert_tight(&world, x, 150);
    }
}

#[test]
fn a_receiver_that_starts_after_a_stop_of_the_source_counts_it() {
    let mut world = World::new(&chain(), 1);
    for _ in 0..2 {
        world.load(50, 100, secs(3));
        stop(&mut world, "s", secs(5));
        world.run(secs(2));
    }
    world.load(50, 100, secs(3));
    world.start("x");
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(4));
    assert_tight(&world, x, 450);
}

#[test]
fn a_dead_writers_batches_keep_their_ages_through_a_stop_and_new_keepers() {
    for (stopped, restarts) in ["x", "s-k1"].into_iter().flat_map(|name| [(name, false), (name, true)]) {
        let mut world = World::new(&chain(), 1);
        world.load(50, 100, secs(3));
        world.kill("s");
        stop(&mut world, stopped, secs(5));
        if restarts {
            world.start("s");
            for keeper in ["s-k1", "s-k2", "s-k3"] {
                world.run(secs(5));
                world.start(keeper);
            }
        }
        world.run(secs(3));
        let x = world.subscribe("x", Start::At(1));
        world.run(secs(1));
        assert_tight(&world, x, 150);
    }
}

#[test]
fn a_batch_that_is_read_just_after_its_writers_death_has_an_age() {
    for wait in 0..15 {
        let mut world = World::new(&chain(), 1);
        world.load(50, 100, ms(3300));
        world.kill("s");
        world.run(ms(200) * wait);
        let x = world.subscribe("x", Start::At(1));
        world.run(secs(4));
        world.assert_complete(x);
        assert!(world.clients[x].batches.iter().all(|got| got.age.is_some()), "{wait}");
    }
}

#[test]
fn a_batch_that_outlasts_the_tie_waits_for_the_next() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.set_cut("a--b", true);
    world.live.cut.insert(world.id("x"));
    world.load(50, 100, secs(5));
    world.set_cut("a--b", false);
    world.run(secs(2));
    assert_tight(&world, x, 250);
}

#[test]
fn a_command_waits_for_a_tie_while_the_log_is_halted_and_not_while_it_goes_on() {
    let mut world = World::new(&chain(), 1);
    world.log.valid_for_ms = Some(60_000);
    world.load(50, 100, secs(3));
    ["s-k1", "s-k2"].iter().for_each(|keeper| world.kill(keeper));
    world.start("x");
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(20));
    assert_eq!(world.clients[x].batches.len(), 0);
    world.start("s-k1");
    world.run(secs(2));
    world.assert_complete(x);
    for got in &world.clients[x].batches {
        assert!(
            !got.stale && got.age.is_some_and(|age| age < got.latency + ms(150)),
            "{:?} for {:?}",
            got.age,
            got.latency
        );
    }

    world.liars.insert(world.id("b"), Liar::Withholds);
    world.load(50, 100, secs(20));
    world.assert_complete(x);
    assert!(world.clients[x].slowest(150) < secs(7) && world.clients[x].batches.last().unwrap().stale);
}

#[test]
fn nothing_goes_stale_when_the_uplink_that_takes_the_nonces_fails() {
    for (name, phase) in ["r4", "r5"].into_iter().flat_map(|name| (0..5).map(move |phase| (name, phase))) {
        let mut world = World::new(&ring(), 1);
        let y = world.subscribe("y", Start::At(1));
        world.load(50, 100, secs(3) + ms(200) * phase);
        world.liars.insert(world.id(name), Liar::Withholds);
        world.load(50, 100, secs(20));
        assert!(world.clients[y].batches.iter().all(|got| !got.stale && got.latency < ms(10)));
    }
}

#[test]
fn a_relay_that_withholds_nonces_makes_nothing_stale_behind_it() {
    let name = |at: usize| format!("g{}-{}", at / 4, at % 4);
    let mut sample = Sample::new().stream("s", &["g0-0", "g0-1"]);
    for at in 0..16 {
        let earlier = [(at >= 4).then(|| at - 4), (at % 4 > 0).then(|| at - 1)];
        sample =
            earlier.into_iter().flatten().fold(sample, |sample, other| sample.link(&name(other), &name(at)));
    }
    let receivers: Vec<_> =
        (0..48).map(|at| (format!("x{at}"), [name(at / 3), name((at / 3) ^ 1)])).collect();
    sample =
        receivers.iter().fold(sample, |sample, (name, [one, other])| sample.receiver(name, &[one, other]));
    let mut world = World::new(&sample, 1);
    receivers.iter().for_each(|(name, _)| _ = world.subscribe(name, Start::At(1)));
    world.load(10, 100, secs(6));
    world.liars.insert(world.id("g1-1"), Liar::Withholds);
    world.load(10, 100, secs(20));
    for client in &world.clients {
        assert!(client.batches.len() == 260 && client.batches.iter().all(|got| !got.stale));
        assert_eq!(client.states, [StreamState::Live]);
    }
}

#[test]
fn a_way_with_a_round_trip_of_nearly_3_s_has_ages() {
    let mut sample = chain();
    sample.draft.links.iter_mut().find(|link| link.name == "a--b").unwrap().delay_ms = 1450.0;
    let mut world = World::new(&sample, 1);
    world.live.delay = ms(1460);
    world.run(secs(6));
    let x = world.subscribe("x", Start::At(1));
    world.sent.clear();
    world.load(50, 100, secs(30));
    let batches = &world.clients[x].batches;
    assert!(batches.len() > 1400 && batches.iter().all(|got| got.age.is_some_and(|age| age < secs(3))));
    assert!(world.sent[&(world.id("x"), Topic::Head)].0 <= 34);
}

#[test]
fn neighbours_share_the_cost_of_their_ties() {
    // 16 relays in a row, with 6 receivers on each.
    let mut sample = Sample::new().stream("s", &["r0"]);
    for at in 0..16 {
        let relay = format!("r{at}");
        sample = if at > 0 { sample.link(&format!("r{}", at - 1), &relay) } else { sample };
        sample = (0..6).fold(sample, |sample, it| sample.receiver(&format!("x{at}-{it}"), &[&relay]));
    }
    let mut world = World::new(&sample, 1);
    let far = world.subscribe("x15-0", Start::At(1));
    world.run(secs(10));
    world.sent.clear();
    world.load(5, 100, secs(20));
    assert_tight(&world, far, 100);
    // Nonces that went alone would take 19 messages a second for each receiver, which is 15 for each link.
    let sent: usize = world.sent.values().map(|sent| sent.0).sum();
    assert!(sent < 20 * world.mesh.links.len() * 6, "{sent}");
}

#[test]
fn a_dead_source_is_silent_although_its_keepers_speak() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.run(secs(5));
    world.kill("s");
    world.run(ms(3600));
    assert_eq!(world.clients[x].states, [StreamState::Live, StreamState::Behind, StreamState::Silent]);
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
fn an_idle_stream_costs_about_one_message_a_second_on_each_link_and_its_ties() {
    for dead in [None, Some("s")] {
        let mut world = World::new(&ring(), 1);
        dead.into_iter().for_each(|name| world.kill(name));
        world.run(secs(5));
        world.sent.clear();
        world.run(secs(60));
        let sent: usize = world.sent.values().map(|sent| sent.0).sum();
        // The two receivers are 4 and 6 links from the log, where each nonce makes a poll of three keepers.
        let ties = 2 * (4 + 6 + 2 * 3);
        assert!(sent < 60 * (world.mesh.links.len() * 3 / 2 + ties), "{sent}");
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
        stamps: Vec::new(),
        stops: Vec::new(),
        history: None,
        tail: Default::default(),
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
