//! Moves events from a subscriber to a sink, and the position along behind what the sink has acknowledged.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use anyhow::{Context, Result};
use rankcast_client::{Event, Kind, Position, Subscriber};
use tokio::{task::JoinSet, time};

use super::{
    Args,
    additions::Additions,
    format::Format,
    position_file::PositionFile,
    repeats::Repeats,
    run_lock,
    sink::{self, Record, Shared, Sink},
};

/// A crash repeats at most this much of the output.
const SAVE_INTERVAL: Duration = Duration::from_millis(200);
/// The last batches of a `--count` go into a pipe unpaced, as its reader may be waiting for the end.
const LAST_BATCHES: u64 = 64;

pub struct Pump<'a> {
    args: &'a Args,
    subscriber: Subscriber,
    sink: Arc<dyn Sink>,
    file: Option<PositionFile>,
    repeats: Option<Repeats>,
    shared: Arc<Shared>,
    /// The records that wait for the sink, and their size.
    group: (Vec<Record>, usize),
    /// How many records there have been, and the positions that hold once so many are acknowledged.
    records: u64,
    ahead: VecDeque<(u64, Position)>,
    /// Each holds at most one task.
    writing: JoinSet<Result<()>>,
    saving: JoinSet<Result<()>>,
    /// Whether a save comes before the next write.
    must_save: bool,
}

impl<'a> Pump<'a> {
    pub fn new(
        args: &'a Args,
        subscriber: Subscriber,
        sink: Arc<dyn Sink>,
        file: Option<PositionFile>,
        repeats: Option<Repeats>,
        shared: Arc<Shared>,
    ) -> Self {
        let (group, records, ahead, writing, saving, must_save) = Default::default();
        Self {
            args,
            subscriber,
            sink,
            file,
            repeats,
            shared,
            group,
            records,
            ahead,
            writing,
            saving,
            must_save,
        }
    }

    /// Runs until `stop`, a failure or the count's end. However it ends, it saves what has been acknowledged.
    pub async fn run(mut self, additions: Option<Additions>, stop: impl Future<Output = ()>) -> Result<()> {
        let end = tokio::select! {
            biased;
            () = stop => Ok(()),
            end = self.follow(additions) => end,
        };
        let end = end.and(join(&mut self.writing).await);
        self.advance()?;
        if self.subscriber.consumer().is_some() {
            return end.and(self.subscriber.close().await.context("the next start may repeat batches"));
        }
        join(&mut self.saving).await?;
        self.finish().await.and(end)
    }

    /// Saves the last position, and says for the next run how this one ended.
    async fn finish(&mut self) -> Result<()> {
        self.save()?;
        join(&mut self.saving).await?;
        if let Some(file) = self.file.as_ref().filter(|file| self.records > 0 || !file.may_repeat) {
            // A command that failed may have acted.
            let has_failed = self.shared.acknowledged.load(SeqCst) < self.records;
            run_lock::set(&file.lock, if has_failed { run_lock::WRITING } else { run_lock::ENDED });
        }
        self.repeats.iter().filter(|_| self.file.is_some() && self.ahead.is_empty()).for_each(Repeats::end);
        Ok(())
    }

    async fn follow(&mut self, mut additions: Option<Additions>) -> Result<()> {
        let (mut left, mut end) = (self.args.count.unwrap_or(u64::MAX), Ok(()));
        // No batch is taken meanwhile, as it would age unseen behind a disk that stalls.
        if let Some(lock) = self.file.as_ref().map(|file| file.lock.try_clone()).transpose()? {
            self.writing.spawn_blocking(move || {
                run_lock::begin_writing(&lock);
                Ok(())
            });
        }
        let mut saves = time::interval(SAVE_INTERVAL);
        saves.set_missed_tick_behavior(time::MissedTickBehavior::Delay);
        // What was accepted before a refusal is still written.
        while left > 0 || !self.writing.is_empty() || !self.group.0.is_empty() {
            self.shared.ending.store(left <= LAST_BATCHES, SeqCst);
            if self.saving.is_empty() && std::mem::take(&mut self.must_save) {
                self.save()?;
            }
            let is_idle = self.writing.is_empty() && self.saving.is_empty();
            let has_room = is_idle && !self.sink.is_full(self.group.0.len(), self.group.1);
            let subscriber = &mut self.subscriber;
            let next =
                async { if has_room { subscriber.next().await } else { subscriber.next_notice().await } };
            tokio::select! {
                biased;
                written = join(&mut self.writing), if !self.writing.is_empty() => written.and_then(|()| self.advance())?,
                // Linux reports a failed write to the disk only once, so no later save may pass it.
                saved = join(&mut self.saving), if !self.saving.is_empty() => saved.inspect_err(|_| self.file = None)?,
                _ = saves.tick(), if self.saving.is_empty() && self.group.0.is_empty() => self.must_save = true,
                Some(added) = async { additions.as_mut()?.next().await } => self.add(added)?,
                event = next, if left > 0 => {
                    left -= u64::from(matches!(event, Ok(Event { kind: Kind::Batch(_), .. })));
                    end = event.map_err(Into::into).and_then(|event| self.accept(event));
                    left = if end.is_ok() { left } else { 0 };
                }
                () = async {}, if is_idle && !self.group.0.is_empty() => {
                    let (sink, shared, (group, _)) = (self.sink.clone(), self.shared.clone(), std::mem::take(&mut self.group));
                    self.writing.spawn_blocking(move || sink.write(&group, &shared));
                }
            }
        }
        end
    }

    fn add(&mut self, streams: Vec<String>) -> Result<()> {
        let origin = self.args.origin();
        let starts = streams.into_iter().map(|stream| origin.start(stream, self.file.as_ref()));
        self.subscriber.add(starts.collect::<Result<Vec<_>>>()?);
        Ok(())
    }

    fn accept(&mut self, mut event: Event) -> Result<()> {
        if let (Kind::Batch(batch), Some(max_age)) = (&mut event.kind, self.args.max_age) {
            batch.stale = !batch.is_fresh(max_age);
        }
        let is_kept = self.args.keeps_positions();
        let moves = matches!(event.kind, Kind::Batch(_) | Kind::Gap { .. } | Kind::Passed(_))
            && (is_kept || self.args.format == Format::Json);
        let after = self.subscriber.positions().find(|it| moves && it.stream == event.stream).cloned();
        let is_wanted = matches!(&event.kind, Kind::Batch(it) if self.args.stale || !it.stale);
        let (as_of, mut fresh_until, mut may_repeat) = (self.subscriber.as_of(), None, false);
        if let Kind::Batch(batch) = &event.kind {
            batch.set_taken(is_wanted);
            may_repeat = batch.may_repeat()
                || self.repeats.as_mut().is_some_and(|it| it.note(&event.stream, batch, as_of));
            let limit =
                batch.valid_for.into_iter().chain(self.args.max_age).min().filter(|_| !self.args.stale);
            fresh_until =
                limit.zip(batch.age).map(|(limit, age)| as_of.saturating_add(limit.saturating_sub(age)));
        }
        // A start after a crash is then told of all that has expired meanwhile, and knows that this stream may repeat.
        if let (Kind::Begin(position), Some(file)) = (&event.kind, &mut self.file) {
            file.set(position.clone());
            self.must_save = true;
        }
        if is_wanted || self.args.format == Format::Json {
            let replier = self.subscriber.consumer().filter(|_| self.args.reply).cloned();
            let record = Record { event, as_of, after: after.clone(), fresh_until, may_repeat, replier };
            (self.records, self.group.1) = (self.records + 1, self.group.1 + record.size());
            self.group.0.push(record);
        } else if !matches!(event.kind, Kind::Passed(_)) {
            sink::tell(&event)?;
        }
        self.ahead.extend(after.filter(|_| is_kept).map(|position| (self.records, position)));
        Ok(())
    }

    fn advance(&mut self) -> Result<()> {
        let acknowledged = self.shared.acknowledged.load(SeqCst);
        while let Some((_, position)) = self.ahead.pop_front_if(|(records, _)| *records <= acknowledged) {
            self.subscriber.consumer().map(|consumer| consumer.ack(&position)).transpose()?;
            self.file.iter_mut().for_each(|file| file.set(position.clone()));
        }
        Ok(())
    }

    fn save(&mut self) -> Result<()> {
        self.advance()?;
        if let (Some(save), sink) = (self.file.as_mut().and_then(PositionFile::save), self.sink.clone()) {
            let unsynced = "the output did not reach its disk, so the position stays where it was";
            self.saving.spawn_blocking(move || sink.sync().context(unsynced).and_then(|()| save()));
        }
        Ok(())
    }
}

/// Waits for the task to end, if there is one. This is cancel safe.
async fn join(task: &mut JoinSet<Result<()>>) -> Result<()> {
    task.join_next().await.transpose()?.unwrap_or(Ok(()))
}
