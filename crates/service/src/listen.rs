//! The Unix sockets, and TCP with mutual TLS.

use std::{
    fs::{self, Permissions},
    io,
    net::Shutdown,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::{
    FutureExt, Stream, StreamExt,
    future::{self, Either},
    stream,
};
use rankcast_client::{
    proto::rankcast_server::RankcastServer,
    transport::{CALL_WINDOW, FRAME_BYTES, RING_SOCKET_FILE, ShortPath},
};
use rankcast_node::{ApiConfig, Handle, PendingConnections, TlsConfig, folder::API_SOCKET, is_unwritable};
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::{
    net::{TcpListener, TcpStream, UnixListener, UnixStream},
    sync::Semaphore,
    time::sleep,
};
use tokio_stream::wrappers::UnixListenerStream;
use tonic::{
    Status,
    body::Body,
    codegen::http,
    transport::{
        Certificate, Server, ServerTlsConfig,
        server::{Connected, TcpIncoming},
    },
};
use tower::ServiceExt;

use crate::{
    access::{Access, Identity},
    calls::Calls,
    connection::{Accepted, Connection, Connections, Peer},
    metering::Meter,
    rings,
    threads::Threads,
};

const MAX_REQUEST_BYTES: usize = 1 << 20;
const MAX_TOPOLOGY_BYTES: usize = 16 << 20;
/// Any grant will do for it, and its request is empty. This leaves room for later fields.
const MAX_DESCRIBE_BYTES: usize = 1 << 10;
const MAX_CALLS_ON_A_CONNECTION: u32 = 64;
/// The HTTP/2 library ends a connection whose unread frames, at 256 B each, come to half of its window. A call that is
/// pushed back can fill its own window with frames of 8 B, so this leaves room for two such, or more with real offers.
/// The 256 is `h2`'s private `DEFAULT_DATA_FRAME_OVERHEAD_THRESHOLD`. The `cli` suite's test with tiny offers guards it.
const REQUESTS_WINDOW: u32 = 2 * 2 * 256 * (CALL_WINDOW / 8);
/// Users with no grant or no quota left get this many connections between them, for long enough to be told so.
const MAX_STRANGERS: usize = 8;
const STRANGER_TIME: Duration = Duration::from_secs(2);
const HANDSHAKE_TIME: Duration = Duration::from_secs(5);
/// A remote client is dropped once its machine has taken nothing for this long, whether data or probes. One that is
/// only paused keeps its connection until its buffer is full. Its calls hold places that others may need.
const TCP_SILENCE: Duration = Duration::from_secs(30);
/// How often an idle connection is probed: often enough that a few lost probes do not end it.
const TCP_PROBES: Duration = Duration::from_secs(5);

pub struct Listeners {
    access: Arc<Access>,
    /// None if the folder cannot be written to.
    local: Option<UnixListener>,
    rings: Option<UnixListener>,
    remote: Option<(Server, TcpIncoming)>,
    _files: [SocketFile; 2],
}

/// Removes the socket when the service ends.
struct SocketFile(PathBuf);

impl Drop for SocketFile {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

impl Listeners {
    pub fn bind(folder: &Path, config: &ApiConfig, access: Arc<Access>, node: &Handle) -> Result<Self> {
        let remote = config.tls.as_ref().map(|tls| bind_remote(folder, tls, node)).transpose()?;
        let [socket, ring_socket] = [API_SOCKET, RING_SOCKET_FILE].map(|name| folder.join(name));
        let cannot = format!("cannot listen on {}", socket.display());
        // A client that finds the API's socket must find the other too, or it would do without rings.
        let bound =
            bind_local(&ring_socket, &access).and_then(|rings| Ok((bind_local(&socket, &access)?, rings)));
        let bound = match bound {
            Err(cause) if is_unwritable(&cause) => {
                node.alarm(
                    "cannot_listen",
                    format!("{cannot}: {cause}. Mend the disk, and restart the node"),
                );
                None
            }
            bound => Some(bound.context(cannot)?),
        };
        let (local, rings) = bound.unzip();
        Ok(Self { access, local, rings, remote, _files: [ring_socket, socket].map(SocketFile) })
    }

    pub async fn serve(self, node: Handle) -> Result<()> {
        let Self { access, local, rings, remote, _files } = self;
        let (connections, pending) = (Connections::default(), PendingConnections::default());
        let (calls, threads) = (Arc::new(Calls::new(node.clone(), connections.clone())), Threads::new(&node));
        let grpc = RankcastServer::from_arc(Arc::clone(&calls));
        let (grants, known, counted) = (Arc::clone(&access), pending.clone(), Arc::clone(&calls));
        let service = tower::service_fn(move |mut request: http::Request<Body>| {
            let (limit, meter) = match admit(&mut request, &grants, &known, &counted) {
                Ok(admitted) => admitted,
                Err(refusal) => return Either::Left(future::ok(refusal.into_http())),
            };
            let request = request.map(|body| meter.clone().watch(body));
            Either::Right(
                grpc.clone().max_decoding_message_size(limit).oneshot(request).inspect(|_| drop(meter)),
            )
        });

        let strangers = Arc::new(Semaphore::new(MAX_STRANGERS));
        let is_welcome = |uid, present: &Weak<()>| {
            let user = Identity::User(uid);
            access.knows(&user) && calls.quotas.connect(&node, &user, present).is_ok()
        };
        let local = accept(unix(local), &node, |stream| {
            let uid = stream.peer_cred().ok()?.uid();
            let accepted = connections.accept(stream.into_std().ok()?, Peer::User(uid));
            if !is_welcome(uid, &accepted.connect_info().presence) {
                hang_up_soon(accepted.socket(), &strangers)?;
            }
            threads
                .serve(server().serve_with_incoming(service.clone(), only(accepted, UnixStream::from_std)));
            Some(())
        });
        let rings = accept(unix(rings), &node, |stream| {
            let (uid, present) = (stream.peer_cred().ok()?.uid(), Arc::new(()));
            is_welcome(uid, &Arc::downgrade(&present)).then_some(())?;
            let (socket, connection) =
                (stream.into_std().ok()?, connections.accept((), Peer::User(uid)).connect_info());
            let (access, calls) = (Arc::clone(&access), Arc::clone(&calls));
            threads.serve(async move {
                rings::serve(socket, connection, &access, &calls).inspect(|_| drop(present)).await
            });
            Some(())
        });
        let remote = async {
            let Some((server, incoming)) = remote else { return };
            accept(incoming, &node, |stream| {
                set_tcp_user_timeout(&stream, TCP_SILENCE.as_millis() as u32).ok()?;
                let address = pending.enter(&stream).and(stream.peer_addr()).ok()?;
                let accepted = connections.accept(stream.into_std().ok()?, Peer::Address(address));
                threads.serve(
                    server.clone().serve_with_incoming(service.clone(), only(accepted, TcpStream::from_std)),
                );
                Some(())
            })
            .await;
        };
        tokio::join!(local, rings, remote);
        Ok(())
    }
}

fn unix(listener: Option<UnixListener>) -> impl Stream<Item = io::Result<UnixStream>> {
    stream::iter(listener).flat_map(UnixListenerStream::new).chain(stream::pending())
}

/// One connection, as all that a server on any thread takes in. The stream ends when the connection does.
fn only<S, T>(
    accepted: Accepted<S>,
    from_std: fn(S) -> io::Result<T>,
) -> impl Stream<Item = io::Result<Accepted<T>>> {
    let registered = stream::iter([accepted]).filter_map(move |it| future::ready(it.register(from_std).ok()));
    registered
        .flat_map(|(socket, closed)| stream::iter([Ok(socket)]).chain(stream::pending()).take_until(closed))
}

/// Checks a call's grant and quota before any of its request is read, and says how large that may be.
fn admit(
    request: &mut http::Request<Body>,
    access: &Access,
    pending: &PendingConnections,
    calls: &Calls,
) -> Result<(usize, Meter), Status> {
    let who = access.admit(request.extensions())?;
    let method = request.uri().path().rsplit('/').next().unwrap_or_default();
    access.require(&who, method, request.extensions())?;
    let limit = match method {
        "ApplyTopology" => MAX_TOPOLOGY_BYTES,
        "Describe" => MAX_DESCRIBE_BYTES,
        _ => MAX_REQUEST_BYTES,
    };
    if let Some(Connection { peer, presence, .. }) = request.extensions().get() {
        calls.quotas.connect(&calls.node, &who, presence)?;
        if let &Peer::Address(address) = peer {
            pending.admit(address);
        }
    }
    let is_streaming = matches!(method, "Publish" | "Subscribe" | "Consume" | "CheckSent" | "Wait");
    let meter = Meter::new(calls.quotas.open_grpc(&calls.node, &who)?, is_streaming);
    request.extensions_mut().insert(who);
    Ok((limit, meter))
}

fn server() -> Server {
    Server::builder()
        .initial_stream_window_size(CALL_WINDOW)
        .initial_connection_window_size(REQUESTS_WINDOW)
        .max_frame_size(FRAME_BYTES)
        .max_concurrent_streams(MAX_CALLS_ON_A_CONNECTION)
}

fn bind_local(socket: &Path, access: &Access) -> io::Result<UnixListener> {
    // A node that was killed leaves its socket behind.
    if socket.exists() {
        fs::remove_file(socket)?;
    }
    let listener = UnixListener::bind(&ShortPath::new(socket)?)?;
    fs::set_permissions(
        socket,
        Permissions::from_mode(if access.has_other_users() { 0o666 } else { 0o600 }),
    )?;
    Ok(listener)
}

pub fn tls_server(folder: &Path, config: &TlsConfig) -> Result<Server> {
    let read = |file: &Path| {
        let file = folder.join(file);
        fs::read(&file).with_context(|| format!("cannot read {}, which [api.tls] names", file.display()))
    };
    let tls = ServerTlsConfig::new()
        .identity(tonic::transport::Identity::from_pem(read(&config.certificate)?, read(&config.key)?))
        .client_ca_root(Certificate::from_pem(read(&config.client_ca)?))
        .timeout(HANDSHAKE_TIME);
    server().tls_config(tls).context(
        "cannot use the files of [api.tls]; check that they are PEM, and that the key is the certificate's",
    )
}

fn bind_remote(folder: &Path, config: &TlsConfig, node: &Handle) -> Result<(Server, TcpIncoming)> {
    let server = tls_server(folder, config)?;
    let listener = node.listen(config.listen, "`listen` under [api.tls]")?;
    listener.set_nonblocking(true)?;
    let incoming = TcpIncoming::from(TcpListener::from_std(listener)?).with_nodelay(Some(true));
    Ok((server, incoming.with_keepalive(Some(TCP_PROBES)).with_keepalive_interval(Some(TCP_PROBES))))
}

/// Gives each connection to `take`, which may drop it. It reports a failure to accept, such as a lack of descriptors, and
/// waits instead of spinning on it.
async fn accept<S>(
    incoming: impl Stream<Item = io::Result<S>>,
    node: &Handle,
    mut take: impl FnMut(S) -> Option<()>,
) {
    let mut incoming = std::pin::pin!(incoming);
    while let Some(connection) = incoming.next().await {
        if let Err(cause) = connection.map(&mut take) {
            node.log("client", format!("cannot accept a client: {cause}"));
            sleep(Duration::from_secs(1)).await;
        }
    }
}

/// Lets a connection in only to be refused. Without this limit, any local user could use up the node's descriptors.
fn hang_up_soon(socket: &std::os::unix::net::UnixStream, strangers: &Arc<Semaphore>) -> Option<()> {
    let (place, socket) = (Arc::clone(strangers).try_acquire_owned().ok()?, socket.try_clone().ok()?);
    tokio::spawn(async move {
        sleep(STRANGER_TIME).await;
        let _ = socket.shutdown(Shutdown::Both);
        drop(place);
    });
    Some(())
}
