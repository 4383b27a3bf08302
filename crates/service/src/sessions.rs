//! The open `Publish` call of each publisher.
//!
//! An answer about where a publisher stands must stay true: offers that were made before it must not slip in after
//! it, or one number could stand for two batches, and "not sent" be delivered. So the call ends first.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, OnceLock, Weak},
};

use futures_util::stream::AbortHandle;
use rankcast_client::proto;
use rankcast_node::{Handle, now};
use rankcast_wire::{Epoch, Time, api::Numbering};
use tokio::time::sleep_until;
use tonic::Status;

use crate::{
    connection::{Connection, Connections, lock},
    respites::Respites,
};

pub struct Sessions {
    open: Mutex<BTreeMap<String, Weak<Session>>>,
    connections: Connections,
    /// Who ordered a takeover, until this source has been seen to be the writer.
    taking_over: Mutex<Option<Connection>>,
    pub respites: Respites,
}

pub struct Session {
    instance: u64,
    /// Of two programs with one id, the one that began later has seen more committed. A first call beats any.
    rank: u64,
    reading: AbortHandle,
    connection: Connection,
    stage: Mutex<Stage>,
    /// Where its publisher stood when it opened.
    pub opened: OnceLock<Numbering>,
    /// Why the source ended it.
    pub ended: OnceLock<Status>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Opened,
    /// It was left open by a check at this time, which may or may not have been its own program's.
    Spared(Time),
    Offering,
}

/// Another program's call, which has kept out a publisher that returns.
pub struct Rival {
    session: Weak<Session>,
    returns_after: u64,
}

impl Rival {
    /// Whether that publisher has seen nothing committed since the rival opened. Then it must yield even at a former
    /// writer, as it may be the one that was replaced.
    pub fn is_no_older(&self) -> bool {
        let opened = self.session.upgrade().and_then(|rival| rival.opened.get().copied());
        opened.is_some_and(|opened| opened.last >= self.returns_after)
    }

    /// What to tell that publisher, once this source has shown that it is the writer in `epoch`. Idle calls stay
    /// open at a former writer, so there the rival may be the program that was replaced.
    pub fn refusal(self, id: &str, epoch: Epoch) -> Status {
        if let Some(rival) = self.session.upgrade()
            && let Some(opened) = rival.opened.get()
        {
            if opened.epoch >= epoch || opened.last >= self.returns_after {
                return shared_id(id);
            }
            // The publisher has seen more committed since, so both must show that anew.
            rival.end(Status::unavailable("the source has become the writer anew"));
        }
        Status::unavailable("another call of this publisher was in the way")
    }
}

pub fn shared_id(id: &str) -> Status {
    Status::aborted(format!("another program began to publish as {id:?}; give each its own id"))
}

impl Session {
    /// Lets an offer through, unless it may have been on its way when a check left this call open.
    pub fn admit(&self, offer: proto::Offer, node: &Handle) -> Result<proto::Offer, Status> {
        if let Stage::Spared(checked) = std::mem::replace(&mut *lock(&self.stage), Stage::Offering)
            && offer.made_us.is_none_or(|made| Time(made) <= node.stream_clock().at(checked))
        {
            let why = Status::unavailable(
                "the offer may be older than a CheckSent that named no instance; offer it in a new call, and \
                 name `instance` if you check again",
            );
            self.end(why.clone());
            return Err(why);
        }
        Ok(offer)
    }

    pub fn end(&self, why: Status) {
        let _ = self.ended.set(why);
        self.reading.abort();
    }
}

impl Sessions {
    pub fn new(connections: Connections) -> Self {
        Self {
            open: Mutex::default(),
            connections,
            taking_over: Mutex::default(),
            respites: Respites::default(),
        }
    }

    /// Makes a call its publisher's only one, unless it is the return of a program that has been replaced.
    pub fn enter(
        &self,
        id: &str,
        open: &proto::Open,
        connection: Connection,
        reading: AbortHandle,
    ) -> Result<Arc<Session>, Rival> {
        let mut sessions = lock(&self.open);
        sessions.retain(|_, session| session.strong_count() > 0);
        if let Some(earlier) = sessions.get(id).and_then(Weak::upgrade) {
            if earlier.instance == open.instance {
                earlier.end(Status::unavailable("the publisher opened another call"));
            } else if let Some(returns_after) = open.returns_after.filter(|&seen| seen <= earlier.rank) {
                return Err(Rival { session: Arc::downgrade(&earlier), returns_after });
            } else {
                earlier.end(shared_id(id));
            }
        }
        let (instance, rank) = (open.instance, open.returns_after.unwrap_or(u64::MAX));
        let session = Arc::new(Session {
            instance,
            rank,
            reading,
            connection,
            stage: Mutex::new(Stage::Opened),
            opened: OnceLock::new(),
            ended: OnceLock::new(),
        });
        sessions.insert(id.into(), Arc::downgrade(&session));
        self.respites.let_in(id);
        Ok(session)
    }

    /// The instance whose call is open on this connection, and has yet to make an offer. Behind a proxy that may be
    /// another program's, so its first offer must now show that it was made later.
    pub fn spare_starting(&self, id: &str, connection: &Connection) -> Option<u64> {
        let session = lock(&self.open).get(id)?.upgrade()?;
        let mut stage = lock(&session.stage);
        (session.connection.is(connection) && *stage != Stage::Offering).then(|| {
            *stage = Stage::Spared(now());
            session.instance
        })
    }

    /// Lets no offer of this publisher's that is on its way be read, but for those of the `own` instance.
    /// A healthy publisher opens another call, and goes on.
    pub async fn end_for_question(&self, id: &str, own: Option<u64>, asker: &Connection) {
        let open = || lock(&self.open).get(id).and_then(Weak::upgrade);
        loop {
            if open().is_none_or(|session| Some(session.instance) != own) {
                self.respites.wait(id).await;
            }
            let Some(room) = self.connections.full_until(id) else { break };
            sleep_until(room).await;
        }
        self.connections.bar(Some(id), asker);
        if let Some(session) = open().filter(|it| Some(it.instance) != own && it.ended.get().is_none()) {
            self.respites.put_out(id);
            session.end(Status::unavailable("somebody asked what this publisher has sent"));
        }
    }

    pub fn begin_takeover(&self, asker: Connection) {
        self.end_for_takeover(lock(&self.taking_over).insert(asker));
    }

    /// To be called when this source shows that it is the writer. The former one went on answering after the order,
    /// and an order may succeed after its caller has given up.
    pub fn finish_takeover(&self) {
        // No other call may get past this until the bar is up.
        let mut taking_over = lock(&self.taking_over);
        if let Some(asker) = taking_over.take() {
            self.connections.finish_takeover(&asker);
        }
    }

    /// Ends every call. While another source was the writer, it may have answered for them, or lent their ids.
    fn end_for_takeover(&self, asker: &Connection) {
        self.connections.bar(None, asker);
        for session in std::mem::take(&mut *lock(&self.open)).values().filter_map(Weak::upgrade) {
            session.end(Status::unavailable("the source is taking the stream over"));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{sleep, timeout};
    use tonic::transport::server::Connected;

    use super::*;
    use crate::connection::Peer;

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_questions_keeps_no_new_connection_out_and_lets_no_barred_one_in() {
        let all = Connections::default();
        let sessions = Sessions::new(all.clone());
        let connect = || all.accept((), Peer::User(0)).connect_info();
        let (asker, stalled) = (connect(), connect());
        sessions.end_for_question("asked", None, &asker).await;
        let flood = async {
            for id in 0..200_000 {
                sessions.end_for_question(&format!("other-{id}"), None, &asker).await;
            }
        };
        let publishers = async {
            for _ in 0..5 {
                let far = connect();
                sleep(Duration::from_secs(3)).await;
                assert!(far.begin_call()("far").is_ok());
            }
        };
        timeout(Duration::from_secs(60), async { tokio::join!(biased; publishers, flood) }).await.unwrap();
        assert!(stalled.begin_call()("asked").is_err());
    }
}
