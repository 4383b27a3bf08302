//! The disks of a source and all its keepers go back in time together.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use rankcast_sim::{Happening, World};
use rankcast_topology::{Mesh, NodeId, Sample, StreamId, Topology, Verified};
use rankcast_wire::{
    Counter, Event, Identity, Lane,
    api::{Answer, Delivery, GapCause, Outcome, Publish, Request, Start},
    disk, encode,
};

use crate::tamper::tampered;

const STREAM: Lane = Lane::Stream(StreamId(0));
const LOG: [&str; 4] = ["s", "s-k1", "s-k2", "s-k3"];

fn sample() -> Sample {
    Sample::new().stream("s", &["r"]).receiver("x", &["r"])
}

struct Grid {
    world: World,
    mesh: Mesh,
    behind_us: Arc<AtomicU64>,
    /// The subscriber's position, what it has been given, and why its subscription ended.
    position: Start,
    history: u64,
    got: Vec<String>,
    ended: Option<String>,
    /// Each gap's cause, and how many batches had come before it.
    gaps: Vec<(GapCause, usize)>,
    committed: Vec<u64>,
    diverged: bool,
    source_diverged: bool,
}

impl Grid {
    /// Publishes "first" and "old". The disks of the log are then those from between the two, and its nodes are down.
    fn put_back() -> Self {
        Self::put_back_from(&["old"])
    }

    /// The same, with these in place of "old".
    fn put_back_from(lost: &[&'static str]) -> Self {
        Self::put_back_after(lost, |_| {})
    }

    /// The same, with something done before the disks go back.
    fn put_back_after(lost: &[&'static str], then: impl FnOnce(&mut Self)) -> Self {
        Self::put_back_in(sample(), lost, then)
    }

    /// The same in another mesh.
    fn put_back_in(sample: Sample, lost: &[&'static str], then: impl FnOnce(&mut Self)) -> Self {
        let behind_us = Arc::new(AtomicU64::new(0));
        let clock = Arc::clone(&behind_us);
        let machine = move |identity: &Identity, lane| {
            let behind = clock.load(Relaxed);
            tampered(rankcast_protocol::machine(identity, lane), move |honest, input, out| {
                out.io.wall -= behind;
                honest.handle(input, out);
                out.io.wall += behind;
            })
        };
        let (mesh, mut world) = (sample.mesh(), World::new(1, Box::new(machine)));
        for (&id, node) in &mesh.nodes {
            world.install(id, Sample::key(&node.name), mesh.clone());
            world.start(id);
        }
        let (got, committed) = Default::default();
        let mut grid = Self {
            world,
            mesh,
            behind_us,
            position: Start::At(1),
            history: 0,
            got,
            ended: None,
            gaps: Vec::new(),
            committed,
            diverged: false,
            source_diverged: false,
        };
        grid.subscribe();
        grid.wait(2000);
        grid.publish("first");
        let disks = LOG.map(|name| grid.id(name)).map(|node| (node, grid.world.disk(node).clone()));
        lost.iter().for_each(|text| grid.publish(text));
        assert_eq!(grid.got, [&["first"], lost].concat());
        then(&mut grid);
        for (node, disk) in disks {
            grid.world.kill(node);
            *grid.world.disk(node) = disk;
        }
        grid
    }

    fn id(&self, name: &str) -> NodeId {
        self.mesh.node_named(name).unwrap()
    }

    /// Restarts nodes, of which relays and receivers forget how far the log had got.
    fn restart(&mut self, names: &[&str]) {
        for name in names {
            let op = disk::Op::Remove { file: "furthest-0".into() };
            self.world.disk(self.id(name)).apply(disk::Request { token: 0, op });
        }
        self.restart_on_their_disks(names);
    }

    fn restart_on_their_disks(&mut self, names: &[&str]) {
        for name in names {
            self.world.kill(self.id(name));
            self.world.start(self.id(name));
        }
    }

    /// Nodes that start from now on have wall clocks an hour behind.
    fn put_clocks_back(&self) {
        self.behind_us.store(3_600_000_000, Relaxed);
    }

    fn take_over(&mut self) {
        self.world.request(self.id("s"), STREAM, Request::Takeover { ticket: 3 });
    }

    fn restart_log(&mut self) {
        self.restart_log_at("r");
    }

    fn restart_log_at(&mut self, node: &str) {
        let mut topology = Topology::clone(&self.mesh);
        topology.version += 1;
        topology.streams.values_mut().for_each(|stream| stream.era += 1);
        self.mesh = Mesh::new(Verified::sign(topology, &Sample::key("operator")));
        let apply = Request::Apply { ticket: 2, topology: encode(self.mesh.signed()) };
        self.world.request(self.id(node), Lane::Mesh, apply);
        self.wait(4000);
    }

    fn subscribe(&mut self) {
        self.world.request(
            self.id("x"),
            STREAM,
            Request::Subscribe { ticket: 0, from: self.position, credit: 99, timely: false },
        );
    }

    /// Has the receiver forget all, and subscribes again.
    fn resubscribe(&mut self) {
        self.restart(&["x"]);
        self.subscribe();
        self.wait(5000);
    }

    /// Offers a batch under its own text as the publisher's id, and waits for 2 s.
    fn publish(&mut self, text: &'static str) {
        let publish = Publish {
            publisher: text.into(),
            request: 1,
            resumes: false,
            repeats: false,
            epoch: None,
            made: None,
            valid_for_ms: None,
            to: Default::default(),
            payload: text.into(),
        };
        let source = self.mesh.streams[&StreamId(0)].sources[0];
        self.world.request(source, STREAM, Request::Publish { ticket: 1, publish });
        self.wait(2000);
    }

    fn wait(&mut self, millis: u64) {
        let limit = self.world.now() + Duration::from_millis(millis);
        while let Some(happening) = self.world.run_until(limit) {
            match happening {
                Happening::Event(node, Event::Alarm { kind, .. }) if kind == "log_diverged" => {
                    self.diverged = true;
                    self.source_diverged |= self.mesh.streams[&StreamId(0)].sources.contains(&node);
                }
                Happening::Event(..) => {}
                Happening::Reply(_, reply) => match reply.answer {
                    Answer::Delivery(Delivery::Batch { batch, .. }) => {
                        self.got.push(String::from_utf8(batch.payload().to_vec()).unwrap());
                        self.position = Start::After { next: batch.seq() + 1, history: batch.history() };
                    }
                    Answer::History(history) => self.history = history,
                    Answer::Delivery(Delivery::Gap { seqs, cause, .. }) => {
                        self.gaps.push((cause, self.got.len()));
                        self.position =
                            Start::After { next: seqs.end, history: std::mem::take(&mut self.history) };
                    }
                    Answer::Delivery(Delivery::Begin(next)) => {
                        self.position = Start::After { next, history: std::mem::take(&mut self.history) };
                    }
                    Answer::Outcome(Outcome::Committed(seq)) => self.committed.extend(seq),
                    Answer::Failed(reason) => self.ended = Some(reason),
                    _ => {}
                },
            }
        }
    }

    /// The subscriber had a notice with this cause just after it had taken the `lost` batches, and goes on with `then`.
    fn assert_notice(&self, lost: &[&str], cause: GapCause, then: &[&str]) {
        assert_eq!(
            (&self.got, &self.ended),
            (&Vec::from_iter([&["first"], lost, then].concat().iter().map(|it| it.to_string())), &None)
        );
        assert!(self.gaps.contains(&(cause, 1 + lost.len())), "{:?}", self.gaps);
    }

    fn assert_told(&self, lost: &[&str]) {
        assert_eq!(self.got, [&["first"], lost].concat());
        assert!(self.diverged && self.ended.as_ref().is_some_and(|why| why.contains("gone back in time")));
    }
}

#[test]
fn a_relay_that_is_heard_late_still_keeps_a_number_from_being_used_twice() {
    let mut grid = Grid::put_back();
    grid.world.pause(grid.id("r"));
    grid.restart(&LOG);
    grid.publish("new");
    grid.world.resume(grid.id("r"));
    grid.wait(5000);
    assert!(grid.committed == [1, 2] && grid.diverged, "{:?}", grid.committed);
}

#[test]
fn a_witness_further_on_that_is_heard_after_the_source_keeps_a_number_from_being_used_twice() {
    let mut grid = Grid::put_back();
    grid.world.pause(grid.id("x"));
    grid.restart(&["r"]);
    grid.restart(&LOG);
    grid.wait(300);
    grid.world.resume(grid.id("x"));
    grid.wait(3000);
    grid.publish("new");
    assert!(grid.committed == [1, 2] && grid.diverged, "{:?}", grid.committed);
}

#[test]
fn even_if_a_batch_is_offered_before_that() {
    let mut grid = Grid::put_back();
    grid.world.pause(grid.id("x"));
    grid.restart(&["r"]);
    grid.restart(&LOG);
    grid.publish("new");
    grid.world.resume(grid.id("x"));
    grid.wait(3000);
    assert!(grid.committed == [1, 2] && grid.diverged, "{:?}", grid.committed);
}

/// The relays "r" and "q" stand between the source and "x", on links of this delay.
fn chain(delay_ms: f64) -> Sample {
    let mut sample = Sample::new().stream("s", &["r"]).link("r", "q").receiver("x", &["q"]);
    sample.draft.links.iter_mut().rev().take(2).for_each(|link| link.delay_ms = delay_ms);
    sample
}

#[test]
fn or_if_every_disk_is_empty_and_the_witness_is_far_away() {
    let mut grid = Grid::put_back_in(chain(150.0), &["old"], |_| {});
    for name in LOG {
        *grid.world.disk(grid.id(name)) = Default::default();
    }
    grid.restart(&["r", "q"]);
    grid.restart(&LOG);
    grid.publish("new");
    assert!(grid.committed == [1, 2] && grid.diverged, "{:?}", grid.committed);
}

/// The only witness is away while the source commits `texts`. The lost batch may have had an `own_epoch`, which is then
/// granted again.
fn with_the_witness_away(own_epoch: bool, clocks_go_back: bool, texts: &[&'static str]) -> Grid {
    let mut grid = Grid::put_back_in(chain(1.0), &[], |grid| {
        if own_epoch {
            grid.restart(&["s"]);
            grid.wait(2000);
        }
        grid.publish("old");
    });
    if clocks_go_back {
        grid.put_clocks_back();
    }
    grid.world.pause(grid.id("x"));
    grid.restart(&["r", "q"]);
    grid.restart(&LOG);
    grid.wait(3500);
    texts.iter().for_each(|text| grid.publish(text));
    assert!(grid.committed.len() == 2 + texts.len() && !grid.diverged, "{:?}", grid.committed);
    grid
}

impl Grid {
    /// Brings the witness back, and returns whether the source then stops and says why.
    fn stops_for_the_witness(&mut self) -> bool {
        self.world.resume(self.id("x"));
        self.wait(3000);
        let before = self.committed.len();
        self.publish("refused");
        self.source_diverged && self.committed.len() == before
    }
}

#[test]
fn a_witness_that_comes_too_late_stops_the_source_however_many_numbers_it_has_used() {
    for (own_epoch, clocks_go_back) in [(false, false), (false, true), (true, false)] {
        for texts in [&[][..], &["new"], &["new", "newer"]] {
            let mut grid = with_the_witness_away(own_epoch, clocks_go_back, texts);
            assert!(grid.stops_for_the_witness(), "{own_epoch} {clocks_go_back} {texts:?}");
            grid.restart_log();
            grid.publish("later");
            assert!(grid.committed.last() > Some(&3));
            if !texts.is_empty() {
                grid.assert_told(&["old"]);
            }
        }
    }
}

#[test]
#[should_panic(expected = "known bug: the source goes on")]
fn even_if_the_source_has_restarted_since() {
    let mut grid = with_the_witness_away(false, false, &["new"]);
    grid.restart(&["s"]);
    grid.wait(2000);
    let stops = grid.stops_for_the_witness();
    grid.assert_told(&["old"]);
    assert!(stops, "known bug: the source goes on");
}

#[test]
#[should_panic(expected = "known bug: the source goes on")]
fn or_has_the_lost_writers_epoch_and_an_earlier_wall_clock() {
    let mut grid = with_the_witness_away(true, true, &["new"]);
    let stops = grid.stops_for_the_witness();
    grid.assert_told(&["old"]);
    assert!(stops, "known bug: the source goes on");
}

#[test]
fn a_late_witness_of_a_sound_log_stops_nothing() {
    for restarted in [&LOG[..], &["s"], &[]] {
        Grid::put_back_in(chain(1.0), &["old"], |grid| {
            grid.world.pause(grid.id("x"));
            grid.restart(restarted);
            grid.restart(&["r", "q"]);
            grid.wait(3500);
            grid.publish("new");
            assert!(!grid.stops_for_the_witness() && !grid.diverged);
            assert_eq!(grid.committed, [1, 2, 3, 4]);
        });
    }
}

#[test]
fn a_power_cut_costs_no_long_wait_if_a_witness_is_heard() {
    for restarted in [&[][..], &["r"]] {
        Grid::put_back_after(&["old"], |grid| {
            grid.restart(restarted);
            grid.restart(&LOG);
            grid.publish("new");
            assert_eq!(grid.committed, [1, 2, 3]);
        });
    }
}

#[test]
fn a_takeover_does_without_a_dead_relay_and_a_subscriber_is_told_when_that_is_back() {
    for later in [&[][..], &["newer"], &["newer", "newest"]] {
        let mut grid = Grid::put_back();
        grid.world.kill(grid.id("r"));
        grid.restart(&LOG);
        grid.take_over();
        grid.wait(2000);
        grid.publish("new");
        later.iter().for_each(|text| grid.publish(text));
        assert_eq!(grid.committed[..3], [1, 2, 2]);
        grid.restart(&["r"]);
        grid.wait(8000);
        grid.assert_told(&["old"]);
    }
}

#[test]
fn after_a_blackout_the_disk_of_one_relay_or_receiver_keeps_a_number_from_being_used_twice() {
    for emptied in ["r", "x"] {
        let mut grid = Grid::put_back();
        *grid.world.disk(grid.id(emptied)) = Default::default();
        grid.restart_on_their_disks(&["r", "x"]);
        grid.restart(&LOG);
        grid.wait(3500);
        grid.publish("new");
        assert!(grid.committed == [1, 2] && grid.source_diverged, "{:?}", grid.committed);
    }
}

#[test]
fn keepers_that_have_all_restarted_wait_for_one_of_several_relays_or_an_order() {
    for is_ordered in [false, true] {
        let sample = Sample::new().stream("s", &["r", "q"]).receiver("x", &["r", "q"]);
        let mut grid = Grid::put_back_in(sample, &["old"], |_| {});
        ["r", "q"].into_iter().for_each(|name| grid.world.kill(grid.id(name)));
        grid.restart(&LOG);
        grid.wait(20_000);
        grid.publish("new");
        assert_eq!(grid.committed, [1, 2]);
        if is_ordered {
            grid.restart_log_at("s");
        } else {
            grid.restart(&["q"]);
        }
        grid.wait(5000);
        grid.publish("later");
        assert_eq!((grid.committed.len() > 2, grid.source_diverged), (is_ordered, !is_ordered));
    }
}

#[test]
fn a_saved_position_is_told_though_no_node_remembers() {
    for texts in [&["new"][..], &["new", "newer"]] {
        let mut grid = Grid::put_back();
        grid.restart(&["r", "x"]);
        grid.restart(&LOG);
        grid.wait(2000);
        texts.iter().for_each(|text| grid.publish(text));
        grid.subscribe();
        grid.wait(3000);
        grid.assert_told(&["old"]);
    }
}

/// Ways to come to number 3 with no batch taken there.
const ARRIVALS: [fn(&mut Grid); 4] = [
    |grid| arrive(grid, Start::Now),
    |grid| {
        grid.world.kill(grid.id("s"));
        arrive(grid, Start::Now);
    },
    |grid| {
        expire(grid);
        arrive(grid, Start::Oldest);
    },
    |grid| {
        expire(grid);
        arrive(grid, Start::At(1));
    },
];

fn arrive(grid: &mut Grid, from: Start) {
    grid.position = from;
    grid.resubscribe();
    assert!(matches!(grid.position, Start::After { next: 3, .. }), "{:?}", grid.position);
}

fn expire(grid: &mut Grid) {
    let retention = grid.mesh.retention;
    grid.wait(2 * retention.as_millis() as u64);
}

#[test]
fn a_position_from_now_or_oldest_or_after_a_gap_is_told_of_a_fork() {
    for (arrival, clocks_go_back) in
        ARRIVALS.into_iter().flat_map(|arrival| [(arrival, false), (arrival, true)])
    {
        let mut grid = Grid::put_back_after(&["old"], arrival);
        if clocks_go_back {
            grid.put_clocks_back();
        }
        grid.restart(&["r", "x"]);
        grid.restart(&LOG);
        grid.wait(4000);
        grid.publish("new");
        assert_eq!(grid.committed, [1, 2, 2]);
        grid.resubscribe();
        grid.assert_told(&["old"]);
    }
}

#[test]
fn a_subscriber_from_oldest_has_not_diverged_though_a_restart_gave_up_numbers_that_had_expired() {
    let mut grid = Grid::put_back_after(&["old"], expire);
    grid.world.request(grid.id("x"), STREAM, Request::Unsubscribe { ticket: 0 });
    grid.restart(&LOG);
    grid.restart_log();
    grid.position = Start::Oldest;
    grid.subscribe();
    grid.publish("later");
    assert_eq!((grid.got.join(" "), grid.gaps), ("first old later".into(), Vec::new()));
}

#[test]
fn such_a_position_holds_while_the_log_goes_on() {
    for arrival in ARRIVALS {
        Grid::put_back_after(&["old"], |grid| {
            arrival(grid);
            grid.restart(&["r", "x"]);
            grid.restart(&LOG);
            grid.wait(4000);
            grid.publish("later");
            grid.resubscribe();
            assert_eq!((&grid.ended, grid.got.last().unwrap().as_str()), (&None, "later"));
        });
    }
}

#[test]
fn a_restart_of_the_log_hides_no_number_that_was_used_again() {
    for (from_saved, clocks_go_back) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut grid = Grid::put_back_from(&["old", "older"]);
        if clocks_go_back {
            grid.put_clocks_back();
        }
        grid.world.pause(grid.id("r"));
        grid.restart(&LOG);
        grid.take_over();
        grid.wait(4000);
        grid.publish("new");
        assert_eq!(grid.committed, [1, 2, 3, 2]);
        // The source hears of its mistake, and stops before the receiver has heard anything of it.
        grid.world.pause(grid.id("x"));
        grid.world.resume(grid.id("r"));
        grid.wait(3000);
        assert!(std::mem::take(&mut grid.diverged));
        grid.restart_log();
        if from_saved {
            grid.publish("later");
            grid.restart(&["x"]);
            grid.subscribe();
        } else {
            grid.world.resume(grid.id("x"));
        }
        grid.wait(8000);
        grid.assert_notice(&["old", "older"], GapCause::Diverged, if from_saved { &["later"] } else { &[] });
    }
}

/// The same as [`Grid::put_back`], with a power cut before each of the `later` batches.
fn put_back_over_power_cuts(later: &[&'static str]) -> Grid {
    Grid::put_back_after(&["old"], |grid| {
        for text in later {
            grid.restart(&LOG);
            grid.wait(2000);
            grid.publish(text);
        }
        assert_eq!(grid.got.len(), 2 + later.len());
    })
}

#[test]
fn a_restart_hides_nothing_though_the_wall_clock_went_back_and_the_lost_batches_followed_a_power_cut() {
    let mut grid = put_back_over_power_cuts(&["older"]);
    grid.put_clocks_back();
    grid.world.kill(grid.id("x"));
    grid.restart(&["r"]);
    grid.restart(&LOG);
    grid.wait(4000);
    grid.publish("new");
    assert_eq!(grid.committed, [1, 2, 3, 2]);
    grid.restart_log();
    grid.publish("later");
    grid.resubscribe();
    grid.assert_notice(&["old", "older"], GapCause::Diverged, &["later"]);
}

#[test]
fn a_restarted_log_that_ends_at_the_position_with_other_batches_fails_the_subscription() {
    let mut grid = Grid::put_back();
    grid.world.kill(grid.id("x"));
    grid.restart(&["r"]);
    grid.restart(&LOG);
    grid.wait(4000);
    grid.publish("new");
    assert_eq!(grid.committed, [1, 2, 2]);
    grid.restart_log();
    grid.publish("later");
    grid.resubscribe();
    grid.assert_told(&["old"]);
}

#[test]
fn restarts_that_lose_nothing_do_not_pass_for_a_divergence() {
    Grid::put_back_after(&["old"], |grid| {
        grid.restart_log();
        grid.restart_log();
        grid.publish("later");
        grid.assert_notice(&["old"], GapCause::LogRestarted, &["later"]);
        assert_eq!(grid.gaps.len(), 2);
        assert_eq!(grid.gaps[0], grid.gaps[1]);
    });
}

#[test]
fn a_log_that_only_went_back_is_restarted_with_no_subscription_failing() {
    for lost in [&[][..], &["old", "older"]] {
        let mut grid = Grid::put_back_from(lost);
        grid.restart(&LOG);
        grid.wait(4000);
        grid.restart_log();
        grid.restart_log();
        grid.publish("later");
        assert_eq!((grid.ended, grid.got.last().unwrap().as_str()), (None, "later"));
    }
}

#[test]
fn no_subscription_fails_for_power_cuts_among_the_batches_that_are_lost() {
    let mut grid = put_back_over_power_cuts(&["older", "still older", "oldest"]);
    grid.restart(&LOG);
    grid.wait(4000);
    grid.restart_log();
    grid.publish("later");
    assert_eq!((grid.ended, grid.got.last().unwrap().as_str()), (None, "later"));
}

#[test]
fn no_subscription_fails_if_an_older_backup_was_restored_before_a_newer_one() {
    let mut newer = Vec::new();
    let mut grid = Grid::put_back_after(&["old"], |grid| {
        for text in ["older", "oldest"] {
            grid.restart(&LOG);
            grid.wait(2000);
            grid.publish(text);
        }
        newer = LOG.map(|name| grid.id(name)).map(|node| (node, grid.world.disk(node).clone())).into();
    });
    grid.restart(&LOG);
    grid.wait(4000);
    grid.restart_log();
    grid.publish("between");
    assert_eq!((&grid.ended, grid.got.last().unwrap().as_str()), (&None, "between"));
    for (node, disk) in newer.into_iter().skip(1) {
        grid.world.kill(node);
        *grid.world.disk(node) = disk;
    }
    grid.restart(&LOG[1..]);
    grid.wait(4000);
    grid.restart_log();
    grid.publish("later");
    assert!(grid.committed.is_sorted_by(|a, b| a < b) && grid.committed.len() == 6, "{:?}", grid.committed);
    assert_eq!(grid.ended, None);
}

/// Comes to number 3, which follows expired batches, and does not take it.
fn stop_at_the_expiry_mark(grid: &mut Grid, power_cut: bool) {
    grid.wait(grid.mesh.retention.as_millis() as u64 / 2);
    grid.publish("older");
    if power_cut {
        grid.restart(&LOG);
        grid.wait(2000);
        grid.publish("oldest");
    }
    grid.wait(grid.mesh.retention.as_millis() as u64 * 2 / 3);
    grid.restart(&["x"]);
    grid.world.request(
        grid.id("x"),
        STREAM,
        Request::Subscribe { ticket: 0, from: Start::Oldest, credit: 0, timely: false },
    );
    grid.wait(3000);
    assert!(matches!(grid.position, Start::After { next: 3, .. }), "{:?}", grid.position);
}

#[test]
fn a_position_between_expired_batches_and_the_next_is_told_though_the_wall_clock_went_back() {
    let mut grid = Grid::put_back_after(&["old"], |grid| stop_at_the_expiry_mark(grid, false));
    grid.put_clocks_back();
    grid.restart(&["r", "x"]);
    grid.restart(&LOG);
    grid.wait(4000);
    grid.publish("new");
    assert_eq!(grid.committed, [1, 2, 3, 2]);
    grid.resubscribe();
    grid.publish("newer");
    grid.assert_notice(&["old", "older"], GapCause::Unvouched, &["newer"]);
}

#[test]
fn a_position_at_the_expiry_mark_holds_though_there_was_a_power_cut_after_it() {
    Grid::put_back_after(&["old"], |grid| {
        stop_at_the_expiry_mark(grid, true);
        grid.got.clear();
        grid.resubscribe();
        assert_eq!((&grid.ended, grid.got.join(" ")), (&None, "older oldest".into()));
    });
}

#[test]
fn batches_that_one_restart_gave_up_are_delivered_once_the_next_has_brought_them_back() {
    for reader in ["resumes", "has a restarted receiver", "had no credit"] {
        let mut grid = Grid::put_back_from(&[]);
        grid.world.request(grid.id("x"), STREAM, Request::Unsubscribe { ticket: 0 });
        grid.restart(&LOG);
        grid.wait(2000);
        grid.publish("unread");
        assert_eq!(grid.committed, [1, 2]);
        let disks = LOG.map(|name| grid.id(name)).map(|node| (node, grid.world.disk(node).clone()));
        for name in LOG {
            grid.world.kill(grid.id(name));
            *grid.world.disk(grid.id(name)) = Default::default();
        }
        grid.restart(&["r", "s", "s-k1", "s-k2", "s-k3"]);
        grid.restart_log();
        if reader == "had no credit" {
            let subscribe = Request::Subscribe { ticket: 0, from: grid.position, credit: 0, timely: false };
            grid.world.request(grid.id("x"), STREAM, subscribe);
        }
        // The keepers' heartbeats stay on the relay, as those of a standby that had taken over would.
        grid.world.kill(grid.id("s"));
        grid.wait(5000);
        grid.restart(&["s"]);
        grid.wait(2000);
        for (node, disk) in disks.into_iter().skip(1) {
            grid.world.kill(node);
            *grid.world.disk(node) = disk;
            grid.world.start(node);
        }
        grid.restart_log();
        grid.publish("later");
        match reader {
            "resumes" => grid.subscribe(),
            "had no credit" => {
                grid.world.request(grid.id("x"), STREAM, Request::Credit { ticket: 0, credit: 99 });
            }
            _ => grid.resubscribe(),
        }
        grid.wait(3000);
        assert_eq!((grid.ended, grid.got.join(" ")), (None, "first unread later".into()), "{reader}");
    }
}

#[test]
fn no_subscription_fails_that_is_given_a_lost_batch_which_its_receiver_still_holds() {
    let mut grid = Grid::put_back_from(&[]);
    let disks = LOG.map(|name| grid.id(name)).map(|node| (node, grid.world.disk(node).clone()));
    grid.restart(&LOG);
    grid.restart(&["x"]);
    grid.wait(2000);
    grid.publish("old");
    // For this subscription the receiver holds the next batch, and not the last.
    grid.world.request(
        grid.id("x"),
        STREAM,
        Request::Subscribe { ticket: 9, from: Start::Now, credit: 0, timely: false },
    );
    grid.wait(1000);
    grid.publish("older");
    for (node, disk) in disks {
        grid.world.kill(node);
        *grid.world.disk(node) = disk;
    }
    grid.restart(&LOG);
    grid.restart_log();
    grid.subscribe();
    grid.publish("later");
    assert_eq!(grid.ended, None);
    assert_eq!(grid.got, ["first", "older", "later"]);
}

/// The source is set up anew with another key and under `name`, and others may `restart` too.
fn rebuilt(name: &str, revokes: bool, restart: impl FnOnce(&mut Grid)) -> Grid {
    let mut grid = Grid::put_back();
    let mut sample = sample();
    let draft = &mut sample.draft;
    let source = draft.nodes.iter_mut().find(|node| node.name == "s").unwrap();
    let old_key = std::mem::replace(&mut source.key, Sample::key("new").public().to_string());
    draft.revoked.extend(revokes.then_some(old_key));
    let ends = draft.links.iter_mut().flat_map(|link| &mut link.ends);
    let names = ends.chain(&mut draft.streams[0].sources).chain([&mut source.name]);
    names.filter(|it| *it == "s").for_each(|it| *it = name.into());
    grid.mesh = sample.after(&grid.mesh);
    let apply = Request::Apply { ticket: 2, topology: encode(grid.mesh.signed()) };
    grid.world.request(grid.id("r"), Lane::Mesh, apply);
    grid.wait(2000);
    restart(&mut grid);
    grid.wait(2000);
    for node in [name, "s-k1", "s-k2", "s-k3"] {
        let key = Sample::key(if node == name { "new" } else { node });
        grid.world.install(grid.id(node), key, grid.mesh.clone());
        // Keepers that remember another writer would have it wait for a takeover.
        if name != "s" {
            *grid.world.disk(grid.id(node)) = Default::default();
        }
        grid.world.start(grid.id(node));
    }
    grid.wait(2000);
    grid.publish("new");
    grid
}

fn learns_what_its_former_key_committed(revokes: bool) {
    for (name, restarted) in [("s", &[][..]), ("s", &["r"]), ("successor", &[]), ("successor", &["r"])] {
        let mut grid = rebuilt(name, revokes, |grid| grid.restart(restarted));
        assert!(grid.committed == [1, 2] && grid.diverged, "{name} {restarted:?}: {:?}", grid.committed);
        assert_eq!(grid.world.counters(grid.id(name))[Counter::Malformed], 0);
        grid.restart_log();
        grid.publish("newer");
        assert!(grid.committed.last() > Some(&2));
    }
}

#[test]
fn a_source_that_is_set_up_anew_learns_what_its_former_key_committed() {
    learns_what_its_former_key_committed(false);
}

#[test]
fn so_it_does_if_that_key_is_revoked() {
    learns_what_its_former_key_committed(true);
}

#[test]
fn after_a_blackout_the_witnesses_disks_show_what_a_revoked_key_committed() {
    for forgetful in [&[][..], &["r"], &["x"]] {
        let mut grid = rebuilt("s", true, |grid| {
            grid.restart_on_their_disks(&["r", "x"]);
            grid.restart(forgetful);
        });
        grid.publish("newer");
        assert!(grid.committed == [1, 2] && grid.source_diverged, "{forgetful:?}: {:?}", grid.committed);
    }
}

/// Both relays are down, and the log's nodes have started on disks that are `emptied` or put back.
fn without_relays(emptied: bool) -> Grid {
    let sample = Sample::new().stream("s", &["r", "q"]).receiver("x", &["r", "q"]);
    let mut grid = Grid::put_back_in(sample, &["old"], |_| {});
    ["r", "q"].into_iter().for_each(|name| grid.world.kill(grid.id(name)));
    LOG.into_iter().filter(|_| emptied).for_each(|name| *grid.world.disk(grid.id(name)) = Default::default());
    grid.restart(&LOG);
    grid.wait(20_000);
    grid.publish("new");
    assert_eq!(grid.committed, [1, 2]);
    grid
}

#[test]
fn keepers_whose_disks_are_all_empty_wait_for_a_relay_too() {
    let mut grid = without_relays(true);
    grid.restart(&["q"]);
    grid.wait(5000);
    grid.publish("later");
    assert!(grid.committed == [1, 2] && grid.source_diverged, "{:?}", grid.committed);
}

#[test]
fn an_operators_takeover_ends_the_wait_for_a_relay() {
    let mut grid = without_relays(false);
    grid.take_over();
    grid.wait(1000);
    grid.publish("later");
    assert!(grid.committed.len() > 2);
}
