//! A file as the batches to send.

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rankcast_topology::encode;

use crate::{MARK, MAX_FILE_BYTES, PIECE_BYTES, Transfer, is_plain};

/// Yields a file's pieces. If the file changes meanwhile, it fails in place of the last.
pub struct Outgoing {
    transfer: Transfer,
    path: PathBuf,
    /// It is open only while it is sent, as a job may have more files than a process has descriptors.
    file: Option<File>,
    /// What has been yielded, until all has.
    sent: Option<blake3::Hasher>,
}

impl Outgoing {
    /// Reads the file once, for its hash.
    pub fn open(path: &Path) -> Result<Self> {
        let name = path.file_name().and_then(|name| name.to_str()).filter(|name| is_plain(name));
        let name = name
            .context("its name must be UTF-8 with no control character, and not start with a dot")?
            .into();
        let metadata = path.metadata()?;
        ensure!(metadata.is_file(), "it is not a plain file");
        ensure!(metadata.len() <= MAX_FILE_BYTES, "it is larger than the limit of 1 GiB");
        let (mut whole, mut id) = (blake3::Hasher::new(), [0; 16]);
        whole.update_reader(File::open(path)?.take(metadata.len() + 1))?;
        ensure!(whole.count() == metadata.len(), "it is being written");
        getrandom::fill(&mut id)?;
        let transfer = Transfer { id, name, size: whole.count(), hash: whole.finalize().into() };
        Ok(Self { transfer, path: path.into(), file: None, sent: Some(blake3::Hasher::new()) })
    }

    fn read(&mut self, mut sent: blake3::Hasher) -> Result<Bytes> {
        let offset = sent.count();
        let mut bytes = vec![0; PIECE_BYTES.min(self.transfer.size - offset) as usize];
        let mut file = self.file.take().map_or_else(|| File::open(&self.path), Ok)?;
        file.read_exact(&mut bytes).context("it can no longer be read to its end")?;
        if sent.update(&bytes).count() < self.transfer.size {
            (self.sent, self.file) = (Some(sent), Some(file));
        } else {
            let is_same =
                sent.finalize() == self.transfer.hash && file.metadata()?.len() == self.transfer.size;
            ensure!(is_same, "it changed while it was sent");
        }
        Ok([MARK, &encode(&(&self.transfer, offset)), &bytes].concat().into())
    }
}

impl Iterator for Outgoing {
    type Item = Result<Bytes>;

    fn next(&mut self) -> Option<Self::Item> {
        self.sent.take().map(|sent| self.read(sent))
    }
}
