//! The credentials for mutual TLS.

use std::{error::Error, fmt, fs, io, path::PathBuf, sync::Arc};

use tokio_rustls::{
    TlsConnector,
    rustls::{
        ClientConfig, RootCertStore,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};

/// The credentials for mutual TLS: the authority that vouches for nodes, and the client's certificate and key.
#[derive(Clone)]
pub struct Tls(Credentials);

#[derive(Clone)]
enum Credentials {
    Fixed(Result<TlsConnector, String>),
    Files([PathBuf; 3]),
}

impl Tls {
    /// Takes them as PEM.
    pub fn from_pem(authority: &[u8], certificate: &[u8], key: &[u8]) -> Self {
        Self(Credentials::Fixed(connector(authority, certificate, key).map_err(|cause| cause.to_string())))
    }

    /// Takes PEM files, which must be usable now. Each connection reads them again, so they can be renewed.
    pub fn from_files(
        authority: impl Into<PathBuf>,
        certificate: impl Into<PathBuf>,
        key: impl Into<PathBuf>,
    ) -> io::Result<Self> {
        // The program may change its directory.
        let [authority, certificate, key] =
            [authority.into(), certificate.into(), key.into()].map(std::path::absolute);
        let files = [authority?, certificate?, key?];
        read(&files)?;
        Ok(Self(Credentials::Files(files)))
    }

    /// Why they can never be used, if that is so. Files were usable once, so a renewal of those may only be half done.
    pub(crate) fn defect(&self) -> Option<&str> {
        if let Credentials::Fixed(Err(cause)) = &self.0 { Some(cause) } else { None }
    }

    /// The credentials as they are now, for one connection.
    pub(crate) fn connector(&self) -> io::Result<TlsConnector> {
        match &self.0 {
            Credentials::Fixed(connector) => connector.clone().map_err(io::Error::other),
            Credentials::Files(files) => read(files),
        }
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Tls").finish_non_exhaustive()
    }
}

fn connector(authority: &[u8], certificate: &[u8], key: &[u8]) -> Result<TlsConnector, Box<dyn Error>> {
    let certificates = |pem| CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>();
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates(authority)?);
    let mut config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_auth_cert(certificates(certificate)?, PrivateKeyDer::from_pem_slice(key)?)?;
    config.alpn_protocols = vec![b"h2".into()];
    Ok(Arc::new(config).into())
}

fn read(files: &[PathBuf; 3]) -> io::Result<TlsConnector> {
    let [authority, certificate, key] = files.each_ref().map(|file| {
        fs::read(file)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot read {}: {error}", file.display())))
    });
    connector(&authority?, &certificate?, &key?).map_err(|cause| {
        let [authority, certificate, key] = files.each_ref().map(|file| file.display());
        io::Error::other(format!(
            "cannot use {authority}, {certificate} and {key}: {cause}; check the PEM files"
        ))
    })
}
