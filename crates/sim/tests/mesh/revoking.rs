//! A writer's key is revoked while a subscriber lacks batches that it signed. Those are lost, and no others.

use std::{ops::Range, time::Duration};

use rankcast_protocol::machine;
use rankcast_sim::{Conditions, Happening, World};
use rankcast_topology::{Format, Mesh, NodeId, Sample, StreamId};
use rankcast_wire::{
    Lane,
    api::{Answer, Delivery, Outcome, Publish, Request, Start},
    encode,
};

const STREAM: Lane = Lane::Stream(StreamId(0));

struct Grid {
    world: World,
    sample: Sample,
    mesh: Mesh,
    payload: Vec<u8>,
    committed: u64,
    got: Vec<u64>,
    gaps: Vec<Range<u64>>,
}

impl Grid {
    /// Its receiver is down until [`Grid::subscribe`].
    fn new(format: Format) -> Self {
        let mut sample = Sample::new().stream("s", &["r"]).standby("t", &["r"]).receiver("x", &["r"]);
        sample.draft.format = Some(format);
        let (mesh, mut world) = (sample.mesh(), World::new(1, Box::new(machine)));
        for (&id, node) in &mesh.nodes {
            world.install(id, Sample::key(&node.name), mesh.clone());
            world.start(id);
        }
        let mut grid = Self {
            world,
            sample,
            mesh,
            payload: "open".into(),
            committed: 0,
            got: Vec::new(),
            gaps: Vec::new(),
        };
        grid.world.kill(grid.id("x"));
        grid.wait(2000);
        grid
    }

    fn id(&self, name: &str) -> NodeId {
        self.mesh.node_named(name).unwrap()
    }

    fn restart(&mut self, names: &[&str]) {
        for name in names {
            self.world.kill(self.id(name));
            self.world.start(self.id(name));
        }
        self.wait(2000);
    }

    fn offer(&mut self, source: &str, request: u64) {
        let publish = Publish {
            publisher: "p".into(),
            request,
            resumes: false,
            repeats: false,
            epoch: None,
            made: None,
            valid_for_ms: None,
            payload: self.payload.clone().into(),
        };
        self.world.request(self.id(source), STREAM, Request::Publish { ticket: 1, publish });
    }

    /// Has two batches committed.
    fn publish(&mut self, source: &str) {
        for _ in 0..2 {
            let request = self.committed + 1;
            self.offer(source, request);
            self.wait(200);
            assert_eq!(self.committed, request);
        }
    }

    fn take_over(&mut self, source: &str) {
        self.world.request(self.id(source), STREAM, Request::Takeover { ticket: 2 });
        self.wait(2000);
    }

    /// Gives a source a new key, and maybe revokes the old one in the same version.
    fn rotate(&mut self, source: &str, revokes: bool) {
        let key = Sample::key("new");
        let node = self.sample.draft.nodes.iter_mut().find(|node| node.name == source).unwrap();
        let old = std::mem::replace(&mut node.key, key.public().to_string());
        self.sample.draft.revoked.extend(revokes.then_some(old));
        self.world.prepare_key(self.id(source), key);
        self.apply();
    }

    fn apply(&mut self) {
        self.mesh = self.sample.after(&self.mesh);
        let apply = Request::Apply { ticket: 3, topology: encode(self.mesh.signed()) };
        self.world.request(self.id("r"), Lane::Mesh, apply);
        self.wait(3000);
    }

    /// Starts the receiver, and reads from the first batch for 5 s.
    fn subscribe(&mut self) {
        // The relay forgets what it held.
        self.restart(&["r", "x"]);
        let subscribe = Request::Subscribe { ticket: 0, from: Start::At(1), credit: u32::MAX, timely: false };
        self.world.request(self.id("x"), STREAM, subscribe);
        self.wait(5000);
    }

    /// Reads from the first batch too. Only the foremost subscription is fetched for far ahead.
    fn subscribe_behind_another(&mut self) {
        for (ticket, from) in [(4, Start::Now), (0, Start::At(1))] {
            self.world.request(
                self.id("x"),
                STREAM,
                Request::Subscribe { ticket, from, credit: u32::MAX, timely: false },
            );
            self.wait(1000);
        }
    }

    fn wait(&mut self, millis: u64) {
        let limit = self.world.now() + Duration::from_millis(millis);
        while let Some(happening) = self.world.run_until(limit) {
            let Happening::Reply(_, reply) = happening else { continue };
            match reply.answer {
                Answer::Delivery(_) if reply.ticket != 0 => {}
                Answer::Delivery(Delivery::Batch { batch, .. }) => self.got.push(batch.seq()),
                Answer::Delivery(Delivery::Gap { seqs, .. }) => self.gaps.push(seqs),
                Answer::Outcome(Outcome::Committed(Some(seq))) => self.committed = seq,
                Answer::Failed(reason) => panic!("{reason}"),
                _ => {}
            }
        }
    }

    fn lost(&self) -> Vec<u64> {
        self.gaps.iter().cloned().flatten().collect()
    }
}

#[test]
fn batches_under_a_revoked_key_hold_up_no_later_ones() {
    for (writer, restarted) in [("s", &[][..]), ("s", &["s", "s-k1", "s-k2", "s-k3"]), ("t", &[])] {
        let mut grid = Grid::new(Format::Four);
        // The old key signs in two epochs.
        grid.publish("s");
        grid.restart(&["s"]);
        grid.publish("s");
        grid.rotate("s", true);
        grid.restart(restarted);
        grid.take_over(writer);
        grid.publish(writer);
        grid.subscribe();
        assert_eq!((grid.lost(), grid.got), (vec![1, 2, 3, 4], vec![5, 6]), "{writer}, {restarted:?}");
    }
}

#[test]
fn nor_if_it_is_revoked_while_its_successor_writes() {
    let mut grid = Grid::new(Format::Four);
    grid.publish("s");
    grid.rotate("s", false);
    grid.publish("s");
    grid.sample.draft.revoked.push(Sample::key("s").public().to_string());
    grid.apply();
    grid.subscribe();
    assert_eq!((grid.lost(), grid.got), (vec![1, 2], vec![3, 4]));
}

#[test]
#[should_panic(expected = "known bug: they wait for the retention time")]
fn nor_below_format_four() {
    let mut grid = Grid::new(Format::Three);
    grid.publish("s");
    grid.rotate("s", true);
    grid.publish("s");
    grid.subscribe();
    let got = grid.got.clone();
    grid.wait(grid.mesh.retention.as_millis() as u64);
    assert_eq!((grid.lost(), grid.got), (vec![1, 2], vec![3, 4]));
    assert_eq!(got, [3, 4], "known bug: they wait for the retention time");
}

#[test]
fn nothing_expires_for_a_key_that_is_only_replaced_or_that_signed_nothing() {
    for (source, revokes) in [("s", false), ("t", true)] {
        let mut grid = Grid::new(Format::Four);
        grid.publish("s");
        grid.rotate(source, revokes);
        grid.publish("s");
        grid.subscribe();
        assert_eq!((grid.lost(), grid.got), (vec![], vec![1, 2, 3, 4]));
    }
}

/// The standby writes the third and fourth of six batches, 20 s after the second, and its key is then revoked.
fn revoked_between_sound_batches() -> Grid {
    let mut grid = Grid::new(Format::Four);
    grid.publish("s");
    grid.wait(20_000);
    grid.take_over("t");
    grid.publish("t");
    grid.rotate("t", true);
    grid.take_over("s");
    grid.publish("s");
    grid.subscribe();
    grid
}

#[test]
fn sound_batches_before_them_keep_their_whole_time_and_they_then_go_at_once() {
    let mut grid = revoked_between_sound_batches();
    assert_eq!(grid.got[..2], [1, 2]);
    grid.wait(grid.mesh.retention.as_millis() as u64 - 25_000);
    assert_eq!((grid.lost(), grid.got), (vec![3, 4], vec![1, 2, 5, 6]));
}

#[test]
#[should_panic(expected = "known bug: they wait for the earlier ones to expire")]
fn later_batches_do_not_wait_for_that() {
    let grid = revoked_between_sound_batches();
    assert_eq!(grid.got[..2], [1, 2]);
    assert_eq!(grid.got, [1, 2, 5, 6], "known bug: they wait for the earlier ones to expire");
}

/// Has `s` and `t` write two batches each, as many `times`, and then `s` 296 at once. Then gives `t` a new key, and
/// subscribes from the first.
fn waiting_behind(format: Format, revokes: bool, times: u64) -> Grid {
    let mut grid = Grid::new(format);
    for (writer, successor) in [("s", "t"), ("t", "s")].repeat(times as usize) {
        grid.publish(writer);
        grid.world.request(grid.id(successor), STREAM, Request::Takeover { ticket: 2 });
        grid.wait(100);
    }
    for request in (4 * times + 1..).take(296) {
        grid.offer("s", request);
        grid.wait(10);
    }
    grid.rotate("t", revokes);
    grid.restart(&["r", "x"]);
    grid.subscribe_behind_another();
    grid
}

#[test]
fn nor_do_they_expire_with_those_that_they_waited_behind() {
    for (format, revokes, lost) in
        [(Format::Four, false, &[][..]), (Format::Four, true, &[3, 4]), (Format::Three, true, &[3, 4])]
    {
        let mut grid = waiting_behind(format, revokes, 1);
        grid.wait(grid.mesh.retention.as_millis() as u64 + 5000);
        assert_eq!(grid.got.len() + grid.lost().len(), 300);
        assert_eq!(grid.lost(), lost, "{format:?}");
    }
}

#[test]
fn nor_when_a_relay_still_holds_the_revoked_ones_and_no_keeper_is_asked_for_them() {
    let mut grid = Grid::new(Format::Three);
    grid.take_over("t");
    grid.publish("t");
    grid.world.request(grid.id("s"), STREAM, Request::Takeover { ticket: 2 });
    grid.wait(100);
    for request in 3..=300 {
        grid.offer("s", request);
        grid.wait(10);
    }
    // The relay fetches them for an earlier reader.
    grid.subscribe();
    grid.got.clear();
    grid.rotate("t", true);
    grid.restart(&["x"]);
    grid.subscribe_behind_another();
    grid.wait(grid.mesh.retention.as_millis() as u64 + 5000);
    assert_eq!((grid.lost(), grid.got.len()), (vec![1, 2], 298));
}

#[test]
fn nor_when_the_format_is_raised_and_does_not_list_that_key() {
    let [listed, unlisted] = [true, false].map(|is_listed| {
        let mut grid = waiting_behind(Format::Three, true, 1);
        grid.sample.draft.format = Some(Format::Four);
        grid.sample.draft.revoked.retain(|_| is_listed);
        grid.apply();
        grid.restart(&["s", "s-k1", "s-k2", "s-k3"]);
        grid.wait(grid.mesh.retention.as_millis() as u64 + 15_000);
        grid.lost()
    });
    assert_eq!([listed, unlisted], [[3, 4]; 2]);
}

#[test]
#[should_panic(expected = "known bug: expiry pauses")]
fn a_keeper_that_lacks_a_key_across_a_fork_pauses_nothing() {
    let [whole, forked] = [false, true].map(|forks| {
        let mut grid = Grid::new(Format::Three);
        let keeper = grid.id("s-k3");
        let set_cut = |grid: &mut Grid, blocked| {
            for far in grid.mesh.neighbours(keeper).to_vec() {
                for from in [far.node, keeper] {
                    grid.world.set_conditions(
                        far.link,
                        from,
                        Conditions { blocked, ..Conditions::default() },
                    );
                }
            }
        };
        set_cut(&mut grid, true);
        if forks {
            let topology = encode(grid.sample.after(&grid.mesh).signed());
            grid.world.request(keeper, Lane::Mesh, Request::Apply { ticket: 3, topology });
        }
        grid.rotate("s", false);
        set_cut(&mut grid, false);
        grid.publish("s");
        grid.take_over("t");
        grid.publish("t");
        grid.wait(grid.mesh.retention.as_millis() as u64 + 10_000);
        grid.subscribe();
        grid.lost()
    });
    assert_eq!(whole, [1, 2, 3, 4]);
    assert_eq!(forked, whole, "known bug: expiry pauses");
}

#[test]
fn nor_behind_a_second_run_of_revoked_ones() {
    let mut grid = waiting_behind(Format::Four, true, 2);
    grid.wait(grid.mesh.retention.as_millis() as u64 + 40_000);
    assert_eq!((grid.lost(), grid.got.len()), (vec![3, 4, 7, 8], 300));
}

#[test]
#[should_panic(expected = "known bug: publishing halts")]
fn the_pauses_after_many_such_runs_fit_in_the_room_that_the_manual_asks_for() {
    let [sound, revoked] = [false, true].map(|revokes| {
        let mut grid = Grid::new(Format::Four);
        (grid.sample.draft.streams[0].rate, grid.sample.draft.streams[0].batch_bytes) = (10, 4000);
        grid.payload = vec![0; 4000];
        grid.apply();
        let room = 2 * 10 * (4000 + 700) * (grid.mesh.retention.as_secs() + 10) + 200_000;
        for keeper in ["s-k1", "s-k2", "s-k3"] {
            grid.world.disk(grid.id(keeper)).capacity = Some(room);
        }
        for (writer, successor) in [("s", "t"), ("t", "s")].repeat(4) {
            grid.publish(writer);
            grid.take_over(successor);
        }
        grid.rotate("t", revokes);
        let before = grid.committed;
        for _ in 0..1500 {
            grid.offer("s", grid.committed + 1);
            grid.wait(100);
        }
        grid.committed - before
    });
    assert_eq!(sound, 1500);
    assert!(revoked == 1500, "known bug: publishing halts, and {revoked} of 1,500 are committed");
}

#[test]
fn they_outlive_the_writer_that_kept_them_and_expire_however_often_it_restarts() {
    for (restarts, kept) in [(5, true), (30, false)] {
        let mut grid = waiting_behind(Format::Four, true, 1);
        while grid.gaps.is_empty() {
            grid.wait(100);
        }
        (0..restarts).for_each(|_| grid.restart(&["s"]));
        (grid.got, grid.gaps) = (Vec::new(), Vec::new());
        grid.subscribe();
        assert_eq!(grid.lost().len(), if kept { 4 } else { 300 }, "{restarts} restarts");
        assert_eq!(grid.got.len() + grid.lost().len(), 300);
    }
}

#[test]
fn a_source_that_was_away_has_nothing_committed_under_the_key_that_was_revoked_meanwhile() {
    for format in [Format::Three, Format::Four] {
        let mut grid = Grid::new(format);
        let source = grid.id("s");
        let links = grid.mesh.neighbours(source).to_vec();
        let set_cut = |grid: &mut Grid, blocked| {
            for (link, from) in links.iter().flat_map(|far| [(far.link, far.node), (far.link, source)]) {
                let narrow = Conditions { blocked, capacity: Some(2_000_000), ..Conditions::default() };
                grid.world.set_conditions(link, from, narrow);
            }
        };
        set_cut(&mut grid, true);
        // It signs this one, which no keeper gets.
        grid.offer("s", 1);
        grid.wait(5000);
        // A large version takes a while to reach it.
        grid.sample = (0..300).fold(grid.sample, |sample, at| sample.receiver(&format!("x{at}"), &["r"]));
        grid.rotate("s", true);
        grid.wait(2000);
        set_cut(&mut grid, false);
        for _ in 0..250 {
            grid.offer("s", 1);
            grid.wait(20);
        }
        assert_eq!(grid.committed, 1);
        grid.subscribe();
        assert_eq!((grid.lost(), grid.got), (vec![], vec![1]), "{format:?}");
    }
}

#[test]
#[should_panic(expected = "known bug: it is acknowledged, and nobody gets it")]
fn nor_is_a_retry_acknowledged_for_what_a_dead_source_left_under_that_key() {
    let [sound, revoked] = [false, true].map(|revokes| {
        let mut grid = Grid::new(Format::Four);
        let source = grid.id("s");
        // Keepers store the flight, and the source never hears so.
        for far in grid.mesh.neighbours(source).to_vec() {
            grid.world.set_conditions(
                far.link,
                far.node,
                Conditions { blocked: true, ..Conditions::default() },
            );
        }
        grid.offer("s", 1);
        grid.wait(20);
        grid.world.kill(source);
        grid.rotate("s", revokes);
        grid.take_over("t");
        assert_eq!(grid.committed, 0);
        grid.offer("t", 1);
        grid.subscribe();
        grid
    });
    assert_eq!((sound.committed, sound.got), (1, vec![1]));
    assert!(
        revoked.committed == 0 || revoked.got.contains(&revoked.committed),
        "known bug: it is acknowledged, and nobody gets it"
    );
}
