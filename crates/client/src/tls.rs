//! The credentials for mutual TLS.

use std::{fmt, fs, io, path::PathBuf};

use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};

use crate::{Error, error::root_cause};

/// The credentials for mutual TLS: the authority that vouches for nodes, and the client's certificate and key.
#[derive(Clone)]
pub struct Tls(Credentials);

#[derive(Clone)]
enum Credentials {
    Fixed(Box<ClientTlsConfig>),
    Files([PathBuf; 3]),
}

impl Tls {
    /// Takes them as PEM.
    pub fn from_pem(authority: &[u8], certificate: &[u8], key: &[u8]) -> Self {
        Self(Credentials::Fixed(Box::new(config(authority, certificate, key))))
    }

    /// Takes PEM files, which must be usable now. Each connection reads them again, so they can be renewed.
    pub fn from_files(
        authority: impl Into<PathBuf>,
        certificate: impl Into<PathBuf>,
        key: impl Into<PathBuf>,
    ) -> io::Result<Self> {
        let files = [authority.into(), certificate.into(), key.into()];
        read(&files)?;
        Ok(Self(Credentials::Files(files)))
    }

    pub(crate) fn config(&self) -> Result<ClientTlsConfig, Error> {
        match &self.0 {
            Credentials::Fixed(config) => Ok(*config.clone()),
            // They were usable, so a renewal may be half done.
            Credentials::Files(files) => read(files).map_err(|error| Error::Unavailable(error.to_string())),
        }
    }
}

impl fmt::Debug for Tls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Tls").finish_non_exhaustive()
    }
}

fn config(authority: &[u8], certificate: &[u8], key: &[u8]) -> ClientTlsConfig {
    let identity = Identity::from_pem(certificate, key);
    ClientTlsConfig::new().ca_certificate(Certificate::from_pem(authority)).identity(identity)
}

fn read(files: &[PathBuf; 3]) -> io::Result<ClientTlsConfig> {
    let [authority, certificate, key] = files.each_ref().map(|file| {
        fs::read(file)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot read {}: {error}", file.display())))
    });
    let config = config(&authority?, &certificate?, &key?);
    Endpoint::from_static("https://localhost").tls_config(config.clone()).map_err(|error| {
        let [authority, certificate, key] = files.each_ref().map(|file| file.display());
        let cause = root_cause(&error);
        io::Error::other(format!(
            "cannot use {authority}, {certificate} and {key}: {cause}; check the PEM files"
        ))
    })?;
    Ok(config)
}
