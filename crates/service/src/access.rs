//! Who is calling, and what they may do.

use std::fmt;

use anyhow::{Context, Result, bail};
use nix::unistd::{Uid, User};
use rankcast_node::{ApiConfig, Principal};
use tonic::{Extensions, Request, Status, transport::server::TlsConnectInfo};

use crate::connection::{Connection, Peer};

/// A kind of call that is granted on its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Grant {
    Publish,
    Subscribe,
    Operate,
}

/// What a connection proves about its client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Identity {
    User(u32),
    Certificate(String),
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::User(uid) => write!(f, "user:{uid}"),
            Self::Certificate(name) => write!(f, "cert:{name}"),
        }
    }
}

/// A node's grants.
pub struct Access(Vec<(Identity, Grant)>);

impl Access {
    pub fn new(config: &ApiConfig) -> Result<Self> {
        let lists = [
            (Grant::Publish, &config.publish),
            (Grant::Subscribe, &config.subscribe),
            (Grant::Operate, &config.operate),
        ];
        let mut grants = Vec::new();
        for (grant, principals) in lists {
            for principal in principals {
                grants.push((identify(principal, config)?, grant));
            }
        }
        Ok(Self(grants))
    }

    pub fn knows(&self, identity: &Identity) -> bool {
        self.0.iter().any(|(holder, _)| holder == identity)
    }

    /// Whether any user but the node's own holds a grant.
    pub fn has_other_users(&self) -> bool {
        self.0
            .iter()
            .any(|(holder, _)| matches!(holder, Identity::User(uid) if *uid != Uid::effective().as_raw()))
    }

    /// Says who is calling, or turns away a client with no grant at all.
    pub fn admit(&self, call: &Extensions) -> Result<Identity, Status> {
        let identities = identities(call);
        identities.iter().find(|identity| self.knows(identity)).cloned().ok_or_else(|| {
            let who = identities.first().map_or("a certificate with no DNS name".into(), Identity::to_string);
            let advice = "list it under [api] in the node's node.toml";
            Status::permission_denied(format!("{who} has no grant here; {advice}"))
        })
    }

    /// Checks an admitted client's grant for a method. It needs none of the request, which may be huge or never end.
    pub fn require(&self, who: &Identity, method: &str, call: &Extensions) -> Result<(), Status> {
        let grant = match method {
            "Describe" => return Ok(()),
            "Publish" | "GetOutcome" | "GetLastRequest" | "CheckSent" | "Wait" | "AwaitWriter" => {
                Grant::Publish
            }
            "Subscribe" | "Consume" | "Acknowledge" | "SendReply" | "GetTies" | "GetConsumer" => {
                Grant::Subscribe
            }
            _ => Grant::Operate,
        };
        if identities(call).into_iter().any(|identity| self.0.contains(&(identity, grant))) {
            return Ok(());
        }
        let verb = format!("{grant:?}").to_lowercase();
        Err(Status::permission_denied(format!(
            "{who} may not {verb} here; add it to `{verb}` under [api] in the node's node.toml"
        )))
    }
}

/// The admitted client of a request.
pub fn caller<T>(request: &Request<T>) -> Result<&Identity, Status> {
    request.extensions().get().ok_or_else(|| Status::permission_denied("the client was not admitted"))
}

fn identify(principal: &Principal, config: &ApiConfig) -> Result<Identity> {
    Ok(match principal {
        Principal::Own => Identity::User(Uid::effective().as_raw()),
        Principal::User(name) => Identity::User(match name.parse() {
            Ok(uid) => uid,
            Err(_) => {
                let missing =
                    || format!("node.toml grants to user {name:?}, whom this machine does not know");
                User::from_name(name).with_context(missing)?.with_context(missing)?.uid.as_raw()
            }
        }),
        Principal::Certificate(name) if config.tls.is_none() => {
            bail!("node.toml grants to cert:{name}, but has no [api.tls] section for it to connect through")
        }
        Principal::Certificate(name) => Identity::Certificate(name.clone()),
    })
}

/// The user that the kernel vouches for, or the DNS names of the certificate that TLS verified.
fn identities(call: &Extensions) -> Vec<Identity> {
    if let Some(&Connection { peer: Peer::User(uid), .. }) = call.get() {
        return vec![Identity::User(uid)];
    }
    let chain = call.get::<TlsConnectInfo<Connection>>().and_then(|tls| tls.peer_certs()).unwrap_or_default();
    let Some(Ok(certificate)) = chain.first().map(webpki::EndEntityCert::try_from) else { return Vec::new() };
    certificate.valid_dns_names().map(|name| Identity::Certificate(name.to_lowercase())).collect()
}
