//! What clients of a source see.

use bytes::Bytes;
use rankcast_wire::{
    MAX_BATCH_BYTES, TEMPORARY_PUBLISHER, Time,
    api::{Answer, Digest, Numbering, Outcome, Publish, Request, fingerprint},
    batch_hash,
};

use crate::{
    publisher::{Load, publish},
    world::{KEEPER, RETENTION, SOURCE, STANDBY, STREAM, TWIN, World, ms},
};

fn outcome(answer: Answer) -> Outcome {
    match answer {
        Answer::Outcome(outcome) => outcome,
        other => panic!("{other:?}"),
    }
}

fn offer(world: &mut World, host: usize, publish: Publish) -> Outcome {
    outcome(world.call(host, |ticket| Request::Publish { ticket, publish }))
}

fn enquire(world: &mut World, publisher: &str, request: u64) -> Outcome {
    outcome(world.call(SOURCE, |ticket| Request::Outcome { ticket, publisher: publisher.into(), request }))
}

#[track_caller]
fn assert_not_sent(outcome: Outcome, cause: &str, may_retry: bool) {
    let fits = matches!(&outcome, Outcome::NotSent { reason, retry } if reason.contains(cause) && *retry == may_retry);
    assert!(fits, "{outcome:?}");
}

#[test]
fn a_retry_is_never_sent_again_even_after_expiry_and_a_power_cut() {
    let world = &mut World::new(1, 3);
    assert_eq!(offer(world, SOURCE, publish("p", 1)), Outcome::Committed(Some(1)));
    assert_eq!(offer(world, SOURCE, publish("p", 2)), Outcome::Committed(Some(2)));
    assert_eq!(offer(world, SOURCE, publish("p", 1)), Outcome::Committed(Some(1)));
    world.run(RETENTION * 3);
    for host in [SOURCE].into_iter().chain(world.keepers()) {
        world.cut_power(host);
        world.start(host);
    }
    assert_eq!(offer(world, SOURCE, publish("p", 2)), Outcome::Committed(Some(2)));
    assert!(matches!(enquire(world, "p", 1), Outcome::Committed(None | Some(1))));
    assert_not_sent(enquire(world, "p", 3), "not in the log", true);
    assert_not_sent(offer(world, SOURCE, Publish { request: 2, ..publish("p", 9) }), "other bytes", false);
    let last = world.call(SOURCE, |ticket| Request::LastRequest { ticket, publisher: "p".into() });
    assert!(matches!(last, Answer::LastRequest(Numbering { last: 2, .. })), "{last:?}");
    assert_eq!(world.extent(SOURCE).map(|extent| (extent.oldest, extent.next)), Some((3, 3)));
}

#[test]
fn bad_requests_are_refused_with_the_cause_and_use_no_number() {
    let world = &mut World::new(1, 3);
    let sized = |len| Publish { payload: Bytes::from(vec![7; len]), ..publish("p", 1) };
    assert_not_sent(offer(world, SOURCE, sized(0)), "has 0 bytes", false);
    assert_not_sent(offer(world, SOURCE, sized(MAX_BATCH_BYTES + 1)), "49153 bytes", false);
    assert_not_sent(offer(world, SOURCE, publish(&"p".repeat(65), 1)), "publisher id", false);
    assert_not_sent(offer(world, SOURCE, publish("p", 0)), "from 1", false);
    assert_not_sent(offer(world, SOURCE, Publish { resumes: true, ..publish("p", 2) }), "request 1", true);
    assert_eq!(offer(world, SOURCE, sized(MAX_BATCH_BYTES)), Outcome::Committed(Some(1)));
}

#[test]
fn a_publisher_goes_on_out_of_turn_only_once_after_a_restart_of_the_log() {
    let world = &mut World::new(1, 3);
    let resume = |request| Publish { resumes: true, ..publish("p", request) };
    offer(world, SOURCE, resume(1));
    world.order(|stream| stream.era += 1);
    world.run(ms(2000));
    assert!(matches!(offer(world, SOURCE, resume(3)), Outcome::Committed(_)));
    assert_not_sent(offer(world, SOURCE, resume(6)), "request 4", true);
}

#[test]
fn a_request_that_a_restart_of_the_log_has_lost_stays_unknown_though_its_id_goes_on() {
    let world = &mut World::new(1, 3);
    (1..=3).for_each(|request| _ = offer(world, SOURCE, publish("p", request)));
    world.keepers().into_iter().for_each(|host| world.wipe(host));
    world.keepers().into_iter().for_each(|host| world.start(host));
    world.order(|stream| stream.era += 1);
    world.run(ms(2000));
    world.checker.may_repeat = true;
    assert!(matches!(offer(world, SOURCE, publish("p", 1)), Outcome::Committed(_)));
    assert!(matches!(enquire(world, "p", 3), Outcome::Unknown { .. }));
}

#[test]
fn so_does_one_that_a_deleted_stream_of_the_same_name_may_have_delivered() {
    let world = &mut World::new(1, 3);
    world.amend(|topology| {
        topology.streams.get_mut(&STREAM).unwrap().era = 1;
        topology.additions.first_eras.insert(STREAM, 1);
    });
    world.run(ms(2000));
    offer(world, SOURCE, publish("p", 1));
    assert!(matches!(enquire(world, "p", 2), Outcome::Unknown { .. }));
}

#[test]
fn without_a_quorum_nothing_is_acknowledged_and_clients_hear_why() {
    let world = &mut World::new(1, 3);
    offer(world, SOURCE, publish("p", 1));
    world.kill(KEEPER);
    world.kill(KEEPER + 1);
    let in_doubt = offer(world, SOURCE, publish("p", 2));
    assert!(matches!(&in_doubt, Outcome::Unknown { reason } if reason.contains("s-k2 is not answering")));
    assert_not_sent(offer(world, SOURCE, publish("q", 1)), "no quorum of 2", true);
    assert!(world.alarmed(SOURCE, "cannot_commit"));
    assert_eq!(world.checker.released.len(), 1);
    world.start(KEEPER);
    world.start(KEEPER + 1);
    assert_eq!(enquire(world, "p", 2), Outcome::Committed(Some(2)));
    assert_not_sent(enquire(world, "q", 1), "not in the log", true);
}

#[test]
fn a_flood_is_held_to_the_declared_rate_and_overflows_in_order() {
    let world = &mut World::new(1, 3);
    world.run(ms(1000));
    let tiny = |request| Publish { payload: Bytes::from_static(b"x"), ..publish("p", request) };
    let tickets: Vec<_> = (1..=9000)
        .map(|request| world.ask(SOURCE, |ticket| Request::Publish { ticket, publish: tiny(request) }))
        .collect();
    world.run(ms(5000));
    // 200 a second are declared. A fifth more is slack, and it may run ahead by 400.
    assert!((1595..=1603).contains(&world.checker.released.len()), "{}", world.checker.released.len());
    assert!(!world.answers.contains_key(&tickets[2000]));
    assert_not_sent(outcome(world.answers.remove(&tickets[8999]).unwrap()), "queue is full", true);
}

#[test]
fn large_batches_are_held_to_the_declared_bytes() {
    let world = &mut World::new(1, 3);
    world.run(ms(1000));
    for request in 1..=500 {
        let publish = Publish { payload: Bytes::from(vec![1; 5000]), ..publish("p", request) };
        world.ask(SOURCE, |ticket| Request::Publish { ticket, publish });
    }
    world.run(ms(5000));
    // The declared bytes are 20 of these a second, so it may run ahead by 40.
    assert!((158..=162).contains(&world.checker.released.len()), "{}", world.checker.released.len());
}

#[test]
fn flights_hold_one_batch_when_idle_and_more_as_commits_take_longer() {
    let world = &mut World::new(1, 3);
    world.order(|stream| stream.rate = 2000);
    let mut mean_flight = |publisher: &str, gap_us, disk_delay| {
        world.hosts.iter_mut().for_each(|host| host.disk_delay = disk_delay);
        world.run(ms(1000));
        let before = world.checker.flights;
        for request in 1..=600 {
            world.ask(SOURCE, |ticket| Request::Publish { ticket, publish: publish(publisher, request) });
            world.run(std::time::Duration::from_micros(gap_us));
        }
        world.run(ms(100));
        600.0 / (world.checker.flights - before) as f64
    };
    assert_eq!(mean_flight("idle", 4000, 1), 1.0);
    // Two round trips of 2.2 ms, and so a gap of 1.5 ms.
    let quick = mean_flight("quick", 500, 1);
    assert!((2.5..=3.5).contains(&quick), "{quick}");
    // The gap takes some commits to settle.
    let [.., slow] = ["a", "b", "c", "d"].map(|publisher| mean_flight(publisher, 500, 10_000));
    assert!((10.0..=12.0).contains(&slow), "{slow}");
}

#[test]
fn the_table_of_publishers_is_bounded_and_displaces_only_expired_ones() {
    let world = &mut World::new(1, 3);
    world.order(|stream| stream.rate = 100_000);
    world.run(ms(1000));
    for id in 0..4096 {
        world.ask(SOURCE, |ticket| Request::Publish { ticket, publish: publish(&id.to_string(), 1) });
    }
    assert_not_sent(offer(world, SOURCE, publish("new", 1)), "4096 other publishers", true);
    world.run(RETENTION + ms(1000));
    assert_eq!(offer(world, SOURCE, publish("new", 1)), Outcome::Committed(Some(4097)));
    assert!(matches!(enquire(world, "0", 1), Outcome::Unknown { .. }));
    assert_eq!(enquire(world, "1", 1), Outcome::Committed(Some(2)));
    // Neither a retry nor a job that starts again may be sent twice, whoever has restarted since.
    for _ in 0..2 {
        for request in [1, 2] {
            let again = Publish { resumes: true, ..publish("0", request) };
            assert_not_sent(offer(world, SOURCE, again), "no longer knows", false);
        }
        assert!(matches!(numbering(world, "0"), Answer::Forgotten(_)));
        expire_and_restart_all(world);
    }
    assert_eq!(offer(world, SOURCE, publish("newer", 1)), Outcome::Committed(Some(4098)));
}

fn numbering(world: &mut World, publisher: &str) -> Answer {
    world.call(SOURCE, |ticket| Request::LastRequest { ticket, publisher: publisher.into() })
}

/// Leaves only what has passed through checkpoints, and from one keeper's to another's.
fn expire_and_restart_all(world: &mut World) {
    world.run(RETENTION + ms(10_000));
    for keeper in world.keepers() {
        world.wipe(keeper);
        world.start(keeper);
        world.run(ms(3000));
    }
    // The first start reads the record that reset the log, and the second a checkpoint.
    for _ in 0..2 {
        for host in [SOURCE].into_iter().chain(world.keepers()) {
            world.cut_power(host);
            world.start(host);
        }
        world.run(ms(3000));
    }
}

#[test]
fn an_earlier_request_with_other_bytes_is_refused_after_its_expiry_and_a_restart() {
    let world = &mut World::new(1, 3);
    (1..=2).for_each(|request| _ = offer(world, SOURCE, publish("p", request)));
    let other = || Publish { request: 1, ..publish("p", 9) };
    assert_not_sent(offer(world, SOURCE, other()), "other bytes", false);
    expire_and_restart_all(world);
    let outcome = offer(world, SOURCE, other());
    assert_eq!(outcome, Outcome::Unchecked);
}

#[test]
fn the_digest_of_a_publishers_batches_outlives_them() {
    let world = &mut World::new(1, 3);
    let mut sent = Digest::default();
    for request in 1..=3 {
        sent = sent.then(fingerprint(&batch_hash(&publish("p", request).payload)));
        offer(world, SOURCE, publish("p", request));
        expire_and_restart_all(world);
        let answer = numbering(world, "p");
        assert!(matches!(answer, Answer::LastRequest(known) if known.digest == Some(sent)), "{answer:?}");
    }
}

#[test]
fn temporary_ids_wait_for_no_expiry_and_displace_only_each_other() {
    let world = &mut World::new(1, 3);
    world.order(|stream| stream.rate = 100_000);
    offer(world, SOURCE, publish("lasting", 1));
    let temporary = |id| format!("{TEMPORARY_PUBLISHER}{id}");
    for id in 0..5000 {
        world.ask(SOURCE, |ticket| Request::Publish { ticket, publish: publish(&temporary(id), 1) });
    }
    assert_eq!(offer(world, SOURCE, publish("lasting", 2)), Outcome::Committed(Some(5002)));
    let answer = numbering(world, &temporary(0));
    assert!(matches!(answer, Answer::LastRequest(known) if known.forgotten_below > 2), "{answer:?}");
}

#[test]
fn a_flight_is_as_old_as_its_batches_and_a_late_one_ages_no_other() {
    let world = &mut World::new(1, 3);
    world.order(|stream| stream.rate = 2000);
    world.run(ms(30_000));
    for (request, made) in (1..).zip([None, Some(Time(7)), Some(Time(9)), None]) {
        world.ask(SOURCE, |ticket| Request::Publish {
            ticket,
            publish: Publish { made, ..publish("p", request) },
        });
    }
    world.run(ms(1000));
    let late: Vec<_> = world.checker.accepted.values().map(|&accepted| accepted < Time(10)).collect();
    assert_eq!(late, [false, true, true, false]);
}

#[test]
fn only_a_takeover_moves_the_stream_and_the_fenced_source_stays_fenced() {
    let world = &mut World::new(1, 3);
    offer(world, SOURCE, publish("p", 1));
    world.kill(SOURCE);
    world.run(ms(5000));
    assert_not_sent(offer(world, STANDBY, publish("p", 2)), "standby; publish at s", true);
    assert!(matches!(world.call(STANDBY, |ticket| Request::Takeover { ticket }), Answer::TookOver(_)));
    assert_eq!(offer(world, STANDBY, publish("p", 1)), Outcome::Committed(Some(1)));
    assert_eq!(offer(world, STANDBY, publish("p", 2)), Outcome::Committed(Some(2)));
    world.kill(STANDBY);
    world.wipe(KEEPER);
    for host in [SOURCE].into_iter().chain(world.keepers()) {
        world.cut_power(host);
        world.start(host);
    }
    world.run(ms(5000));
    assert_not_sent(offer(world, SOURCE, publish("p", 3)), "standby; publish at t", true);
}

#[test]
fn a_second_copy_of_a_source_fences_the_first_which_waits_until_it_is_gone() {
    let (world, mut load) = (&mut World::new(1, 3), Load::new());
    load.run(500, world);
    world.start(TWIN);
    load.run(1000, world);
    let epoch = world.writer(TWIN).unwrap().epoch();
    load.run(10_000, world);
    assert!(epoch.is_some() && world.writer(TWIN).unwrap().epoch() == epoch);
    assert_not_sent(offer(world, SOURCE, publish("p", 1)), "another copy", true);
    world.kill(TWIN);
    load.finish(world);
    assert!(world.writer(SOURCE).unwrap().epoch() > epoch);
}

#[test]
fn a_source_that_is_fenced_unawares_confirms_nothing_and_answers_no_question() {
    let world = &mut World::new(1, 3);
    offer(world, SOURCE, publish("p", 1));
    world.cut.extend(world.keepers().into_iter().map(|keeper| (keeper, SOURCE)));
    let cut_at = world.now;
    world.call(STANDBY, |ticket| Request::Takeover { ticket });
    offer(world, STANDBY, publish("p", 2));
    world.ask(SOURCE, |ticket| Request::Publish { ticket, publish: publish("q", 1) });
    assert!(matches!(enquire(world, "p", 2), Outcome::Unknown { .. }));
    assert!(world.alarms.iter().all(|&(host, ..)| host == SOURCE), "{:?}", world.alarms);
    assert!(world.writer(SOURCE).unwrap().confirmed_at() <= Some(cut_at));
}

#[test]
fn an_offer_from_before_a_fencing_is_not_sent_when_its_source_is_the_writer_again() {
    for (successor, waits_at_source) in [(STANDBY, true), (STANDBY, false), (TWIN, true), (TWIN, false)] {
        let world = &mut World::new(1, 3);
        offer(world, SOURCE, publish("p", 1));
        let open = |world: &mut World| {
            let opened = world.call(SOURCE, |ticket| Request::LastRequest { ticket, publisher: "p".into() });
            let Answer::LastRequest(Numbering { term: rankcast_wire::api::Term { epoch, .. }, .. }) = opened
            else {
                panic!("{opened:?}")
            };
            Publish { epoch: Some(epoch), ..publish("p", 2) }
        };
        let stalled = open(world);
        world.cut.extend(world.keepers().into_iter().map(|keeper| (keeper, SOURCE)));
        if successor == TWIN {
            world.start(TWIN);
        }
        world.call(successor, |ticket| Request::Takeover { ticket });
        world.run(ms(1500));
        if waits_at_source {
            world.ask(SOURCE, |ticket| Request::Publish { ticket, publish: stalled.clone() });
        }
        let ask = |ticket| Request::Outcome { ticket, publisher: "p".into(), request: 2 };
        assert_not_sent(outcome(world.call(successor, ask)), "not in the log", true);
        world.kill(successor);
        if successor == TWIN {
            world.run(ms(1200));
        } else {
            world.ask(SOURCE, |ticket| Request::Takeover { ticket });
        }
        world.cut.clear();
        world.run(ms(5000));
        if !waits_at_source {
            assert_not_sent(offer(world, SOURCE, stalled), "open another", true);
        }
        assert_not_sent(enquire(world, "p", 2), "not in the log", true);
        let again = open(world);
        assert_eq!(offer(world, SOURCE, again), Outcome::Committed(Some(2)));
    }
}

#[test]
fn a_batch_far_above_the_declared_size_holds_up_only_others_like_it() {
    let world = &mut World::new(1, 3);
    world.order(|stream| (stream.rate, stream.batch_bytes) = (10, 60));
    world.run(ms(1000));
    let sized =
        |publisher, request, len| Publish { payload: vec![7; len].into(), ..publish(publisher, request) };
    let began = world.now;
    assert_eq!(offer(world, SOURCE, sized("large", 1, 48_000)), Outcome::Committed(Some(1)));
    assert_not_sent(offer(world, SOURCE, sized("large", 2, 48_000)), "`batch_bytes`", true);
    assert_eq!(offer(world, SOURCE, sized("large", 1, 48_000)), Outcome::Committed(Some(1)));
    assert_eq!(offer(world, SOURCE, sized("small", 1, 60)), Outcome::Committed(Some(2)));
    assert!(world.now.since(began) < ms(1100));
    world.run(ms(65_000));
    assert_eq!(offer(world, SOURCE, sized("large", 2, 48_000)), Outcome::Committed(Some(3)));
}

#[test]
fn a_lone_command_commits_within_50_ms_while_a_job_runs_ahead() {
    for rate in [100, 2000] {
        let world = &mut World::new(1, 3);
        world.order(|stream| (stream.rate, stream.batch_bytes) = (rate, 48_000));
        offer(world, SOURCE, publish("first", 1));
        let (payload, started, mut offered) = (Bytes::from(vec![7; 48_000]), world.now, 0);
        let committed = |world: &World| world.extent(SOURCE).unwrap().next;
        for command in (0..).map(|nth| format!("command-{nth}")) {
            // The job keeps nearly as much waiting as the source holds.
            while offered < committed(world) + 500 {
                offered += 1;
                let publish = Publish { payload: payload.clone(), ..publish("job", offered) };
                world.ask(SOURCE, |ticket| Request::Publish { ticket, publish });
            }
            let began = world.now;
            numbering(world, &command);
            assert!(matches!(offer(world, SOURCE, publish(&command, 1)), Outcome::Committed(_)));
            assert!(world.now.since(began) <= ms(50), "{:?} at {rate}", world.now.since(began));
            world.run(ms(30));
            if world.now.since(started) >= ms(1000) {
                break;
            }
        }
        assert!(committed(world) > 2 * u64::from(rate), "the job did not run ahead: {}", committed(world));
    }
}

/// Forty jobs of full batches are more than the source can hold.
#[test]
fn a_lone_command_commits_within_50_ms_beside_any_number_of_jobs() {
    for (rate, jobs) in [(2000, 1), (100, 1), (100, 40), (5, 40), (1, 3)] {
        let world = &mut World::new(1, 3);
        world.order(|stream| (stream.rate, stream.batch_bytes) = (rate, 48_000));
        offer(world, SOURCE, publish("first", 1));
        // The source cannot hold enough of the jobs to outlast 2 s of running ahead, so tiny batches use that up first.
        let ahead = (2 * u64::from(rate)).saturating_sub(32);
        for request in 1..=ahead {
            let publish = Publish { payload: Bytes::from_static(b"x"), ..publish("tiny", request) };
            world.ask(SOURCE, |ticket| Request::Publish { ticket, publish });
        }
        while world.extent(SOURCE).unwrap().next < 2 + ahead {
            world.run(ms(1));
        }
        let payload = Bytes::from(vec![7; 48_000]);
        for (job, request) in
            (0..jobs).flat_map(|job| (1..=600 / jobs.min(20)).map(move |request| (job, request)))
        {
            let publish = Publish { payload: payload.clone(), ..publish(&format!("job-{job}"), request) };
            world.ask(SOURCE, |ticket| Request::Publish { ticket, publish });
        }
        // Each job's first batch is a lone one too.
        world.run(ms(20 + 1000 * jobs / u64::from(rate)));
        for command in ["a", "b", "c"] {
            let began = world.now;
            numbering(world, command);
            assert!(matches!(offer(world, SOURCE, publish(command, 1)), Outcome::Committed(_)));
            assert!(world.now.since(began) <= ms(50), "{:?} at {rate} beside {jobs}", world.now.since(began));
        }
        assert!(world.extent(SOURCE).unwrap().next < 600 + ahead, "the jobs ended too soon");
    }
}

#[test]
#[should_panic(expected = "known bug: an idle publisher's id is refused")]
fn a_publisher_goes_on_under_its_id_after_4096_others() {
    let world = &mut World::new(1, 3);
    world.order(|stream| stream.rate = 100_000);
    world.run(ms(1000));
    offer(world, SOURCE, publish("idle", 1));
    world.run(RETENTION + ms(1000));
    for id in 0..4096 {
        world.ask(SOURCE, |ticket| Request::Publish { ticket, publish: publish(&id.to_string(), 1) });
    }
    world.run(ms(1000));
    let outcome = offer(world, SOURCE, publish("idle", 2));
    assert_eq!(outcome, Outcome::Committed(Some(4098)), "known bug: an idle publisher's id is refused");
}
