# One flow control

This file holds the rules and the seams, which were agreed before the work was split. What each part tried, and with what
numbers, is in [the link's rate](flow-link-rate.md), [cursors](flow-cursors.md) and [feeds](flow-feeds.md).

## The problem

In 0.6.0, 6,339 lines with 217 constants decided what a link sends next: nine limiters, five detectors of overload, and eight
ways for a feed to stop. Ten scenarios lost batches or stayed late. Traces of them showed five faults:

- **A.** No measured rate governed a link. After a fade it sent up to 13.6 times its capacity, and used a third.
- **B.** The asker chose how a repair travelled, and the server paid. Idle receivers chose QUIC, which took 55 to 63% of busy relays' time.
- **C.** A child had to infer that its feed had ended.
- **D.** A window followed a round trip that its own queue inflated.
- **E.** Priority went by carriage, and not by need. A feed took 89% of a trunk while a backlog expired.

Each earlier mend had added a limiter. This replaces them: **one cursor, two encodings, and the parent decides.**
Sending everything coded was weighed and not built: a live batch takes 1.4 times its bytes against 1.1, emissions lapse with their
plan, and a relay with half the rank cannot serve a laggard.

## Rules

The link:

- **F1.** Each direction of a link has one rate: the declared capacity, or less if the far end measures less. Every byte that is sent counts against it.
- **F2.** One scheduler orders those bytes by need: control, holes of current readers, the feed, backlogs. Streams take turns within a priority.
- **F3.** A link holds at most 50 ms of repair. The rest waits at its cursor, where it takes no memory and can still be withdrawn.
- **F4.** Windows follow the least round trip, and never one that a queue has lengthened.

Repair:

- **F5.** A child has one cursor for each link and stream. It lists the holes that the child has room for, each with a class, and acknowledges the answers that have come. Each statement of it replaces the last, so repeating one is harmless and losing one costs only time.
- **F6.** The parent picks the encoding and the carriage, as it pays for them. A child may demand coded answers from an uplink that it has caught lying, and may say that it is busy.
- **F7.** A cursor may stand ahead of the head. The parent serves it as batches come to exist.
- **F8.** A cursor that brings nothing moves to another uplink. A parent can only withhold.
- **F9.** A reader of old batches never takes its receiver off the feed. A child declines its feed only when its foremost reader is behind, or when it cannot take it.

The feed:

- **F10.** A feed is in one named state, at each end of its link.
- **F11.** The parent ends a feed that does not fit the link's rate, that it has no processor time for, or while a backlog that is expiring waits for room on the link. A backlog is expiring when it loses ground past half of its life, or past three quarters for a receiver's foremost reader. It tells the child, and says which.
- **F12.** That word concerns one link. The child turns to its other feeds first, and the word counts against its sender.
- **F13.** A node has one detector of overload.
- **F14.** A child returns to a feed after it has been current for 2 s.

At format 6 a node asks and serves by key, through one adapter onto the cursors, and says none of the new words.

## The seams

```rust
// wire::flow, between the link and every lane.
pub enum Priority { Control, Current, Feed, Backlog }   // on every Action::Frames and Action::Message
pub struct Path {                                       // Outbox::path(link)
    pub rate: Option<u64>,            // bytes a second outward; None if no limit is declared or measured
    pub feed_rate: u64,               // what all streams' feeds offer of that
    pub least_round_trip: Duration,
    pub loss: f32,                    // outward, as the far end reports it
}
pub enum Room { Now(usize), At(Time) }                  // Outbox::room(link, priority): the link pulls

// order, between child and parent.
pub enum Class { Current, Ahead, Backlog, Expiring }
pub struct Hole { seqs: Range<Seq>, class: Class, life_ms: u16 }
pub struct Cursor { holes: Vec<Hole>, acks: [u32; TRACKS], coded: bool, busy: bool }

// wire::flow, between `carry` and `order`. The lanes in `protocol` pass them across.
pub enum FeedEnd { NoRoom, NoTime, Backlog, Declined, Unfed }   // why a parent has ended a feed
```

`order` tells every lane, by `Outbox::urge`, on which links an expiring backlog waits. `carry` tells `order` which feeds have ended.

Runs and strips come with the work on cost: a `Run { bytes, segment, opened }` in place of the frames of an input, and
`Strips { frame_len, buffers }` in place of those of an action. So the scheduler counts frames by length and never looks
inside one, and a cursor hands over whole flights.
