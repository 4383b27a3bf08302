//! Who may look, and what their browser may do with what it gets.

use std::{
    future::{Ready, ready},
    io,
    net::{IpAddr, SocketAddr},
    path::Path,
    time::Duration,
};

use anyhow::{Result, ensure};
use axum::{
    extract::{ConnectInfo, Request, State},
    http::{HeaderMap, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use axum_server::accept::Accept;
use headers::{Authorization, HeaderMapExt, Host, authorization::Basic};
use rankcast_node::PendingConnections;
use rankcast_topology::text;
use tokio::net::TcpStream;

const LEAST_PASSWORD_BYTES: usize = 16;
/// An open page asks every few seconds, or once a minute while it is hidden. It reconnects by itself.
const IDLE: Duration = Duration::from_secs(90);

#[derive(Clone)]
pub enum Guard {
    Loopback,
    /// The hash of the login. Hashes compare in constant time.
    Login(blake3::Hash),
}

impl Guard {
    pub fn login(user: &str, password_file: &Path) -> Result<Self> {
        let text = text::read(password_file)?;
        let password = text.text.trim();
        ensure!(
            password.len() >= LEAST_PASSWORD_BYTES,
            "{}: the password needs {LEAST_PASSWORD_BYTES} characters or more",
            text.file
        );
        Ok(Self::Login(digest(user, password)))
    }

    fn refusal(&self, headers: &HeaderMap) -> Option<Response> {
        match self {
            // Another site's page can point its own name at this machine, but not change what it calls it.
            Self::Loopback => (!headers.typed_get::<Host>().is_some_and(|host| is_loopback(host.hostname())))
                .then(|| {
                    (StatusCode::FORBIDDEN, "open the console by its loopback address\n").into_response()
                }),
            Self::Login(wanted) => {
                let given = headers.typed_get::<Authorization<Basic>>();
                let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"rankcast\", charset=\"UTF-8\"")];
                (!given.is_some_and(|login| digest(login.username(), login.password()) == *wanted))
                    .then(|| (StatusCode::UNAUTHORIZED, challenge).into_response())
            }
        }
    }
}

/// A connection is a stranger's until one of its requests passes the guard. On loopback anybody's does, and a browser
/// may vanish, so those that have passed are bounded too.
#[derive(Clone, Default)]
pub struct Door {
    strangers: PendingConnections,
    passed: PendingConnections,
}

impl<S> Accept<TcpStream, S> for Door {
    type Stream = TcpStream;
    type Service = S;
    type Future = Ready<io::Result<(TcpStream, S)>>;

    fn accept(&self, stream: TcpStream, service: S) -> Self::Future {
        ready(self.strangers.enter(&stream).map(|()| (stream, service)))
    }
}

pub async fn check(
    State((guard, door)): State<(Guard, Door)>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    request: Request,
    next: Next,
) -> Response {
    if let Some(refusal) = guard.refusal(request.headers()) {
        return refusal;
    }
    for places in [&door.passed, &door.strangers] {
        places.pass(peer, &door.passed, IDLE);
    }
    let policy = [
        (header::CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:; frame-ancestors 'none'"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (policy, next.run(request).await).into_response()
}

fn digest(user: &str, password: &str) -> blake3::Hash {
    blake3::hash(format!("{user}:{password}").as_bytes())
}

fn is_loopback(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost")
        || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
}
