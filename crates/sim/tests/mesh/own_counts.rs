//! What writers and keepers sign for `addressed_only` receivers, against the log as a full receiver reads it.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rankcast_order::{Denial, Head, Question, message::HeadMessage};
use rankcast_protocol::{Input, machine};
use rankcast_sim::{Happening, World};
use rankcast_topology::{Format, Mesh, NodeId, Role, Sample, StreamId};
use rankcast_wire::{
    Action, Batch, History, Identity, Lane, OwnCounts, Seat, Seq, Topic,
    api::{Answer, Delivery, Publish, Request, Start},
    branch, decode, encode,
};

use crate::tamper::tampered;

const STREAM: Lane = Lane::Stream(StreamId(0));
/// Enough for a group that batches cannot list.
const STATIONS: usize = 48;

/// The stations never run. The witness takes the whole stream, and every batch is also for it.
fn sample(rng: &mut ChaCha8Rng, takers: usize) -> Sample {
    let mut sample = Sample::new().stream("s", &["r"]).standby("t", &["r"]).receiver("witness", &["r"]);
    sample.draft.format = Some(Format::Seven);
    for nth in 0..STATIONS {
        sample = sample.receiver(&format!("x{nth}"), &["r"]);
        let node = sample.draft.nodes.last_mut().unwrap();
        let groups =
            [("large", nth == 0 || rng.random_ratio(4, 5)), ("small", nth == 1 || rng.random_ratio(1, 8))];
        node.groups = groups.into_iter().filter(|it| it.1).map(|it| it.0.into()).collect();
        node.addressed_only = nth < takers;
    }
    sample
}

/// What has been signed, and the questions that keepers have yet to be asked.
#[derive(Default)]
struct Tap {
    heads: Vec<Head>,
    denials: Vec<Denial>,
    questions: Vec<Question>,
}

fn tapped(tap: Arc<Mutex<Tap>>) -> World {
    let factory = move |me: &Identity, lane| {
        let (tap, role) = (tap.clone(), me.mesh.nodes[&me.node].role);
        if lane != STREAM || !matches!(role, Role::Source | Role::Keeper) {
            return machine(me, lane);
        }
        tampered(machine(me, lane), move |lane, input, out| {
            let mut tap = tap.lock().unwrap();
            if let (Input::Message { link, .. }, Role::Keeper) = (&input, role)
                && let Some(question) = tap.questions.pop()
            {
                let bytes = encode(&HeadMessage::Question { question, attempt: 0 });
                lane.handle(Input::Message { link: *link, topic: Topic::Head, bytes }, out);
            }
            lane.handle(input, out);
            for action in &out.io.actions {
                let Action::Message { topic: Topic::Head, bytes, .. } = action else { continue };
                match decode(bytes) {
                    Some(HeadMessage::Beat { head, .. } | HeadMessage::Fresh(head)) => {
                        tap.heads.push(head.peek().unwrap());
                        tap.heads.dedup();
                    }
                    Some(HeadMessage::Denial(denial)) => tap.denials.push(denial.peek().unwrap()),
                    _ => {}
                }
            }
        })
    };
    World::new(1, Box::new(factory))
}

/// Every batch that the witness has read, in any history.
#[derive(Default)]
struct Log(BTreeMap<(Seq, History), Batch>);

impl Log {
    /// The batches with these numbers, last first, in the history that has this end. Then the history before them.
    fn walk(&self, seqs: Range<Seq>, mut history: History) -> Option<(Vec<&Batch>, History)> {
        let step = |seq| self.0.get(&(seq, history)).inspect(|batch| history = batch.follows());
        Some((seqs.rev().map(step).collect::<Option<_>>()?, history))
    }
}

/// Publishes at random for half a minute, through deaths, changes of the topology and a fork.
fn run(seed: u64) -> (Log, Tap, Vec<Mesh>) {
    let (mut rng, tap, mut log) = (ChaCha8Rng::seed_from_u64(seed), Arc::default(), Log::default());
    let (mut world, mut meshes) = (tapped(Arc::clone(&tap)), vec![sample(&mut rng, 40).mesh()]);
    let first = meshes[0].clone();
    let names = ["s", "t", "s-k1", "s-k2", "s-k3", "r", "witness"];
    let nodes @ [s, t, .., relay, witness] = names.map(|name| first.node_named(name).unwrap());
    for (name, id) in names.into_iter().zip(nodes) {
        world.install(id, Sample::key(name), first.clone());
        world.start(id);
    }
    let subscribe = || Request::Subscribe { ticket: 0, from: Start::At(1), credit: u32::MAX, timely: false };
    let (mut disks, mut newest, mut takers) = (Vec::new(), 1, 40);
    let mut down: Option<NodeId> = None;
    for step in 1..=1500_u64 {
        match step {
            1000 => disks = nodes.map(|id| world.disk(id).clone()).into(),
            1100 => {
                nodes.into_iter().filter(|&id| Some(id) != down).for_each(|id| world.kill(id));
                nodes.into_iter().zip(disks.drain(..)).for_each(|(id, disk)| *world.disk(id) = disk);
                nodes.into_iter().for_each(|id| world.start(id));
            }
            50 | 1150 => world.request(witness, STREAM, subscribe()),
            150 => down = Some(s).inspect(|&id| world.kill(id)),
            ..1000 if step % 150 == 0 => {
                down = Some(nodes[rng.random_range(0..3)]).inspect(|&id| world.kill(id))
            }
            ..1000 if step % 150 == 90 => down.take().into_iter().for_each(|id| world.start(id)),
            ..900 if step % 170 == 0 => {
                takers = if rng.random() { takers } else { rng.random_range(1..STATIONS) };
                meshes.push(sample(&mut rng, takers).after(meshes.last().unwrap()));
                let topology = encode(meshes.last().unwrap().signed());
                world.request(relay, Lane::Mesh, Request::Apply { ticket: 0, topology });
            }
            _ => {}
        }
        for nth in 0..rng.random_range(0..4) {
            let station = |rng: &mut ChaCha8Rng| format!("x{}", rng.random_range(0..STATIONS));
            let to = match rng.random_range(0..40) {
                0 => Vec::new(),
                1..3 => vec!["large".into()],
                3..5 => vec!["small".into(), station(&mut rng)],
                _ => vec![station(&mut rng)],
            };
            let payload = bytes::Bytes::from(vec![7; if rng.random_ratio(1, 20) { 20_000 } else { 20 }]);
            for source in [s, t].into_iter().filter(|&id| Some(id) != down) {
                let publish = Publish {
                    publisher: format!("tmp~{step}-{nth}"),
                    request: 1,
                    resumes: false,
                    repeats: false,
                    epoch: None,
                    made: None,
                    valid_for_ms: None,
                    to: to.iter().cloned().chain(to.first().map(|_| "witness".into())).collect(),
                    payload: payload.clone(),
                };
                world.request(source, STREAM, Request::Publish { ticket: 4 * step + nth, publish });
            }
        }
        if step % 10 == 0 {
            let badge =
                first.badge(first.node_named(&format!("x{}", rng.random_range(0..STATIONS))).unwrap());
            let question =
                Question { badge: badge.unwrap(), first: rng.random_range(1..=newest), end: newest + 1 };
            tap.lock().unwrap().questions.push(question);
        }
        let limit = world.now() + Duration::from_millis(if step == 1500 { 2000 } else { 20 });
        while let Some(happening) = world.run_until(limit) {
            if let Happening::Reply(_, reply) = happening
                && let Answer::Delivery(Delivery::Batch { batch, .. }) = reply.answer
            {
                newest = batch.seq();
                log.0.insert((batch.seq(), batch.history()), batch);
            }
        }
    }
    let tap = std::mem::take(&mut *tap.lock().unwrap());
    (log, tap, meshes)
}

/// Whether each batch is for a station, as that judges it.
struct Judge<'a> {
    mesh: &'a Mesh,
    verdicts: BTreeMap<(rankcast_wire::Addressees, NodeId), bool>,
}

impl Judge<'_> {
    fn is_for(&mut self, batch: &Batch, id: NodeId) -> bool {
        let verdict = self.verdicts.entry((batch.info().to.clone(), id));
        *verdict.or_insert_with(|| batch.is_for(id, self.mesh).unwrap())
    }
}

fn check(seed: u64) {
    let (log, tap, meshes) = run(seed);
    let mut judge = Judge { mesh: meshes.last().unwrap(), verdicts: BTreeMap::new() };
    let rosters = Vec::from_iter(meshes.iter().map(|mesh| Vec::from_iter(Seat::all(mesh, StreamId(0)))));
    let mut judged = 0;
    // Whoever has had a batch from `news` on must be spoken to.
    let mut check_counts = |counts: &OwnCounts, (news, end): (Seq, Seq), history: History| {
        let Some((batches, follows)) = log.walk(counts.from..end, history) else {
            return;
        };
        assert_eq!(follows, counts.follows);
        assert!(batches.iter().all(|batch| branch(batch.history()) == branch(history)));
        for &(id, _, seat) in rosters.iter().find(|roster| counts.knows(roster[0].2)).unwrap() {
            let own = Vec::from_iter(batches.iter().filter(|it| judge.is_for(it, id)).map(|it| it.seq()));
            match counts.of(seat) {
                Some(count) => assert_eq!(count, own.len() as u64, "seed {seed}, {id:?} up to {end}"),
                None => assert!(!counts.is_complete() && own.iter().all(|&seq| seq < news)),
            }
        }
        judged += 1;
    };
    let headers = Vec::from_iter(log.0.values().filter(|batch| batch.index() == 0).map(Batch::header));
    for header in &headers {
        let seqs = header.seqs();
        check_counts(header.counts.as_ref().unwrap(), (seqs.start, seqs.end), header.lineage.unwrap().after);
    }
    let (mut told, mut uncounted) = (BTreeMap::new(), 0);
    let heads = Vec::from_iter(tap.heads.iter().filter(|head| head.clock.is_some()));
    for head in &heads {
        let next = head.extent.next;
        let news = if head.serial == 0 { None } else { told.insert(head.signer, next) };
        match &head.tail.counts {
            Some(counts) => check_counts(counts, (news.unwrap_or(0), next), head.history.unwrap()),
            None => uncounted += 1,
        }
    }
    let signed = headers.len() + heads.len();
    assert!(
        uncounted <= meshes.len() && judged + 20 > signed,
        "seed {seed}: {uncounted}, {judged} of {signed}"
    );

    let mut exact = 0;
    for denial in &tap.denials {
        let Some((batches, follows)) = log.walk(denial.question.first..denial.end, denial.reaches) else {
            continue;
        };
        let id = judge.mesh.bearers()[&denial.question.badge];
        let others =
            Vec::from_iter(batches.iter().rev().filter(|it| !judge.is_for(it, id)).map(|it| it.seq()));
        assert_eq!(follows, denial.history);
        // A full receiver's may leave some runs out.
        if meshes.iter().all(|mesh| mesh.addressed_only(id).is_some()) || denial.runs.len() < 32 {
            assert_eq!(Vec::from_iter(denial.runs.iter().cloned().flatten()), others, "seed {seed}");
            exact += 1;
        }
    }
    let branches = std::collections::BTreeSet::from_iter(log.0.keys().map(|&(_, history)| branch(history)));
    let is_forked = log.0.keys().zip(log.0.keys().skip(1)).any(|(one, next)| one.0 == next.0);
    assert!(
        headers.len() > 400 && exact > 40 && branches.len() > 2 && is_forked,
        "seed {seed} tests too little: {} flights, {exact} denials, {branches:?}, {is_forked}",
        headers.len()
    );
}

#[test]
fn counts_and_denials_are_exact_through_deaths_changes_of_groups_and_a_fork() {
    check(1);
}

#[test]
#[ignore = "a sweep"]
fn counts_and_denials_are_exact_on_many_seeds() {
    (2..20).for_each(check);
}
