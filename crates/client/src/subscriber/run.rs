//! One run of a program under a consumer's name: its rank among the name's runs, and its calls to the listed receivers.
//!
//! A receiver gives the name to the run of the highest rank. These rules leave exactly one run, whatever the wall clocks
//! say. `journal/who-holds-a-name.md` has the argument.
//!
//! 1. A run reads only at a receiver that has accepted it.
//! 2. A run that finds a higher rank at a receiver which has never accepted it raises its own above that, unless it has
//!    begun to read and the other run may be younger.
//! 3. Any other refusal of its current rank ends it.

use std::{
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
use crate::{Client, Endpoint, Error, Position, clock, proto};

/// How soon a receiver that failed is tried again.
pub(super) const RETRY: Duration = Duration::from_millis(250);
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
    contacts: Vec<Contact>,
}

/// How far the run has got with one receiver.
#[derive(Clone)]
enum Contact {
    Untried,
    Failed(Instant, Error),
    /// With what the receiver kept at its latest answer.
    Accepted(proto::Consumer),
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
            state: Mutex::new(State { rank, has_held: false, replaced: None, contacts }),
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

    /// Takes note of how a call ended that was made under this rank.
    pub fn failed(&self, rank: u64, status: Status) -> Error {
        let mut state = self.state();
        match status.code() {
            Code::Aborted if rank < state.rank => Error::Unavailable(status.message().into()),
            // Rule 3.
            Code::Aborted => Error::Refused(state.replaced.get_or_insert(status.message().into()).clone()),
            Code::Unimplemented => Error::Refused("this receiver keeps no consumers; upgrade it".into()),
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
        let mut client = self.client(receiver).await?;
        loop {
            self.check_held()?;
            let holder = self.holder();
            let rank = holder.started_us;
            let readings = self.ledger.readings(receiver, &positions);
            let request = proto::AcknowledgeRequest {
                holder: Some(holder),
                positions: positions.clone(),
                sync,
                readings,
            };
            let refusal = match client.0.acknowledge(request).await {
                Ok(kept) => {
                    self.ledger.told(receiver, &positions, kept.get_ref());
                    self.state().contacts[receiver] = Contact::Accepted(kept.into_inner());
                    return Ok(());
                }
                Err(refusal) if refusal.code() == Code::Aborted => refusal,
                Err(other) => return Err(self.failed(rank, other)),
            };
            if !self.is_accepted(receiver) {
                let Some(kept) = client.consumer(&self.name).await? else { continue };
                kept.holder.iter().for_each(|rival| self.outrank(rival));
            }
            if rank == self.state().rank {
                return Err(self.failed(rank, refusal));
            }
        }
    }

    /// Rule 2.
    fn outrank(&self, rival: &proto::Holder) {
        let mut state = self.state();
        // A receiver that has restarted knows no age. Only a rank from the future then shows that a clock was wrong.
        let may_be_younger =
            rival.age_us.map_or(rival.started_us <= wall_us(), |age_us| age_us < self.age_us());
        let gives_way = state.has_held && may_be_younger;
        if state.replaced.is_none() && !gives_way {
            state.rank = state.rank.max(rival.started_us.saturating_add(1));
        }
    }

    /// Rule 1: takes the name at a receiver that has yet to accept the run.
    pub async fn claim(&self, receiver: usize) -> Result<(), Error> {
        if self.is_accepted(receiver) {
            return Ok(());
        }
        let late = |_| Err(self.receivers[receiver].0.unreachable("it gave no answer"));
        let claimed = timeout(TO_ACCEPT, self.tell(receiver, Vec::new(), false)).await.unwrap_or_else(late);
        match (&mut self.state().contacts[receiver], claimed) {
            (Contact::Accepted(_), _) | (_, Ok(())) => Ok(()),
            (contact, Err(error)) => {
                *contact = Contact::Failed(Instant::now(), error.clone());
                Err(error)
            }
        }
    }

    /// Takes the name at every receiver that answers, however slowly, and returns what each keeps.
    pub async fn claim_all(self: &Arc<Self>) -> Vec<Result<proto::Consumer, Error>> {
        let mut claims = JoinSet::new();
        for receiver in self.receivers() {
            // A receiver that has just been found lost is not waited for a second time.
            if !matches!(self.state().contacts[receiver], Contact::Failed(at, _) if at.elapsed() < RETRY) {
                let run = self.clone();
                claims.spawn(async move { run.claim(receiver).await });
            }
        }
        while claims.join_next().await.is_some() {}
        let answer = |contact: &Contact| match contact {
            Contact::Accepted(kept) => Ok(kept.clone()),
            Contact::Failed(_, error) => Err(error.clone()),
            Contact::Untried => Err(Error::Unavailable("the subscriber's runtime stopped".into())),
        };
        self.state().contacts.iter().map(answer).collect()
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
