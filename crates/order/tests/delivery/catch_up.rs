//! Receivers that are far behind.

use rankcast_topology::{Sample, draft::Capacity};
use rankcast_wire::{
    Counter,
    api::{GapCause, Request, Start, StreamState},
};

use crate::{
    chain,
    client::Client,
    liar::Liar,
    small_store,
    world::{Input, World, ms, secs},
};

/// Cuts `a--b` under load for so many seconds, and heals it.
fn cut_off(world: &mut World, rate: u32, len: usize, seconds: u64) {
    world.load(rate, len, secs(1));
    world.set_cut("a--b", true);
    world.live.cut.extend([world.id("x"), world.id("y")]);
    world.load(rate, len, secs(seconds));
    world.set_cut("a--b", false);
    world.live.cut.clear();
}

/// Coded traffic takes 1.5 bytes for each byte of a batch, and fills 80% of every relay's links.
fn capped(rate: u32, len: usize) -> Sample {
    let mut sample = chain();
    sample.draft.streams[0].rate = rate;
    sample.draft.streams[0].batch_bytes = len as u32;
    let mbit = f64::from(rate) * len as f64 * 8e-6 * 1.5 / 0.8;
    for link in sample
        .draft
        .links
        .iter_mut()
        .filter(|link| link.ends.iter().any(|end| ["a", "b"].contains(&&end[..])))
    {
        (link.capacity_mbit, link.delay_ms) = (Some(Capacity::Both(mbit)), 5.0);
    }
    sample
}

#[test]
fn a_region_cut_off_for_29_s_on_full_links_gets_everything() {
    for (rate, len) in [(10, 48_000), (100, 48_000), (2000, 1000)] {
        let mut world = World::new(&capped(rate, len), 1);
        world.live.share = 0.8;
        let clients = ["x", "y"].map(|name| world.subscribe(name, Start::At(1)));
        cut_off(&mut world, rate, len, 29);
        world.load(rate, len, secs(3));
        assert!(!world.wants_live("x"));
        world.load(rate, len, secs(42));
        assert!(world.wants_live("x"), "{rate} a second");
        for client in clients {
            let states = &world.clients[client].states;
            assert_eq!(
                states[..4],
                [StreamState::Live, StreamState::Behind, StreamState::Silent, StreamState::Behind]
            );
            assert_eq!(states.last(), Some(&StreamState::Live), "{rate} a second");
        }
        world.run(ms(10));
        clients.into_iter().for_each(|client| world.assert_complete(client));
        assert_eq!(world.alarms(), ["not_connected"; 2], "{rate} a second: {:?}", world.events);
        // The relay fetched each batch once, give or take the moment when the feeds came back.
        let (fetched, needed) =
            (world.counter("a", Counter::RepairsServed), world.counter("x", Counter::Repaired));
        assert!(fetched < needed * 21 / 20, "{fetched} for {needed}");
    }
}

#[test]
fn after_a_longer_cut_a_notice_covers_exactly_what_expired() {
    for rate in [50, 2000] {
        let mut world = World::new(&capped(rate, 200), 1);
        let x = world.subscribe("x", Start::At(1));
        cut_off(&mut world, rate, 200, 50);
        let oldest = world.log.extent.oldest;
        world.load(rate, 200, secs(5));
        world.run(secs(45));
        let client = &world.clients[x];
        let [(gap, GapCause::Expired)] = &client.gaps[..] else { panic!("{:?}", client.gaps) };
        assert!(
            gap.start == u64::from(rate) + 1 && gap.end <= oldest + u64::from(rate) / 5,
            "{gap:?}, {oldest}"
        );
        assert_eq!((client.next, client.state()), (world.log.extent.next, StreamState::Live));
        assert_eq!(world.counter("x", Counter::Expired), gap.end - gap.start);
    }
}

#[test]
fn expired_holes_among_held_batches_are_passed_together() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.load(100, 200, secs(1));
    world.set_cut("a--b", true);
    world.live.loss = 0.5;
    world.load(100, 200, secs(1));
    world.live.loss = 0.0;
    cut_off(&mut world, 100, 200, 50);
    let oldest = world.log.extent.oldest;
    world.load(100, 200, secs(3));
    let Client { gaps, next, .. } = &world.clients[x];
    assert!(gaps.len() > 10 && *next > oldest, "at {next} of {oldest}, after {gaps:?}");
    assert!(gaps.iter().all(|(gap, _)| gap.end <= oldest + 20), "{gaps:?} go beyond {oldest}");
}

#[test]
fn a_restarted_log_gives_a_notice_and_carries_on() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.load(100, 100, secs(1));
    world.log.restart(1);
    world.load(100, 100, secs(1));
    let y = world.subscribe("y", Start::Oldest);
    world.run(secs(1));
    for client in [x, y].map(|client| &world.clients[client]) {
        assert_eq!(client.gaps, [(world.log.extent.voids[0].clone(), GapCause::LogRestarted)]);
        assert_eq!(client.batches.len(), 200);
    }
}

#[test]
fn requests_for_void_numbers_end_and_hold_up_no_later_repair() {
    let mut world = World::new(&chain(), 1);
    let x = world.subscribe("x", Start::At(1));
    world.load(100, 100, secs(1));
    // The live feed shows the new era before any heartbeat does.
    world.set_cut("a--b", true);
    world.log.restart(1);
    world.load(100, 100, ms(200));
    world.input(world.id("x"), Input::Failed(world.log.extent.voids[0].end - 1));
    world.set_cut("a--b", false);
    world.load(100, 100, secs(1));

    let asked = |world: &World| ["x", "b", "a"].map(|name| world.counter(name, Counter::Requested));
    let before = asked(&world);
    assert!(before[0] > 0);
    world.load(100, 100, secs(2));
    assert_eq!(asked(&world), before);

    world.live.loss = 1.0;
    world.load(100, 100, ms(500));
    world.run(ms(500));
    assert_eq!(world.clients[x].next, world.log.extent.next);
}

#[test]
fn links_far_slower_than_declared_carry_each_batch_once() {
    let sample = Sample::new().stream("s", &["a", "b"]).receiver("x", &["a", "b"]);
    let mut world = World::new(&sample, 1);
    let x = world.subscribe("x", Start::At(1));
    // A batch takes almost a second on either uplink. No node is told.
    let mut real = sample.clone();
    let uplinks = real.draft.links.iter_mut().filter(|link| link.ends[1] == "x");
    uplinks.for_each(|link| link.capacity_mbit = Some(Capacity::Both(0.4)));
    world.mesh = real.mesh();
    world.live.loss = 1.0;
    let mut served = |batches| {
        let total = |world: &World| ["a", "b"].map(|relay| world.counter(relay, Counter::RepairsServed));
        let before: u64 = total(&world).iter().sum();
        world.load(batches, 48_000, secs(1));
        while world.clients[x].next < world.log.extent.next {
            world.run(secs(1));
        }
        world.assert_complete(x);
        total(&world).iter().sum::<u64>() - before
    };
    // Until they have answered, slow links look like silent ones, which costs at most a first window on each.
    assert!(served(50) <= 50 + 2 * 8);
    assert_eq!(served(50), 50);
}

/// A stream of 1,000 of the largest batches a second, on links with no cap.
fn fast() -> World {
    let mut sample = chain();
    sample.draft.streams[0].rate = 1000;
    World::new(&small_store(sample), 1)
}

#[test]
fn what_a_full_store_cannot_hold_is_fetched_again() {
    let mut world = fast();
    let x = world.subscribe("x", Start::At(1));
    world.load(1000, 48_000, ms(100));
    // Five batches are lost for a while, and all later ones wait for them.
    world.liars.insert(world.id("b"), Liar::Withholds);
    world.live.loss = 1.0;
    world.publish(5, 48_000);
    world.live.loss = 0.0;
    world.load(1000, 48_000, ms(900));
    assert!(world.wants_live("x"));
    world.load(1000, 48_000, ms(200));
    assert!(world.counter("x", Counter::Evicted) > 0);
    world.liars.clear();
    while world.clients[x].next < 110 {
        world.load(1000, 48_000, ms(10));
    }
    // It catches up within 400 ms, and takes the feed again 2 s later.
    world.load(1000, 48_000, ms(400));
    assert!(world.clients[x].next + 20 >= world.log.extent.next);
    world.load(1000, 48_000, secs(2));
    assert!(world.wants_live("x"));
    world.run(ms(100));
    world.assert_complete(x);
}

#[test]
fn catching_up_by_frames_does_not_begin_with_more_than_a_socket_holds() {
    let mut sample = chain();
    sample.draft.streams[0].rate = 1000;
    let mut world = World::new(&sample, 1);
    let x = world.subscribe("x", Start::At(1));
    cut_off(&mut world, 300, 48_000, 4);
    let mut most = 0;
    for _ in 0..3000 {
        world.run(ms(1));
        most = most.max(world.counter("b", Counter::RepairsServed) - world.counter("x", Counter::Repaired));
    }
    world.assert_complete(x);
    assert!(most * 48_000 < 4 << 20, "{most} batches were on their way at once");
}

#[test]
fn frames_that_are_lost_are_asked_for_again() {
    let mut world = fast();
    let x = world.subscribe("x", Start::At(1));
    // Over twice what the spares are for, so that a few repairs in a hundred fail.
    (world.live.loss, world.frame_loss) = (1.0, 0.05);
    world.load(500, 48_000, secs(1));
    world.run(secs(1));
    world.assert_complete(x);
    let served = world.counter("b", Counter::RepairsServed);
    assert!((501..600).contains(&served), "{served} served");
}

#[test]
fn a_link_that_loses_frames_is_asked_for_messages() {
    let mut world = fast();
    let x = world.subscribe("x", Start::At(1));
    (world.live.loss, world.frame_loss) = (1.0, 1.0);
    world.load(100, 48_000, secs(3));
    let framed = world.framed;
    world.load(100, 48_000, secs(1));
    world.run(ms(500));
    world.assert_complete(x);
    assert!(framed > 0 && world.framed == framed, "{framed}, then {}", world.framed);
}

#[test]
fn answers_that_are_dropped_are_asked_for_again() {
    let mut world = fast();
    let x = world.subscribe("x", Start::At(1));
    (world.live.loss, world.drops) = (1.0, 0.03);
    world.load(500, 48_000, secs(1));
    world.run(secs(5));
    world.assert_complete(x);
    let served = world.counter("b", Counter::RepairsServed);
    assert!((501..600).contains(&served), "{served} served");
}

#[test]
fn little_is_fetched_ahead_of_a_reader_that_is_slower_than_the_mesh() {
    let mut world = World::new(&chain(), 1);
    world.load(100, 48_000, secs(10));
    let quick = world.subscribe("x", Start::Now);
    world.run(ms(100));
    let slow = world.subscribe("x", Start::At(1));
    world.clients[slow].reads = false;
    world.load(100, 48_000, secs(2));
    let (read, fetched) =
        (world.clients[slow].batches.len() as u64, world.counter("b", Counter::RepairsServed));
    assert!(fetched <= 2 * read, "{fetched} for {read}");
    world.resume(slow);
    world.run(secs(3));
    [quick, slow].into_iter().for_each(|client| world.assert_complete(client));
}

#[test]
fn a_stalled_reader_fetches_nothing_more_as_batches_expire() {
    let mut world = World::new(&chain(), 1);
    world.load(100, 1000, secs(10));
    world.subscribe("x", Start::Now);
    world.run(ms(100));
    let stalled = world.subscribe("x", Start::At(1));
    world.clients[stalled].reads = false;
    world.run(secs(1));
    let before = world.counter("x", Counter::Requested);
    world.run(world.mesh.retention + secs(5));
    assert_eq!(world.counter("x", Counter::Requested), before);
}

#[test]
fn a_receiver_leaves_the_feed_again_when_its_only_current_reader_has_gone() {
    let mut world = World::new(&capped(100, 48_000), 1);
    world.subscribe("x", Start::At(1));
    cut_off(&mut world, 100, 48_000, 20);
    world.load(100, 48_000, secs(3));
    assert!(!world.wants_live("x"));
    let passing = world.subscribe("x", Start::Now);
    world.load(100, 48_000, secs(3));
    assert!(world.wants_live("x"));
    world.input(world.id("x"), Input::Request(Request::Unsubscribe { ticket: passing as u64 }));
    world.load(100, 48_000, secs(1));
    assert!(!world.wants_live("x"));
}

#[test]
fn credit_alone_fetches_little_for_a_reader_behind_another() {
    let mut sample = chain();
    sample.draft.streams[0].rate = 100;
    let mut world = World::new(&sample, 1);
    world.subscribe("x", Start::At(1));
    cut_off(&mut world, 100, 48_000, 20);
    world.load(100, 48_000, secs(2));
    let before = world.counter("x", Counter::Requested);
    world.subscribe("x", Start::At(1));
    world.run(ms(1));
    let asked = world.counter("x", Counter::Requested) - before;
    assert!((1..32).contains(&asked), "{asked}");
}

/// How many seconds a receiver needs to make up 20 s of a running stream, while `each_second` acts on its way there.
fn seconds_to_catch_up(mut each_second: impl FnMut(&mut World, u64)) -> u64 {
    let mut sample = chain();
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (100, 1000);
    let mut world = World::new(&sample, 1);
    let x = world.subscribe("x", Start::At(1));
    cut_off(&mut world, 100, 1000, 20);
    let caught_up = |second: &u64| {
        each_second(&mut world, *second);
        world.load(100, 1000, secs(1));
        world.clients[x].next + 100 > world.log.extent.next
    };
    let seconds = (1..60).find(caught_up).expect("it catches up");
    assert_eq!(world.clients[x].gaps, []);
    seconds
}

#[test]
fn a_path_that_is_slow_but_not_narrow_outruns_the_stream_severalfold() {
    let seconds = seconds_to_catch_up(|world, _| _ = world.liars.insert(world.id("b"), Liar::Drips(ms(150))));
    assert!(seconds <= 11, "{seconds}");
}

#[test]
fn a_stall_further_up_costs_no_more_than_its_own_time() {
    let seconds = seconds_to_catch_up(|world, second| {
        world.liars.insert(world.id("b"), Liar::Drips(ms(150)));
        world.set_cut("a--b", second % 4 == 0);
    });
    assert!(seconds <= 16, "{seconds}");
}

/// While a receiver is cut off: sends 1,500 batches a second for `job` seconds, pauses, and lowers the rate.
fn lower_the_rate(job: u64, pause: u64, relays_restart: bool) {
    let mut sample = chain();
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (2000, 200);
    let mut world = World::new(&sample, 1);
    let client = world.subscribe("x", Start::At(1));
    world.set_cut("a--b", true);
    world.live.cut.extend([world.id("x"), world.id("y")]);
    world.load(1500, 100, secs(job));
    world.run(secs(pause));
    sample.draft.streams[0].rate = 50;
    world.mesh = sample.after(&world.mesh);
    for node in Vec::from_iter(world.mesh.nodes.keys().copied()) {
        world.input(node, Input::Mesh(world.mesh.clone()));
    }
    for relay in ["a", "b"].into_iter().filter(|_| relays_restart) {
        world.kill(relay);
        world.start(relay);
    }
    world.set_cut("a--b", false);
    world.run(secs(45));
    assert!(world.clients[client].gaps.is_empty(), "batches expire after a job of {job} s");
    world.assert_complete(client);
}

#[test]
fn a_lower_rate_does_not_slow_the_repair_of_what_came_before_it() {
    lower_the_rate(25, 0, false);
    lower_the_rate(25, 0, true);
    lower_the_rate(4, 34, false);
}

#[test]
fn a_lower_rate_does_not_slow_the_repair_of_a_short_job_through_relays_that_have_restarted_since() {
    lower_the_rate(4, 34, true);
}

/// The same short job, but the rate is raised for it. Relay `b` and what lies beyond get only the last version, and
/// then `restarted` restart before the way is whole again.
fn raise_and_lower_the_rate(restarted: &[&str]) {
    let mut sample = chain();
    (sample.draft.streams[0].rate, sample.draft.streams[0].batch_bytes) = (50, 200);
    let mut world = World::new(&sample, 1);
    let client = world.subscribe("x", Start::At(1));
    world.run(secs(1));
    world.set_cut("a--b", true);
    world.live.cut.extend([world.id("x"), world.id("y")]);
    let mut declare = |world: &mut World, rate, missed: &[&str]| {
        sample.draft.streams[0].rate = rate;
        world.mesh = sample.after(&world.mesh);
        let told = world.mesh.nodes.iter().filter(|(_, node)| !missed.contains(&node.name.as_str()));
        for node in Vec::from_iter(told.map(|(&id, _)| id)) {
            world.input(node, Input::Mesh(world.mesh.clone()));
        }
    };
    declare(&mut world, 2000, &["b", "x", "y"]);
    world.load(1500, 100, secs(4));
    world.run(secs(33));
    declare(&mut world, 50, &[]);
    for node in restarted {
        world.kill(node);
        world.start(node);
    }
    world.run(secs(1));
    world.set_cut("a--b", false);
    world.run(secs(45));
    assert!(world.clients[client].gaps.is_empty(), "batches expire");
    world.assert_complete(client);
}

#[test]
fn a_lower_rate_does_not_slow_repair_through_nodes_that_never_saw_the_higher_one() {
    raise_and_lower_the_rate(&[]);
    raise_and_lower_the_rate(&["b"]);
}

/// The link holds 5 batches a second of the declared 48,000 B, and hundreds of those that are sent.
#[test]
fn repair_keeps_up_with_batches_that_are_far_smaller_than_declared() {
    for narrow in ["b--x", "a--b"] {
        let mut sample = chain();
        let link = sample.draft.links.iter_mut().find(|link| link.name == narrow).unwrap();
        (link.capacity_mbit, link.delay_ms) = (Some(Capacity::Both(2.0)), 100.0);
        let mut world = World::new(&sample, 1);
        world.live.cut.extend([world.id("x"), world.id("y")]);
        let client = world.subscribe("x", Start::At(1));
        world.load(95, 100, secs(30));
        world.run(secs(2));
        world.assert_complete(client);
    }
}

/// The job takes the link 58 s, so its end must expire.
#[test]
fn a_job_of_full_batches_among_small_ones_costs_none_of_those_that_come_after_it() {
    let mut sample = chain();
    let link = sample.draft.links.iter_mut().find(|link| link.name == "b--x").unwrap();
    (link.capacity_mbit, link.delay_ms) = (Some(Capacity::Both(2.0)), 100.0);
    let mut world = World::new(&sample, 1);
    world.live.cut.extend([world.id("x"), world.id("y")]);
    let client = world.subscribe("x", Start::At(1));
    world.load(90, 100, secs(10));
    world.set_cut("b--x", true);
    world.load(100, 48_000, secs(3));
    world.set_cut("b--x", false);
    world.load(90, 100, secs(4));
    let after = world.log.extent.next;
    world.load(90, 100, secs(80));
    let client = &world.clients[client];
    assert!(
        client.next > after && client.gaps.iter().all(|(seqs, _)| seqs.end <= after),
        "{:?}",
        client.gaps
    );
}

#[test]
fn small_batches_keep_up_though_a_round_trip_holds_more_than_could_queue_if_they_were_full() {
    let mut sample = chain();
    let link = sample.draft.links.iter_mut().find(|link| link.name == "b--x").unwrap();
    (link.capacity_mbit, link.delay_ms) = (Some(Capacity::Both(1.0)), 300.0);
    let mut world = World::new(&sample, 1);
    world.live.cut.extend([world.id("x"), world.id("y")]);
    let client = world.subscribe("x", Start::At(1));
    world.load(95, 100, secs(60));
    world.run(secs(3));
    world.assert_complete(client);
}
