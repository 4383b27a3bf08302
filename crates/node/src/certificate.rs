//! When the certificates that a node serves with are valid. Outside that time, every remote client refuses it.

use std::{fs, path::PathBuf};

use x509_parser::{pem::Pem, time::ASN1Time};

use crate::{Folder, doctor::Verdict};

/// The notice that an operator gets: time to have a new one issued, and to plan a restart.
const NOTICE_DAYS: i64 = 14;
const DAY_S: i64 = 86_400;

/// A file with a chain, which is valid while all of its certificates are.
pub(crate) struct Certificate {
    pub(crate) file: PathBuf,
    from: ASN1Time,
    pub(crate) until: ASN1Time,
}

impl Certificate {
    /// Those that `node.toml` names. A file that is of no use at all is reported by whatever needs it.
    pub(crate) fn all(Folder { path, config, .. }: &Folder) -> Vec<Self> {
        let console = config.console.iter().flat_map(|console| &console.remote).map(|it| &it.certificate);
        let files = config.api.tls.iter().map(|tls| &tls.certificate).chain(console);
        files.filter_map(|file| Self::parse(file.clone(), &fs::read(path.join(file)).ok()?)).collect()
    }

    fn parse(file: PathBuf, text: &[u8]) -> Option<Self> {
        let blocks = Pem::iter_from_buffer(text).map_while(Result::ok);
        let spans = blocks.filter_map(|block| Some(block.parse_x509().ok()?.validity().clone()));
        let spans = spans.map(|span| (span.not_before, span.not_after));
        let (from, until) = spans.reduce(|a, b| (a.0.max(b.0), a.1.min(b.1)))?;
        Some(Self { file, from, until })
    }

    /// What is wrong by the wall clock, and what to do.
    pub(crate) fn trouble(&self, wall_us: u64) -> Option<(Verdict, String)> {
        let (Self { file, from, until }, now) = (self, (wall_us / 1_000_000) as i64);
        let (file, renew) = (file.display(), "Replace it, and restart the node");
        if now > until.timestamp() {
            Some((Verdict::Fault, format!("{file} expired on {until}, so remote clients refuse it. {renew}")))
        } else if now < from.timestamp() {
            Some((Verdict::Fault, format!("{file} is not valid until {from}. Check this machine's clock")))
        } else {
            let is_near = now + NOTICE_DAYS * DAY_S > until.timestamp();
            is_near.then(|| (Verdict::Warning, format!("{file} expires on {until}. {renew}")))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Valid through 2030, and from the middle of 2029 to the middle of 2030.
    const CHAIN: &[u8] = include_bytes!("../tests/chain.pem");

    #[test]
    fn a_chain_is_valid_while_all_of_it_is_and_its_end_is_announced() {
        let chain = Certificate::parse("api.pem".into(), CHAIN).unwrap();
        let on_day =
            |day: i64| chain.trouble((1_893_456_000 + day * DAY_S) as u64 * 1_000_000).map(|it| it.0);
        let expected = [Some(Verdict::Fault), None, Some(Verdict::Warning), Some(Verdict::Fault)];
        assert_eq!([-1, 100, 175, 182].map(on_day), expected);
    }

    #[test]
    fn no_changed_byte_or_cut_causes_a_panic() {
        for at in 0..CHAIN.len() {
            let changed = [&CHAIN[..at], &[CHAIN[at] ^ 1], &CHAIN[at + 1..]].concat();
            for text in [&changed, &CHAIN[..at]] {
                Certificate::parse(PathBuf::new(), text).map(|chain| chain.trouble(0));
            }
        }
    }
}
