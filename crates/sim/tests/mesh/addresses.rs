//! Addressed commands, while the topology forks and changes.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use rankcast_order::message::HeadMessage;
use rankcast_protocol::{Input, Machine, Output, machine, status::Status};
use rankcast_sim::{Happening, World};
use rankcast_topology::{Badge, Format, Mesh, NodeId, Sample, StreamId};
use rankcast_wire::{
    Action, Lane, Topic,
    api::{Answer, Delivery, GapCause, Outcome, Publish, Request, Start},
    branch, decode,
    disk::MemoryDisk,
    encode, only_branch,
};

use crate::tamper::{rig_with, tampered};

pub const STREAM: Lane = Lane::Stream(StreamId(0));

pub struct Grid {
    pub world: World,
    pub mesh: Mesh,
}

fn sample(format: Format) -> Sample {
    let mut sample =
        Sample::new().stream("s", &["r"]).standby("t", &["r"]).receiver("x", &["r"]).receiver("y", &["r"]);
    sample.draft.format = Some(format);
    sample
}

pub fn with_east(mut sample: Sample, member: &str) -> Sample {
    sample.draft.nodes.iter_mut().find(|node| node.name == member).unwrap().groups = vec!["east".into()];
    sample
}

impl Grid {
    pub fn new(mesh: Mesh) -> Self {
        let mut world = World::new(1, Box::new(machine));
        for (&id, node) in &mesh.nodes {
            world.install(id, Sample::key(&node.name), mesh.clone());
            world.start(id);
        }
        let mut grid = Self { world, mesh };
        grid.wait(2);
        grid
    }

    pub fn id(&self, name: &str) -> NodeId {
        self.mesh.node_named(name).unwrap()
    }

    pub fn wait(&mut self, seconds: u64) -> Vec<Answer> {
        let limit = self.world.now() + Duration::from_secs(seconds);
        let answer = |it| if let Happening::Reply(_, reply) = it { Some(reply.answer) } else { None };
        std::iter::from_fn(|| self.world.run_until(limit)).filter_map(answer).collect()
    }

    fn offer(&mut self, source: &str, request: u64, to: &[&str], valid_for_ms: Option<u32>) {
        self.offer_bytes(source, request, to, valid_for_ms, 48_000);
    }

    pub fn offer_bytes(
        &mut self,
        source: &str,
        request: u64,
        to: &[&str],
        valid_for_ms: Option<u32>,
        len: usize,
    ) {
        let publish = Publish {
            publisher: "p".into(),
            request,
            resumes: false,
            repeats: false,
            epoch: None,
            made: None,
            valid_for_ms,
            to: to.iter().map(|&name| name.into()).collect(),
            payload: vec![7; len].into(),
        };
        self.world.request(self.id(source), STREAM, Request::Publish { ticket: request, publish });
    }

    pub fn is_committed(
        &mut self,
        source: &str,
        request: u64,
        to: &[&str],
        valid_for_ms: Option<u32>,
    ) -> bool {
        self.offer(source, request, to, valid_for_ms);
        match &self.wait(1)[..] {
            [Answer::Outcome(Outcome::Committed(_)) | Answer::Addressed(..)] => true,
            [Answer::Outcome(Outcome::NotSent { retry: false, .. })] => false,
            other => panic!("{other:?}"),
        }
    }

    pub fn apply(&mut self, mesh: Mesh) {
        self.world.request(
            self.id("r"),
            Lane::Mesh,
            Request::Apply { ticket: 0, topology: encode(mesh.signed()) },
        );
        self.mesh = mesh;
    }

    /// The version that a source reports to be in effect, which `topology apply` waits for.
    fn committed_version(&mut self, source: &str) -> Option<u64> {
        self.world.request(self.id(source), Lane::Mesh, Request::Status { ticket: 0 });
        let json = self
            .wait(1)
            .into_iter()
            .find_map(|it| if let Answer::Status(json) = it { Some(json) } else { None });
        serde_json::from_str::<Status>(&json.unwrap()).unwrap().nodes[0].log.as_ref()?.committed_version
    }

    /// What a receiver's subscriber gets for each number.
    pub fn read(&mut self, receiver: NodeId) -> Vec<String> {
        self.read_from(receiver, Start::At(1))
    }

    pub fn subscribe(&mut self, receiver: NodeId, from: Start) -> Vec<Answer> {
        self.world.request(
            receiver,
            STREAM,
            Request::Subscribe { ticket: 0, from, credit: u32::MAX, timely: false },
        );
        self.wait(5)
    }

    pub fn read_from(&mut self, receiver: NodeId, from: Start) -> Vec<String> {
        causes(self.subscribe(receiver, from))
    }
}

/// What was told of each number. A gap that has none shows once.
fn causes(told: Vec<Answer>) -> Vec<String> {
    let got = |answer| match answer {
        Answer::Delivery(Delivery::Batch { .. }) => vec!["Batch".into()],
        Answer::Delivery(Delivery::Gap { seqs, cause, .. }) => {
            vec![format!("{cause:?}"); seqs.count().max(1)]
        }
        _ => Vec::new(),
    };
    told.into_iter().flat_map(got).collect()
}

#[test]
fn a_receiver_beyond_a_fork_takes_no_command_for_the_one_that_has_its_id_at_the_source() {
    for (format, expected) in [(Format::Six, "Passed"), (Format::Seven, "Passed")] {
        let common = sample(format).link("r", "far");
        let west = common.clone().receiver("west", &["r"]).after(&common.mesh());
        let east = common.clone().receiver("other", &["far"]).after(&common.mesh());
        let (mut grid, shared_id) = (Grid::new(common.mesh()), east.node_named("other").unwrap());
        grid.world.kill(grid.id("far"));
        grid.apply(west);
        for (id, name) in [(grid.id("far"), "far"), (shared_id, "other")] {
            grid.world.install(id, Sample::key(name), east.clone());
            grid.world.start(id);
        }
        grid.wait(5);
        assert!(grid.is_committed("s", 1, &["west"], None) && grid.is_committed("s", 2, &[], None));
        assert_eq!(grid.read(shared_id), [expected, "Batch"]);
        assert_eq!(
            grid.world.counters(shared_id)[rankcast_wire::Counter::Expired],
            u64::from(expected == "Ambiguous")
        );
    }
}

#[test]
fn a_group_is_looked_up_as_a_batch_gets_its_number_however_long_it_has_queued() {
    let mut slow = sample(Format::Six);
    slow.draft.streams[0].rate = 10;
    let mut grid = Grid::new(with_east(slow.clone(), "x").mesh());
    (1..=100).for_each(|request| grid.offer("s", request, &["east"], None));
    let mut early = grid.wait(1).len();
    grid.apply(with_east(slow, "y").after(&grid.mesh));
    early += grid.wait(1).len();
    grid.wait(10);
    assert!(early < 80);
    assert_eq!(grid.read(grid.id("x"))[early..], vec!["Passed"; 100 - early]);
    assert_eq!(grid.read(grid.id("y"))[early..], vec!["Batch"; 100 - early]);
}

#[test]
fn a_repeat_is_committed_only_with_the_same_names_at_any_writer() {
    for format in [Format::Six, Format::Seven] {
        let mut grid = Grid::new(with_east(sample(format), "x").mesh());
        let check = |grid: &mut Grid, source, request| {
            assert!(grid.is_committed(source, request, &["east", "y"], Some(900)));
            for valid_for_ms in [Some(900), Some(400), None] {
                assert!(grid.is_committed(source, request, &["Y", "east"], valid_for_ms));
            }
            for to in [&["y"][..], &[]] {
                assert!(!grid.is_committed(source, request, to, Some(900)));
            }
        };
        [1, 2, 1].into_iter().for_each(|request| check(&mut grid, "s", request));
        // The group goes, and another source writes.
        grid.apply(sample(format).after(&grid.mesh));
        grid.world.request(grid.id("t"), STREAM, Request::Takeover { ticket: 0 });
        grid.wait(2);
        check(&mut grid, "t", 1);
        // By now the last request is only in checkpoints.
        grid.wait(120);
        for name in ["s-k1", "s-k2", "s-k3", "t"] {
            grid.world.kill(grid.id(name));
            grid.world.start(grid.id(name));
            grid.wait(5);
        }
        check(&mut grid, "t", 2);
    }
}

#[test]
fn a_merge_from_either_side_keeps_the_ids_by_which_a_log_knows_its_members() {
    let first = sample(Format::Six);
    let grown = |sample: Sample| sample.spare("new-keeper", &["r"]).standby("new-source", &["r"]);
    let west = grown(first.clone()).after(&first.mesh());
    let east = first.clone().receiver("a", &["r"]).receiver("b", &["r"]);
    let (both, east) = (grown(east.clone()), east.after(&first.mesh()));
    for (own, other) in [(&west, &east), (&east, &west)] {
        let merged = both.draft.sign(Some(&own.merged_with(other)), &Sample::key("operator")).unwrap();
        assert_eq!([merged.descends_from(own), merged.descends_from(other)], [Ok(()), Ok(())]);
        for name in ["new-keeper", "new-source"] {
            assert_eq!(merged.node_named(name), west.node_named(name));
        }
    }
    // One that is deleted and added again is another, and a version that knows nothing of it is a fork.
    let deleted = first.after(&west);
    assert_ne!(grown(first.clone()).after(&deleted).node_named("new-keeper"), west.node_named("new-keeper"));
    assert!(grown(first).after(&west).descends_from(&deleted).is_err());
}

#[test]
fn batches_for_others_that_expire_unread_are_no_gap() {
    let mut grid = with_expired_batches(Format::Six, |_| {});
    assert_eq!(grid.read(grid.id("x")), ["Passed", "Passed", "Expired", "Passed", "Expired"]);
}

#[test]
fn what_a_revoked_key_said_of_expired_batches_addressees_is_forgotten() {
    let (mut grid, mut next) = (with_expired_batches(Format::Six, |_| {}), sample(Format::Six));
    let source = next.draft.nodes.iter_mut().find(|node| node.name == "s").unwrap();
    next.draft.revoked.push(std::mem::replace(&mut source.key, Sample::key("new").public().to_string()));
    grid.world.prepare_key(grid.id("s"), Sample::key("new"));
    grid.apply(next.after(&grid.mesh));
    grid.wait(5);
    assert_eq!(grid.read(grid.id("x")), ["Expired"; 5]);
}

#[test]
fn at_format_6_a_receiver_that_was_off_gives_a_gap_for_all_that_has_expired() {
    let mut grid = with_expired_batches(Format::Six, |grid| grid.world.kill(grid.id("x")));
    for (request, to) in (6..).zip(["y", "x"]) {
        assert!(grid.is_committed("s", request, &[to], None));
    }
    grid.world.start(grid.id("x"));
    assert_eq!(grid.read(grid.id("x")), [&["Expired"; 5][..], &["Passed", "Batch"]].concat());
}

const TOLD_APART: [&str; 5] = ["Passed", "Passed", "Expired", "Passed", "Expired"];

#[test]
#[should_panic(expected = "known bug: others' batches show as a gap")]
fn at_format_6_a_receiver_that_was_off_gives_no_gap_for_others_batches() {
    let mut grid = with_expired_batches(Format::Six, |grid| grid.world.kill(grid.id("x")));
    grid.world.start(grid.id("x"));
    let read = grid.read(grid.id("x"));
    assert_eq!((read.len(), &*read[2]), (5, "Expired"));
    assert_eq!(read, TOLD_APART, "known bug: others' batches show as a gap");
}

#[test]
fn a_receiver_that_was_off_gives_a_gap_just_for_its_own_expired_batches() {
    let mut grid = with_expired_batches(Format::Seven, |grid| grid.world.kill(grid.id("x")));
    for (request, to) in (6..).zip(["y", "x"]) {
        assert!(grid.is_committed("s", request, &[to], None));
    }
    grid.world.start(grid.id("x"));
    assert_eq!(grid.read(grid.id("x")), [&TOLD_APART[..], &["Passed", "Batch"]].concat());
}

#[test]
fn a_denial_that_was_asked_for_with_no_uplink_comes_as_soon_as_one_is_back() {
    let mut grid = with_expired_batches(Format::Seven, |grid| grid.world.kill(grid.id("x")));
    let (x, r) = (grid.id("x"), grid.id("r"));
    grid.world.start(x);
    grid.world.request(
        x,
        STREAM,
        Request::Subscribe { ticket: 0, from: Start::At(1), credit: 0, timely: false },
    );
    grid.wait(2);
    grid.world.kill(r);
    grid.wait(1);
    grid.world.request(x, STREAM, Request::Credit { ticket: 0, credit: u32::MAX });
    assert!(causes(grid.wait(1)).is_empty());
    grid.world.start(r);
    // Whatever follows the gap waits for it, and expires meanwhile.
    assert_eq!(causes(grid.wait(2)), TOLD_APART);
}

#[test]
fn whom_expired_batches_were_for_outlasts_every_writer_and_every_keepers_disk() {
    let mut grid = with_expired_batches(Format::Seven, |grid| grid.world.kill(grid.id("x")));
    grid.world.kill(grid.id("s"));
    for is_emptied in [false, true] {
        for keeper in ["s-k1", "s-k2", "s-k3"].map(|name| grid.id(name)) {
            grid.world.kill(keeper);
            if is_emptied {
                *grid.world.disk(keeper) = Default::default();
            }
            grid.world.start(keeper);
            grid.wait(8);
        }
    }
    grid.world.kill(grid.id("t"));
    grid.wait(3);
    grid.world.start(grid.id("x"));
    grid.wait(2);
    assert_eq!(grid.read(grid.id("x")), TOLD_APART);
}

#[test]
fn expired_batches_for_a_large_group_are_judged_by_its_members_of_that_time() {
    let group = |member| {
        let add = |it: Sample, nth| with_east(it.receiver(&format!("w{nth}"), &["r"]), &format!("w{nth}"));
        with_east((0..40).fold(keeping_little(Format::Seven), add), member)
    };
    let mut grid = Grid::new(group("x").mesh());
    let receivers = Vec::from_iter(grid.mesh.bearers().into_values());
    receivers.into_iter().for_each(|id| grid.world.kill(id));
    // These share a generation.
    (1..)
        .zip(["east", "w7", "east"])
        .for_each(|(request, to)| grid.offer_bytes("s", request, &[to], None, 20));
    grid.wait(1);
    grid.apply(group("y").after(&grid.mesh));
    grid.wait(2);
    assert!(grid.is_committed("s", 4, &["east"], None));
    grid.wait(60);
    ["x", "y"].into_iter().for_each(|name| grid.world.start(grid.id(name)));
    assert_eq!(grid.read(grid.id("x")), ["Expired", "Passed", "Expired", "Passed"]);
    assert_eq!(grid.read(grid.id("y")), ["Passed", "Passed", "Passed", "Expired"]);
}

#[test]
fn a_position_from_a_log_that_was_put_back_passes_over_no_expired_batch() {
    for (is_put_back, is_off) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut grid = Grid::new(keeping_little(Format::Seven).mesh());
        let (x, all) = (grid.id("x"), Vec::from_iter(grid.mesh.nodes.keys().copied()));
        let restart = |grid: &mut Grid, disks: Option<&[MemoryDisk]>| {
            all.iter().for_each(|&node| grid.world.kill(node));
            all.iter()
                .zip(disks.unwrap_or_default())
                .for_each(|(&node, disk)| *grid.world.disk(node) = disk.clone());
            let disks = Vec::from_iter(all.iter().map(|&node| grid.world.disk(node).clone()));
            all.iter().for_each(|&node| grid.world.start(node));
            grid.wait(10);
            disks
        };
        assert!(grid.is_committed("s", 1, &["y"], None));
        let snapshot = restart(&mut grid, None);
        assert!(grid.is_committed("s", 2, &["y"], None));
        let told = grid.subscribe(x, Start::At(1));
        let history =
            told.iter().rev().find_map(|it| if let Answer::History(it) = it { Some(*it) } else { None });
        restart(&mut grid, is_put_back.then_some(&snapshot));
        if is_off {
            grid.world.kill(x);
        }
        assert!(grid.is_committed("s", 2, &[if is_put_back { "x" } else { "y" }], None));
        assert!(grid.is_committed("s", 3, &["y"], None));
        grid.wait(60);
        if is_off {
            grid.world.start(x);
        }
        let read = grid.read_from(x, Start::After { next: 3, history: history.unwrap() });
        assert_eq!(read, [if is_put_back { "Expired" } else { "Passed" }]);
    }
}

#[test]
#[should_panic(expected = "known bug: it is not told")]
fn nor_does_one_from_a_log_whose_writers_memory_was_put_back_too() {
    // Two worlds of one seed are alike in every memory and disk, as after a snapshot of them all.
    let [mut lost, mut grid] = [(); 2].map(|()| {
        let mut grid = Grid::new(keeping_little(Format::Seven).mesh());
        assert!(grid.is_committed("s", 1, &["y"], None));
        grid
    });
    let x = grid.id("x");
    assert!(lost.is_committed("s", 2, &["y"], None));
    let position = after_passes(lost.subscribe(x, Start::At(1))).pop().unwrap();
    assert!(matches!(position, Start::After { next: 3, .. }));
    assert!(grid.is_committed("s", 2, &["x"], None) && grid.is_committed("s", 3, &["y"], None));
    grid.wait(60);
    assert_ne!(grid.read_from(x, position), ["Passed"], "known bug: it is not told of its batch 2");
}

/// The position after each run of others' batches that a subscriber is told of.
fn after_passes(told: Vec<Answer>) -> Vec<Start> {
    let mut last = 0;
    let position = |answer| match (answer, std::mem::take(&mut last)) {
        (Answer::History(history), _) => {
            last = history;
            None
        }
        (Answer::Delivery(Delivery::Gap { seqs, cause: GapCause::Passed, .. }), history) => {
            Some(Start::After { next: seqs.end, history })
        }
        _ => None,
    };
    told.into_iter().filter_map(position).collect()
}

/// Batches 1 to 7 have expired, under two runs of the writer, and 8 to 10 have not. `x`'s own are 4, 6 and 10.
fn resume_after_each_pass(addressed_only: bool, is_off: bool) {
    let mut sample = keeping_little(Format::Seven);
    sample.draft.nodes.iter_mut().for_each(|node| node.addressed_only = addressed_only && node.name == "x");
    let mut grid = Grid::new(sample.mesh());
    let x = grid.id("x");
    if is_off {
        grid.world.kill(x);
    }
    for (request, to) in (1..).zip(["y", "y", "y", "x", "y", "x", "y", "y", "y", "x"]) {
        assert!(grid.is_committed("s", request, &[to], None));
        if request == 2 {
            grid.world.kill(grid.id("s"));
            grid.world.start(grid.id("s"));
            grid.wait(5);
        } else if request == 7 {
            grid.wait(25);
        }
    }
    // The expiry mark comes to lie within a run of others' batches, and short of the log's end.
    grid.wait(15);
    if is_off {
        grid.world.start(x);
    }
    let whole =
        ["Passed", "Passed", "Passed", "Expired", "Passed", "Expired", "Passed", "Passed", "Passed", "Batch"];
    let positions = after_passes(grid.subscribe(x, Start::At(1)));
    assert!(positions.len() >= 3, "{positions:?}");
    for (ticket, from) in (1..).zip(positions) {
        let Start::After { next, .. } = from else { unreachable!() };
        grid.world.request(x, STREAM, Request::Subscribe { ticket, from, credit: 99, timely: false });
        assert_eq!(causes(grid.wait(1)), whole[next as usize - 1..], "from {next}");
    }
}

#[test]
fn a_position_among_others_expired_batches_is_vouched_for_at_an_addressed_only_receiver() {
    [true, false].into_iter().for_each(|is_off| resume_after_each_pass(true, is_off));
}

#[test]
fn and_at_an_ordinary_one() {
    [true, false].into_iter().for_each(|is_off| resume_after_each_pass(false, is_off));
}

#[test]
fn and_at_format_6() {
    let mut grid = Grid::new(keeping_little(Format::Six).mesh());
    (1..=10).for_each(|request| assert!(grid.is_committed("s", request, &["y"], None)));
    // Some of these begin while the expiry mark lies within the run.
    for ticket in 0..45 {
        let subscribe = Request::Subscribe { ticket, from: Start::At(1), credit: 99, timely: false };
        grid.world.request(grid.id("x"), STREAM, subscribe);
        let positions = after_passes(grid.wait(1));
        assert!(matches!(positions.last(), Some(Start::After { next: 11, .. })), "{positions:?}");
        assert!(!positions.iter().any(|it| matches!(it, Start::After { history: 0, .. })), "{positions:?}");
    }
}

#[test]
fn a_position_that_has_only_a_branch_is_not_taken_on_another() {
    let mut grid = with_expired_batches(Format::Seven, |grid| grid.world.kill(grid.id("x")));
    assert!(grid.is_committed("s", 6, &["x"], None));
    grid.world.start(grid.id("x"));
    let Start::After { next: 3, history } = after_passes(grid.subscribe(grid.id("x"), Start::At(1)))[0]
    else {
        panic!("batches 1 and 2 are for others");
    };
    let history = only_branch(branch(history) ^ 1);
    grid.world.request(grid.id("x"), STREAM, Request::Unsubscribe { ticket: 0 });
    assert_eq!(
        grid.read_from(grid.id("x"), Start::After { next: 4, history }),
        ["Expired", "Expired", "Batch"]
    );
    grid.world.request(grid.id("x"), STREAM, Request::Unsubscribe { ticket: 0 });
    let told = grid.subscribe(grid.id("x"), Start::After { next: 6, history });
    assert!(matches!(told.last(), Some(Answer::Failed(why)) if why.contains("gone back")), "{told:?}");
}

/// What `x` reads if its uplink `r` puts another badge into its questions, and maybe its own back into the answers.
fn read_through_a_liar(forges: bool, uplinks: &[&str]) -> Vec<String> {
    let sample = Sample::new().stream("s", &["r", "honest"]).receiver("x", uplinks).receiver("y", &["r"]);
    let mut sample = sample.receiver("idle", &["r"]);
    (sample.draft.format, sample.draft.streams[0].keep_s) = (Some(Format::Seven), Some(0));
    let mesh = sample.mesh();
    let [own, idle] = ["x", "idle"].map(|name| mesh.badge(mesh.node_named(name).unwrap()).unwrap());
    let swap = move |bytes: &mut bytes::Bytes, from: Badge, to: Badge| {
        let mut changed = bytes.to_vec();
        let at = changed.windows(8).position(|it| it == from.0);
        at.into_iter().for_each(|at| changed[at..at + 8].copy_from_slice(&to.0));
        *bytes = changed.into();
    };
    let rig = rig_with(&sample, &["r"], move |honest, _, _| {
        tampered(honest, move |lane: &mut dyn Machine, mut input: Input, out: &mut Output| {
            if let Input::Message { topic: Topic::Head, bytes, .. } = &mut input {
                swap(bytes, own, idle);
            }
            lane.handle(input, out);
            for action in out.io.actions.iter_mut().filter(|_| forges) {
                if let Action::Message { topic: Topic::Head, bytes, .. } = action
                    && let Some(HeadMessage::Denial(_)) = decode(bytes)
                {
                    swap(bytes, idle, own);
                }
            }
        })
    });
    let mut grid = Grid { world: rig.world, mesh: rig.mesh };
    ["x", "y", "idle"].into_iter().for_each(|name| grid.world.kill(grid.id(name)));
    grid.wait(1);
    for (request, to) in (1..).zip(["y", "x", "y"]) {
        assert!(grid.is_committed("s", request, &[to], None));
    }
    grid.wait(60);
    grid.world.start(grid.id("x"));
    grid.read(grid.id("x"))
}

#[test]
fn a_liar_cannot_have_an_expired_command_passed_over_and_widens_the_gap_only_as_the_sole_uplink() {
    for forges in [false, true] {
        assert_eq!(read_through_a_liar(forges, &["r"]), ["Expired"; 3]);
        assert_eq!(read_through_a_liar(forges, &["r", "honest"]), ["Passed", "Expired", "Passed"]);
    }
}

pub fn keeping_little(format: Format) -> Sample {
    let mut sample = sample(format);
    sample.draft.streams[0].keep_s = Some(0);
    sample
}

fn with_expired_batches(format: Format, prepare: fn(&mut Grid)) -> Grid {
    let mut grid = Grid::new(keeping_little(format).mesh());
    prepare(&mut grid);
    for (request, to) in (1..).zip(["y", "y", "x", "y", "all"]) {
        assert!(grid.is_committed("s", request, &[to], None));
    }
    grid.wait(120);
    grid
}

#[test]
fn a_removed_source_stops_though_it_has_never_heard_of_the_operator_who_removed_it() {
    let mut sample = Sample::new().stream("other", &["r"]).receiver("x", &["r"]);
    let mut grid = Grid::new(sample.clone().stream("s", &["r"]).mesh());
    let (site, source) = (["s", "s-k1", "s-k2", "s-k3"].map(|name| grid.id(name)), grid.id("s"));
    let mut mesh = grid.mesh.clone();
    for (from, to) in [("operator", "second"), ("second", "third")] {
        sample.draft.operators = vec![Sample::key(to).public().to_string()];
        mesh = sample.clone().stream("s", &["r"]).draft.sign(Some(&mesh), &Sample::key(from)).unwrap();
    }
    let writes = |grid: &mut Grid| {
        let question = Request::LastRequest { ticket: 0, publisher: "p".into() };
        grid.world.request(source, Lane::Stream(StreamId(1)), question);
        grid.wait(3).iter().any(|answer| matches!(answer, Answer::LastRequest(_)))
    };
    assert!(writes(&mut grid));
    grid.apply(sample.draft.sign(Some(&mesh), &Sample::key("third")).unwrap());
    grid.wait(10);
    assert!(site.iter().all(|&node| grid.world.mesh(node).version == 1) && !writes(&mut grid));
}

#[test]
fn a_change_of_groups_takes_effect_only_after_what_was_numbered_as_the_log_halted() {
    let mut grid = Grid::new(with_east(sample(Format::Six), "x").mesh());
    let frozen = ["s-k1", "s-k2"].map(|name| grid.id(name));
    frozen.into_iter().for_each(|keeper| grid.world.pause(keeper));
    grid.offer("s", 1, &["east"], None);
    grid.apply(with_east(sample(Format::Six), "y").after(&grid.mesh));
    for _ in 0..10 {
        assert!(grid.committed_version("s").max(grid.committed_version("t")) < Some(2));
    }
    frozen.into_iter().for_each(|keeper| grid.world.resume(keeper));
    grid.wait(5);
    let writer = ["s", "t"].into_iter().find(|source| grid.committed_version(source) == Some(2)).unwrap();
    assert!(grid.is_committed(writer, 2, &["east"], None));
    assert_eq!(
        [grid.read(grid.id("x")), grid.read(grid.id("y"))],
        [["Batch", "Passed"], ["Passed", "Batch"]]
    );
}

#[test]
fn a_source_that_missed_a_change_of_groups_commits_nothing_until_it_has_that_version() {
    let (mut rig, is_deaf) = crate::sealed::out_of_date(&with_east(sample(Format::Six), "x"), &["s", "t"]);
    is_deaf.store(true, Relaxed);
    rig.apply("r", &with_east(sample(Format::Six), "y").after(&rig.mesh));
    let mut grid = Grid { world: rig.world, mesh: rig.mesh };
    grid.wait(1);
    grid.offer("s", 1, &["east"], None);
    assert!(
        grid.wait(5).iter().any(|it| matches!(it, Answer::Outcome(Outcome::NotSent { retry: true, .. })))
    );
    is_deaf.store(false, Relaxed);
    grid.wait(15);
    grid.offer("s", 1, &["east"], None);
    assert!(grid.wait(1).iter().any(|it| matches!(it, Answer::Addressed(..))));
}

#[test]
fn a_change_of_groups_beyond_a_fork_holds_up_only_groups_batches_and_only_from_most_keepers() {
    let common = with_east(sample(Format::Six), "x");
    let other = with_east(sample(Format::Six), "y");
    let far = other.after(&common.after(&common.mesh()));
    let mut grid = Grid::new(common.mesh());
    grid.apply(common.receiver("new", &["r"]).after(&grid.mesh));
    for (request, keeper) in [(1, "s-k1"), (3, "s-k2")] {
        grid.world.kill(grid.id(keeper));
        grid.world.install(grid.id(keeper), Sample::key(keeper), far.clone());
        grid.world.start(grid.id(keeper));
        grid.wait(8);
        assert!(grid.is_committed("s", request, &["x"], None));
        grid.offer("s", request + 1, &["east"], None);
        assert_eq!(matches!(grid.wait(1)[..], [Answer::Addressed(..)]), keeper == "s-k1");
    }
}

/// One side of a fork adds 400 receivers to a group. The other side, two relays away, gives the first
/// of their ids to `other`. Both sides have `near`, which is in the group. Returns the grid, `other` and `near`.
fn beyond_a_fork_that_enlarged_a_group(sealed: bool) -> (Grid, [NodeId; 2]) {
    let common = sample(Format::Seven).link("r", "mid").link("mid", "far").receiver("near", &["far"]);
    let mut common = with_east(common, "near");
    common.draft.streams[0].sealed = sealed;
    let add =
        |sample: Sample, nth| with_east(sample.receiver(&format!("w{nth}"), &["r"]), &format!("w{nth}"));
    let west = (0..400).fold(common.clone(), add).after(&common.mesh());
    let east = common.clone().receiver("other", &["far"]).after(&common.mesh());
    let mut grid = Grid::new(common.mesh());
    let beyond = ["mid", "far", "near", "other"].map(|name| (east.node_named(name).unwrap(), name));
    beyond[..3].iter().for_each(|&(id, _)| grid.world.kill(id));
    grid.apply(west);
    for (id, name) in beyond {
        grid.world.install(id, Sample::key(name), east.clone());
        grid.world.start(id);
    }
    grid.wait(5);
    (grid, [beyond[3].0, beyond[2].0])
}

#[test]
fn receivers_beyond_a_fork_fetch_a_large_group_and_take_just_their_own_commands() {
    for (sealed, source_dies) in [(false, false), (true, false), (false, true)] {
        let (mut grid, [other, near]) = beyond_a_fork_that_enlarged_a_group(sealed);
        assert!(grid.is_committed("s", 1, &["east"], None));
        // These share a generation, and have another set.
        for request in 2..=4 {
            grid.offer_bytes("s", request, &["east", "x"], None, 20);
        }
        grid.wait(1);
        assert!(grid.is_committed("s", 5, &["near"], None));
        if source_dies {
            ["s", "t"].into_iter().for_each(|source| grid.world.kill(grid.id(source)));
        }
        assert_eq!(grid.read(other), ["Passed"; 5]);
        assert_eq!(grid.read(near), ["Batch"; 5]);
    }
}

#[test]
#[should_panic(expected = "known bug: the link stays down")]
fn a_receiver_beyond_a_fork_is_served_by_an_uplink_that_has_a_new_key() {
    for key in ["r", "new"] {
        let common = sample(Format::Seven);
        let mut west = common.clone().receiver("west", &["r"]);
        west.draft.nodes.iter_mut().find(|it| it.name == "r").unwrap().key =
            Sample::key(key).public().to_string();
        let east = common.clone().receiver("east", &["r"]).after(&common.mesh());
        let mut grid = Grid::new(common.mesh());
        let (relay, x) = (grid.id("r"), grid.id("x"));
        grid.world.kill(x);
        // Its machine is replaced, so it cannot answer with its earlier key.
        grid.world.kill(relay);
        let west = west.after(&common.mesh());
        grid.world.install(relay, Sample::key(key), west.clone());
        grid.world.start(relay);
        let topology = encode(west.signed());
        for node in ["s", "y"] {
            let apply = Request::Apply { ticket: 0, topology: topology.clone() };
            grid.world.request(grid.id(node), Lane::Mesh, apply);
        }
        grid.wait(5);
        grid.world.install(x, Sample::key("x"), east);
        grid.world.start(x);
        grid.wait(5);
        assert!(grid.is_committed("s", 1, &[], None));
        assert_eq!(grid.read(grid.id("y")), ["Batch"]);
        let is_served = grid.read(x) == ["Batch"];
        assert!(is_served || key == "new");
        assert!(is_served, "known bug: the link stays down");
    }
}
