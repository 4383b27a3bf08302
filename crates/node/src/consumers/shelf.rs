//! Keeps stopped consumers in a file of their own, the *shelf*, so that a live one's saves need not rewrite them.
//!
//! The consumers' file names the shelf by its hash, and overrides it. Two names take turns, so a shelf that the disk's
//! consumers' file may name is never written over.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use super::{Consumer, file};
use crate::folder;

/// The consumers' file may list so many stopped or deleted consumers before the shelf is written anew.
const MOST_LOOSE: usize = 32;

/// What the consumers' file says of its shelf.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Reference {
    is_second: bool,
    hash: String,
    deleted: Vec<String>,
}

#[derive(Default)]
pub(super) struct Shelf {
    reference: Option<Reference>,
    consumers: BTreeMap<String, Consumer>,
    /// Whether the consumers' file may still name the shelf before this one.
    is_unsettled: bool,
}

impl Shelf {
    /// Reads the shelf that a consumers' file names, and adds its consumers to that file's.
    pub fn load(node: &Path, contents: &mut file::Contents) -> io::Result<Self> {
        let Some(reference) = contents.shelf.take() else { return Ok(Self::default()) };
        let path = path(node, reference.is_second);
        let bytes = file::load(&path).unwrap_or_default();
        let shelved = file::read(&bytes).filter(|_| hash(&bytes) == reference.hash);
        let shelved =
            shelved.ok_or_else(|| io::Error::other(format!("{} is missing or damaged", path.display())))?;
        let consumers = by_name(shelved.consumers);
        let mut all = consumers.clone();
        reference.deleted.iter().for_each(|name| _ = all.remove(name));
        all.extend(by_name(std::mem::take(&mut contents.consumers)));
        contents.consumers = all.into_values().collect();
        Ok(Self { reference: Some(reference), consumers, is_unsettled: false })
    }

    /// Takes what the shelf holds out of `consumers`, and returns what their file must say of it.
    pub fn take_from(&mut self, node: &Path, consumers: &mut Vec<Consumer>) -> Option<Reference> {
        let loose = consumers.iter().filter(|it| !it.connected && !self.holds(it)).count();
        if loose + self.deleted(consumers).len() > MOST_LOOSE && !self.is_unsettled {
            let stopped = Vec::from_iter(consumers.iter().filter(|it| !it.connected).cloned());
            let is_second = self.reference.as_ref().is_some_and(|it| !it.is_second);
            let text = file::encode(&file::Contents { consumers: stopped.clone(), host: None, shelf: None });
            // Without a new shelf, the consumers' file only stays longer.
            if folder::replace(&path(node, is_second), text.as_bytes()).is_ok() {
                let reference = Reference { is_second, hash: hash(text.as_bytes()), deleted: Vec::new() };
                *self = Self { reference: Some(reference), consumers: by_name(stopped), is_unsettled: true };
            }
        }
        let deleted = self.deleted(consumers);
        consumers.retain(|it| !self.holds(it));
        self.reference.clone().map(|reference| Reference { deleted, ..reference })
    }

    /// The consumers' file has been saved, with the last reference.
    pub fn settle(&mut self, node: &Path) {
        if let Some(reference) = self.reference.as_ref().filter(|_| std::mem::take(&mut self.is_unsettled)) {
            _ = fs::remove_file(path(node, !reference.is_second));
        }
    }

    fn holds(&self, consumer: &Consumer) -> bool {
        self.consumers.get(&consumer.name) == Some(consumer)
    }

    fn deleted(&self, consumers: &[Consumer]) -> Vec<String> {
        let names = BTreeSet::from_iter(consumers.iter().map(|it| &it.name));
        self.consumers.keys().filter(|name| !names.contains(name)).cloned().collect()
    }
}

fn by_name(consumers: Vec<Consumer>) -> BTreeMap<String, Consumer> {
    consumers.into_iter().map(|it| (it.name.clone(), it)).collect()
}

fn hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}

fn path(node: &Path, is_second: bool) -> PathBuf {
    node.join(format!("{}.shelf-{}", folder::CONSUMERS, u8::from(is_second)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn consumer(number: usize, connected: bool) -> Consumer {
        let json = format!(r#"{{"name":"c{number:03}","owner":"user:1","positions":[]}}"#);
        Consumer { connected, ..serde_json::from_str(&json).unwrap() }
    }

    /// The consumers' file of a save, which has yet to reach the disk.
    fn file_of(shelf: &mut Shelf, node: &Path, all: &[Consumer]) -> String {
        let mut consumers = all.to_vec();
        let shelf = shelf.take_from(node, &mut consumers);
        file::encode(&file::Contents { consumers, host: None, shelf })
    }

    fn found(node: &Path, text: &str) -> io::Result<Vec<Consumer>> {
        let mut contents = file::read(text.as_bytes()).unwrap();
        Shelf::load(node, &mut contents).map(|_| contents.consumers)
    }

    #[test]
    fn a_live_consumers_save_is_short_beside_999_stopped_ones() {
        let (node, all) =
            (tempfile::tempdir().unwrap(), Vec::from_iter((0..1000).map(|it| consumer(it, it == 0))));
        let text = file_of(&mut Shelf::default(), node.path(), &all);
        assert!(text.len() < 500 && found(node.path(), &text).unwrap().len() == 1000);
        fs::remove_file(path(node.path(), false)).unwrap();
        assert!(found(node.path(), &text).is_err());
    }

    #[test]
    fn the_last_file_that_was_saved_reads_whole_whichever_later_saves_fail() {
        let scratch = tempfile::tempdir().unwrap();
        let (node, mut shelf, mut all) = (scratch.path(), Shelf::default(), Vec::new());
        let mut saved = (file_of(&mut shelf, node, &all), all.clone());
        for round in 0..40 {
            all.extend((0..20).map(|it| consumer(20 * round + it, false)));
            all.iter_mut().step_by(7).for_each(|it| it.owner = format!("user:{round}"));
            all.drain(..round % 15);
            let latest = (file_of(&mut shelf, node, &all), all.clone());
            for (text, all) in [&saved, &latest] {
                assert_eq!(found(node, text).unwrap(), *all, "in round {round}");
            }
            if round % 5 < 2 {
                saved = latest;
                shelf.settle(node);
            }
        }
    }
}
