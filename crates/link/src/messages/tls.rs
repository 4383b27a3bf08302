//! TLS 1.3 with raw Ed25519 keys (RFC 7250), each pinned by the other end's topology.
//!
//! Each end also says which key it expects: the dialer as the server name, the other as a
//! certificate authority. So a node that is changing its key can show whichever one a neighbour's
//! version of the topology lists, and the two can still pass that version on.

use std::sync::{Arc, Mutex, PoisonError, RwLock};

use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rankcast_topology::{LinkId, PublicKey, SecretKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
    client::{
        ResolvesClientCert, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime, alg_id},
    server::{
        ClientHello, NoServerSessionStorage, ResolvesServerCert,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, public_key_to_spki},
    version::TLS13,
};
use zeroize::Zeroizing;

use crate::{Cipher, Terms};

/// What precedes the seed in an Ed25519 private key's PKCS #8 form (RFC 8410).
const PKCS8_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];

/// The keys that a node can prove. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Keyring(Arc<RwLock<Vec<Held>>>);

#[derive(Debug)]
struct Held {
    hint: String,
    key: Arc<CertifiedKey>,
}

impl Keyring {
    /// Replaces the keys, for handshakes from now on. The first is the one in use, and is shown to a
    /// neighbour that expects none of them.
    pub fn set<'a>(&self, keys: impl IntoIterator<Item = &'a SecretKey>) {
        let hold = |secret: &SecretKey| {
            let der = Zeroizing::new([&PKCS8_PREFIX[..], secret.seed()].concat());
            let signer = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&der[..]))
                .expect("every seed is an Ed25519 key");
            let public = secret.public();
            let key = CertifiedKey::new(vec![spki(&public).to_vec().into()], signer);
            Held { hint: hint(&public), key: Arc::new(key) }
        };
        *self.0.write().unwrap_or_else(PoisonError::into_inner) = keys.into_iter().map(hold).collect();
    }

    fn pick(&self, wanted: &[u8]) -> Option<Arc<CertifiedKey>> {
        let keys = self.0.read().unwrap_or_else(PoisonError::into_inner);
        keys.get(place(&keys, wanted)).map(|held| held.key.clone())
    }
}

/// Which of `keys` a neighbour is shown.
fn place(keys: &[Held], wanted: &[u8]) -> usize {
    keys.iter().position(|held| wanted.ends_with(held.hint.as_bytes())).unwrap_or(0)
}

/// A node's keys, as one link shows them.
#[derive(Debug)]
pub(super) struct LinkKeys {
    pub(super) keys: Keyring,
    /// Which key the neighbour last asked this end for, if it dials. A dialer finishes on the answer that asks.
    asked: Mutex<Vec<u8>>,
}

impl LinkKeys {
    pub(super) fn new(keys: &Keyring) -> Arc<Self> {
        Arc::new(Self { keys: keys.clone(), asked: Mutex::default() })
    }

    /// Whether the handshake that has just finished showed another key than the one in use.
    pub(super) fn showed_spare(&self, server_name: Option<String>) -> bool {
        let asked = self.asked.lock().unwrap_or_else(PoisonError::into_inner);
        let keys = self.keys.0.read().unwrap_or_else(PoisonError::into_inner);
        place(&keys, server_name.as_ref().map_or(&asked, |name| name.as_bytes())) > 0
    }
}

impl ResolvesServerCert for Keyring {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.pick(hello.server_name().unwrap_or_default().as_bytes())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

impl ResolvesClientCert for LinkKeys {
    fn resolve(&self, hints: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        let wanted = hints.first().copied().unwrap_or_default();
        *self.asked.lock().unwrap_or_else(PoisonError::into_inner) = wanted.to_vec();
        self.keys.pick(wanted)
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// Stands for a key, in the form of a host name.
pub(super) fn hint(key: &PublicKey) -> String {
    format!("k{}", hex::encode(&key.0[..8]))
}

fn spki(key: &PublicKey) -> SubjectPublicKeyInfoDer<'static> {
    public_key_to_spki(&alg_id::ED25519, key.0)
}

/// A handshake succeeds only if both ends mean the same deployment and link, and share a version.
fn protocols(terms: &Terms) -> Vec<Vec<u8>> {
    offers(terms).map(|(protocol, _)| protocol).collect()
}

/// Each protocol that an end offers, preferred first, with the link id and the cipher that it stands for.
pub(super) fn offers(terms: &Terms) -> impl Iterator<Item = (Vec<u8>, (LinkId, Cipher))> {
    [&terms.link].into_iter().chain(&terms.former_ids).flat_map(move |&link| {
        terms.ciphers.iter().map(move |&cipher| {
            (format!("rankcast/{}/{}/{}", cipher as u8, terms.deployment, link.0).into(), (link, cipher))
        })
    })
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    })
}

const SUPPORTED: &str = "the provider has TLS 1.3 with AES-128-GCM";

pub(super) fn client(terms: &Terms, keys: Arc<LinkKeys>) -> QuicClientConfig {
    let provider = provider();
    let mut config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])
        .expect(SUPPORTED)
        .dangerous()
        .with_custom_certificate_verifier(Pinned::new(terms, &provider))
        .with_client_cert_resolver(keys);
    config.alpn_protocols = protocols(terms);
    config.resumption = Resumption::disabled();
    config.try_into().expect(SUPPORTED)
}

pub(super) fn server(terms: &Terms, keys: &Keyring) -> QuicServerConfig {
    let provider = provider();
    let mut config = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])
        .expect(SUPPORTED)
        .with_client_cert_verifier(Pinned::new(terms, &provider))
        .with_cert_resolver(Arc::new(keys.clone()));
    config.alpn_protocols = protocols(terms);
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.try_into().expect(SUPPORTED)
}

/// Accepts one key and no other.
#[derive(Debug)]
struct Pinned {
    key: SubjectPublicKeyInfoDer<'static>,
    hint: [DistinguishedName; 1],
    algorithms: WebPkiSupportedAlgorithms,
}

impl Pinned {
    fn new(terms: &Terms, provider: &CryptoProvider) -> Arc<Self> {
        Arc::new(Self {
            key: spki(&terms.peer),
            hint: [DistinguishedName::in_sequence(hint(&terms.peer).as_bytes())],
            algorithms: provider.signature_verification_algorithms,
        })
    }

    fn check(&self, shown: &CertificateDer<'_>) -> Result<(), Error> {
        if **shown != *self.key {
            return Err(CertificateError::ApplicationVerificationFailure.into());
        }
        Ok(())
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &self.key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(shown).map(|()| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for Pinned {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.hint
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(shown).map(|()| ClientCertVerified::assertion())
    }

    verify_signatures!();
}
