//! How long a stream's keepers hold batches beyond the retention time, and the disk that they need.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Stream, StreamId, Topology};

/// What a keeper stores beside a batch that has a flight to itself: the signed header, its place in a checkpoint,
/// and the keeper's state at each sync.
pub const STORED_BATCH_BYTES: u64 = 700;

const DEFAULT_KEEP_S: u32 = 600;
const MAX_KEEP_S: u32 = 86_400;
/// A light stream gets the whole default time in this, and any machine can spare it or says that it cannot.
const LEAST_DEFAULT_BYTES: u64 = 1_000_000_000;
/// A keeper holds up to 300 B for each batch within the retention time, and a node may take 864 MiB in all.
const MAX_RETAINED_BATCHES: u64 = 2_000_000;
/// Expired batches linger, and go a segment at a time.
const LATE_S: u64 = 10;

/// A stream's `keep_s`, `keep_mb` and `expire_before`, where they are given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Keeping {
    /// `keep_s`.
    pub seconds: Option<u32>,
    /// `keep_mb`.
    pub megabytes: Option<u32>,
    /// `expire_before`.
    pub expire_before: Option<u64>,
    /// The highest `expire_before` beyond a fork. See [`Mesh::with_rival_keys`](crate::Mesh::with_rival_keys).
    #[serde(skip)]
    pub rivals_expire_before: u64,
}

/// What a keeper may fill, if its log and the free room on its disk come to `room`. It leaves a tenth to others.
pub fn usable_room(room: u64) -> u64 {
    room - room / 10
}

impl Stream {
    /// The bytes a second that each keeper stores at the declared rate, at most.
    pub fn stored_rate(&self) -> u64 {
        u64::from(self.rate) * (u64::from(self.batch_bytes) + STORED_BATCH_BYTES)
    }

    /// What a keeper's log may grow by between its letting batches go and their leaving the disk.
    pub fn late_bytes(&self) -> u64 {
        self.stored_rate().saturating_mul(LATE_S)
    }
}

impl Topology {
    fn keeping(&self, stream: StreamId) -> Keeping {
        self.extensions.keeping.get(&stream).copied().unwrap_or_default()
    }

    /// How long after its acknowledgement a stream's batch is kept, where there is room. It is at least the retention time.
    pub fn keep(&self, stream: StreamId) -> Duration {
        let seconds = self.keeping(stream).seconds.unwrap_or(DEFAULT_KEEP_S);
        self.retention.max(Duration::from_secs(seconds.into()))
    }

    /// The number below which operators have expired a stream's batches, whatever their age.
    pub fn expire_before(&self, stream: StreamId) -> u64 {
        self.keeping(stream).expire_before.unwrap_or(0)
    }

    /// The size of its log at which a keeper lets go of batches that are past the retention time.
    pub fn keep_bytes(&self, stream: StreamId) -> u64 {
        let given = self.keeping(stream).megabytes.map(|megabytes| u64::from(megabytes) * 1_000_000);
        given.unwrap_or_else(|| self.keeper_room(stream, 0).max(LEAST_DEFAULT_BYTES))
    }

    /// The bytes of disk that each of a stream's keepers needs for the retention time, if it has so many publishers.
    /// The factor of two is for a stream above its rate, a keeper's return, and restarts of the source.
    pub fn keeper_room(&self, stream: StreamId, publishers: u64) -> u64 {
        /// Each segment lists the publishers, in up to 100 B each, and a light stream starts one every 5 s.
        const PUBLISHER_BYTES_A_SECOND: u64 = 20;
        /// Room for a few of the smallest segments.
        const LEAST_BYTES: u64 = 200_000;
        // Format 6 lists a group's badges in each of its batches, as far as they fit. The first 32 are allowed for.
        let groups = self.extensions.groups.values().filter(|_| self.format < crate::Format::Seven);
        let badges = groups.map(|members| 8 * (members.len().clamp(32, 289) as u64 - 32)).max().unwrap_or(0);
        let traffic =
            self.streams.get(&stream).map_or(0, |it| it.stored_rate() + u64::from(it.rate) * badges);
        2 * (traffic + publishers * PUBLISHER_BYTES_A_SECOND) * (self.retention.as_secs() + LATE_S)
            + LEAST_BYTES
    }

    /// The multiple of a stream's declared rate for which its keepers have disk and memory, if `keep_mb` declares the disk.
    pub fn keepers_headroom(&self, stream: StreamId) -> Option<f64> {
        let retained = f64::from(self.streams.get(&stream)?.rate) * self.retention.as_secs_f64();
        let disk = f64::from(self.keeping(stream).megabytes?) * 1e6 / self.keeper_room(stream, 0) as f64;
        Some(disk.min(MAX_RETAINED_BATCHES as f64 / retained))
    }

    /// How long a keeper with so much `room` holds batches at the declared rate, at least.
    pub fn kept_for(&self, stream: StreamId, room: u64) -> Duration {
        let rate = self.streams.get(&stream).map_or(0, Stream::stored_rate).max(1);
        let seconds = (self.keep_bytes(stream).min(usable_room(room)) / rate).saturating_sub(LATE_S);
        Duration::from_secs(seconds).clamp(self.retention, self.keep(stream))
    }

    /// Says what is wrong with a stream's times, if anything.
    pub(crate) fn check_keeping(&self, id: StreamId, stream: &Stream) -> Result<(), String> {
        if self.keep(id).as_secs() > MAX_KEEP_S.into() {
            return Err(format!("keep_s must be at most {MAX_KEEP_S}"));
        }
        let longest = (MAX_RETAINED_BATCHES / u64::from(stream.rate.max(1)))
            .max(crate::draft::defaults::retention_s().into());
        if self.retention.as_secs() > longest {
            return Err(format!(
                "at its rate, a keeper's memory allows a retention_s of {longest} at most. To keep batches for \
                 longer, raise the stream's keep_s and keep_mb, which take no memory"
            ));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Draft, Sample};

    const STREAM: StreamId = StreamId(0);

    fn compiled(change: impl FnOnce(&mut Draft)) -> Result<Topology, String> {
        let mut draft = Sample::new().stream("s", &["r"]).draft;
        (draft.streams[0].rate, draft.streams[0].keep_s) = (2000, None);
        change(&mut draft);
        draft.compile(None, Sample::key("operator").public()).map_err(|mistake| mistake.cause)
    }

    #[test]
    fn the_default_bound_is_the_advised_disk_and_a_light_stream_gets_ten_minutes() {
        let heavy = compiled(|_| {}).unwrap();
        assert_eq!(heavy.keep_bytes(STREAM), heavy.keeper_room(STREAM, 0));
        assert_eq!(heavy.kept_for(STREAM, u64::MAX).as_secs(), 100);
        assert_eq!(heavy.kept_for(STREAM, 0), heavy.retention);
        let light = compiled(|draft| draft.streams[0].rate = 30).unwrap();
        assert_eq!(light.kept_for(STREAM, u64::MAX).as_secs(), 600);
    }

    #[test]
    fn a_retention_time_that_outgrows_a_keepers_memory_is_refused() {
        assert!(compiled(|draft| draft.retention_s = 1000).is_ok());
        assert!(compiled(|draft| draft.retention_s = 1001).unwrap_err().contains("1000 at most"));
        assert!(compiled(|draft| draft.streams[0].keep_s = Some(86_400)).is_ok());
        assert!(compiled(|draft| draft.streams[0].keep_s = Some(86_401)).is_err());
    }
}
