//! Takes each command of every master across the mesh, in order for each station.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use rankcast_client::{Confirmer, Endpoint, Wait, clock};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::{sleep, timeout},
};
use tracing::{info, warn};

use crate::{
    asdu::{Asdu, cause},
    master::MOST_OPEN,
    message::{Answer, CONSUMER, NO_COMMAND, Request, TO_CONFIRM, TO_TERMINATE, Ticket},
    orphans::Orphans,
    outbox::Failure,
    pace::Pace,
    precedence::TOGETHER,
    sender::{Letter, Number, Sender},
};

/// The interrogations that may be open, which is one for each address, and those that may be ahead of a command at the source.
const MOST_INTERROGATIONS: usize = 1 << 16;
const INTERROGATIONS_AT_ONCE: usize = 4;

/// One command from a master, or its interrogation of one station.
pub struct Command {
    pub asdu: Asdu,
    pub receiver: String,
    /// The earliest that it can have come, on [`clock::now`].
    pub came: Duration,
    /// The latest.
    pub read: Duration,
    pub master: mpsc::UnboundedSender<Asdu>,
}

pub struct Carrier {
    sender: Arc<Sender>,
    /// Waits for terminations and interrogations are many and long, and would fill the call that new commands' need.
    background: Confirmer,
    valid_for: Duration,
    room: Arc<Semaphore>,
    interrogation_room: Arc<Semaphore>,
    interrogation_turns: Semaphore,
    pace: Mutex<Pace>,
    orphans: Mutex<Orphans>,
    /// Each with its time to start, and its place in the `room`.
    admitted: mpsc::UnboundedSender<(Command, Duration, OwnedSemaphorePermit)>,
}

/// A command's place in its station's order.
struct Turn {
    /// Ends once the command before it has been committed or given up.
    before: Option<oneshot::Receiver<()>>,
    own: oneshot::Sender<()>,
}

impl Carrier {
    pub fn start(sources: Vec<Endpoint>, sender: Arc<Sender>, valid_for: Duration) -> Arc<Self> {
        let (admitted, commands) = mpsc::unbounded_channel();
        let carrier = Arc::new(Self {
            sender,
            background: Confirmer::new("", sources),
            valid_for,
            room: Semaphore::new(MOST_OPEN).into(),
            interrogation_room: Semaphore::new(MOST_INTERROGATIONS).into(),
            interrogation_turns: Semaphore::new(INTERROGATIONS_AT_ONCE),
            pace: Mutex::default(),
            orphans: Mutex::default(),
            admitted,
        });
        tokio::spawn(carrier.clone().prepare_in_order(commands));
        carrier
    }

    /// Takes a command on, or refuses it at once.
    pub fn admit(&self, command: Command) {
        let Ok(place) = self.room.clone().try_acquire_owned() else {
            return command.refuse("too many commands are open");
        };
        // On a crowded stream the outbox sets the pace, and a booked start would only age the command.
        let start = match self.sender.is_crowded() {
            true => Some(clock::now()),
            false => self.paced(|pace, rate| pace.admit(rate, command.came, self.valid_for, clock::now())),
        };
        match start {
            Some(start) => _ = self.admitted.send((command, start, place)),
            None => command.refuse("the stream's `rate` leaves no room for it in time"),
        }
    }

    /// Asks a station's RTU, with the room that commands leave. It has no points to tell of, so it terminates at once.
    pub fn interrogate(self: &Arc<Self>, mut interrogation: Command) {
        let Ok(place) = self.interrogation_room.clone().try_acquire_owned() else {
            return interrogation.refuse("too many interrogations are open");
        };
        let carrier = self.clone();
        tokio::spawn(async move {
            let (_place, turn) = (place, carrier.interrogation_turns.acquire().await);
            while let Some(busy_until) = carrier.paced(|pace, rate| pace.book_spare(rate, clock::now())) {
                wait_until(busy_until).await;
            }
            if interrogation.master.is_closed() {
                return;
            }
            // It operates nothing, so it may have waited for any time.
            (interrogation.came, interrogation.read) = (clock::now(), clock::now());
            let (Command { asdu, master, .. }, until) =
                (&interrogation, interrogation.came + carrier.valid_for);
            let seq = interrogation
                .numbered(carrier.send(&interrogation, Request::Prepare(asdu.clone()), until), until)
                .await;
            drop(turn);
            match interrogation.reply(seq, &carrier.background, until).await {
                Answer::Rtu(said) if said.is_negative() => {
                    _ = master.send(asdu.refused(said.cause()));
                    return;
                }
                Answer::Rtu(_) => {}
                // A gateway of release 0.6.0 passes none on, and says this only while its RTU is connected.
                Answer::Refused(why) if why == NO_COMMAND => {}
                Answer::Refused(why) | Answer::InDoubt(why) => return interrogation.refuse(&why),
                Answer::Prepared(_) => return interrogation.refuse("the reply is no confirmation"),
            }
            [cause::CONFIRMATION, cause::TERMINATION]
                .into_iter()
                .for_each(|it| _ = master.send(asdu.mirrored(it)));
        });
    }

    fn paced<T>(&self, act: impl FnOnce(&mut Pace, u32) -> T) -> T {
        act(&mut self.pace.lock().expect("no holder panics"), self.sender.rate())
    }

    async fn prepare_in_order(
        self: Arc<Self>,
        mut commands: mpsc::UnboundedReceiver<(Command, Duration, OwnedSemaphorePermit)>,
    ) {
        let mut latest = BTreeMap::new();
        while let Some((command, start, place)) = commands.recv().await {
            wait_until(start).await;
            let (asked, stale_at) = (clock::now(), command.came + self.valid_for);
            let number = self.send(&command, Request::Prepare(command.asdu.clone()), stale_at);
            let ((own, ended), carrier) = (oneshot::channel(), self.clone());
            let turn = Turn { before: latest.insert(command.asdu.common_address(), ended), own };
            tokio::spawn(async move {
                let seq = command.numbered(number, stale_at).await;
                let is_in_log_order = clock::now() <= command.came + TOGETHER;
                let prepared = command.reply(seq, &carrier.sender.confirmer, stale_at).await;
                if let Answer::Prepared(_) = prepared {
                    carrier.paced(|pace, _| pace.measure(clock::now().saturating_sub(asked), clock::now()));
                }
                carrier.commit(&command, prepared, is_in_log_order, turn).await;
                drop(place);
            });
        }
    }

    async fn commit(
        &self,
        command: &Command,
        prepared: Answer,
        is_in_log_order: bool,
        Turn { before, own }: Turn,
    ) {
        let Command { asdu, came, master, .. } = command;
        if let Some(before) = before {
            _ = before.await;
        }
        let ticket = match prepared {
            // A master that has gone may have given a later command to another gateway.
            Answer::Prepared(_) if master.is_closed() => return command.refuse("its master has gone"),
            Answer::Prepared(ticket) => ticket,
            Answer::Refused(why) | Answer::InDoubt(why) => return command.refuse(&why),
            Answer::Rtu(_) => return command.refuse("the reply is no ticket"),
        };
        let stale_at = *came + self.valid_for;
        let orphans = || self.orphans.lock().expect("no holder panics");
        orphans().commit(ticket, asdu, stale_at, clock::now());
        let number = self.send(command, ticket.commit(is_in_log_order), stale_at);
        drop(own);
        let seq = command.numbered(number, stale_at + TO_CONFIRM).await;
        let confirmation = match command.reply(seq, &self.sender.confirmer, stale_at + TO_CONFIRM).await {
            Answer::Rtu(said) if said.is_confirmation() && said.subject() == asdu.subject() => said,
            Answer::Refused(why) => {
                orphans().withdraw(ticket);
                return command.refuse(&why);
            }
            Answer::InDoubt(why) => return command.doubt(&why),
            _ => return command.doubt("the reply is no confirmation of it"),
        };
        if orphans().may_own(ticket, &confirmation) {
            return command
                .doubt("the RTU's answer may be for an equal command from before its gateway restarted");
        }
        let is_refused = confirmation.is_negative();
        _ = master.send(confirmation);
        info!("{asdu}: {} by the RTU", if is_refused { "refused" } else { "confirmed" });
        if asdu.operates() && !is_refused {
            self.finish(command, ticket, stale_at + TO_CONFIRM + TO_TERMINATE).await;
        }
    }

    async fn finish(&self, command: &Command, ticket: Ticket, until: Duration) {
        wait_until(self.paced(|pace, rate| pace.book(1, rate, clock::now()))).await;
        let seq = command.numbered(self.send(command, Request::Finish(ticket), until), until).await;
        if let Answer::Rtu(end) = command.reply(seq, &self.background, until).await
            && end.subject() == command.asdu.subject()
            && end.cause() == cause::TERMINATION
        {
            _ = command.master.send(end);
        }
    }

    fn send(&self, command: &Command, request: Request, until: Duration) -> Number {
        let Command { receiver, came, read, .. } = command;
        self.sender.send(Letter { request, receiver: receiver.clone(), came: *came, read: *read }, until)
    }
}

pub fn is_same_name(one: &str, other: &str) -> bool {
    one.to_lowercase() == other.to_lowercase()
}

pub fn is_a_group(name: &str) -> String {
    format!("{name} is a group, and a station is at one receiver")
}

/// Even a timer of no length would cost a millisecond.
async fn wait_until(time: Duration) {
    if let Some(left) = time.checked_sub(clock::now()) {
        sleep(left).await;
    }
}

impl Command {
    /// Waits for a request's number in the log `until` that time on [`clock::now`].
    async fn numbered(&self, number: Number, until: Duration) -> Result<u64, Answer> {
        match timeout(until.saturating_sub(clock::now()), number).await {
            Ok(Ok(Ok(seq))) => Ok(seq),
            Ok(Ok(Err(Failure { why, is_in_doubt: false }))) => Err(Answer::Refused(why)),
            Ok(Ok(Err(Failure { why, is_in_doubt: true }))) => Err(Answer::InDoubt(why)),
            _ => Err(Answer::InDoubt("the source has not committed it in time".into())),
        }
    }

    /// Waits for the reply to a request `until` that time.
    async fn reply(&self, seq: Result<u64, Answer>, confirmer: &Confirmer, until: Duration) -> Answer {
        let seq = match seq {
            Ok(seq) => seq,
            Err(failure) => return failure,
        };
        let replies = async {
            let wait = Wait::of([&self.receiver]).timeout(until.saturating_sub(clock::now()));
            match confirmer.replies(seq, &wait).await? {
                first if first.iter().all(|reply| reply.consumer == CONSUMER) => Ok(first),
                // This takes longer, as it waits for the gateway's acknowledgement too.
                _ => confirmer.replies(seq, &wait.taken_by(CONSUMER)).await,
            }
        };
        match timeout(until.saturating_sub(clock::now()), replies).await {
            // The name has become a group's since the start, and a member's RTU may have the same common address.
            Ok(Ok(replies)) if replies.iter().any(|reply| !is_same_name(&reply.receiver, &self.receiver)) => {
                Answer::InDoubt(is_a_group(&self.receiver))
            }
            Ok(Ok(replies)) => {
                let answer = replies.first().and_then(|reply| serde_json::from_slice(&reply.payload).ok());
                answer.unwrap_or_else(|| Answer::InDoubt("a consumer that is no gateway has replied".into()))
            }
            Ok(Err(why)) => Answer::InDoubt(why.to_string()),
            Err(_) => Answer::InDoubt(format!("no reply has come from {} in time", self.receiver)),
        }
    }

    pub fn refuse(&self, why: &str) {
        _ = self.master.send(self.asdu.refused(self.asdu.cause() + 1));
        warn!("{}: not carried out: {why}", self.asdu);
    }

    /// IEC 104 has no word for doubt, and a negative confirmation might be untrue. So the master's own timer runs out.
    fn doubt(&self, why: &str) {
        warn!(
            "{}: in doubt, so it gets no confirmation. Check the object before you repeat it: {why}",
            self.asdu
        );
    }
}
