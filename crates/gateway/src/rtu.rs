//! The gateway that faces an RTU.

use std::time::{Duration, Instant};

use anyhow::Result;
use rankcast_client::{Batch, Client, Endpoint, Error, Event, Kind, Start, Subscriber, clock};
use tokio::{
    net::TcpStream,
    sync::watch,
    task::JoinSet,
    time::{sleep, sleep_until, timeout},
};
use tracing::{info, warn};

use crate::{
    asdu::cause,
    carrier::is_same_name,
    connection::Connection,
    first,
    message::{Answer, CONSUMER, NEVER, Request, TO_CONFIRM, Ticket},
    notes::{self, Inherited, Notes},
    precedence::{Dates, FORGOTTEN, OVERTAKEN, Precedence},
    sender::gateway_of,
    session::Session,
    tickets::Tickets,
};

/// How soon an RTU is called again, and how long a call may take. It is on the substation's own network.
const RETRY: Duration = Duration::from_millis(250);
const TO_CONNECT: Duration = Duration::from_secs(5);
/// How long the kernel tries to get bytes to the RTU, even once this process has ended. Left alone it tries for minutes, and a
/// breaker would operate when its cable was put back.
const TO_CROSS_MS: u32 = 1_000;
/// The receiver is asked for them once a second.
const TO_HEAR_OF_STREAMS: Duration = Duration::from_secs(2);
/// How long the first request waits for the logs to show that there was no earlier gateway. It is valid for about three times that.
const TO_READ_LOGS: Duration = Duration::from_secs(1);

struct Gateway {
    receiver: Endpoint,
    notes: Notes,
    /// While it is blind and has had no request: finds out whether it is the [`first`].
    is_first: JoinSet<bool>,
    /// Tells this process's tickets from its predecessors'.
    run: u32,
    streams: watch::Receiver<Vec<String>>,
    /// A sender is known by its stream and its gateway.
    precedence: Precedence<(String, String)>,
    subscriber: Subscriber,
    /// The subscriber's streams, with those that have gone since.
    subscribed: Vec<String>,
    /// A batch is known by its stream and its number.
    tickets: Tickets<(String, u64)>,
}

/// Gives the commands that come to `receiver`, on each of its `streams`, to the RTU at `address`.
/// It ends only if the receiver refuses it.
pub async fn run(receiver: Endpoint, streams: watch::Receiver<Vec<String>>, address: &str) -> Result<()> {
    let mut gateway = Gateway::succeed(receiver, streams).await?;
    let mut pause = Duration::ZERO;
    loop {
        let mut calling = std::pin::pin!(call(address, std::mem::replace(&mut pause, RETRY)));
        let rtu = loop {
            gateway.settle()?;
            tokio::select! {
                rtu = &mut calling => break rtu,
                event = gateway.subscriber.next() => gateway.take(event, None).await?,
                Ok(()) = gateway.streams.changed() => gateway.take_up_streams().await?,
                () = until(gateway.tickets.deadline()) => gateway.tickets.expire(Instant::now()),
            }
        };
        info!("connected to the RTU at {address}");
        let why = gateway.serve(rtu).await?;
        warn!("lost the RTU at {address}: {why}");
        gateway.tickets.disconnect(Instant::now());
    }
}

/// A subscription fails when its last stream goes. This waits to hear whether another has come in its place.
pub async fn is_replaced(streams: &mut watch::Receiver<Vec<String>>) -> bool {
    matches!(timeout(TO_HEAR_OF_STREAMS, streams.changed()).await, Ok(Ok(())))
}

fn subscribe(receiver: &Endpoint, streams: &[String]) -> Subscriber {
    Subscriber::new([receiver.clone()], streams.iter().cloned().map(Start::Now)).timely(true).named(CONSUMER)
}

fn instance(subscriber: &Subscriber) -> u64 {
    subscriber.consumer().expect("it is named").instance()
}

async fn until(due: Option<Instant>) {
    match due {
        Some(due) => sleep_until(due.into()).await,
        None => std::future::pending().await,
    }
}

async fn call(address: &str, pause: Duration) -> Connection {
    let once = async || {
        let socket = timeout(TO_CONNECT, TcpStream::connect(address)).await??;
        rustix::net::sockopt::set_tcp_user_timeout(&socket, TO_CROSS_MS)?;
        let mut rtu = Connection::new(socket, Session::controlling)?;
        while !rtu.session.is_started() {
            rtu.step().await?;
        }
        anyhow::Ok(rtu)
    };
    sleep(pause).await;
    let mut has_warned = false;
    loop {
        match once().await {
            Ok(rtu) => return rtu,
            Err(_) if std::mem::replace(&mut has_warned, true) => {}
            Err(why) => warn!("cannot reach the RTU at {address}, so commands are refused: {why}"),
        }
        sleep(RETRY).await;
    }
}

impl Gateway {
    /// Takes the consumer's name and the notes from the gateway before it.
    async fn succeed(receiver: Endpoint, streams: watch::Receiver<Vec<String>>) -> Result<Self> {
        let mut client = Client::connect(&receiver).await?;
        let (node, last) = (client.describe().await?, client.consumer(CONSUMER).await?);
        let last_holder = last.map(|it| it.holder.unwrap_or_default().instance);
        let subscribed = streams.borrow().clone();
        let mut subscriber = subscribe(&receiver, &subscribed);
        subscriber.begin().await;
        // One that the receiver refuses must leave the notes to the gateway that runs. A first event is never a batch.
        subscriber.next().await?;
        let (path, then) = (notes::path(&node.deployment, &node.node), clock::now());
        let (notes, Inherited { unanswered, blind_until, last_given }) =
            Notes::take_over(&path, instance(&subscriber), last_holder, then)?;
        let instant = |time: Duration| Instant::now() + (time - then);
        let mut is_first = JoinSet::new();
        if blind_until.is_some() {
            is_first.spawn(first::has_had_no_command(receiver.clone(), node));
        }
        let mut tickets = Tickets::new(blind_until.map(instant));
        for (ticket, command, until) in unanswered {
            tickets.inherit(ticket, command, instant(until));
        }
        Ok(Self {
            receiver,
            notes,
            is_first,
            run: getrandom::u32()?,
            streams,
            precedence: Precedence::new(Instant::now().checked_sub(clock::now().saturating_sub(last_given))),
            subscriber,
            subscribed,
            tickets,
        })
    }

    /// Returns why the connection ended.
    async fn serve(&mut self, mut rtu: Connection) -> Result<anyhow::Error> {
        loop {
            self.settle()?;
            // A batch is dated as it is taken, so it is taken only when its command can leave at once.
            let has_room = rtu.session.has_room() && rtu.session.output.is_empty();
            tokio::select! {
                heard = rtu.step() => match heard {
                    Ok(asdus) => asdus.into_iter().for_each(|asdu| self.tickets.hear(asdu, Instant::now())),
                    Err(why) => return Ok(why),
                },
                event = self.subscriber.next(), if has_room => self.take(event, Some(&mut rtu.session)).await?,
                Ok(()) = self.streams.changed() => self.take_up_streams().await?,
                () = until(self.tickets.deadline()) => self.tickets.expire(Instant::now()),
            }
        }
    }

    /// Only the subscriber that returned a batch can answer it, so it is kept, unless a name has come back or is respelt,
    /// or none of its streams is left.
    async fn take_up_streams(&mut self) -> Result<()> {
        let streams = self.streams.borrow().clone();
        let added = Vec::from_iter(streams.iter().filter(|it| !self.subscribed.contains(it)).cloned());
        let is_respelt = |new: &String| self.subscribed.iter().any(|old| is_same_name(old, new));
        if added.is_empty() || added.len() == streams.len() || added.iter().any(is_respelt) {
            return self.subscribe_anew().await;
        }
        info!("reading {} from now on", streams.join(", "));
        self.subscriber.add(added.iter().cloned().map(Start::Now));
        self.subscribed.extend(added);
        Ok(())
    }

    async fn subscribe_anew(&mut self) -> Result<()> {
        // If this fails, batches come again, and their tickets are spent.
        _ = self.subscriber.flush().await;
        // This fails if another gateway has taken the name, which a new subscriber would take back.
        self.subscriber.ack()?;
        self.subscribed = self.streams.borrow().clone();
        info!("reading {} from now on", self.subscribed.join(", "));
        self.subscriber = subscribe(&self.receiver, &self.subscribed);
        self.notes.set_holder(instance(&self.subscriber))
    }

    async fn take(&mut self, event: Result<Event, Error>, rtu: Option<&mut Session>) -> Result<()> {
        if event.is_err() && is_replaced(&mut self.streams).await {
            return self.subscribe_anew().await;
        }
        let Event { stream, kind } = event?;
        if let Kind::Batch(batch) = kind {
            let is_taken = self.act(stream, &batch, rtu)?;
            batch.set_taken(is_taken);
            // No ticket has left yet, so this comes before any command.
            if is_taken && !self.is_first.is_empty() {
                self.see_if_first().await?;
            }
        }
        Ok(self.subscriber.ack()?)
    }

    async fn see_if_first(&mut self) -> Result<()> {
        let mut is_first = std::mem::take(&mut self.is_first);
        if let Ok(Some(Ok(true))) = timeout(TO_READ_LOGS, is_first.join_next()).await {
            (self.tickets.blind_until, self.precedence) = (None, Precedence::new(None));
            return self.notes.set_first();
        }
        if let Some(left) = self.tickets.blind_until.and_then(|it| it.checked_duration_since(Instant::now()))
        {
            warn!(
                "nothing shows which commands an earlier gateway left unanswered, as after a boot or a move. \
                 So for {} s more, commands are carried out but get no confirmation",
                left.as_secs()
            );
        }
        Ok(())
    }

    /// Returns whether the batch was a request that nothing stood in the way of.
    fn act(&mut self, stream: String, batch: &Batch, rtu: Option<&mut Session>) -> Result<bool> {
        let (Ok(request), Some(valid_for)) = (serde_json::from_slice(&batch.payload), batch.valid_for) else {
            return Ok(false);
        };
        let obstacle =
            batch.stale.then_some("it is stale").or(rtu.is_none().then_some("the RTU is not connected"));
        let (asker, now) = ((stream, batch.seq), Instant::now());
        let made = now.checked_sub(batch.age.unwrap_or_default()).unwrap_or(now);
        let dates = Dates { made, arrived: now, valid_for };
        let is_in_log_order = matches!(request, Request::CommitInLogOrder(_));
        match (request, obstacle) {
            (Request::Prepare(_), Some(obstacle)) => {
                self.tickets.answers.push((asker, Answer::Refused(obstacle.into())))
            }
            (Request::Prepare(asdu), None)
                if asdu.is_interrogation() && asdu.cause() == cause::ACTIVATION =>
            {
                self.tickets.interrogate(asker, asdu.clone(), now + valid_for.min(TO_CONFIRM), now);
                rtu.expect("no RTU is an obstacle").send(asdu, now);
            }
            (Request::Prepare(command), None) => {
                self.tickets.prepare(asker, Ticket::draw(self.run)?, command, dates);
            }
            (Request::Commit(ticket) | Request::CommitInLogOrder(ticket), _) => {
                let sender = (asker.0.clone(), gateway_of(&batch.publisher).to_owned());
                let (disorder, read) =
                    self.tickets.command(ticket).map_or((None, now), |(command, prepare)| {
                        let (came, read) = prepare.came_and_read(dates);
                        let other = self.precedence.overtaker(command, &sender, came);
                        // If the other's first batch is the later in the log, the tickets refuse this command.
                        let is_overtaken =
                            other.is_some_and(|(stream, _)| !is_in_log_order || *stream != sender.0);
                        let forgotten = self.precedence.may_precede_forgotten(came).then_some(FORGOTTEN);
                        (forgotten.or(is_overtaken.then_some(OVERTAKEN)), read)
                    });
                let obstacle = obstacle.or(disorder);
                if let Some((command, rtu)) = self.tickets.commit(asker, ticket, obstacle, now).zip(rtu) {
                    self.precedence.note(&command, sender, read);
                    // A selection's answer that is taken amiss moves nothing.
                    if command.selects() == Some(false) {
                        self.notes.note(ticket, &command, clock::now() + NEVER)?;
                    }
                    rtu.send(command, now);
                }
            }
            (Request::Finish(ticket), _) => self.tickets.finish(asker, ticket),
        }
        Ok(obstacle.is_none())
    }

    /// Sends the replies that are due, and strikes out the commands that are done with.
    fn settle(&mut self) -> Result<()> {
        for ((stream, seq), answer) in self.tickets.answers.drain(..) {
            let sent = self.subscriber.reply(&stream, seq, serde_json::json!(answer).to_string().into());
            tokio::spawn(
                async move { sent.await.inspect_err(|why| warn!("cannot answer batch {seq}: {why}")) },
            );
        }
        self.tickets.closed.drain(..).try_for_each(|ticket| self.notes.strike(ticket))
    }
}
