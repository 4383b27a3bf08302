//! Gets the [`Outbox`]'s requests into the log, through one publisher after another.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use rankcast_client::{
    Confirmer, Endpoint, Error, Publisher, Receipt, Wait, clock, proto::Description,
    transport::TEMPORARY_PUBLISHER,
};
use tokio::{
    sync::{Notify, mpsc, oneshot, watch},
    time::{sleep, timeout},
};

use crate::{
    connection::LOOK_EVERY,
    message::Request,
    outbox::{Failure, Kind, MOST_OFFERED, Offer, Outbox},
};

/// How long a source that serves is waited for.
const TO_OPEN: Duration = Duration::from_secs(30);
const CHECK_AGAIN: Duration = Duration::from_secs(1);
/// A publisher's id is its gateway's, this, and a count.
const BEFORE_COUNT: char = '.';

/// A request for the command that came between those two times, on [`clock::now`].
pub struct Letter {
    pub request: Request,
    pub receiver: String,
    pub came: Duration,
    pub read: Duration,
}

/// Resolves to a request's number in the log.
pub type Number = oneshot::Receiver<Result<u64, Failure>>;

pub struct Sender {
    sources: Vec<Endpoint>,
    id: String,
    pub confirmer: Confirmer,
    described: watch::Receiver<Description>,
    valid_for: Duration,
    state: Mutex<State>,
    changed: Notify,
}

struct State {
    outbox: Outbox<(Letter, oneshot::Sender<Result<u64, Failure>>)>,
    /// The receivers that the topology no longer has, each with the source's words. A batch for one ends its publisher.
    gone: BTreeMap<String, String>,
    /// The receiver of the batch that the last publisher ended at.
    suspect: Option<String>,
}

/// What the ids of one gateway's publishers have in common.
pub fn gateway_of(publisher: &str) -> &str {
    publisher.rsplit_once(BEFORE_COUNT).map_or(publisher, |(gateway, _)| gateway)
}

async fn open(sources: &[Endpoint], id: &str, count: u64) -> Result<Publisher, Error> {
    let publisher = Publisher::builder(format!("{id}{BEFORE_COUNT}{count}"), sources.to_vec());
    publisher.window(MOST_OFFERED).give_up_after(TO_OPEN).open().await
}

impl Sender {
    /// Waits for a source that serves. The `sources` are `described` with their stream's rate.
    pub async fn start(
        sources: Vec<Endpoint>,
        described: watch::Receiver<Description>,
        valid_for: Duration,
    ) -> anyhow::Result<Arc<Self>> {
        let id = format!("{TEMPORARY_PUBLISHER}{:016x}", getrandom::u64()?);
        let publisher = open(&sources, &id, 0).await?;
        let state = State { outbox: Outbox::new(valid_for), gone: BTreeMap::new(), suspect: None }.into();
        let confirmer = publisher.confirmer().clone();
        let sender =
            Arc::new(Self { sources, id, confirmer, described, valid_for, state, changed: Notify::new() });
        tokio::spawn(sender.clone().publish(publisher));
        tokio::spawn(sender.clone().keep_time());
        Ok(sender)
    }

    /// The stream's declared batches a second, or 0 while that is unknown.
    pub fn rate(&self) -> u32 {
        self.described.borrow().rates.first().copied().unwrap_or_default()
    }

    pub fn is_crowded(&self) -> bool {
        self.with(|state| state.outbox.is_crowded(clock::now()))
    }

    /// Queues a request that is of use `until` that time on [`clock::now`].
    pub fn send(&self, letter: Letter, until: Duration) -> Number {
        let kind = match letter.request {
            Request::Prepare(_) => Kind::Prepare,
            Request::Commit(_) | Request::CommitInLogOrder(_) => Kind::Commit,
            Request::Finish(_) => Kind::Finish,
        };
        let (numbered, number) = oneshot::channel();
        self.with(|state| {
            state.outbox.rate = self.rate();
            state.outbox.push(kind, (letter, numbered), until);
        });
        self.changed.notify_one();
        number
    }

    /// Finds out which of these receivers are gone, at each new topology.
    pub async fn watch_receivers(self: Arc<Self>, receivers: BTreeSet<String>) {
        let mut described = self.described.clone();
        loop {
            // The source that answered may have lacked the latest version, so those that it called gone are asked about again.
            let Ok(new) = timeout(CHECK_AGAIN, described.changed()).await.ok().transpose() else { return };
            for receiver in &receivers {
                let is_due = new.is_some() || self.with(|state| state.gone.contains_key(receiver));
                if is_due && self.check(receiver).await.is_err() {
                    sleep(CHECK_AGAIN).await;
                    described.mark_changed();
                }
            }
        }
    }

    /// Asks a source whether a receiver is gone.
    async fn check(&self, receiver: &str) -> Result<(), Error> {
        match self.confirmer.check(&Wait::of([receiver])).await {
            Ok(_) => self.with(|state| state.gone.remove(receiver)),
            Err(Error::Refused(why)) => self.with(|state| state.gone.insert(receiver.into(), why)),
            Err(other) => return Err(other),
        };
        Ok(())
    }

    /// Acts on the state, and tells of the requests that have ended.
    fn with<T>(&self, act: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock().expect("no holder panics");
        let result = act(&mut state);
        state.outbox.ended.drain(..).for_each(|((_, numbered), outcome)| _ = numbered.send(outcome));
        result
    }

    async fn keep_time(self: Arc<Self>) {
        loop {
            sleep(LOOK_EVERY).await;
            self.with(|state| state.outbox.expire(clock::now()));
            self.changed.notify_one();
        }
    }

    async fn publish(self: Arc<Self>, first: Publisher) {
        let mut opened = Ok::<_, Error>(first);
        for count in 1.. {
            match opened {
                Ok(publisher) => self.offer_through(publisher).await,
                Err(why) => self.with(|state| state.outbox.give_up_waiting(&why.to_string())),
            }
            while !self.with(|state| state.outbox.has_waiting()) {
                self.changed.notified().await;
            }
            // The news of a new topology takes up to a second, and each batch for a deleted receiver would end a publisher.
            let check = async {
                if let Some(suspect) = self.with(|state| state.suspect.take()) {
                    _ = timeout(self.valid_for / 4, self.check(&suspect)).await;
                }
            };
            (opened, ()) = tokio::join!(open(&self.sources, &self.id, count), check);
        }
    }

    /// Returns once the outbox has abandoned this publisher.
    async fn offer_through(self: &Arc<Self>, mut publisher: Publisher) {
        let (own, (offers, receipts)) =
            (self.with(|state| state.outbox.publisher()), mpsc::unbounded_channel());
        tokio::spawn(self.clone().settle_in_order(receipts));
        while self.with(|state| state.outbox.publisher()) == own {
            let now = clock::now();
            let next = self.with(|State { outbox, gone, .. }| {
                let (offer, (letter, _)) =
                    outbox.offer(now, |(letter, _)| gone.get(&letter.receiver).cloned())?;
                // A commit's `valid_for` shows how long ago its command was read.
                let is_commit = matches!(letter.request, Request::Commit(_) | Request::CommitInLogOrder(_));
                let held = if is_commit { now.saturating_sub(letter.read) } else { Duration::ZERO };
                let payload = serde_json::json!(letter.request).to_string();
                Some((
                    offer,
                    letter.receiver.clone(),
                    payload,
                    letter.came + held,
                    self.valid_for.saturating_sub(held),
                ))
            });
            let Some((offer, to, payload, made, valid_for)) = next else {
                self.changed.notified().await;
                continue;
            };
            let sent =
                publisher.send_made_to(Some(vec![to.clone()]), payload.into(), Some(valid_for), made).await;
            _ = offers.send((offer, to, sent));
        }
    }

    async fn settle_in_order(
        self: Arc<Self>,
        mut receipts: mpsc::UnboundedReceiver<(Offer, String, Result<Receipt, Error>)>,
    ) {
        while let Some((offer, receiver, sent)) = receipts.recv().await {
            let outcome = async { sent?.await?.number() }.await.map_err(|why| Failure {
                is_in_doubt: !matches!(why, Error::NotSent(_)),
                why: why.to_string(),
            });
            self.with(|state| {
                let before = state.outbox.publisher();
                state.outbox.settle(offer, outcome, clock::now());
                if state.outbox.publisher() != before {
                    state.suspect = Some(receiver);
                }
            });
            self.changed.notify_one();
        }
    }
}
