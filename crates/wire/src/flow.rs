//! What lanes and links tell each other, so that a link carries what is needed most. `journal/flow-control.md` has the rules.

use std::{fmt::Debug, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Time, Topic};

/// A link holds so much repair. The rest waits with the lane, where it takes no memory and can still be withdrawn (F3).
pub const HOLD: Duration = Duration::from_millis(50);
/// However fast it is, it has room for no more than so many bytes of one lane and priority. They last a few of the lane's rounds.
pub const MOST_HELD: usize = 3 << 20;

/// A link stays [urged](crate::Outbox::urge) for this long.
pub const URGE: Duration = Duration::from_secs(1);

/// How much a neighbour needs some bytes, the most urgent first. A link sends by this, and by nothing that they hold (F2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// What steers the rest: plans, heartbeats, requests and gossip.
    Control,
    /// What fills the holes of readers that are current.
    Current,
    /// The live feed, and the log.
    Feed,
    /// What readers that are behind lack, and other bulk that can wait.
    Backlog,
}

impl Priority {
    /// The priority of a message whose sender names none.
    pub fn of(topic: Topic) -> Self {
        match topic {
            Topic::Log => Self::Feed,
            Topic::Evidence | Topic::Repair | Topic::History => Self::Backlog,
            _ => Self::Control,
        }
    }
}

/// The outward direction of a link, as this end knows it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Path {
    /// The bytes a second that it carries, IP headers included. It is `None` if no limit is declared or measured (F1).
    pub rate: Option<u64>,
    /// The bytes a second that the feeds of all streams have lately offered it, whether or not they fit.
    pub feed_rate: u64,
    /// The round trip with no queue (F4).
    pub least_round_trip: Duration,
    /// The share of frames that the far end last reported lost, or else the declared one.
    pub loss: f32,
}

/// Whether a link wants more bytes of some priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    /// It takes so many now, which is at least 1. The last flight that a lane hands over may overdraw them.
    Now(usize),
    /// It is full. Ask again at this time, which is in the future.
    At(Time),
}

impl Room {
    /// The room in a queue that holds `queued` bytes, and sends `rate` of them in a second.
    pub fn in_queue(now: Time, queued: usize, rate: u64) -> Self {
        let most = (rate as f64 * HOLD.as_secs_f64()).ceil() as usize;
        match most.checked_sub(queued) {
            Some(room @ 1..) => Self::Now(room),
            // Half of the queue is left by then, so a late timer does not idle the link.
            _ => Self::At(
                now + Duration::from_secs_f64((queued - most) as f64 / rate.max(1) as f64) + HOLD / 2,
            ),
        }
    }
}

/// What a lane can read of a link that is up. The driver puts one for each in [`crate::Outbox::gauges`].
pub trait Gauge: Debug + Send + Sync {
    /// The link's outward direction.
    fn path(&self) -> Path;

    /// Its room for a priority, beyond so many bytes that are `coming` from the lane's outbox.
    fn room(&self, now: Time, priority: Priority, coming: usize) -> Room;

    /// See [`crate::Outbox::urge`].
    fn urge(&self, _until: Time) {}

    /// The latest time that any lane has urged it for.
    fn urged_until(&self) -> Time {
        Time(0)
    }
}

/// A link that never changes, and has sent all that it was given before. It stands in for a real one in tests.
impl Gauge for Path {
    fn path(&self) -> Path {
        *self
    }

    fn room(&self, now: Time, _: Priority, coming: usize) -> Room {
        self.rate.map_or(Room::Now(usize::MAX), |rate| Room::in_queue(now, coming, rate))
    }
}

/// Why a parent has ended a feed (F11).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedEnd {
    /// It does not fit the link's rate.
    NoRoom,
    /// The parent has no processor time for it, or says that its own parent has none.
    NoTime,
    /// It leaves too little of the link to a backlog that would otherwise expire.
    Backlog,
    /// The child has declined it.
    Declined,
    /// The parent's own feeds have ended.
    Unfed,
}

impl FeedEnd {
    /// Whether the parent says that it, or the link, is short of something.
    pub fn is_shortage(self) -> bool {
        matches!(self, Self::NoRoom | Self::NoTime | Self::Backlog)
    }
}

/// Whether a lane's thread keeps up with its frames (F13).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Load {
    /// It takes them as they come.
    #[default]
    Prompt,
    /// It does, but has little time to spare.
    Busy,
    /// The last ones had to wait for it.
    Late,
    /// They come faster than it can take them.
    Overloaded,
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rankcast_topology::LinkId;

    use super::*;
    use crate::{Lane, Outbox};

    #[test]
    fn what_a_lane_has_just_sent_takes_the_room_of_its_link_and_priority() {
        let (mut out, link) = (Outbox::new(Lane::Mesh), LinkId(0));
        out.gauges.insert(link, Arc::new(Path { rate: Some(1_000_000), ..Path::default() }));
        out.frames_at(Priority::Backlog, link, vec![vec![0; 1_000].into(); 30]);
        out.frames_at(Priority::Backlog, LinkId(1), vec![vec![0; 1_000].into(); 30]);
        assert_eq!(out.room(link, Priority::Backlog), Room::Now(20_000));
        out.send_at(Priority::Backlog, link, Topic::Repair, vec![0; 30_000].into());
        assert_eq!(out.room(link, Priority::Backlog), Room::At(Time(35_000)));
        assert_eq!(out.room(link, Priority::Current), Room::Now(50_000));
    }
}
