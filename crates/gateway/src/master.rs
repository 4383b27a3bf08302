//! The gateway that faces a master.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rankcast_client::{Endpoint, Error, Wait, clock, proto::Description};
use rankcast_inventory::{Columns, Table};
use rankcast_topology::text::{FileError, Text};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Semaphore, mpsc, watch},
    time::{sleep, timeout},
};
use tracing::{info, warn};

use crate::{
    arrivals::{Arrivals, Line, Verdict},
    asdu::{Asdu, EVERY_STATION, cause},
    carrier::{self, Carrier, Command},
    connection::{Connection, LOOK_EVERY, drained_now},
    sender::Sender,
    session::Session,
};

/// The commands that may be on their way, or await their termination: half of the waits that a source keeps.
pub(crate) const MOST_OPEN: usize = 16_384;
/// Far more than redundant masters need, and far fewer than a process has descriptors.
const MOST_MASTERS: usize = 64;
/// What made a connection fail, such as a lack of descriptors, may last.
const ACCEPT_AGAIN: Duration = Duration::from_millis(250);
/// The line at which masters wait to be accepted. Their connections have the numbers above it.
const LISTENER: Line = 0;
const CONTESTED: &str =
    "it lay unread beside another master's command for its station, so their order is unknown";
const COLUMNS: Columns = Columns { required: &["common_address", "receiver"], optional: &[] };

/// Each common address's receiver, and its row as an error that lacks its cause.
type Stations = BTreeMap<u16, (String, FileError)>;

struct Gateway {
    stations: Stations,
    carrier: Arc<Carrier>,
    arrivals: Mutex<Arrivals<Command>>,
}

/// Takes masters' commands at `address`, and sends each to the receiver that `stations` gives, unless that takes longer than
/// `valid_for`. The `sources` are `described` with their stream's rate.
pub async fn run(
    sources: Vec<Endpoint>,
    described: watch::Receiver<Description>,
    address: &str,
    stations: &Text,
    valid_for: Duration,
) -> Result<()> {
    let stations = read_stations(stations)?;
    let sender = Sender::start(sources.clone(), described, valid_for).await?;
    for (receiver, row) in stations.values() {
        let cause = match sender.confirmer.check(&Wait::of([receiver])).await {
            Ok(meant) if matches!(&meant[..], [one] if carrier::is_same_name(one, receiver)) => continue,
            // Whichever of them answered first would carry the command out.
            Ok(_) => carrier::is_a_group(receiver),
            Err(Error::Refused(cause)) => cause,
            Err(other) => return Err(other.into()),
        };
        return Err(FileError { cause, ..row.clone() }.into());
    }
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen at {address}"))?;
    info!(stations = stations.len(), "listening at {}", listener.local_addr()?);
    let masters = Arc::new(Semaphore::new(MOST_MASTERS));
    let receivers = stations.values().map(|(receiver, _)| receiver.clone());
    tokio::spawn(sender.clone().watch_receivers(receivers.collect()));
    let carrier = Carrier::start(sources, sender, valid_for);
    let gateway = Arc::new(Gateway { stations, carrier, arrivals: Mutex::new(Arrivals::new()) });
    tokio::spawn(gateway.clone().count_looks());
    let (mut drained, mut line) = (clock::now(), LISTENER);
    loop {
        // Those that are beyond the limit hold up no commands while they wait.
        if masters.available_permits() == 0 {
            gateway.order(|arrivals| arrivals.close(LISTENER));
        }
        let (place, gateway) = (masters.clone().acquire_owned().await?, gateway.clone());
        drained = drained_now(&listener).unwrap_or(drained);
        gateway.order(|arrivals| arrivals.drain(LISTENER, drained));
        let Ok(accepted) = timeout(LOOK_EVERY, listener.accept()).await else { continue };
        let Ok((socket, from)) = accepted.inspect_err(|why| warn!("cannot accept a master: {why}")) else {
            sleep(ACCEPT_AGAIN).await;
            continue;
        };
        info!("a master has connected from {from}");
        line += 1;
        gateway.order(|arrivals| arrivals.drain(line, drained));
        tokio::spawn(async move {
            let Err(why) = gateway.serve(socket, line, drained).await;
            warn!("lost the master at {from}: {why}");
            gateway.order(|arrivals| arrivals.close(line));
            drop(place);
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

impl Gateway {
    async fn serve(&self, socket: TcpStream, line: Line, drained: Duration) -> Result<Infallible> {
        let mut connection = Connection::new(socket, Session::controlled)?;
        connection.drained = drained;
        let (master, mut answers) = mpsc::unbounded_channel();
        loop {
            connection.look();
            self.order(|arrivals| arrivals.drain(line, connection.drained));
            let asdus = tokio::select! {
                asdus = connection.step() => asdus?,
                Some(answer) = answers.recv() => {
                    connection.session.send(answer, Instant::now());
                    continue;
                }
            };
            for asdu in asdus {
                let (came, read) = (connection.drained, clock::now());
                let stations = self.route(&asdu).unwrap_or_else(|refusal| {
                    warn!("{asdu}: refused with cause {refusal}, as it is no command for a listed station");
                    connection.session.send(asdu.refused(refusal), Instant::now());
                    Vec::new()
                });
                for (station, receiver) in stations {
                    let (asdu, master) = (asdu.for_station(station), master.clone());
                    let command = Command { asdu, receiver, came, read, master };
                    match command.asdu.is_interrogation() {
                        true => self.carrier.interrogate(command),
                        false => self.order(|arrivals| arrivals.read(line, station, command, read)),
                    }
                }
            }
        }
    }

    async fn count_looks(self: Arc<Self>) {
        loop {
            sleep(LOOK_EVERY).await;
            self.order(Arrivals::look);
        }
    }

    /// Tells the arrivals something, and acts on each command whose place is then settled.
    fn order(&self, tell: impl FnOnce(&mut Arrivals<Command>)) {
        let mut arrivals = self.arrivals.lock().expect("no holder panics");
        tell(&mut arrivals);
        while let Some(verdict) = arrivals.release() {
            match verdict {
                Verdict::InOrder(command) => self.carrier.admit(command),
                Verdict::Contested(command) => command.refuse(CONTESTED),
            }
        }
    }

    /// The stations that an ASDU is for, with their receivers, or else the cause of its refusal.
    fn route(&self, asdu: &Asdu) -> Result<Vec<(u16, String)>, u8> {
        let addresses = match (asdu.common_address(), asdu.cause()) {
            (EVERY_STATION, cause::ACTIVATION) if asdu.is_interrogation() => 0..=EVERY_STATION,
            (one, cause::ACTIVATION) if asdu.is_interrogation() => one..=one,
            _ if asdu.selects().is_none() => return Err(cause::UNKNOWN_TYPE),
            (one, cause::ACTIVATION | cause::DEACTIVATION) => one..=one,
            _ => return Err(cause::UNKNOWN_CAUSE),
        };
        let stations =
            self.stations.range(addresses).map(|(&address, (receiver, _))| (address, receiver.clone()));
        Some(Vec::from_iter(stations)).filter(|it| !it.is_empty()).ok_or(cause::UNKNOWN_COMMON_ADDRESS)
    }
}
