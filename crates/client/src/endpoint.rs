//! Where a node listens, and how to connect to it.

use std::{
    fmt, io,
    path::{Path, PathBuf},
    time::Duration,
};

use hyper_util::{client::legacy::connect::HttpConnector, rt::TokioIo};
use tokio::{
    net::{TcpStream, UnixStream},
    time::timeout,
};
use tokio_rustls::{client::TlsStream, rustls::pki_types::ServerName};
use tonic::transport::{self, Channel, Uri};
use tower::ServiceExt;

use crate::{
    Error, Tls,
    error::root_cause,
    transport::{CALL_WINDOW, CONNECTION_WINDOW, FRAME_BYTES, SOCKET_FILE, ShortPath},
    watched::Watched,
};

/// How long it takes to notice a node that is paused or cut off, unless a publisher is in a hurry.
pub(crate) const TO_NOTICE: Duration = Duration::from_secs(3);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Pings keep a sound connection from falling quiet. Their answers may wait behind a slow line's data, so they have
/// no time limit that matters: [`Watched`] notices a node that is paused or cut off.
const PINGS_TO_NOTICE: u32 = 3;
const PING_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// Where a node listens.
#[derive(Clone, Debug)]
pub enum Endpoint {
    /// The folder of a node on this machine, or its socket.
    Local(PathBuf),
    /// `host:port`, with mutual TLS.
    Remote(String, Tls),
}

impl Endpoint {
    /// A node on this machine, by its folder or its socket. Batches go through shared memory in the first case, and
    /// through gRPC in the second.
    pub fn local(path: impl Into<PathBuf>) -> Self {
        Self::Local(path.into())
    }

    /// The connection fails once nothing has come for `to_notice`.
    pub(crate) async fn connect(&self, to_notice: Duration) -> Result<Channel, Error> {
        let unusable = |cause: &dyn fmt::Display| {
            Error::Refused(format!("cannot use {self}: {cause}; check the address and the PEM files"))
        };
        let connected = match self {
            Self::Local(path) => {
                let path = path.clone();
                let connector = tower::service_fn(move |_| connect_socket(path.clone(), to_notice));
                tuned(to_notice).connect_with_connector(connector).await
            }
            Self::Remote(address, tls) => {
                tls.defect().map_or(Ok(()), |cause| Err(unusable(&cause)))?;
                let origin: Uri = format!("https://{address}").parse().map_err(|cause| unusable(&cause))?;
                let host = origin.host().unwrap_or_default().trim_matches(['[', ']']);
                let name = ServerName::try_from(host.to_owned()).map_err(|cause| unusable(&cause))?;
                let (endpoint, tls) = (tuned(to_notice).origin(origin.clone()), tls.clone());
                // A channel connects again by itself, and tonic's own TLS would keep the first credentials for that.
                let connector = tower::service_fn(move |_| {
                    connect_tls(origin.clone(), name.clone(), tls.clone(), to_notice)
                });
                endpoint.connect_with_connector(connector).await
            }
        };
        connected.map_err(|error| self.unreachable(root_cause(&error)))
    }

    pub(crate) fn unreachable(&self, cause: impl fmt::Display) -> Error {
        let also = match self {
            Self::Local(_) => "this user has a grant there",
            Self::Remote(..) => "each side's certificate comes from an authority that the other trusts",
        };
        Error::Unavailable(format!(
            "cannot reach a node at {self}: {cause}; check that it is running, and that {also}"
        ))
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Local(path) => path.display().fmt(f),
            Self::Remote(address, _) => address.fmt(f),
        }
    }
}

fn tuned(to_notice: Duration) -> transport::Endpoint {
    transport::Endpoint::from_static("http://localhost")
        .initial_stream_window_size(CALL_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(FRAME_BYTES)
        .http2_keep_alive_interval(to_notice / PINGS_TO_NOTICE)
        .keep_alive_timeout(PING_TIMEOUT)
        .keep_alive_while_idle(true)
}

async fn connect_socket(path: PathBuf, to_notice: Duration) -> io::Result<TokioIo<Watched<UnixStream>>> {
    let socket = if Path::is_dir(&path) { path.join(SOCKET_FILE) } else { path };
    let stream = UnixStream::connect(&ShortPath::new(&socket)?).await?;
    // The usual buffer holds four batches, and on a busy machine each refill waits for two threads to be run.
    rustix::net::sockopt::set_socket_send_buffer_size(&stream, CALL_WINDOW as usize)?;
    Ok(TokioIo::new(Watched::new(stream, to_notice)))
}

async fn connect_tls(
    origin: Uri,
    name: ServerName<'static>,
    tls: Tls,
    to_notice: Duration,
) -> io::Result<TokioIo<TlsStream<Watched<TcpStream>>>> {
    let (tls, mut tcp) = (tls.connector()?, HttpConnector::new());
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_connect_timeout(Some(to_notice));
    let stream = Watched::new(tcp.oneshot(origin).await.map_err(io::Error::other)?.into_inner(), to_notice);
    Ok(TokioIo::new(timeout(CONNECT_TIMEOUT, tls.connect(name, stream)).await??))
}

/// Takes endpoints in turn, and pauses after each round in which none served.
#[derive(Clone, Debug)]
pub(crate) struct Rotation {
    endpoints: Vec<Endpoint>,
    current: usize,
    failures: usize,
}

impl Rotation {
    pub(crate) fn new(endpoints: impl IntoIterator<Item = Endpoint>) -> Self {
        Self { endpoints: endpoints.into_iter().collect(), current: 0, failures: 0 }
    }

    pub(crate) fn current(&self) -> Result<&Endpoint, Error> {
        self.endpoints.get(self.current).ok_or_else(|| Error::Refused("list at least one node".into()))
    }

    /// The current endpoint's place in the list.
    pub(crate) fn place(&self) -> usize {
        self.current
    }

    pub(crate) fn go_to(&mut self, place: usize) {
        self.current = place;
    }

    pub(crate) fn all(&self) -> &[Endpoint] {
        &self.endpoints
    }

    pub(crate) fn others(&self) -> usize {
        self.endpoints.len().saturating_sub(1)
    }

    pub(crate) fn served(&mut self) {
        self.failures = 0;
    }

    /// Moves on from an endpoint that failed, and says how long to wait before using the next.
    pub(crate) fn failed(&mut self) -> Duration {
        let count = self.endpoints.len().max(1);
        self.current = (self.current + 1) % count;
        self.failures += 1;
        match (self.failures / count, self.failures % count) {
            (rounds, 0) => Duration::from_millis(10 << rounds.min(4)),
            _ => Duration::ZERO,
        }
    }
}
