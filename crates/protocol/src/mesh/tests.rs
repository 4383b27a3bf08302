//! What keeps a large, slow mesh from feeding on its own reports and plans. The budgets are shares of the
//! whole mesh, so they show only with more links than a simulated test can afford.

use std::{collections::BTreeSet, time::Duration};

use rankcast_carry::{Tallies, Tally};
use rankcast_plan::{Loss, Plan};
use rankcast_topology::{Format, LinkId, Mesh, NodeId, Sample, Signed, StreamId, Verified};
use rankcast_wire::{Action, Identity, Lane, Outbox, Time, Topic, decode, encode};

use super::{
    MeshLane,
    board::Board,
    message::Message,
    progress::Teller,
    report::{Finding, Findings, Report},
    steer::Steer,
    watch::Watch,
};
use crate::{
    Input, Machine, Note, Output,
    status::{State, StreamStatus},
};

const STREAM: StreamId = StreamId(0);
const STEP_MS: u64 = 10;

fn ms(millis: u64) -> Time {
    Time(millis * 1000)
}

/// The relays `a` and `b`, with `x0` to `x499` on both: over a thousand links.
fn wide() -> Mesh {
    wide_at(Format::NEWEST)
}

fn wide_at(format: Format) -> Mesh {
    let mut relays = Sample::new().stream("s", &["a", "b"]);
    relays.draft.format = Some(format);
    (0..500).fold(relays, |sample, n| sample.receiver(&format!("x{n}"), &["a", "b"])).mesh()
}

fn identity(mesh: &Mesh, name: &str) -> Identity {
    let node = mesh.node_named(name).unwrap();
    Identity {
        node,
        key: Sample::key(name),
        mesh: mesh.clone(),
        room: usize::MAX,
        held_keys: Vec::new(),
        entropy: [0; 32],
    }
}

fn uplinks(me: &Identity) -> [LinkId; 2] {
    [0, 1].map(|at| me.mesh.neighbours(me.node)[at].link)
}

fn down(links: &[LinkId]) -> Findings {
    let links = links.iter().map(|&link| (link, Finding { down: true, ..Finding::default() }));
    Findings { links: links.collect(), starved: Vec::new(), ..Findings::default() }
}

fn withheld(link: LinkId) -> Findings {
    let finding = Finding { withheld: vec![STREAM], ..Finding::default() };
    Findings { links: vec![(link, finding)], starved: Vec::new(), ..Findings::default() }
}

fn first_report(me: &Identity, findings: Findings) -> Signed<Report> {
    let number = Report::next_number(None, me.mesh.version);
    let report = Report { deployment: me.mesh.deployment, node: me.node, number, findings };
    Verified::sign(report, &me.key).signed().clone()
}

/// A source that has made its first plan, and what it has heard since.
struct Source {
    me: Identity,
    steer: Steer,
    rota: Vec<Plan>,
    board: Board,
    named: BTreeSet<NodeId>,
    out: Outbox,
}

impl Source {
    fn new(format: Format) -> Self {
        Self::of(&wide_at(format))
    }

    fn of(mesh: &Mesh) -> Self {
        let (me, out) = (identity(mesh, "s"), Outbox::new(Lane::Mesh));
        let mut this = Self {
            me,
            steer: Steer::new(STREAM),
            rota: Vec::new(),
            board: Board::default(),
            named: BTreeSet::new(),
            out,
        };
        assert_eq!(this.run(10_000), 1);
        this
    }

    /// Returns how many plans it floods in this time.
    fn run(&mut self, millis: u64) -> usize {
        self.steer.review(&self.me.mesh, &self.board, self.named.clone(), self.out.now);
        let mut floods = 0;
        for _ in 0..millis / STEP_MS {
            self.out.now = self.out.now + Duration::from_millis(STEP_MS);
            self.steer.tell_unserved(&self.me, &self.board, |_| false, &mut self.out);
            if let Some(rota) = self.steer.plan(&self.me, &mut self.out) {
                (self.rota, floods) = (rota, floods + 1);
            }
        }
        floods
    }

    /// A receiver loses the uplink that feeds it.
    fn lose(&mut self, receiver: usize) {
        self.complain(receiver, Finding { down: true, ..Finding::default() });
    }

    /// A receiver reports this of the uplink that feeds it.
    fn complain(&mut self, receiver: usize, finding: Finding) {
        let receiver = identity(&self.me.mesh, &format!("x{receiver}"));
        let link = self.rota[0].sink(receiver.node).unwrap().feeds[0].link.unwrap();
        let report =
            first_report(&receiver, Findings { links: vec![(link, finding)], ..Findings::default() });
        self.board.offer(&self.me.mesh, link, report, &mut self.out).unwrap();
    }
}

#[test]
fn the_hundredth_breakage_is_planned_around_as_quickly_as_the_first() {
    let mut source = Source::new(Format::NEWEST);
    for receiver in 0..100 {
        source.lose(receiver);
        assert_eq!([source.run(20), source.run(480)], [1, 0], "breakage {receiver}");
    }
}

#[test]
fn a_storm_of_breakages_shares_three_plans_a_second() {
    let mut source = Source::new(Format::NEWEST);
    let lose = |receiver| {
        source.lose(receiver);
        source.run(50)
    };
    assert!(matches!((0..200).map(lose).sum(), 30..=42_usize));
}

#[test]
fn plans_are_spaced_out_while_links_fail_all_over_and_one_fault_is_mended_at_once_afterwards() {
    let names = Vec::from_iter((0..60).map(|nth| format!("r{nth}")));
    let relays = Vec::from_iter(names.iter().map(String::as_str));
    let add = |sample: Sample, nth: usize| sample.receiver(&format!("x{nth}"), &relays[nth % 59..][..2]);
    let mut source = Source::of(&(0..201).fold(Sample::new().stream("s", &relays), add).mesh());
    let lose = |receiver| {
        source.lose(receiver);
        source.run(50)
    };
    let plans = Vec::from_iter((0..200).map(lose));
    assert!(matches!(plans[40..].iter().sum(), 2..=4_usize), "in the storm's last 8 s: {plans:?}");
    source.run(6000);
    source.lose(200);
    assert_eq!(source.run(20), 1);
}

#[test]
fn a_streak_of_links_with_false_packets_is_planned_around_ever_more_slowly() {
    let mut source = Source::new(Format::NEWEST);
    let mut plans = |receivers: std::ops::Range<usize>| {
        let accuse = |receiver| {
            source.complain(receiver, Finding { false_packets: true, ..Finding::default() });
            source.run(500)
        };
        receivers.map(accuse).sum::<usize>()
    };
    assert_eq!(plans(0..3), 3);
    plans(3..40);
    // The budget alone would allow a plan every two seconds.
    assert!(matches!(plans(40..120), 4..=6));
}

#[test]
fn a_conviction_is_planned_around_at_once_when_the_budget_for_plans_is_spent() {
    let mut source = Source::new(Format::NEWEST);
    let mut lose = |receiver, millis| {
        source.lose(receiver);
        source.run(millis)
    };
    (0..100).for_each(|receiver| _ = lose(receiver, 50));
    let next = (100..).find(|&receiver| lose(receiver, 50) == 1).unwrap();
    assert_eq!(lose(next + 1, 150), 0);
    source.named.insert(source.me.mesh.node_named("a").unwrap());
    assert_eq!(source.run(50), 1);
}

#[test]
fn a_fault_that_leaves_the_plan_as_it_is_floods_nothing() {
    let mut source = Source::new(Format::NEWEST);
    let keeper = identity(&source.me.mesh, "s-k1");
    source.board.publish(&keeper, down(&uplinks(&keeper)[1..]), source.out.now);
    assert_eq!(source.run(10_000), 0);
}

#[test]
fn short_feeds_leave_a_node_the_reports_that_a_dead_link_needs() {
    let me = identity(&wide(), "x0");
    let (mut board, links) = (Board::default(), uplinks(&me));
    (0..10).for_each(|at| board.publish(&me, withheld(links[at % 2]), ms(100 * at as u64)));
    assert_eq!(board.revision, 1);
    board.publish(&me, down(&links[..1]), ms(1000));
    assert_eq!(board.revision, 2);
}

#[test]
fn a_charge_is_withdrawn_at_once_or_it_would_outlast_the_senders_excuse() {
    let (me, mut board) = (identity(&wide(), "x0"), Board::default());
    board.publish(&me, withheld(uplinks(&me)[0]), ms(0));
    board.publish(&me, Findings::default(), ms(1000));
    assert_eq!(board.findings(&me.mesh).count(), 0);
}

#[test]
fn a_flapping_node_keeps_to_its_share_of_the_meshs_reports() {
    let me = identity(&wide(), "x0");
    let (mut board, links) = (Board::default(), uplinks(&me));
    (0..1000).for_each(|at| board.publish(&me, down(&[links[at % 2]]), ms(100 * at as u64)));
    // Four in a row, and then a five-hundredth of 100 a second.
    assert!(matches!(board.revision, 12..=14), "{}", board.revision);
}

#[test]
fn neighbours_in_a_large_mesh_get_longer_to_start() {
    let (me, mut watch) = (identity(&wide(), "x0"), Watch::default());
    watch.set_mesh(&me.mesh, me.node, ms(0));
    assert_eq!(watch.findings(ms(5000)), Findings::default());
    assert_eq!(watch.findings(ms(5100)), down(&uplinks(&me)));
}

#[test]
fn a_node_that_was_off_its_processor_or_whose_neighbours_still_appear_waits_longer_for_the_rest() {
    let (me, mut watch) = (identity(&wide(), "x0"), Watch::default());
    watch.set_mesh(&me.mesh, me.node, ms(0));
    [0, 8000].into_iter().for_each(|at| watch.runs(ms(at)));
    assert_eq!(watch.findings(ms(8000)), Findings::default());
    watch.link(uplinks(&me)[0], true, ms(9000));
    assert_eq!(watch.findings(ms(10_900)), Findings::default());
    assert_eq!(watch.findings(ms(11_000)), down(&uplinks(&me)[1..]));
}

/// Gives a lane an input and a tick, and returns the findings of its own that it sends.
fn said(lane: &mut MeshLane, input: Input, millis: u64) -> Option<Findings> {
    let mut out = Output::new(Lane::Mesh);
    for (input, at) in [(input, millis), (Input::Tick, millis + STEP_MS)] {
        out.io.now = ms(at);
        lane.handle(input, &mut out);
    }
    out.io.actions.iter().find_map(|action| {
        let Action::Message { bytes, .. } = action else { return None };
        let Message::Report(signed) = decode(bytes)? else { return None };
        signed.peek().ok().filter(|report| report.node == lane.me.node).map(|report| report.findings)
    })
}

#[test]
fn a_starved_relay_says_so_only_when_it_is_charged() {
    let mesh = wide();
    let (mut relay, child) = (MeshLane::new(&identity(&mesh, "a")), identity(&mesh, "x0"));
    let tallies = Box::new(Tallies { expected: 10, ..Tallies::default() });
    assert_eq!(said(&mut relay, Input::Note(Note::Tallies(STREAM, tallies)), 1000), None);
    assert_eq!(said(&mut relay, Input::Health { links: Vec::new(), counters: Box::default() }, 1250), None);

    let link = uplinks(&child)[0];
    let bytes = encode(&Message::Report(first_report(&child, withheld(link))));
    let answer = said(&mut relay, Input::Message { link, topic: Topic::Gossip, bytes }, 1500);
    assert_eq!(answer.map(|findings| findings.starved), Some(vec![STREAM]));
}

#[test]
fn a_starved_relay_names_its_input_though_no_second_sample_comes() {
    let mesh = Sample::new().stream("s", &["a"]).receiver("x", &["a"]).mesh();
    let (me, child) = (identity(&mesh, "a"), identity(&mesh, "x"));
    let (mut relay, input) = (MeshLane::new(&me), uplinks(&me)[0]);
    let link = mesh.neighbours(child.node)[0].link;
    let links = [(input, Tally { expected: 16, came: 2, ..Tally::default() })].into();
    let tallies = Box::new(Tallies { expected: 16, links, ..Tallies::default() });
    said(&mut relay, Input::Note(Note::Tallies(STREAM, tallies)), 1000);
    let bytes = encode(&Message::Report(first_report(&child, withheld(link))));
    let plea = said(&mut relay, Input::Message { link, topic: Topic::Gossip, bytes }, 1700).unwrap();
    assert_eq!((plea.charges().len(), plea.starved), (0, vec![STREAM]));
    let later = said(&mut relay, Input::Health { links: Vec::new(), counters: Box::default() }, 2000);
    assert_eq!(later.unwrap().charges(), [(input, STREAM)].into());
}

#[test]
fn a_parents_word_of_a_shortage_lasts_as_long_as_the_charge_that_it_explains() {
    let mesh = Sample::new().stream("s", &["a"]).receiver("x", &["a"]).mesh();
    let (me, mut watch) = (identity(&mesh, "x"), super::watch::Watch::default());
    let link = mesh.neighbours(me.node)[0].link;
    watch.set_mesh(&mesh, me.node, ms(0));
    watch.link(link, true, ms(0));
    assert!(!watch.is_short(link, ms(0)));
    for second in 1..=2 {
        let links = [(link, Tally { expected: 50 * second, is_short: true, ..Tally::default() })].into();
        watch.tallies(
            STREAM,
            Tallies { expected: 50 * second, links, ..Tallies::default() },
            ms(1000 * second),
        );
    }
    let charged =
        (2..30).map(|second| ms(1000 * second)).filter(|&at| !watch.findings(at).charges().is_empty());
    assert_eq!(Vec::from_iter(charged.map(|at| watch.is_short(link, at))), [true; 10]);
    assert!(!watch.is_short(link, ms(30_000)));
}

#[test]
fn a_lossy_input_explains_the_charges_of_relays_that_passed_the_blame_up_to_it_for_a_while() {
    let row = Sample::new().stream("s", &["a"]).link("a", "b").link("b", "c").link("c", "d");
    let mesh = row.receiver("x", &["d"]).mesh();
    let charge = |name: &str| {
        let me = identity(&mesh, name);
        ((mesh.neighbours(me.node)[0].link, me.node), STREAM)
    };
    let board = |reports: &[(&str, Option<Loss>)]| {
        let mut board = Board::default();
        for &(name, loss) in reports {
            let ((link, _), _) = charge(name);
            let mut findings = Findings { starved: vec![STREAM], ..withheld(link) };
            findings.links[0].1.loss = loss;
            board.publish(&identity(&mesh, name), findings, ms(0));
        }
        board
    };
    let mut lossy = super::charges::LossyInputs::default();
    let mut explains = |board: Board, at| {
        lossy.review(&mesh, &board, ms(at));
        ["c", "d", "x"].map(|accuser| lossy.explain(&mesh, charge(accuser)))
    };
    assert_eq!(explains(board(&[("b", Some(Loss { permille: 450, burst: 1 }))]), 0), [true, false, false]);
    assert_eq!(explains(board(&[("c", None), ("d", None)]), 10_000), [true; 3]);
    assert_eq!(explains(board(&[]), 14_000), [true; 3]);
    assert_eq!(explains(board(&[("c", None), ("d", None)]), 15_000), [false; 3]);
}

#[test]
fn a_late_word_on_a_stream_that_the_node_has_left_is_not_passed_on() {
    let mesh = Sample::new().stream("s", &["a"]).stream("t", &["a"]).mesh();
    let mut source = MeshLane::new(&identity(&mesh, "s"));
    let standing = StreamStatus { state: State::Live, newest: 0, lag: 0 };
    for stream in [STREAM, StreamId(1)] {
        said(&mut source, Input::Note(Note::StreamStatus(stream, standing)), 1000);
    }
    assert_eq!(Vec::from_iter(source.teller.streams.into_keys()), [STREAM]);
}

#[test]
fn a_mesh_of_twice_the_size_sends_its_monitors_no_more_words_and_its_news_as_soon() {
    for receivers in [1200, 2400] {
        let relay = Sample::new().stream("s", &["a"]);
        let mesh = (0..receivers).fold(relay, |sample, n| sample.receiver(&format!("x{n}"), &["a"])).mesh();
        let (me, mut teller, mut out) = (identity(&mesh, "x0"), Teller::default(), Outbox::new(Lane::Mesh));
        let mut gap = Duration::ZERO;
        for _ in 0..10 {
            out.now = teller.deadline();
            teller.tell(&me, std::iter::empty(), Default::default, &mut out).unwrap();
            gap = teller.deadline().since(out.now);
        }
        assert!(matches!((mesh.nodes.len() as f64 / gap.as_secs_f64()) as u64, 590..=600), "{gap:?}");
        teller.standing(STREAM, StreamStatus { state: State::Silent, newest: 0, lag: 0 }, out.now);
        assert_eq!(teller.deadline(), out.now + Duration::from_secs(2));
    }
}
