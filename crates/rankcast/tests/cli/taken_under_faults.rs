//! The real client and service under seeded faults, with consumers, a fallback and waits. The simulator runs neither.
//!
//! `RANKCAST_SEED` draws other faults and commands. Timing is the machine's, and no rule depends on it.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use rankcast_client::{Confirmer, Endpoint, Error, Kind, Publisher, Start, Subscriber, Unconfirmed, Wait};
use rustix::process::Signal;
use tokio::{task::JoinSet, time::sleep};

use crate::{
    grid::{Grid, PATIENCE, eventually},
    taken::{confirmer, settled},
};

const RECEIVERS: [&str; 2] = ["receiver-1", "receiver-2"];
/// It reads at the first receiver alone, replies to every batch, and never crashes.
const STEADY: &str = "steady";
/// It has a fallback, stalls, and crashes.
const ROAMING: &str = "roaming";

struct Dice(u64);

impl Dice {
    fn roll(&mut self, sides: u64) -> u64 {
        self.0 = BuildHasherDefault::<DefaultHasher>::new().hash_one(self.0);
        self.0 % sides
    }

    fn another(&mut self) -> Self {
        Self(!self.roll(u64::MAX))
    }
}

/// What the applications have done.
#[derive(Default)]
struct Record {
    /// By consumer and batch: whether it acted, each time that it got the batch.
    got: Mutex<BTreeMap<(&'static str, u64), Vec<bool>>>,
    is_calm: AtomicBool,
}

impl Record {
    fn got(&self, consumer: &'static str, seq: u64) -> Vec<bool> {
        self.got.lock().unwrap().get(&(consumer, seq)).cloned().unwrap_or_default()
    }
}

async fn consume(name: &'static str, mut receivers: Vec<Endpoint>, record: Arc<Record>, mut dice: Dice) {
    loop {
        receivers.reverse();
        let mut subscriber = Subscriber::new(receivers.clone(), [Start::Oldest("north".into())]).named(name);
        loop {
            let Kind::Batch(batch) = subscriber.next().await.unwrap().kind else { continue };
            record.got.lock().unwrap().entry((name, batch.seq)).or_default().push(!batch.stale);
            while name == STEADY
                && let Err(error) = subscriber.reply("north", batch.seq, batch.seq.to_string().into()).await
            {
                assert!(matches!(error, Error::Unavailable(_)), "{error}");
            }
            match dice.roll(100) {
                _ if name == STEADY || record.is_calm.load(SeqCst) => {}
                0 => break,
                1..8 => sleep(Duration::from_millis(600)).await,
                _ => {}
            }
            subscriber.ack().unwrap();
        }
    }
}

/// Waits for a consumer at a receiver, and judges the answer. Returns whether there was one.
async fn ask(
    confirmer: Confirmer,
    record: Arc<Record>,
    (consumer, receiver, seq): (&'static str, &'static str, u64),
    timeout: Duration,
) -> bool {
    let acted = match confirmer.wait(seq, &Wait::of([receiver]).taken_by(consumer).timeout(timeout)).await {
        Ok(()) => true,
        Err(Unconfirmed::LeftOut { .. }) => false,
        Err(Unconfirmed::Lacking { .. } | Unconfirmed::Failed(Error::Unavailable(_))) => return false,
        Err(other) => panic!("batch {seq}: {other}"),
    };
    let got = record.got(consumer, seq);
    assert!(
        got.contains(&acted),
        "{receiver} says of batch {seq} that {consumer} acted: {acted}, against {got:?}"
    );
    true
}

/// Sends commands and waits for each, until it is calm. Returns each one's number with each of its addressees.
async fn command(mut publisher: Publisher, record: Arc<Record>, mut dice: Dice) -> Vec<(&'static str, u64)> {
    let (mut sent, mut waits) = (Vec::new(), JoinSet::new());
    while !record.is_calm.load(SeqCst) {
        let to = &RECEIVERS[[0..1, 1..2, 0..2][dice.roll(3) as usize].clone()];
        let valid_for = [None, None, Some(1), Some(500)][dice.roll(4) as usize].map(Duration::from_millis);
        let receipt = publisher.send_to(to.to_vec(), "x".into(), valid_for).await.unwrap();
        let seq = receipt.await.unwrap().number().unwrap();
        for &receiver in to {
            sent.push((receiver, seq));
            waits.spawn(ask(
                publisher.confirmer().clone(),
                record.clone(),
                (ROAMING, receiver, seq),
                Duration::from_secs(2),
            ));
        }
        sleep(Duration::from_millis(30)).await;
    }
    waits.join_all().await;
    sent
}

/// Each kind of fault, twice, in a drawn order.
async fn harm(grid: &mut Grid, dice: &mut Dice) {
    let (mut faults, mut sources) = (Vec::from_iter((0..5).chain(0..5)), ["source-1", "standby-1"]);
    while !faults.is_empty() {
        sleep(Duration::from_millis(500 + dice.roll(1000))).await;
        match faults.remove(dice.roll(faults.len() as u64) as usize) {
            receiver @ 0..2 => {
                grid.node(RECEIVERS[receiver]).signal(Signal::STOP);
                sleep(Duration::from_secs(4)).await;
                grid.node(RECEIVERS[receiver]).signal(Signal::CONT);
            }
            fault @ 2..4 => {
                grid.kill(RECEIVERS[fault - 2]);
                sleep(Duration::from_millis(dice.roll(1000))).await;
                grid.start(RECEIVERS[fault - 2]);
            }
            _ => {
                grid.kill(sources[0]);
                grid.ok(&format!("takeover {}", sources[1]));
                grid.start(sources[0]);
                sources.reverse();
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_receipt_is_true_and_every_true_one_comes_once_faults_end() {
    let mut dice = Dice(std::env::var("RANKCAST_SEED").map_or(1, |seed| seed.parse().unwrap()));
    let (mut grid, record, mut consumers) = (settled(), Arc::<Record>::default(), JoinSet::new());
    let receivers = grid.endpoints(RECEIVERS);
    consumers.spawn(consume(STEADY, receivers[..1].to_vec(), record.clone(), dice.another()));
    consumers.spawn(consume(ROAMING, receivers.to_vec(), record.clone(), dice.another()));
    let publisher =
        Publisher::builder("dispatch", grid.endpoints(["source-1", "standby-1"])).give_up_after(PATIENCE);
    let commanding = tokio::spawn(command(publisher.open().await.unwrap(), record.clone(), dice.another()));
    harm(&mut grid, &mut dice).await;
    record.is_calm.store(true, SeqCst);
    let sent = commanding.await.unwrap();
    grid.publish("last");
    let last = sent.last().unwrap().1 + 1;
    eventually("the last batch", || {
        assert!(consumers.try_join_next().is_none(), "a consumer has failed");
        [STEADY, ROAMING].iter().all(|name| !record.got(name, last).is_empty())
    });

    let (confirmer, mut owed, mut others) = (confirmer(&grid), JoinSet::new(), JoinSet::new());
    for &(receiver, seq) in &sent {
        others.spawn(ask(
            confirmer.clone(),
            record.clone(),
            (ROAMING, receiver, seq),
            Duration::from_secs(3),
        ));
        if receiver == RECEIVERS[0] {
            assert_eq!(record.got(STEADY, seq).len(), 1, "batch {seq}");
            assert!(
                !(sent.contains(&(RECEIVERS[1], seq)) && record.got(ROAMING, seq).is_empty()),
                "{seq} was skipped"
            );
            owed.spawn(ask(confirmer.clone(), record.clone(), (STEADY, receiver, seq), PATIENCE));
            let (confirmer, wait) = (confirmer.clone(), Wait::of([receiver]).timeout(PATIENCE));
            owed.spawn(
                async move { confirmer.replies(seq, &wait).await.unwrap()[0].payload == seq.to_string() },
            );
        }
    }
    assert!(!owed.join_all().await.contains(&false), "a receipt or a reply of the steady consumer is lost");
    others.join_all().await;
}
