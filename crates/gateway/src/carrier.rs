//! Takes each command of every master across the mesh, in order for each station.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rankcast_client::{
    Confirmer, Endpoint, Error, Publisher, Receipt, Unconfirmed, Wait, clock, proto::Description,
};
use tokio::{
    sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch},
    time::{sleep, timeout},
};
use tracing::{info, warn};

use crate::{
    asdu::{Asdu, cause},
    master::MOST_OPEN,
    message::{Answer, CONSUMER, Request, TO_CONFIRM, TO_TERMINATE, Ticket},
    pace::Pace,
    precedence::TOGETHER,
};

/// How long a source that serves is waited for.
const TO_OPEN: Duration = Duration::from_secs(30);
const CHECK_AGAIN: Duration = Duration::from_secs(1);

/// One command from a master.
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
    sources: Vec<Endpoint>,
    described: watch::Receiver<Description>,
    publisher: Mutex<Publisher>,
    confirmer: Confirmer,
    /// Waits for terminations are many and long, and would fill the call that new commands' need.
    terminations: Confirmer,
    /// The receivers that the topology no longer has, each with the source's words. A batch for one would end the publisher.
    gone: watch::Sender<BTreeMap<String, String>>,
    valid_for: Duration,
    room: Arc<Semaphore>,
    pace: std::sync::Mutex<Pace>,
    /// Each with its time to start, and its place in the `room`.
    admitted: mpsc::UnboundedSender<(Command, Duration, OwnedSemaphorePermit)>,
}

/// A command's place in its station's order.
struct Turn {
    /// Ends once the command before it has been committed or given up.
    before: Option<oneshot::Receiver<()>>,
    own: oneshot::Sender<()>,
}

pub async fn open(sources: &[Endpoint]) -> Result<Publisher, Error> {
    Publisher::temporary(sources.to_vec()).give_up_after(TO_OPEN).open().await
}

impl Carrier {
    pub fn start(
        sources: Vec<Endpoint>,
        described: watch::Receiver<Description>,
        publisher: Publisher,
        valid_for: Duration,
    ) -> Arc<Self> {
        let (confirmer, terminations) = (publisher.confirmer().clone(), Confirmer::new("", sources.clone()));
        let (admitted, commands) = mpsc::unbounded_channel();
        let (publisher, room, pace) =
            (publisher.into(), Semaphore::new(MOST_OPEN).into(), Default::default());
        let carrier = Arc::new(Self {
            sources,
            described,
            publisher,
            confirmer,
            terminations,
            gone: Default::default(),
            valid_for,
            room,
            pace,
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
        match self.paced(|pace, rate| pace.admit(rate, command.came, self.valid_for, clock::now())) {
            Some(start) => _ = self.admitted.send((command, start, place)),
            None => command.refuse("the stream's `rate` leaves no room for it in time"),
        }
    }

    /// Finds out which of these receivers are gone, at each new topology.
    pub async fn watch_receivers(self: Arc<Self>, receivers: BTreeSet<String>) {
        let mut described = self.described.clone();
        loop {
            // The source that answered may have lacked the latest version, so those that it called gone are asked about again.
            let Ok(new) = timeout(CHECK_AGAIN, described.changed()).await.ok().transpose() else { return };
            for receiver in receivers
                .iter()
                .filter(|&receiver| new.is_some() || self.gone.borrow().contains_key(receiver))
            {
                match self.confirmer.check(&Wait::of([receiver])).await {
                    Ok(_) => self.gone.send_modify(|gone| _ = gone.remove(receiver)),
                    Err(Error::Refused(why)) => {
                        self.gone.send_modify(|gone| _ = gone.insert(receiver.clone(), why))
                    }
                    Err(_) => {
                        sleep(CHECK_AGAIN).await;
                        described.mark_changed();
                    }
                }
            }
        }
    }

    fn paced<T>(&self, act: impl FnOnce(&mut Pace, u32) -> T) -> T {
        let rate = self.described.borrow().rates.first().copied().unwrap_or_default();
        act(&mut self.pace.lock().expect("no holder panics"), rate)
    }

    async fn prepare_in_order(
        self: Arc<Self>,
        mut commands: mpsc::UnboundedReceiver<(Command, Duration, OwnedSemaphorePermit)>,
    ) {
        let mut latest = BTreeMap::new();
        while let Some((command, start, place)) = commands.recv().await {
            wait_until(start).await;
            let (asked, stale_at) = (clock::now(), command.came + self.valid_for);
            let sent = self.send(&command, Request::Prepare(command.asdu.clone()), stale_at).await;
            let ((own, ended), carrier) = (oneshot::channel(), self.clone());
            let turn = Turn { before: latest.insert(command.asdu.common_address(), ended), own };
            tokio::spawn(async move {
                let seq = carrier.number(&command, sent, stale_at).await;
                let is_in_log_order = clock::now() <= command.came + TOGETHER;
                let prepared = command.reply(seq, &carrier.confirmer, stale_at).await;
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
        let sent = self.send(command, ticket.commit(is_in_log_order), stale_at).await;
        drop(own);
        let seq = self.number(command, sent, stale_at + TO_CONFIRM).await;
        let confirmation = match command.reply(seq, &self.confirmer, stale_at + TO_CONFIRM).await {
            Answer::Rtu(said) if said.is_confirmation() && said.subject() == asdu.subject() => said,
            Answer::Refused(why) => {
                if clock::now() >= stale_at {
                    self.paced(|pace, _| pace.note_crowding(clock::now()));
                }
                return command.refuse(&why);
            }
            Answer::InDoubt(why) => return command.doubt(&why),
            _ => return command.doubt("the reply is no confirmation of it"),
        };
        let is_refused = confirmation.is_negative();
        _ = master.send(confirmation);
        info!("{asdu}: {} by the RTU", if is_refused { "refused" } else { "confirmed" });
        if asdu.operates() && !is_refused {
            self.finish(command, ticket, stale_at + TO_CONFIRM + TO_TERMINATE).await;
        }
    }

    async fn finish(&self, command: &Command, ticket: Ticket, until: Duration) {
        wait_until(self.paced(|pace, rate| pace.book(1, rate, clock::now()))).await;
        let sent = self.send(command, Request::Finish(ticket), until).await;
        let seq = self.number(command, sent, until).await;
        if let Answer::Rtu(end) = command.reply(seq, &self.terminations, until).await
            && end.subject() == command.asdu.subject()
            && end.cause() == cause::TERMINATION
        {
            _ = command.master.send(end);
        }
    }

    /// Waits for a request's number in the log `until` that time on [`clock::now`].
    async fn number(
        &self,
        command: &Command,
        sent: Result<Receipt, String>,
        until: Duration,
    ) -> Result<u64, Answer> {
        let (receipt, began) = (sent.map_err(Answer::Refused)?, clock::now());
        self.paced(|pace, _| pace.send(began));
        let seq = command.within(until, async { Ok(receipt.await?.number()?) }).await;
        self.paced(|pace, _| pace.settle(began, seq.is_ok().then(clock::now)));
        seq
    }

    /// Queues a request, unless that takes `until` that time on [`clock::now`]. An error says why it was not sent.
    async fn send(&self, command: &Command, request: Request, until: Duration) -> Result<Receipt, String> {
        self.gone.borrow().get(&command.receiver).cloned().map_or(Ok(()), Err)?;
        let (made, valid_for) = match (&request, clock::now()) {
            (Request::Commit(_) | Request::CommitInLogOrder(_), now) => {
                let held = now.saturating_sub(command.read);
                (command.came + held, self.valid_for.saturating_sub(held))
            }
            _ => (command.came, self.valid_for),
        };
        let queued = async {
            let (mut publisher, mut is_new) = (self.publisher.lock().await, false);
            loop {
                let (to, payload) = (vec![command.receiver.clone()], serde_json::json!(request).to_string());
                match publisher.send_made_to(Some(to), payload.into(), Some(valid_for), made).await {
                    // A publisher ends with its first failure.
                    Err(_) if !is_new => (*publisher, is_new) = (open(&self.sources).await?, true),
                    sent => return sent,
                }
            }
        };
        let late = "it could not be sent in time";
        let patience = until.checked_sub(clock::now()).ok_or(late)?;
        timeout(patience, queued).await.or(Err(late))?.map_err(|why| why.to_string())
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
        match self.within(until, replies).await {
            // The name has become a group's since the start, and a member's RTU may have the same common address.
            Ok(replies) if replies.iter().any(|reply| !is_same_name(&reply.receiver, &self.receiver)) => {
                Answer::InDoubt(is_a_group(&self.receiver))
            }
            Ok(replies) => {
                let answer = replies.first().and_then(|reply| serde_json::from_slice(&reply.payload).ok());
                answer.unwrap_or_else(|| Answer::InDoubt("a consumer that is no gateway has replied".into()))
            }
            Err(failure) => failure,
        }
    }

    /// Runs one step of a request. An error is what its failure says of the command.
    async fn within<T>(
        &self,
        until: Duration,
        step: impl Future<Output = Result<T, Unconfirmed>>,
    ) -> Result<T, Answer> {
        match timeout(until.saturating_sub(clock::now()), step).await {
            Ok(Ok(done)) => Ok(done),
            Ok(Err(Unconfirmed::Failed(Error::NotSent(why)))) => Err(Answer::Refused(why)),
            Ok(Err(why)) => Err(Answer::InDoubt(why.to_string())),
            Err(_) => Err(Answer::InDoubt(format!("no reply has come from {} in time", self.receiver))),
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
