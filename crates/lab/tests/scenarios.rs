//! Every file in `scenarios/` as a test of its own name. See "Known bugs" in `docs/testing.md` for their marks.

use std::{
    collections::BTreeSet,
    fs,
    ops::Range,
    path::{Path, PathBuf},
};

use libtest_mimic::{Arguments, Failed, Trial};
use rankcast_lab::{
    check::{Summary, check},
    scenario::{Flags, Recipe, Scenario},
    sim::simulate,
};
use rankcast_topology::{Sample, StreamId};
use rayon::iter::{IndexedParallelIterator, IntoParallelIterator, ParallelIterator};

/// How many of its seeds an expected failure runs, even if one has failed.
const ALWAYS_RUN: usize = 8;

type Judge = fn(&File) -> Result<(), Failed>;

struct File {
    path: PathBuf,
    text: String,
}

impl File {
    fn all_in(folder: &str) -> Vec<Self> {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(folder);
        let mut paths = Vec::from_iter(fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()));
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "toml"));
        paths.sort();
        paths.into_iter().map(|path| Self { text: fs::read_to_string(&path).unwrap(), path }).collect()
    }

    fn trial(self, group: &str, judge: Judge) -> Trial {
        let name = format!("{group}::{}", self.path.file_stem().unwrap().display());
        Trial::test(name, move || judge(&self))
    }

    /// What follows `mark` in each of the lines that start with it.
    fn marked(&self, mark: &'static str) -> impl Iterator<Item = &str> {
        self.text.lines().filter_map(move |line| line.strip_prefix(mark))
    }

    fn number(&self, mark: &'static str) -> Option<u64> {
        self.marked(mark).next().map(|number| number.parse().unwrap())
    }

    fn recipe(&self) -> Recipe {
        let mut flags = Flags::default();
        flags.scenario = Some(self.path.clone());
        Recipe::new(flags).unwrap()
    }

    fn run(&self, seed: u64) -> Summary {
        check(&simulate(&self.recipe().scenario(seed).unwrap()).unwrap())
    }

    fn seeds(&self) -> Range<u64> {
        let first = self.recipe().seed();
        first..first + self.number("# Seeds: ").unwrap_or(1)
    }

    /// The first of its seeds to break a rule.
    fn first_failure(&self) -> Option<Summary> {
        let runs = Vec::from_iter(self.seeds()).into_par_iter().map(|seed| self.run(seed));
        runs.by_exponential_blocks().find_first(|summary| !summary.ok)
    }
}

fn holds(file: &File) -> Result<(), Failed> {
    let summary = file.run(file.recipe().seed());
    if summary.ok && summary.delivered > 0 { Ok(()) } else { Err(summary.into()) }
}

fn holds_on_every_seed(file: &File) -> Result<(), Failed> {
    file.first_failure().map_or(Ok(()), |summary| Err(summary.into()))
}

/// Some seed must fail, and that must not hide what the first [`ALWAYS_RUN`] show.
fn shows_its_known_bug_and_no_other(file: &File) -> Result<(), Failed> {
    let seeds = BTreeSet::from_iter(file.seeds().take(ALWAYS_RUN).chain(file.number("# Fails at: ")));
    let runs = seeds.into_par_iter().map(|seed| file.run(seed));
    let mut failures: Vec<Summary> = runs.filter(|summary| !summary.ok).collect();
    if failures.is_empty() {
        failures.push(file.first_failure().ok_or("it holds. If its bug is fixed, move it to scenarios/")?);
    }
    failures.into_par_iter().try_for_each(|summary| is_known(file, &summary))
}

/// Each breach must hold the words of one of the file's `# Known bug:` lines.
fn is_known(file: &File, summary: &Summary) -> Result<(), Failed> {
    let breaches = Vec::from_iter(summary.broken.values().flat_map(|breaches| &breaches.examples));
    println!("{}: seed {}: {}", file.path.file_name().unwrap().display(), summary.seed, breaches[0]);
    if breaches.iter().all(|breach| file.marked("# Known bug: ").any(|words| breach.contains(words))) {
        let loses = breaches.iter().any(|breach| breach.contains("and there was room for it"));
        return if loses { holds_when_kept(file, summary.seed) } else { Ok(()) };
    }
    Err(format!("it fails in another way\n{summary}").into())
}

/// The seed that loses batches at the retention time must break no rule at the default bound on keeping.
fn holds_when_kept(file: &File, seed: u64) -> Result<(), Failed> {
    let mut sample = Sample::new().stream("s", &["r"]);
    sample.draft.streams[0].keep_s = None;
    let keep = sample.mesh().keep(StreamId(0)).as_secs() as u32;
    let scenario = Scenario { keep, keep_mb: None, ..file.recipe().scenario(seed).unwrap() };
    let summary = check(&simulate(&scenario).unwrap());
    if summary.ok && summary.expired == 0 {
        Ok(())
    } else {
        Err(format!("with keep = {keep}:\n{summary}").into())
    }
}

fn main() {
    let quick = File::all_in("scenarios").into_iter().map(|file| file.trial("holds", holds));
    let swept = File::all_in("scenarios").into_iter().filter(|file| file.number("# Seeds: ").is_some());
    let sweeps = swept.map(|file| file.trial("sweep", holds_on_every_seed));
    let failing = File::all_in("scenarios/failing").into_iter();
    let known_bugs = failing.map(|file| file.trial("known_bug", shows_its_known_bug_and_no_other));
    let training = File::all_in("scenarios/training").into_iter().map(|file| file.trial("training", holds));
    // These take minutes on two cores, so only `.ci/run` asks for them.
    let slow = sweeps.chain(known_bugs).chain(training).map(|trial| trial.with_ignored_flag(true));
    libtest_mimic::run(&Arguments::from_args(), quick.chain(slow).collect()).exit();
}
