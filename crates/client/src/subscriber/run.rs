//! One run of a program under a consumer's name: its rank among the name's runs, and its calls to the listed receivers.
//!
//! A receiver gives the name to the run of the highest rank. These rules leave exactly one run, whatever the wall clocks
//! say. `journal/who-holds-a-name.md` has the argument.
//!
//! 1. A run reads only at a receiver that has accepted it.
//! 2. A run that finds a higher rank at a receiver which has never accepted it raises its own above that, unless it has
//!    begun to read and the other run is younger. If the receiver cannot tell, the other counts as younger if its rank
//!    lies in the past and it has acknowledged more. With less, it first gets time to call.
//! 3. Any other refusal of its current rank ends it.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, SystemTime},
};

use tokio::{
    sync::OnceCell,
    task::JoinSet,
    time::{Instant, timeout},
};
use tonic::{Code, Status};

use super::ledger::Ledger;
use crate::{Client, Endpoint, Error, Position, clock, endpoint::TO_NOTICE, proto};

/// How soon a receiver that failed is tried again.
pub(super) const RETRY: Duration = Duration::from_millis(250);
/// How often an idle receiver is told again, in case it has lost its disk.
pub(super) const REPEAT: Duration = Duration::from_secs(5);
/// A run that is alive has called a receiver by the time that has run so long.
const TO_CALL: Duration = REPEAT.saturating_add(TO_NOTICE);
/// A receiver that is lost is noticed long before. This limit is for a proxy that answers pings, and no call. It allows
/// for seven round trips on the longest line.
const TO_ACCEPT: Duration = Duration::from_secs(15);

pub(super) struct Run {
    name: String,
    instance: u64,
    /// On [`clock::now`].
    born: Duration,
    receivers: Vec<(Endpoint, OnceCell<Client>)>,
    state: Mutex<State>,
    pub ledger: Ledger,
}

struct State {
    /// The wall clock is only a first guess at it.
    rank: u64,
    /// Whether a receiver has opened a subscription for it.
    has_held: bool,
    replaced: Option<String>,
    /// Once its subscriber is gone.
    end: Option<proto::RunEnd>,
    /// What it last told any receiver.
    acknowledged: Vec<Position>,
    contacts: Vec<Contact>,
}

/// How far the run has got with one receiver.
#[derive(Clone)]
enum Contact {
    Untried,
    Failed(Instant, Error),
    /// With what the receiver kept at its latest answer.
    Accepted(Box<proto::Consumer>),
}

impl Run {
    pub fn new(name: String, receivers: &[Endpoint]) -> Self {
        let rank = wall_us().max(1);
        let contacts = vec![Contact::Untried; receivers.len()];
        Self {
            name,
            instance: crate::publisher::random().max(1),
            born: clock::now(),
            receivers: receivers.iter().map(|receiver| (receiver.clone(), OnceCell::new())).collect(),
            state: Mutex::new(State {
                rank,
                has_held: false,
                replaced: None,
                end: None,
                acknowledged: Vec::new(),
                contacts,
            }),
            ledger: Ledger::new(receivers.len()),
        }
    }

    /// The places of the listed receivers.
    pub fn receivers(&self) -> std::ops::Range<usize> {
        0..self.receivers.len()
    }

    pub fn holder(&self) -> proto::Holder {
        let state = self.state();
        proto::Holder {
            name: self.name.clone(),
            started_us: state.rank,
            returning: state.has_held,
            instance: self.instance,
            age_us: Some(self.age_us()),
        }
    }

    /// Fails once the name has a newer holder.
    pub fn check_held(&self) -> Result<(), Error> {
        self.state().replaced.clone().map_or(Ok(()), |reason| Err(Error::Refused(reason)))
    }

    /// Takes note that a subscription has opened.
    pub fn opened(&self) {
        self.state().has_held = true;
    }

    /// Takes note that the application gets nothing more, and has `reached` these numbers.
    pub fn end(&self, reached: HashMap<String, u64>) {
        self.state().end = Some(proto::RunEnd { reached });
    }

    pub fn has_ended(&self) -> bool {
        self.state().end.is_some()
    }

    /// Takes note of how a call ended that was made under this rank.
    pub fn failed(&self, rank: u64, status: Status) -> Error {
        let mut state = self.state();
        match status.code() {
            Code::Aborted if rank < state.rank => Error::Unavailable(status.message().into()),
            // Rule 3.
            Code::Aborted => Error::Refused(state.replaced.get_or_insert(status.message().into()).clone()),
            _ => status.into(),
        }
    }

    /// The client connects again by itself.
    pub async fn client(&self, receiver: usize) -> Result<Client, Error> {
        let (endpoint, client) = &self.receivers[receiver];
        client.get_or_try_init(|| Client::connect(endpoint)).await.cloned()
    }

    /// Sends a receiver an acknowledgement, which also takes the name there.
    pub async fn tell(&self, receiver: usize, positions: Vec<Position>, sync: bool) -> Result<(), Error> {
        self.call(receiver, proto::AcknowledgeRequest { positions, sync, ..Default::default() }).await
    }

    async fn call(&self, receiver: usize, request: proto::AcknowledgeRequest) -> Result<(), Error> {
        let positions = &request.positions;
        if !positions.is_empty() {
            self.state().acknowledged.clone_from(positions);
        }
        let mut client = self.client(receiver).await?;
        loop {
            self.check_held()?;
            let holder = self.holder();
            let rank = holder.started_us;
            let (readings, end) = (self.ledger.readings(receiver, positions), self.state().end.clone());
            let request =
                proto::AcknowledgeRequest { holder: Some(holder), readings, end, ..request.clone() };
            let refusal = match client.0.acknowledge(request).await {
                Ok(kept) => {
                    self.ledger.told(receiver, positions, kept.get_ref());
                    self.state().contacts[receiver] = Contact::Accepted(kept.into_inner().into());
                    return Ok(());
                }
                Err(refusal) if refusal.code() == Code::Aborted => refusal,
                Err(other) => return Err(self.failed(rank, other)),
            };
            if !self.is_accepted(receiver) {
                let Some(kept) = client.consumer(&self.name).await? else { continue };
                self.outrank(&kept)?;
            }
            if rank == self.state().rank {
                return Err(self.failed(rank, refusal));
            }
        }
    }

    /// Rule 2.
    fn outrank(&self, kept: &proto::Consumer) -> Result<(), Error> {
        let (Some(rival), mut state) = (&kept.holder, self.state()) else { return Ok(()) };
        let is_further = |its: &Position| {
            let is_behind = |own: &Position| {
                own.next < its.next && own.stream.to_lowercase() == its.stream.to_lowercase()
            };
            state.acknowledged.iter().any(is_behind)
        };
        let gives_way = match rival.age_us {
            _ if state.end.is_some() => true,
            _ if !state.has_held => false,
            Some(age_us) => age_us < self.age_us(),
            // No younger run has a rank from the future, unless its clock is wrong too.
            None if rival.started_us > wall_us() => false,
            None if kept.acknowledged.iter().any(is_further) || kept.connected => true,
            None if Duration::from_micros(kept.receiver_age_us) < TO_CALL => {
                return Err(Error::Unavailable("the name's last holder there may yet call".into()));
            }
            None => false,
        };
        if state.replaced.is_none() && !gives_way {
            state.rank = state.rank.max(rival.started_us.saturating_add(1));
        }
        Ok(())
    }

    /// Rule 1: takes the name at a receiver that has yet to accept the run, unless it refuses any `starts`.
    pub async fn claim(&self, receiver: usize, starts: Vec<proto::Start>) -> Result<(), Error> {
        self.claim_after(async {}, receiver, starts).await
    }

    async fn claim_after(
        &self,
        turn: impl Future<Output = ()>,
        receiver: usize,
        starts: Vec<proto::Start>,
    ) -> Result<(), Error> {
        if self.is_accepted(receiver) {
            return Ok(());
        }
        let late = |_| Err(self.receivers[receiver].0.unreachable("it gave no answer"));
        let request = proto::AcknowledgeRequest { starts, ..Default::default() };
        let call = async {
            self.client(receiver).await?;
            turn.await;
            self.call(receiver, request).await
        };
        let claimed = timeout(TO_ACCEPT, call).await.unwrap_or_else(late);
        match (&mut self.state().contacts[receiver], claimed) {
            (Contact::Accepted(_), _) | (_, Ok(())) => Ok(()),
            (contact, Err(error)) => {
                *contact = Contact::Failed(Instant::now(), error.clone());
                Err(error)
            }
        }
    }

    /// Takes the name at every receiver that answers, however slowly, and returns what each keeps. It ends no other run
    /// unless the `first` receiver takes the `starts`.
    pub async fn claim_all(
        self: &Arc<Self>,
        first: usize,
        starts: Vec<proto::Start>,
    ) -> Result<Vec<Result<proto::Consumer, Error>>, Error> {
        let (mut claims, began) = (JoinSet::new(), Instant::now());
        let (go, may_go) = tokio::sync::watch::channel(false);
        for receiver in self.receivers().filter(|&receiver| receiver != first) {
            // A receiver that has just been found lost is not waited for a second time.
            if !matches!(self.state().contacts[receiver], Contact::Failed(at, Error::Unavailable(_)) if began < at + RETRY)
            {
                let (run, mut may_go) = (self.clone(), may_go.clone());
                // Connecting takes most of the round trips, so it need not wait.
                let turn = async move { _ = may_go.wait_for(|&may_go| may_go).await };
                claims.spawn(async move { run.claim_after(turn, receiver, Vec::new()).await });
            }
        }
        self.claim(first, starts).await?;
        go.send_replace(true);
        while claims.join_next().await.is_some() {}
        let answer = |contact: &Contact| match contact {
            Contact::Accepted(kept) => Ok(proto::Consumer::clone(kept)),
            Contact::Failed(_, error) => Err(error.clone()),
            Contact::Untried => Err(Error::Unavailable("the subscriber's runtime stopped".into())),
        };
        Ok(self.state().contacts.iter().map(answer).collect())
    }

    fn is_accepted(&self, receiver: usize) -> bool {
        matches!(self.state().contacts[receiver], Contact::Accepted(_))
    }

    fn age_us(&self) -> u64 {
        clock::now().saturating_sub(self.born).as_micros() as u64
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn wall_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}
