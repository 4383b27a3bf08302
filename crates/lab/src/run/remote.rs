//! Lets a publisher reach a source on another host, over TLS as any client would. Like the nodes' keys, the
//! certificates follow from the seed.

use std::{net::SocketAddr, path::Path};

use anyhow::Result;
use rand::RngExt;
use rankcast_client::{Endpoint, Tls};
use rankcast_node::{ApiConfig, Principal, TlsConfig, folder::replace};
use rankcast_topology::Mesh;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

use crate::{scenario::Scenario, seeded};

/// What comes before an Ed25519 seed in PKCS #8 (RFC 8410).
const PKCS8: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
const NAME: &str = "lab";
const FILES: [&str; 3] = ["ca.pem", "tls.pem", "tls.key"];

/// A source's TCP listener, with the texts of [`FILES`]. The source and its clients show the same certificate.
pub struct Listener(SocketAddr, [String; 3]);

impl Listener {
    /// A node has one if it is a source on another host than its stream's publisher.
    pub fn of(node: &str, scenario: &Scenario, mesh: &Mesh) -> Result<Option<Self>> {
        let host = |node: &str| scenario.hosts.as_ref().map(|hosts| hosts.of[node]);
        let mut streams = scenario.streams.iter().filter(|stream| stream.sources.iter().any(|it| it == node));
        let id = mesh
            .node_named(node)
            .filter(|_| streams.any(|stream| host(stream.publishing_source()) != host(node)));
        let end = mesh.links.values().flat_map(|link| &link.ends).find(|end| Some(end.node) == id);
        end.map(|end| Self::new(scenario.seed, end.address)).transpose()
    }

    fn new(seed: u64, address: SocketAddr) -> Result<Self> {
        let key =
            |of| KeyPair::try_from([PKCS8, &seeded::rng(seed, "tls", of).random::<[u8; 32]>()].concat());
        let mut authority = CertificateParams::default();
        authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        authority.distinguished_name.push(DnType::CommonName, "the lab's authority");
        let (authority, key) = (CertifiedIssuer::self_signed(authority, key("authority")?)?, key(NAME)?);
        let certificate =
            CertificateParams::new([NAME.into(), address.ip().to_string()])?.signed_by(&key, &authority)?;
        Ok(Self(address, [authority.pem(), certificate.pem(), key.serialize_pem()]))
    }

    pub fn config(&self) -> ApiConfig {
        let [client_ca, certificate, key] = FILES.map(Into::into);
        ApiConfig {
            publish: vec![Principal::Own, Principal::Certificate(NAME.into())],
            tls: Some(TlsConfig { listen: self.0, certificate, key, client_ca }),
            ..ApiConfig::default()
        }
    }

    /// Writes the files that [`Self::config`] names.
    pub fn furnish(&self, folder: &Path) -> Result<()> {
        Ok(FILES
            .iter()
            .zip(&self.1)
            .try_for_each(|(file, text)| replace(&folder.join(file), text.as_bytes()))?)
    }

    pub fn endpoint(&self) -> Endpoint {
        let [ca, certificate, key] = self.1.each_ref().map(String::as_bytes);
        Endpoint::Remote(self.0.to_string(), Tls::from_pem(ca, certificate, key))
    }
}
