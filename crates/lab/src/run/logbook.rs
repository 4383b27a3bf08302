//! The logs that the lab itself writes on one host, and the progress that they show.

use std::{collections::BTreeMap, iter::repeat};

use anyhow::Result;

use super::{Options, site::Site};
use crate::{
    progress::Progress,
    records::{
        Dilated, Effect, Folder, Got, Handed, HostRecord, Journal, Micros, Published, Received, Stamped,
        Streaks, is_traced, read_lines,
    },
    scenario::Scenario,
};

pub struct Logbook<'a> {
    scenario: &'a Scenario,
    pub progress: Progress,
    /// The last time that an earlier run of the lab on this host was alive.
    pub interrupted_at: Option<Micros>,
    faults: Journal,
    clock: Journal,
    host: Journal,
    dilation: Option<Journal>,
    handed: Option<Journal>,
    /// One of several hosts, or a dilated one, folds its deliveries, since all of them would be too many to gather.
    pub streaks: Option<Streaks>,
    /// By the stream's place in the scenario.
    published: BTreeMap<usize, Journal>,
    /// By the receiver's.
    received: BTreeMap<usize, Journal>,
}

impl<'a> Logbook<'a> {
    /// Opens this host's logs, and goes on from what they hold.
    pub fn open(scenario: &'a Scenario, site: &Site, folder: &Folder, options: &Options) -> Result<Self> {
        let mut logbook = Self {
            scenario,
            progress: Progress::new(scenario),
            interrupted_at: read_lines(&folder.clock())?.pop(),
            faults: Journal::open(&folder.faults())?,
            clock: Journal::open(&folder.clock())?,
            host: Journal::open(&folder.host())?,
            dilation: options.dilate.map(|_| Journal::open(&folder.dilation())).transpose()?,
            handed: options.trace.then(|| Journal::open(&folder.handed())).transpose()?,
            streaks: None,
            published: BTreeMap::new(),
            received: BTreeMap::new(),
        };
        for (index, stream) in scenario.streams.iter().enumerate() {
            if site.nodes.contains(stream.publishing_source()) {
                logbook.published.insert(
                    index,
                    Journal::open(&folder.published(stream.publishing_source(), &stream.name))?,
                );
            }
        }
        for (index, node) in
            scenario.nodes.iter().enumerate().filter(|(_, node)| site.nodes.contains(&node.name))
        {
            if scenario.streams.iter().any(|stream| node.takes(stream)) {
                let file = folder.received(&node.name);
                for line in read_lines::<Stamped<Received>>(&file)? {
                    logbook.progress.received(&node.name, line.at, &line.what);
                }
                let journal = logbook.received.entry(index).or_insert(Journal::open(&file)?);
                for (stream, (reader, _)) in
                    (0..scenario.streams.len()).flat_map(|at| repeat(at).zip(node.readers()))
                {
                    let what = Received { stream, reader, got: Got::Reopened };
                    logbook.interrupted_at.map(|at| journal.add(&Stamped { at, what })).transpose()?;
                }
            }
        }
        Ok(logbook)
    }

    /// The streams that this host publishes.
    pub fn streams(&self) -> Vec<usize> {
        self.published.keys().copied().collect()
    }

    /// The receivers that this host records.
    pub fn receivers(&self) -> Vec<usize> {
        self.received.keys().copied().collect()
    }

    pub fn published(&mut self, stream: usize, line: &Stamped<Published>) -> Result<()> {
        self.progress.published(stream, line.at, &line.what);
        Ok(self.published.get_mut(&stream).map_or(Ok(()), |journal| journal.add(line))?)
    }

    pub fn received(&mut self, receiver: usize, line: &Stamped<Received>) -> Result<()> {
        self.progress.received(&self.scenario.nodes[receiver].name, line.at, &line.what);
        if let (Some(handed), &Received { stream, reader: 0, got: Got::Batch { seq, .. } }) =
            (&mut self.handed, &line.what)
            && is_traced(seq)
        {
            let (receiver, stream) =
                (&self.scenario.nodes[receiver].name, &self.scenario.streams[stream].name);
            handed.add(&Stamped { at: line.at, what: Handed { receiver, stream, seq } })?;
        }
        let Some(journal) = self.received.get_mut(&receiver) else { return Ok(()) };
        Ok(match &mut self.streaks {
            Some(streaks) => {
                streaks.fold(receiver, line).iter().flatten().try_for_each(|line| journal.add(line))
            }
            None => journal.add(line),
        }?)
    }

    /// Logs the streaks that have not grown since then.
    pub fn end_streaks(&mut self, since: Micros) -> Result<()> {
        for (receiver, line) in self.streaks.iter_mut().flat_map(|streaks| streaks.end(since)) {
            self.received.get_mut(&receiver).map(|journal| journal.add(&line)).transpose()?;
        }
        Ok(())
    }

    pub fn host(&mut self, record: &HostRecord) -> Result<()> {
        self.host.add(record)?;
        Ok(self.host.flush()?)
    }

    pub fn dilation(&mut self, record: &Dilated) -> Result<()> {
        Ok(self.dilation.iter_mut().try_for_each(|journal| journal.add(record))?)
    }

    pub fn effect(&mut self, at: Micros, what: Effect) -> Result<()> {
        self.progress.effect(at, &what);
        self.faults.add(&Stamped { at, what })?;
        Ok(self.faults.flush()?)
    }

    /// Saves every log, and that the lab was alive at this time.
    pub fn save(&mut self, now: Micros) -> Result<()> {
        self.clock.add(&now)?;
        let journals = self.published.values_mut().chain(self.received.values_mut());
        let mut journals =
            journals.chain(&mut self.dilation).chain(&mut self.handed).chain([&mut self.clock]);
        Ok(journals.try_for_each(Journal::flush)?)
    }
}
