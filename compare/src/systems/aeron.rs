//! Aeron: a C media driver on each host, and on each relay a program that offers what it polls.
//!
//! The last relay has a driver for each subscriber, and so three sending threads. Every thread that moves data spins on a core
//! of its own. `journal/beside-aeron.md` has what each setting gained.

use std::{
    ffi::CString,
    hint,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::ValueEnum;
use futures_util::{StreamExt, stream};
use nix::sys::prctl::set_timerslack;
use rusteron_media_driver::{
    Aeron, AeronContext, AeronDriver, AeronDriverContext, AeronExclusivePublication, AeronSubscription,
    Handlers,
};
use tokio::sync::mpsc;

use super::Site;
use crate::{
    client::{Messages, Publish},
    load::MESSAGE_BYTES,
    net::{CENTER, Host, RELAYS, SUBSCRIBERS},
    process::Process,
};

/// What a datagram holds, at an MTU of 1,500.
const FRAGMENT: usize = 1440;
const TO_CONNECT: Duration = Duration::from_secs(30);
/// The programs share their cores, and sleep this long when they find nothing to do.
const IDLE: Duration = Duration::from_micros(20);
/// Each of the nine drivers has a spinning thread, and the first relay's has two.
pub const SPINNING: usize = 10;

/// How a message is spread over Aeron's streams.
#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Spread {
    Whole,
    /// Each datagram of it has a stream of its own, since a stream asks for only one gap in each round trip.
    Striped,
}

impl Spread {
    fn part_bytes(self) -> usize {
        match self {
            Self::Whole => MESSAGE_BYTES,
            Self::Striped => FRAGMENT,
        }
    }

    fn streams(self) -> std::ops::Range<i32> {
        1..1 + MESSAGE_BYTES.div_ceil(self.part_bytes()) as i32
    }

    fn settings(self) -> impl Iterator<Item = (&'static str, &'static str)> {
        let always = [
            ("AERON_MTU_LENGTH", "1472"),
            ("AERON_TERM_BUFFER_SPARSE_FILE", "false"),
            ("AERON_SOCKET_SO_RCVBUF", "32m"),
            ("AERON_SOCKET_SO_SNDBUF", "32m"),
            ("AERON_NAK_UNICAST_DELAY", "1us"),
            ("AERON_RETRANSMIT_UNICAST_LINGER", "1ms"),
            ("AERON_RECEIVER_IO_VECTOR_CAPACITY", "64"),
            ("AERON_SENDER_IO_VECTOR_CAPACITY", "64"),
        ];
        let names = [
            "AERON_TERM_BUFFER_LENGTH",
            "AERON_RCV_INITIAL_WINDOW_LENGTH",
            "AERON_RCV_STATUS_MESSAGE_TIMEOUT",
            "AERON_SEND_TO_STATUS_POLL_RATIO",
            "AERON_NAK_UNICAST_RETRY_DELAY_RATIO",
            "AERON_NETWORK_PUBLICATION_MAX_MESSAGES_PER_SEND",
        ];
        let values = match self {
            Self::Whole => ["32m", "16m", "10ms", "6", "500", "64"],
            Self::Striped => ["4m", "2m", "50ms", "1", "5000", "8"],
        };
        always.into_iter().chain(names.into_iter().zip(values))
    }
}

/// The driver that sends to a host, and the one that receives there.
fn sender_to(folder: &Path, host: Host) -> PathBuf {
    match host {
        _ if host == RELAYS[0] => driver_at(folder, CENTER),
        _ if host == RELAYS[1] => driver_at(folder, RELAYS[0]),
        _ => folder.join(format!("memory/to-{}", host.address())),
    }
}

fn driver_at(folder: &Path, host: Host) -> PathBuf {
    folder.join(format!("memory/at-{}", host.address()))
}

fn channel(host: Host) -> CString {
    CString::new(format!("aeron:udp?endpoint={}:7500", host.address())).expect("it has no zero")
}

pub fn start(site: &Site, spread: Spread) -> Result<Vec<Process>> {
    // Each driver's host, folder and spinning threads. Only the first relay's has much both to take and to send.
    let takers = [CENTER, RELAYS[0], RELAYS[1]].into_iter().chain(SUBSCRIBERS);
    let drivers = takers
        .map(|host| (host, driver_at(site.folder, host), if host == RELAYS[0] { 2 } else { 1 }))
        .chain(SUBSCRIBERS.map(|host| (RELAYS[1], sender_to(site.folder, host), 1)));
    let (mut cores, mut servers) = (site.reserved.iter(), Vec::new());
    for (host, folder, threads) in drivers {
        let own = Vec::from_iter(cores.by_ref().take(threads).map(usize::to_string));
        let mut command = Command::new("taskset");
        command.args(["-c", &own.join(",")]).arg(std::env::current_exe()?).arg("aeron-driver");
        command.envs(spread.settings()).env("AERON_DIR", &folder);
        command.env("AERON_THREADING_MODE", if threads == 1 { "SHARED" } else { "DEDICATED" });
        command
            .envs(["SHARED", "SENDER", "RECEIVER"].map(|it| (format!("AERON_{it}_IDLE_STRATEGY"), "spin")));
        servers.push(site.start(
            host,
            &folder.file_name().context("no name")?.to_string_lossy(),
            &mut command,
        )?);
    }
    for (index, host) in RELAYS.into_iter().enumerate() {
        let mut command = Command::new(std::env::current_exe()?);
        let name = spread.to_possible_value().context("no name")?;
        command.args(["aeron-relay", name.get_name(), &index.to_string()]).arg(site.folder);
        servers.push(site.start(host, &format!("relay-{}", index + 1), &mut command)?);
    }
    Ok(servers)
}

/// A media driver, with the settings of its environment.
pub fn drive() -> Result<()> {
    let driver = AeronDriver::new(&AeronDriverContext::new()?)?;
    driver.start(true)?;
    loop {
        driver.main_idle_strategy(driver.main_do_work()?);
    }
}

fn connect(driver: &Path) -> Result<Aeron> {
    set_timerslack(1_000)?;
    let context = AeronContext::new()?;
    context.set_dir(&CString::new(driver.as_os_str().as_encoded_bytes())?)?;
    context.set_pre_touch_mapped_memory(true)?;
    let client = Aeron::new(&context)?;
    client.start()?;
    Ok(client)
}

/// One publication for each stream, toward a host.
pub struct Outlet {
    streams: Vec<AeronExclusivePublication>,
    spread: Spread,
    _client: Aeron,
}

impl Outlet {
    fn open(folder: &Path, to: Host, spread: Spread) -> Result<Self> {
        let client = connect(&sender_to(folder, to))?;
        let add = |stream| client.add_exclusive_publication(&channel(to), stream, TO_CONNECT);
        Ok(Self { streams: spread.streams().map(add).collect::<Result<_, _>>()?, spread, _client: client })
    }

    fn offer(&self, stream: usize, bytes: &[u8]) -> Result<()> {
        loop {
            match self.streams[stream].offer(bytes) {
                Err(why) if why.is_retryable() => hint::spin_loop(),
                result => return Ok(result.map(drop)?),
            }
        }
    }

    /// Waiting for room on one stream would starve the others, which the subscribers may need first.
    fn has_room(&self, stream: usize) -> bool {
        self.streams[stream].position_limit() - self.streams[stream].position() > 2 * MESSAGE_BYTES as i64
    }
}

impl Publish for Outlet {
    async fn publish(&mut self, message: Bytes) -> Result<()> {
        let mut parts = message.chunks(self.spread.part_bytes()).enumerate();
        parts.try_for_each(|(stream, part)| self.offer(stream, part))
    }
}

pub fn publisher(folder: &Path, spread: Spread) -> Result<Outlet> {
    Outlet::open(folder, RELAYS[0], spread)
}

/// Returns once every stream has its sender, so that a run does not begin before the hop is up.
fn listen(client: &Aeron, host: Host, spread: Spread) -> Result<Vec<AeronSubscription>> {
    let add =
        |stream| client.add_subscription(&channel(host), stream, Handlers::NONE, Handlers::NONE, TO_CONNECT);
    let streams = spread.streams().map(add).collect::<Result<Vec<_>, _>>()?;
    while !streams.iter().all(AeronSubscription::is_connected) {
        thread::sleep(Duration::from_millis(1));
    }
    Ok(streams)
}

/// Passes each datagram on as it comes.
pub fn relay(folder: &Path, index: usize, spread: Spread) -> Result<()> {
    let children = if index == 0 { &RELAYS[1..] } else { &SUBSCRIBERS };
    let outlets = children.iter().map(|&to| Outlet::open(folder, to, spread)).collect::<Result<Vec<_>>>()?;
    let client = connect(&driver_at(folder, RELAYS[index]))?;
    let streams = listen(&client, RELAYS[index], spread)?;
    loop {
        let mut fragments = 0;
        for (stream, subscription) in streams.iter().enumerate() {
            if outlets.iter().all(|outlet| outlet.has_room(stream)) {
                let forward = |bytes: &[u8], _| {
                    outlets.iter().for_each(|it| it.offer(stream, bytes).expect("a child has gone"));
                };
                fragments += subscription.poll_fn(forward, MESSAGE_BYTES.div_ceil(FRAGMENT))?;
            }
        }
        if fragments == 0 {
            thread::sleep(IDLE);
        }
    }
}

pub async fn subscribe(folder: &Path, index: usize, spread: Spread) -> Result<Messages> {
    let (driver, (sender, mut messages)) = (driver_at(folder, SUBSCRIBERS[index]), mpsc::unbounded_channel());
    thread::spawn(move || {
        let ended = gather(&driver, SUBSCRIBERS[index], spread, |message| _ = sender.send(Ok(message)));
        _ = sender.send(ended.map(|()| Bytes::new()));
    });
    messages.recv().await.context("the subscriber has ended")??;
    Ok(stream::poll_fn(move |context| messages.poll_recv(context)).boxed())
}

/// Gives an empty message once it is connected, and then each true one. It reads their parts in order, so it copies them once.
fn gather(driver: &Path, host: Host, spread: Spread, give: impl Fn(Bytes)) -> Result<()> {
    let client = connect(driver)?;
    let streams = listen(&client, host, spread)?;
    give(Bytes::new());
    loop {
        let mut message = Vec::with_capacity(MESSAGE_BYTES);
        for (stream, end) in
            streams.iter().zip((1..).map(|part| MESSAGE_BYTES.min(part * spread.part_bytes())))
        {
            while message.len() < end {
                let fragments = (end - message.len()).div_ceil(FRAGMENT);
                if stream.poll_fn(|bytes: &[u8], _| message.extend_from_slice(bytes), fragments)? == 0 {
                    thread::sleep(IDLE);
                }
            }
        }
        give(message.into());
    }
}
