//! The gateway that faces an RTU.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use rankcast_client::{Client, Endpoint, Event, Kind, Start, Subscriber};
use tokio::{
    net::TcpStream,
    time::{sleep, sleep_until, timeout},
};
use tracing::{info, warn};

use crate::{
    connection::Connection,
    message::{Answer, Request, Ticket},
    session::Session,
    tickets::Tickets,
};

const CONSUMER: &str = "iec104";
/// How soon an RTU is called again, and how long a call may take. It is on the substation's own network.
const RETRY: Duration = Duration::from_millis(250);
const TO_CONNECT: Duration = Duration::from_secs(5);
/// How long the kernel tries to get bytes to the RTU, even once this process has ended. Left alone it tries for minutes, and a
/// breaker would operate when its cable was put back.
const TO_CROSS_MS: u32 = 1_000;

struct Gateway {
    subscriber: Subscriber,
    /// A batch is known by its stream and its number.
    tickets: Tickets<(String, u64)>,
}

/// Gives the commands that come to `receiver` to the RTU at `address`. It ends only if the receiver refuses it.
pub async fn run(receiver: Endpoint, address: &str) -> Result<()> {
    let node = Client::connect(&receiver).await?.describe().await?;
    ensure!(node.role == "receiver", "{} is a {}; --connect needs a receiver", node.node, node.role);
    let mut subscriber =
        Subscriber::new([receiver], node.streams.into_iter().map(Start::Now)).timely(true).named(CONSUMER);
    subscriber.begin().await;
    let mut gateway = Gateway { subscriber, tickets: Tickets::new() };
    let mut pause = Duration::ZERO;
    loop {
        let mut calling = std::pin::pin!(call(address, std::mem::replace(&mut pause, RETRY)));
        let rtu = loop {
            gateway.send_answers();
            tokio::select! {
                rtu = &mut calling => break rtu,
                event = gateway.subscriber.next() => gateway.take(event?, None)?,
            }
        };
        info!("connected to the RTU at {address}");
        let why = gateway.serve(rtu).await?;
        warn!("lost the RTU at {address}: {why}");
        gateway.tickets.disconnect();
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
    /// Returns why the connection ended.
    async fn serve(&mut self, mut rtu: Connection) -> Result<anyhow::Error> {
        loop {
            self.send_answers();
            let due = self.tickets.deadline();
            // A batch is dated as it is taken, so it is taken only when its command can leave at once.
            let has_room = rtu.session.has_room() && rtu.session.output.is_empty();
            tokio::select! {
                heard = rtu.step() => match heard {
                    Ok(asdus) => asdus.into_iter().for_each(|asdu| self.tickets.hear(asdu, Instant::now())),
                    Err(why) => return Ok(why),
                },
                event = self.subscriber.next(), if has_room => self.take(event?, Some(&mut rtu.session))?,
                () = sleep_until(due.unwrap_or_else(Instant::now).into()), if due.is_some() => {
                    // On this connection, a late confirmation would pass for the next command's.
                    if self.tickets.expire(Instant::now()) {
                        return Ok(anyhow!("it has left a command unconfirmed"));
                    }
                }
            }
        }
    }

    fn take(&mut self, Event { stream, kind }: Event, rtu: Option<&mut Session>) -> Result<()> {
        self.subscriber.ack()?;
        let Kind::Batch(batch) = kind else { return Ok(()) };
        let (Ok(request), Some(valid_for)) = (serde_json::from_slice(&batch.payload), batch.valid_for) else {
            return Ok(());
        };
        let obstacle =
            batch.stale.then_some("it is stale").or(rtu.is_none().then_some("the RTU is not connected"));
        let (asker, now) = ((stream, batch.seq), Instant::now());
        match (request, obstacle) {
            (Request::Prepare(_), Some(obstacle)) => {
                self.tickets.answers.push((asker, Answer::Refused(obstacle.into())))
            }
            (Request::Prepare(command), None) => {
                let mut ticket = Ticket([0; 16]);
                getrandom::fill(&mut ticket.0)?;
                self.tickets.prepare(asker, ticket, command, valid_for, now);
            }
            (Request::Commit(ticket), _) => {
                if let Some((command, rtu)) = self.tickets.commit(asker, ticket, obstacle, now).zip(rtu) {
                    rtu.send(command, now);
                }
            }
            (Request::Finish(ticket), _) => self.tickets.finish(asker, ticket),
        }
        Ok(())
    }

    fn send_answers(&mut self) {
        for ((stream, seq), answer) in self.tickets.answers.drain(..) {
            let sent = self.subscriber.reply(&stream, seq, serde_json::json!(answer).to_string().into());
            tokio::spawn(
                async move { sent.await.inspect_err(|why| warn!("cannot answer batch {seq}: {why}")) },
            );
        }
    }
}
