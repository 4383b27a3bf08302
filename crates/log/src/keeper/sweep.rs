//! Removes the logs of deleted streams. A keeper that stays through a renaming would hold them for ever.

use rankcast_topology::Mesh;
use rankcast_wire::disk::{Op, Outcome};

use crate::store::{Label, Tally};

/// A sweep under way. It has one operation outstanding.
#[derive(Default)]
pub struct Sweep {
    /// The files to look at, each with the label that marks it as ours.
    files: Vec<(String, Label)>,
    reading: Option<(String, Label)>,
    /// Tallies and patches, whose names are all that marks them.
    tallies: Vec<String>,
}

impl Sweep {
    /// Its first operation.
    pub fn start() -> Op {
        Op::List { prefix: String::new() }
    }

    /// Takes the last operation's outcome, and returns the next. A file that fails is left for the next start.
    pub fn advance(&mut self, outcome: Option<Outcome>, mesh: &Mesh) -> Option<Op> {
        match (outcome, self.reading.take()) {
            (Some(Outcome::Listed(files)), _) => {
                for label in mesh.deleted_streams().map(|stream| Label::new(mesh.deployment, stream)) {
                    let segments = files.iter().filter(|(file, _)| label.segment(file).is_some());
                    self.files.extend(segments.map(|(file, _)| (file.clone(), label)));
                    let tallies = files.iter().filter(|(file, _)| {
                        Tally::read(label, file).is_some() || file.starts_with(&label.patch_prefix())
                    });
                    self.tallies.extend(tallies.map(|(file, _)| file.clone()));
                }
            }
            (Some(Outcome::Read(start)), Some((file, label))) if label.starts(&start) => {
                return Some(Op::Remove { file });
            }
            _ => {}
        }
        if let Some(file) = self.tallies.pop() {
            return Some(Op::Remove { file });
        }
        self.reading = self.files.pop();
        self.reading.as_ref().map(|(file, _)| Op::Read { file: file.clone(), offset: 0, len: Label::MAX_END })
    }
}
