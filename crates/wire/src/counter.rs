//! Running totals, for metrics and reports.

use std::ops::Index;

macro_rules! counters {
    ($($variant:ident $name:literal $help:literal,)*) => {
        /// Something that a node counts.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Counter {
            $(#[doc = $help] $variant,)*
        }

        impl Counter {
            /// Every counter.
            pub const ALL: &[Counter] = &[$(Self::$variant,)*];

            /// Its name in metrics.
            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }

            /// What it counts.
            pub fn help(self) -> &'static str {
                match self { $(Self::$variant => $help,)* }
            }
        }
    };
}

counters! {
    Handled "handled" "Batches that this node sent, stored, mixed or received",
    Malformed "malformed" "Frames and messages dropped as malformed or falsely signed",
    Throttled "throttled" "Messages dropped because a neighbour sent more than its share",

    // Links and the runtime.
    Stray "stray" "Datagrams that belong to no link, session or lane",
    FramesShed "frames_shed" "Frames dropped by this node, as a link or a thread could not keep up",
    KeptWaiting "kept_waiting" "Frames that waited over 60 ms for this node while that had gone on for half a second, after they had reached its machine",
    StalledMicroseconds "stalled_microseconds" "The time for which frames or timers waited for one of this node's threads, counting only waits of over 20 ms",
    Overflowed "overflowed" "Batches of datagrams that the kernel dropped, as this node's socket buffer was full",
    Voided "voided" "Restarts of a log that gave up numbers which a subscriber had yet to pass",
    BadChecksums "bad_checksums" "Datagrams that the kernel dropped, as they were damaged on the way",
    MessagesDropped "messages_dropped" "Messages dropped by this node, as a link was down or a queue full",
    NotesDropped "notes_dropped" "Work for another of this node's lanes, dropped as that lane could not keep up",
    EventsDropped "events_dropped" "Events that could not be written to the event log",
    SendErrors "send_errors" "Batches of datagrams that the kernel refused to send",
    LinkDowns "link_downs" "Times that a link went down",

    // The log.
    Acknowledged "acknowledged" "Batches acknowledged to publishers",
    Flights "flights" "Flights that this source closed",
    Confirmations "confirmations" "Times that a majority of the keepers confirmed this source as the writer, or committed for it",
    TurnedAway "turned_away" "Requests refused for a full queue, a gap in their numbers, or want of a writer",
    Resent "resent" "Log entries that a keeper lacked after they were sent to it",
    Copied "copied" "Log entries that this keeper copied from its peers",

    // Live traffic.
    Receptions "receptions" "Generations that a receiver tried to decode",
    Corrected "corrected" "Receptions with an error of rank 1 to t, fixed by decoding",
    CorrectedAtT "corrected_at_t" "Receptions corrected at rank exactly t",
    CorrectedByRelay "corrected_by_relay" "Errors that a relay below a convicted liar removed by decoding",
    Refused "refused" "Receptions refused for errors above t",
    Short "short" "Receptions that failed with fewer than n independent packets",
    UplinkLeftOut "uplink_left_out" "Failed receptions that decoded once one uplink was left out",
    Emissions "emissions" "Emissions signed and sent",
    MixedShort "mixed_short" "Generations that a stage emitted below its planned rank",
    PacketBytesSent "packet_bytes_sent" "Bytes of frames sent that hold packets",
    EvidenceBytesSent "evidence_bytes_sent" "Bytes of frames sent that hold headers, trails and leaves",
    TopUpsAsked "top_ups_asked" "Times that this node asked a parent for the frames that a parcel lacked",
    TopUpBytesSent "top_up_bytes_sent" "Bytes of frames sent again for children that asked",
    TopUpsOverQuota "top_ups_over_quota" "Top-ups cut short, as the child had used up its quota",
    DormantCalls "dormant_calls" "Flights that this node called for from a dormant feed, as its usual feed was late",
    DormantBytesSent "dormant_bytes_sent" "Bytes of frames sent over dormant feeds",
    FalsePackets "false_packets" "Packets that passed the seal, and failed their root or had a false voucher",
    ParcelsDropped "parcels_dropped" "Parcels dropped as stale, forged, unplanned, unlabelled or over a quota",
    FlightsShed "flights_shed" "Flights dropped unfinished, to stay within memory",

    // Order and repair.
    Repaired "repaired" "Batches fetched by repair",
    RepairsServed "repairs_served" "Batches sent to neighbours that asked for them",
    Requested "requested" "Batches that this node asked a neighbour for",
    OutOfCredit "out_of_credit" "Tenths of a second in which requests for batches waited for room in a window",
    FeedsEnded "feeds_ended" "Times that this node ended a child's live feed, for want of processor time or of room on its link",
    FellBehind "fell_behind" "Times that this receiver told its uplinks that it could do without the live feed",
    Cancelled "cancelled" "Requests for batches taken back, as their answers came another way or nobody waits for them",
    Discarded "discarded" "Batches that came by repair when nobody waited for them any longer",
    Evicted "evicted" "Batches dropped from a full store before all had read them",
    FalseRepairs "false_repairs" "Repairs that failed their check against the source's signature",
    DenialsAsked "denials_asked" "Times that this addressed_only receiver asked the keepers which of some batches were its own",
    Timed "timed" "Batches that reached this receiver, live or by repair",
    DelayMicroseconds "delay_microseconds" "Their delays from the source, summed, as far as the two wall clocks agree",
    Late "late" "Those of them that took over twice their planned delay, and longer than their stream's within_ms",
    Takeovers "takeovers" "Times that this source became the writer in place of another",
    ClockStops "clock_stops" "Times that this source's keepers showed that its clock had stood still",
    Expired "expired" "Batches that expired before a subscriber had them",

    // Receipts.
    Letters "letters" "Letters with receipts that reached this source",
    Appeals "appeals" "Times that this receiver flooded its receipts, as the usual ways kept losing them",

    // Evidence.
    Audits "audits" "Trails replayed",
    AuditsSkipped "audits_skipped" "Audits passed over because others of the same kind used the budget",
    Inquiries "inquiries" "Checks of a relay downstream of a liar, against what its parents really sent",
    EvidenceDropped "evidence_dropped" "Auditors' messages dropped because nobody had asked for them, or a link was over its quota",
    SignedCopies "signed_copies" "Batches that reached this receiver as relays' signed copies",
    FalseCopies "false_copies" "Generations in signed copies that failed their check against the source's signature",
    InquiryBytes "inquiry_bytes" "Bytes of auditors' requests, and of the answers, that this node sent or passed on",
}

/// A total for each [`Counter`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counters([u64; Counter::ALL.len()]);

impl Default for Counters {
    fn default() -> Self {
        Self([0; Counter::ALL.len()])
    }
}

impl Counters {
    /// Adds to one total.
    pub fn add(&mut self, counter: Counter, by: u64) {
        self.0[counter as usize] += by;
    }

    /// Adds all of `other`'s totals.
    pub fn merge(&mut self, other: &Counters) {
        self.0.iter_mut().zip(other.0).for_each(|(total, more)| *total += more);
    }
}

impl Index<Counter> for Counters {
    type Output = u64;

    fn index(&self, counter: Counter) -> &u64 {
        &self.0[counter as usize]
    }
}
