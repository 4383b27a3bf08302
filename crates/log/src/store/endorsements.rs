//! The files that hold headers which a writer has signed anew, because their first key is revoked. Each has consecutive
//! flights' headers, and its name describes it.

use std::{collections::BTreeSet, ops::Range};

use rangemap::RangeMap;
use rankcast_topology::Signed;
use rankcast_wire::{FlightHeader, Outbox, Seq, disk::Op};

use super::{Label, token};
use crate::entry::frame;

/// One such file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct File {
    next: Seq,
    first: Seq,
    /// How many keys had been revoked. After one more, its own signatures may count for nothing.
    revoked: u64,
}

impl File {
    fn name(self, label: Label) -> String {
        format!("{}signed-{}-{}-{}", label.patch_prefix(), self.revoked, self.first, self.next)
    }

    fn named(label: Label, name: &str) -> Option<Self> {
        let numbers = name.strip_prefix(&label.patch_prefix())?.strip_prefix("signed-")?.split('-');
        let [revoked, first, next] =
            numbers.map(|it| it.parse().ok()).collect::<Option<Vec<_>>>()?.try_into().ok()?;
        (first < next).then_some(Self { next, first, revoked })
    }
}

#[derive(Default)]
pub struct Endorsements {
    files: BTreeSet<File>,
    /// The latest for each number.
    latest: RangeMap<Seq, File>,
}

impl Endorsements {
    pub fn load<'a>(label: Label, names: impl Iterator<Item = &'a str>) -> Self {
        let mut files = Vec::from_iter(names.filter_map(|name| File::named(label, name)));
        files.sort_by_key(|file| file.revoked);
        Self {
            latest: files.iter().map(|&file| (file.first..file.next, file)).collect(),
            files: files.into_iter().collect(),
        }
    }

    /// The name of the file that has a batch's header.
    pub fn file(&self, seq: Seq, label: Label) -> Option<String> {
        self.latest.get(&seq).map(|file| file.name(label))
    }

    /// Where the file ends that has a batch's header, if it was saved after so many keys had been revoked.
    pub fn end(&self, seq: Seq, revoked: u64) -> Option<Seq> {
        self.latest.get_key_value(&seq).filter(|(_, file)| file.revoked >= revoked).map(|(seqs, _)| seqs.end)
    }

    /// Starts saving the headers of these batches.
    pub fn save(
        &mut self,
        seqs: Range<Seq>,
        headers: &[Signed<FlightHeader>],
        revoked: u64,
        label: Label,
        out: &mut Outbox,
    ) {
        let file = File { next: seqs.end, first: seqs.start, revoked };
        out.disk(token::STRANDED, Op::Replace { file: file.name(label), bytes: frame(&headers) });
        self.files.insert(file);
        self.latest.insert(seqs, file);
    }

    /// Does without the file that has a batch's header, as that has turned out to be missing, damaged or outdated.
    pub fn forget(&mut self, seq: Seq) {
        if let Some(seqs) = self.latest.get_key_value(&seq).map(|(seqs, _)| seqs.clone()) {
            self.latest.remove(seqs);
        }
    }

    /// Removes the files whose batches all lie below a number.
    pub fn drop_below(&mut self, floor: Seq, label: Label, out: &mut Outbox) {
        while let Some(file) = self.files.first().copied().filter(|file| file.next <= floor) {
            self.files.remove(&file);
            self.latest.remove(0..file.next);
            out.disk(token::STRANDED, Op::Remove { file: file.name(label) });
        }
    }
}
