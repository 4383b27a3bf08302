//! The read-only web console. Its few assets are in the binary, so it needs no other host.

mod guard;
mod monitor;
mod routes;
mod view;

use std::{net::SocketAddr, path::Path, pin::Pin};

use anyhow::{Context, Result, ensure};
use axum::middleware::from_fn_with_state;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use rankcast_node::{ConsoleConfig, Handle};

use crate::guard::{Door, Guard};
pub use crate::{monitor::Monitor, routes::router};

/// Serves the console until it is dropped.
pub type Serving = Pin<Box<dyn Future<Output = std::io::Result<()>> + Send>>;

/// Starts to listen. Off loopback that takes TLS and a login.
pub async fn bind(config: &ConsoleConfig, folder: &Path, node: Handle) -> Result<Serving> {
    let (guard, tls) = protection(config, folder).await?;
    let listener = node.listen(config.listen, "the console")?;
    listener.set_nonblocking(true)?;
    let door = Door::default();
    let router = router(node, folder).layer(from_fn_with_state((guard, door.clone()), guard::check));
    let service = router.into_make_service_with_connect_info::<SocketAddr>();
    let server = axum_server::from_tcp(listener)?;
    Ok(match tls {
        Some(tls) => Box::pin(server.acceptor(RustlsAcceptor::new(tls).acceptor(door)).serve(service)),
        None => Box::pin(server.acceptor(door).serve(service)),
    })
}

/// Fails as [`bind`] would on these settings and their files.
pub async fn check(config: &ConsoleConfig, folder: &Path) -> Result<()> {
    protection(config, folder).await.map(drop)
}

async fn protection(config: &ConsoleConfig, folder: &Path) -> Result<(Guard, Option<RustlsConfig>)> {
    let Some(remote) = &config.remote else {
        ensure!(
            config.listen.ip().is_loopback(),
            "the console may listen on {} only with TLS and a login: set [console.remote] in node.toml",
            config.listen
        );
        return Ok((Guard::Loopback, None));
    };
    let guard = Guard::login(&remote.user, &folder.join(&remote.password_file))?;
    let (certificate, key) = (folder.join(&remote.certificate), folder.join(&remote.key));
    let tls = RustlsConfig::from_pem_file(&certificate, &key)
        .await
        .with_context(|| format!("cannot use {} with {}", certificate.display(), key.display()))?;
    Ok((guard, Some(tls)))
}
