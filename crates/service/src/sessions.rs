//! The open `Publish` call of each publisher.
//!
//! An answer about where a publisher stands must stay true: offers that were made before it must not slip in after
//! it, or one number could stand for two batches, and "not sent" be delivered. So the call ends first.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex, OnceLock, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use futures_util::stream::AbortHandle;
use rankcast_client::proto;
use rankcast_wire::{
    Epoch,
    api::{Numbering, Term},
};
use tokio::time::sleep_until;
use tonic::Status;

use crate::{
    connection::{Connection, Connections, lock},
    respites::Respites,
};

pub struct Sessions {
    open: Mutex<BTreeMap<String, Weak<Session>>>,
    /// The programs that wait for this source to become the writer, one for each connection.
    waiting: Mutex<Vec<(Connection, String, Ticket)>>,
    first_calls: AtomicU64,
    connections: Connections,
    takeovers: Mutex<Takeovers>,
    pub respites: Respites,
}

#[derive(Default)]
struct Takeovers {
    /// Who ordered one, until this source has been seen to be the writer.
    asker: Option<Connection>,
    /// The last [`Term::succeeded`] that the bar was raised for.
    succeeded: Epoch,
}

pub struct Session {
    instance: u64,
    program: Program,
    reading: AbortHandle,
    connection: Connection,
    /// Where its publisher stood when it opened.
    pub opened: OnceLock<Numbering>,
    /// Why the source ended it.
    pub ended: OnceLock<Status>,
}

/// When the program behind a call began. Of two with one id, the later has it.
#[derive(Clone, Copy)]
enum Program {
    /// This is its first call, and the source's so-manieth.
    New { count: u64 },
    /// It has had its ticket, if it keeps one, and has seen this request committed.
    Returning { ticket: Option<Ticket>, seen: u64 },
}

/// The epoch in which a program first opened, and its place in that.
type Ticket = (Epoch, u64);

fn shared_id(id: &str) -> Status {
    Status::aborted(format!("another program began to publish as {id:?}; give each its own id"))
}

impl Session {
    /// The ticket that a program's first call earns by opening.
    pub fn new_ticket(&self) -> Option<Ticket> {
        let Program::New { count } = self.program else { return None };
        Some((self.opened.get()?.term.epoch, count))
    }

    /// Checks that `other` began after this call's program.
    fn yields_to(&self, other: Program, id: &str) -> Result<(), Status> {
        let Program::Returning { ticket, seen } = other else { return Ok(()) };
        let opened = self.opened.get().map(|opened| opened.last);
        let (own_ticket, own_seen) = match self.program {
            // It may be at a former writer, and never open.
            Program::New { .. } if opened.is_none() => {
                return Err(Status::unavailable("another call of this publisher is opening"));
            }
            Program::New { .. } => (self.new_ticket(), opened),
            Program::Returning { ticket, seen } => (ticket, opened.max(Some(seen))),
        };
        let is_later = ticket.zip(own_ticket).map_or(Some(seen) > own_seen, |(other, own)| other > own);
        if is_later { Ok(()) } else { Err(shared_id(id)) }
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
            waiting: Mutex::default(),
            first_calls: AtomicU64::default(),
            connections,
            takeovers: Mutex::default(),
            respites: Respites::default(),
        }
    }

    /// Takes note of a program that may have opened at another source, for as long as its connection lasts.
    pub fn note_waiting(&self, connection: Connection, id: String, ticket: proto::Ticket) {
        let mut waiting = lock(&self.waiting);
        waiting.retain(|(other, ..)| other.is_open() && !other.is(&connection));
        waiting.push((connection, id, (ticket.epoch, ticket.count)));
    }

    /// Makes a call its publisher's only one, unless it is the return of a program that has been replaced.
    pub fn enter(
        &self,
        id: &str,
        open: &proto::Open,
        connection: Connection,
        reading: AbortHandle,
    ) -> Result<Arc<Session>, Status> {
        let program = match (open.ticket.map(|ticket| (ticket.epoch, ticket.count)), open.returns_after) {
            (None, None) => Program::New { count: self.first_calls.fetch_add(1, Relaxed) },
            (ticket, seen) => Program::Returning { ticket, seen: seen.unwrap_or(0) },
        };
        if let Program::Returning { ticket: Some(own), .. } = program
            && lock(&self.waiting)
                .iter()
                .any(|(line, other, ticket)| line.is_open() && other == id && *ticket > own)
        {
            return Err(shared_id(id));
        }
        let mut sessions = lock(&self.open);
        sessions.retain(|_, session| session.strong_count() > 0);
        if let Some(earlier) = sessions.get(id).and_then(Weak::upgrade) {
            if earlier.instance == open.instance {
                earlier.end(Status::unavailable("the publisher opened another call"));
            } else {
                earlier.yields_to(program, id)?;
                earlier.end(shared_id(id));
            }
        }
        let session = Arc::new(Session {
            instance: open.instance,
            program,
            reading,
            connection,
            opened: OnceLock::new(),
            ended: OnceLock::new(),
        });
        sessions.insert(id.into(), Arc::downgrade(&session));
        self.respites.let_in(id);
        Ok(session)
    }

    /// Whether this publisher has a call open on this connection.
    pub fn is_open_on(&self, id: &str, connection: &Connection) -> bool {
        let session = lock(&self.open).get(id).and_then(Weak::upgrade);
        session.is_some_and(|session| session.connection.is(connection) && session.ended.get().is_none())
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
        self.end_for_takeover(lock(&self.takeovers).asker.insert(asker));
    }

    /// To be called whenever this source shows that it is the writer. A former one may have answered until then, whether
    /// an operator has replaced it, or an order, or this source by itself.
    pub fn note_term(&self, term: Term) {
        // No other call may get past this until the bar is up.
        let mut takeovers = lock(&self.takeovers);
        let asker = takeovers.asker.take();
        if std::mem::replace(&mut takeovers.succeeded, term.succeeded) != term.succeeded || asker.is_some() {
            self.connections.finish_takeover(asker.as_ref());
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
