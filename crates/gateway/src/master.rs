//! The gateway that faces a master.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rankcast_client::{Endpoint, Error, Publisher, Receipt, Unconfirmed, Wait, clock};
use rankcast_inventory::{Columns, Table};
use rankcast_topology::text::{FileError, Text};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Mutex, Semaphore, mpsc, oneshot},
    time::timeout,
};
use tracing::{info, warn};

use crate::{
    asdu::{Asdu, INTERROGATION, cause},
    connection::{Connection, LOOK_EVERY, drained_now},
    message::{Answer, Request, TO_CONFIRM, TO_TERMINATE},
    session::Session,
};

/// The commands that may be on their way, or await their termination: half of the waits that a source keeps.
pub(crate) const MOST_OPEN: usize = 16_384;
/// Far more than redundant masters need, and far fewer than a process has descriptors.
const MOST_MASTERS: usize = 64;
/// How long a source that serves is waited for at the start.
const TO_START: Duration = Duration::from_secs(30);
const COLUMNS: Columns = Columns { required: &["common_address", "receiver"], optional: &[] };

/// Each common address's receiver, and its row as an error that lacks its cause.
type Stations = BTreeMap<u16, (String, FileError)>;

struct Gateway {
    sources: Vec<Endpoint>,
    publisher: Mutex<Publisher>,
    stations: Stations,
    valid_for: Duration,
    room: Arc<Semaphore>,
}

/// One command from a master.
struct Command {
    asdu: Asdu,
    receiver: String,
    /// The earliest that it can have come, on [`clock::now`].
    came: Duration,
    master: mpsc::UnboundedSender<Asdu>,
}

/// Takes masters' commands at `address`, and sends each to the receiver that `stations` gives, unless that takes longer than
/// `valid_for`.
pub async fn run(sources: Vec<Endpoint>, address: &str, stations: &Text, valid_for: Duration) -> Result<()> {
    let stations = read_stations(stations)?;
    let publisher = open(&sources).await?;
    for (receiver, row) in stations.values() {
        let cause = match publisher.confirmer().check(&Wait::of([receiver])).await {
            Ok(meant) if meant == [receiver.as_str()] => continue,
            // Whichever of them answered first would carry the command out.
            Ok(_) => format!("{receiver} is a group, and a station is at one receiver"),
            Err(Error::Refused(cause)) => cause,
            Err(other) => return Err(other.into()),
        };
        return Err(FileError { cause, ..row.clone() }.into());
    }
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen at {address}"))?;
    info!("listening at {} for {} stations", listener.local_addr()?, stations.len());
    let (room, masters) = (Semaphore::new(MOST_OPEN).into(), Arc::new(Semaphore::new(MOST_MASTERS)));
    let gateway = Arc::new(Gateway { sources, publisher: publisher.into(), stations, valid_for, room });
    let mut drained = clock::now();
    loop {
        let (place, gateway) = (masters.clone().acquire_owned().await?, gateway.clone());
        drained = drained_now(&listener).unwrap_or(drained);
        let Ok(accepted) = timeout(LOOK_EVERY, listener.accept()).await else { continue };
        let (socket, from) = accepted?;
        info!("a master has connected from {from}");
        tokio::spawn(async move {
            let _place = place;
            gateway.serve(socket, drained).await.inspect_err(|why| warn!("lost the master at {from}: {why}"))
        });
    }
}

fn read_stations(text: &Text) -> Result<Stations, FileError> {
    let mut stations = Stations::new();
    for row in Table::parse(text, &COLUMNS)?.rows() {
        let cell = row.required("common_address")?;
        let address = cell.parse().ok().filter(|address| (1..u16::MAX).contains(address));
        let address = address
            .ok_or_else(|| row.error(format!("its `common_address`, {cell:?}, must be from 1 to 65534")))?;
        if stations.insert(address, (row.required("receiver")?.into(), row.error(""))).is_some() {
            return Err(row.error(format!("common address {address} is listed twice")));
        }
    }
    Ok(stations)
}

async fn open(sources: &[Endpoint]) -> Result<Publisher, Error> {
    Publisher::temporary(sources.to_vec()).give_up_after(TO_START).open().await
}

impl Gateway {
    async fn serve(self: Arc<Self>, socket: TcpStream, drained: Duration) -> Result<()> {
        let mut connection = Connection::new(socket, Session::controlled)?;
        connection.drained = drained;
        let (master, mut answers) = mpsc::unbounded_channel();
        // For each station, what ends once its latest command has been committed or given up.
        let mut turns = BTreeMap::new();
        loop {
            let asdus = tokio::select! {
                asdus = connection.step() => asdus?,
                Some(answer) = answers.recv() => {
                    connection.session.send(answer, Instant::now());
                    continue;
                }
            };
            for asdu in asdus {
                match (self.route(&asdu), self.room.clone().try_acquire_owned()) {
                    (Err(own), _) => {
                        own.into_iter().for_each(|it| connection.session.send(it, Instant::now()))
                    }
                    (Ok(_), Err(_)) => {
                        connection.session.send(asdu.refused(asdu.cause() + 1), Instant::now())
                    }
                    (Ok(receiver), Ok(place)) => {
                        let (turn, ended) = oneshot::channel();
                        let (before, gateway) = (turns.insert(asdu.common_address(), ended), self.clone());
                        let command =
                            Command { asdu, receiver, came: connection.drained, master: master.clone() };
                        tokio::spawn(async move {
                            let _place = place;
                            gateway.carry(command, before, turn).await;
                        });
                    }
                }
            }
        }
    }

    /// The receiver that an ASDU is for, or else this gateway's own answers to it.
    fn route(&self, asdu: &Asdu) -> Result<String, Vec<Asdu>> {
        let refusal = match self.stations.get(&asdu.common_address()) {
            // It has no points to tell of, and masters wait for that before they command.
            _ if (asdu.type_id(), asdu.cause()) == (INTERROGATION, cause::ACTIVATION) => {
                return Err(vec![asdu.mirrored(cause::CONFIRMATION), asdu.mirrored(cause::TERMINATION)]);
            }
            _ if asdu.selects().is_none() => cause::UNKNOWN_TYPE,
            _ if !matches!(asdu.cause(), cause::ACTIVATION | cause::DEACTIVATION) => cause::UNKNOWN_CAUSE,
            None => cause::UNKNOWN_COMMON_ADDRESS,
            Some((receiver, _)) => return Ok(receiver.clone()),
        };
        warn!("{asdu}: refused with cause {refusal}, as it is no command for a listed station");
        Err(vec![asdu.refused(refusal)])
    }

    /// Commits the command after the one `before` it, and then ends its own `turn`.
    async fn carry(
        &self,
        command: Command,
        before: Option<oneshot::Receiver<()>>,
        turn: oneshot::Sender<()>,
    ) {
        let Command { asdu, came, master, .. } = &command;
        let prepared = self.ask(&command, Request::Prepare(asdu.clone()), *came + self.valid_for, None).await;
        if let Some(before) = before {
            _ = before.await;
        }
        let ticket = match prepared {
            // A master that has gone may have given a later command on another connection.
            Answer::Prepared(_) if master.is_closed() => return command.refuse("its master has gone"),
            Answer::Prepared(ticket) => ticket,
            Answer::Refused(why) | Answer::InDoubt(why) => return command.refuse(&why),
            Answer::Rtu(_) => return command.refuse("the reply is no ticket"),
        };
        let confirmed_by = *came + self.valid_for + TO_CONFIRM;
        let confirmation = match self.ask(&command, Request::Commit(ticket), confirmed_by, Some(turn)).await {
            Answer::Rtu(confirmation) if confirmation.confirms(asdu) => confirmation,
            Answer::Refused(why) => return command.refuse(&why),
            Answer::InDoubt(why) => return command.doubt(&why),
            _ => return command.doubt("the reply is no confirmation of it"),
        };
        _ = master.send(confirmation.clone());
        info!("{asdu}: {} by the RTU", if confirmation.is_negative() { "refused" } else { "confirmed" });
        if confirmation.begins_operation()
            && let Answer::Rtu(end) =
                self.ask(&command, Request::Finish(ticket), confirmed_by + TO_TERMINATE, None).await
            && end.is_about(asdu)
            && end.cause() == cause::TERMINATION
        {
            _ = master.send(end);
        }
    }

    /// Sends a request, ends any `turn`, and waits for the reply `until` that time on [`clock::now`].
    async fn ask(
        &self,
        command: &Command,
        request: Request,
        until: Duration,
        turn: Option<oneshot::Sender<()>>,
    ) -> Answer {
        let patience = until.saturating_sub(clock::now());
        let exchange = async {
            let receipt = self.send(command, &request).await?;
            drop(turn);
            receipt.replies(Wait::of([&command.receiver]).timeout(patience)).await
        };
        match timeout(patience, exchange).await {
            Ok(Ok(replies)) => {
                let answer = replies.first().and_then(|reply| serde_json::from_slice(&reply.payload).ok());
                answer.unwrap_or_else(|| Answer::InDoubt("a consumer that is no gateway has replied".into()))
            }
            Ok(Err(Unconfirmed::Failed(Error::NotSent(why)))) => Answer::Refused(why),
            Ok(Err(why)) => Answer::InDoubt(why.to_string()),
            Err(_) => Answer::InDoubt(format!("no reply has come from {} in time", command.receiver)),
        }
    }

    async fn send(&self, command: &Command, request: &Request) -> Result<Receipt, Error> {
        let (mut publisher, mut is_new) = (self.publisher.lock().await, false);
        loop {
            let (to, payload) = (vec![command.receiver.clone()], serde_json::json!(request).to_string());
            match publisher.send_made_to(Some(to), payload.into(), Some(self.valid_for), command.came).await {
                // A publisher ends with its first failure.
                Err(_) if !is_new => (*publisher, is_new) = (open(&self.sources).await?, true),
                sent => return sent,
            }
        }
    }
}

impl Command {
    fn refuse(&self, why: &str) {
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
