//! A writer's key is revoked while a subscriber lacks batches that it signed. The next writer signs them anew.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use rankcast_protocol::machine;
use rankcast_sim::{Conditions, Happening, World};
use rankcast_topology::{Format, Mesh, NodeId, PublicKey, Sample, StreamId};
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
    /// The keys that signed what it got.
    keys: BTreeSet<PublicKey>,
    /// Each order to expire that the subscriber was told of, and whether a notice came with it.
    cancelled: Vec<(u64, bool)>,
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
            keys: BTreeSet::new(),
            cancelled: Vec::new(),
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
            to: Default::default(),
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
        self.read();
    }

    /// Reads from the first batch for 5 s, with nothing restarted.
    fn read(&mut self) {
        (self.got, self.gaps, self.keys) = Default::default();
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
                Answer::Delivery(Delivery::Batch { batch, .. }) => {
                    self.got.push(batch.seq());
                    self.keys.insert(batch.header().signed_by());
                }
                Answer::Delivery(Delivery::Gap { seqs, .. }) => self.gaps.push(seqs),
                Answer::Cancelled { before, notice } => self.cancelled.push((before, notice.is_some())),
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
fn batches_under_a_revoked_key_are_delivered_under_the_next_writers() {
    for (writer, restarted) in [("s", &[][..]), ("s", &["s", "s-k1", "s-k2", "s-k3"]), ("t", &[])] {
        for format in [Format::Six, Format::Seven] {
            let mut grid = Grid::new(format);
            // The old key signs in two epochs.
            grid.publish("s");
            grid.restart(&["s"]);
            grid.publish("s");
            grid.rotate("s", true);
            grid.restart(restarted);
            grid.take_over(writer);
            grid.publish(writer);
            grid.subscribe();
            assert_eq!(grid.keys, [grid.mesh.key(grid.id(writer)).unwrap()].into());
            assert_eq!((grid.lost(), grid.got), (vec![], Vec::from_iter(1..=6)), "{writer}, {restarted:?}");
        }
    }
}

#[test]
fn small_batches_that_share_generations_are_signed_anew_together() {
    let mut grid = Grid::new(Format::NEWEST);
    (1..=30).for_each(|request| grid.offer("s", request));
    grid.wait(1000);
    grid.rotate("s", true);
    grid.restart(&["r", "x"]);
    grid.publish("s");
    grid.subscribe();
    assert_eq!(grid.keys, [grid.mesh.key(grid.id("s")).unwrap()].into());
    assert_eq!((grid.lost(), grid.got), (vec![], Vec::from_iter(1..=32)));
}

#[test]
fn batches_outlast_a_revocation_while_the_successor_writes_also_in_the_archive() {
    for wait in [0, 100_000] {
        let mut grid = Grid::new(Format::NEWEST);
        grid.sample.draft.streams[0].keep_s = None;
        grid.apply();
        grid.publish("s");
        grid.restart(&["s-k1", "s-k2", "s-k3"]);
        grid.rotate("s", false);
        grid.publish("s");
        grid.wait(wait);
        grid.sample.draft.revoked.push(Sample::key("s").public().to_string());
        grid.apply();
        grid.subscribe();
        assert_eq!((grid.lost(), grid.got), (vec![], vec![1, 2, 3, 4]));
    }
}

#[test]
fn batches_under_a_key_that_is_only_replaced_keep_their_signature() {
    for (source, revokes) in [("s", false), ("t", true)] {
        let mut grid = Grid::new(Format::NEWEST);
        grid.publish("s");
        grid.rotate(source, revokes);
        grid.publish("s");
        grid.subscribe();
        assert!(grid.keys.contains(&Sample::key("s").public()));
        assert_eq!((grid.lost(), grid.got), (vec![], vec![1, 2, 3, 4]));
    }
}

/// Has `s` and `t` write two batches each, as many `times`, and then `s` 296 at once.
fn written_in_turn(times: u64) -> Grid {
    let mut grid = Grid::new(Format::NEWEST);
    for (writer, successor) in [("s", "t"), ("t", "s")].repeat(times as usize) {
        grid.publish(writer);
        grid.world.request(grid.id(successor), STREAM, Request::Takeover { ticket: 2 });
        grid.wait(100);
    }
    for request in (4 * times + 1..).take(296) {
        grid.offer("s", request);
        grid.wait(10);
    }
    grid
}

#[test]
fn runs_of_revoked_batches_between_sound_ones_hold_up_nothing_and_expire_on_time() {
    for (times, revoked) in [(1, "t"), (4, "t"), (1, "s")] {
        let mut grid = written_in_turn(times);
        grid.rotate(revoked, true);
        grid.restart(&["r", "x"]);
        grid.subscribe_behind_another();
        grid.wait(2000);
        assert_eq!((grid.lost(), &grid.got), (vec![], &Vec::from_iter(1..=296 + 4 * times)));
        grid.wait(grid.mesh.retention.as_millis() as u64);
        grid.subscribe();
        assert_eq!(grid.lost().len() as u64, 296 + 4 * times);
    }
}

#[test]
fn what_a_relay_or_a_receiver_holds_under_the_revoked_key_is_fetched_again() {
    for restarted in [&[][..], &["x"]] {
        let mut grid = written_in_turn(1);
        // The relay fetches them for an earlier reader, and the receiver holds them for one that takes none.
        grid.subscribe();
        grid.world.request(
            grid.id("x"),
            STREAM,
            Request::Subscribe { ticket: 5, from: Start::At(1), credit: 0, timely: false },
        );
        grid.wait(1000);
        grid.rotate("t", true);
        grid.restart(restarted);
        grid.read();
        assert_eq!(grid.keys, [Sample::key("s").public()].into());
        assert_eq!((grid.lost(), grid.got.len()), (vec![], 300));
    }
}

#[test]
fn a_reader_that_is_slow_during_a_revocation_gets_what_its_receiver_had_held_for_it() {
    let mut grid = Grid::new(Format::NEWEST);
    grid.restart(&["x"]);
    let subscribe = Request::Subscribe { ticket: 0, from: Start::At(1), credit: 1, timely: false };
    grid.world.request(grid.id("x"), STREAM, subscribe);
    grid.publish("s");
    grid.rotate("s", true);
    grid.publish("s");
    grid.world.request(grid.id("x"), STREAM, Request::Credit { ticket: 0, credit: 9 });
    grid.wait(3000);
    assert_eq!((grid.lost(), grid.got), (vec![], vec![1, 2, 3, 4]));
}

#[test]
fn revoked_batches_wait_for_a_writer_however_long_there_is_none() {
    let mut grid = Grid::new(Format::NEWEST);
    grid.publish("s");
    ["s", "t"].into_iter().for_each(|source| grid.world.kill(grid.id(source)));
    grid.rotate("s", true);
    grid.subscribe();
    grid.wait(2 * grid.mesh.retention.as_millis() as u64);
    assert_eq!((grid.lost(), &grid.got), (vec![], &vec![]));
    grid.world.start(grid.id("t"));
    grid.take_over("t");
    grid.wait(3000);
    assert_eq!((grid.lost(), grid.got), (vec![], vec![1, 2]));
}

#[test]
fn a_thiefs_batches_that_operators_expire_reach_no_later_reader() {
    let mut grid = Grid::new(Format::NEWEST);
    grid.publish("s");
    grid.subscribe();
    grid.world.request(
        grid.id("x"),
        STREAM,
        Request::Subscribe { ticket: 5, from: Start::At(1), credit: 0, timely: false },
    );
    grid.sample.draft.streams[0].expire_before = Some(3);
    grid.rotate("s", true);
    grid.publish("s");
    grid.read();
    assert_eq!((grid.lost(), grid.got), (vec![1, 2], vec![3, 4]));
}

#[test]
fn batches_that_operators_expire_reach_no_stalled_reader_from_its_receivers_store() {
    let mut grid = Grid::new(Format::NEWEST);
    grid.restart(&["x"]);
    let subscribe = Request::Subscribe { ticket: 0, from: Start::At(1), credit: 1, timely: false };
    grid.world.request(grid.id("x"), STREAM, subscribe);
    // These share generations, so the order cuts through one.
    (1..=10).for_each(|request| grid.offer("s", request));
    grid.wait(1000);
    grid.sample.draft.streams[0].expire_before = Some(8);
    grid.apply();
    assert_eq!(grid.cancelled, [(8, false), (8, true)]);
    // An order that has been carried out stands, even if a later version lowers it.
    grid.sample.draft.streams[0].expire_before = Some(0);
    grid.apply();
    grid.world.request(grid.id("x"), STREAM, Request::Credit { ticket: 0, credit: 100 });
    grid.wait(1000);
    assert_eq!((grid.lost(), grid.got), (vec![2, 3, 4, 5, 6, 7], vec![1, 8, 9, 10]));
}

#[test]
fn batches_that_operators_expire_reach_no_stalled_reader_beyond_a_fork() {
    let mut grid = Grid::new(Format::NEWEST);
    grid.restart(&["x"]);
    let subscribe = Request::Subscribe { ticket: 0, from: Start::At(1), credit: 1, timely: false };
    grid.world.request(grid.id("x"), STREAM, subscribe);
    (0..2).for_each(|_| grid.publish("s"));
    // The receiver takes one version 2 just as its relay takes another.
    let topology = encode(grid.sample.after(&grid.mesh).signed());
    grid.world.request(grid.id("x"), Lane::Mesh, Request::Apply { ticket: 3, topology });
    grid.sample.draft.streams[0].expire_before = Some(4);
    grid.apply();
    grid.world.request(grid.id("x"), STREAM, Request::Credit { ticket: 0, credit: 100 });
    grid.wait(1000);
    assert_eq!((grid.lost(), grid.got), (vec![2, 3], vec![1, 4]));
}

#[test]
fn an_order_to_expire_that_the_log_refuses_costs_no_batch_once_it_is_withdrawn() {
    let mut grid = Grid::new(Format::NEWEST);
    grid.publish("s");
    grid.sample.draft.streams[0].expire_before = Some(1000);
    grid.apply();
    grid.subscribe();
    grid.sample.draft.streams[0].expire_before = Some(0);
    grid.apply();
    grid.publish("s");
    assert_eq!((grid.lost(), grid.got), (vec![], vec![1, 2, 3, 4]));
}

#[test]
fn a_keeper_that_lacks_a_key_across_a_fork_puts_off_no_expiry() {
    let [whole, forked] = [false, true].map(|forks| {
        let mut grid = Grid::new(Format::Six);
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
    assert_eq!([whole, forked], [[1, 2, 3, 4]; 2]);
}

#[test]
fn many_runs_of_revoked_batches_fit_in_the_room_that_the_manual_asks_for() {
    let mut grid = Grid::new(Format::NEWEST);
    (grid.sample.draft.streams[0].rate, grid.sample.draft.streams[0].batch_bytes) = (10, 4000);
    grid.sample.draft.streams[0].keep_s = None;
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
    grid.rotate("t", true);
    let before = grid.committed;
    for _ in 0..1500 {
        grid.offer("s", grid.committed + 1);
        grid.wait(100);
    }
    assert_eq!(grid.committed - before, 1500);
}

#[test]
fn a_source_that_was_away_has_nothing_committed_under_the_key_that_was_revoked_meanwhile() {
    for format in [Format::Six, Format::Seven] {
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
fn a_retry_that_is_acknowledged_for_what_a_dead_source_left_under_that_key_is_delivered() {
    let [sound, revoked] = [false, true].map(|revokes| {
        let mut grid = Grid::new(Format::Six);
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
    assert_eq!((revoked.committed, revoked.got), (1, vec![1]));
}
