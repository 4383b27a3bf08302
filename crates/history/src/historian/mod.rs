//! A monitor's part.

mod agenda;
mod asker;
mod recorded;
mod routes;
mod store;

use std::time::Duration;

use agenda::Agenda;
use asker::{Asker, Ended, Task};
use rankcast_topology::{LinkId, Mesh};
use rankcast_wire::{
    Event, Identity, Outbox, REMIND, Time,
    disk::{self, Done, Op, Outcome},
    earliest,
};
use recorded::Recorded;
pub(crate) use store::span;
use store::{BOOKMARK, Bookmarks, Store, token};

use crate::{
    message::{Answer, Mark, Question},
    segment::{self, PREFIX},
    witness::MARKS_IN_AN_ANSWER,
};

/// How long a disk that has failed is left alone.
const RETRY: Duration = Duration::from_secs(10);
/// Above the bookmark of the largest mesh.
const MAX_BOOKMARK_BYTES: usize = 32 << 20;

/// Gathers the history, and writes it.
pub struct Historian {
    me: Identity,
    state: State,
    alarm_due: Time,
}

enum State {
    /// It opens the history at this time, once the topology's format allows.
    Closed(Time),
    /// With the segments, once they have been listed.
    Opening(Vec<(String, u64)>),
    Open(Box<Open>),
}

struct Open {
    agenda: Agenda,
    asker: Asker,
    store: Store,
    recorded: Recorded,
}

impl Historian {
    /// A monitor's.
    pub fn new(me: &Identity) -> Self {
        Self { me: me.clone(), state: State::Closed(Time(0)), alarm_due: Time(0) }
    }

    /// Takes a message of [`rankcast_wire::Topic::History`].
    pub fn message(&mut self, link: LinkId, bytes: &[u8], out: &mut Outbox) {
        let State::Open(open) = &mut self.state else { return };
        let Some(ended) = open.asker.message(&self.me.mesh, link, bytes, out) else { return };
        open.agenda.ended(&ended, &self.me.mesh, out.now);
        let Ended { job: (stream, task), question, answer, .. } = ended;
        match (task, question, answer) {
            (
                Task::Marks(receiver),
                Question::Marks { below, .. },
                Some(Answer::Marks { mut marks, digits, doubtful, .. }),
            ) => {
                marks
                    .iter_mut()
                    .enumerate()
                    .for_each(|(at, mark)| mark.maybe_earlier = doubtful.contains(&at));
                let mut digits = digits.into_iter();
                marks.retain(|mark| {
                    !digits.next().flatten().is_some_and(|it| open.recorded.contradicts(stream, mark, it))
                });
                // An honest receiver is ahead of the question only by what overtook another batch.
                let is_plausible =
                    |Mark { seqs, .. }: &Mark| !seqs.is_empty() && seqs.end <= below.saturating_add(1 << 20);
                marks.retain(is_plausible);
                marks.truncate(MARKS_IN_AN_ANSWER);
                open.store.marks(stream, receiver, marks, out.now);
            }
            (_, Question::Commits(_), Some(Answer::Commits { commits, restarts, .. })) => {
                open.recorded.note(stream, &commits);
                open.store.restarts(&self.me, stream, &restarts, out);
                open.store.commits(&self.me, stream, commits, out)
            }
            _ => {}
        }
    }

    /// Whether a disk operation was its own.
    pub fn owns(done: &Done) -> bool {
        (token::FIRST..=token::WRITE).contains(&done.token)
    }

    /// Takes the result of one of its own disk operations. After a failure it starts again from its bookmark.
    pub fn disk(&mut self, Done { token, result }: Done, out: &mut Outbox) {
        let is_harmless = |error: &String| disk::is_missing(error) && token != token::SYNC;
        let outcome =
            result.or_else(|error| if is_harmless(&error) { Ok(Outcome::Changed) } else { Err(error) });
        match (&mut self.state, token, outcome) {
            (_, _, Err(error)) => {
                self.state = State::Closed(out.now + RETRY);
                if out.now >= self.alarm_due {
                    self.alarm_due = out.now + REMIND;
                    let detail = format!("cannot keep the history of batches: {error}");
                    out.event(Event::Alarm { kind: "disk".into(), detail });
                }
            }
            (State::Opening(segments), token::LIST, Ok(Outcome::Listed(listed))) => *segments = listed,
            (State::Opening(segments), token::BOOKMARK, Ok(read)) => {
                // Without one, it asks for all that is still to be had, and a search passes over what is there twice.
                let bytes = if let Outcome::Read(bytes) = read { bytes } else { Default::default() };
                let bookmarks: Bookmarks = segment::check(&bytes).unwrap_or_default();
                let (store, mut agenda) =
                    (Store::new(std::mem::take(segments), &bookmarks), Agenda::new(bookmarks));
                agenda.set_mesh(&self.me.mesh, out.now);
                self.state = State::Open(Box::new(Open {
                    agenda,
                    asker: Asker::default(),
                    recorded: Recorded::default(),
                    store,
                }));
            }
            (State::Open(open), token::SYNC | token::WRITE, _) => open.store.done(token, out),
            _ => {}
        }
    }

    /// Moves to a newer topology.
    pub fn set_mesh(&mut self, mesh: &Mesh, now: Time) {
        let before = std::mem::replace(&mut self.me.mesh, mesh.clone());
        if let State::Open(open) = &mut self.state {
            open.asker.set_mesh(&before, mesh);
            open.agenda.set_mesh(mesh, now);
        }
    }

    /// Does what is due.
    pub fn pump(&mut self, out: &mut Outbox) {
        let (me, now) = (&self.me, out.now);
        match &mut self.state {
            State::Closed(until) if *until <= now => {
                out.disk(token::LIST, Op::List { prefix: PREFIX.into() });
                out.disk(
                    token::BOOKMARK,
                    Op::Read { file: BOOKMARK.into(), offset: 0, len: MAX_BOOKMARK_BYTES },
                );
                self.state = State::Opening(Vec::new());
            }
            State::Closed(_) | State::Opening(_) => {}
            State::Open(open) => {
                let Open { agenda, asker, store, .. } = &mut **open;
                agenda.phase = out.phase();
                while let Some(ended) = asker.time_out(now) {
                    agenda.ended(&ended, &me.mesh, now);
                }
                while store.has_room()
                    && let Some((job, node, question)) = agenda.next(&me.mesh, now)
                {
                    asker.ask(me, job, node, question, out);
                }
                store.pump(me, || agenda.bookmarks(), out);
            }
        }
    }

    /// When it next has something to do.
    pub fn deadline(&self) -> Option<Time> {
        match &self.state {
            State::Closed(until) => Some(*until),
            State::Opening(_) => None,
            State::Open(open) => earliest([
                open.agenda.deadline().filter(|_| open.store.has_room()),
                open.asker.deadline(),
                open.store.deadline(),
            ]),
        }
    }
}
