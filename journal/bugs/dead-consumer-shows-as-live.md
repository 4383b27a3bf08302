# A receiver showed as live while its consumer was gone

**How it showed.** A consumer was killed, and commands for it waited in the log. The monitor said `live, lag 0`, and no alert fired.

**Cause.** The lag was measured only at open calls. With none, the receiver fell back on what it had verified itself.

**Fix.** Every saved position counts, in each stream that no call reads. [Where lag is measured](../lag.md#a-consumer-that-has-gone) has the rule and its alternatives.

**Cost.** A consumer that was retired and not deleted shows as `behind` for a day. A fallback receiver's lane gets one more input for each acknowledgement.

**Tests.** `cli/lag.rs`: `a_dead_consumer_is_behind…`, `a_hung_consumer_is_behind_at_a_receiver…` and `…once_it_has_been_deleted`, which used to assert the wrong answer. The day is in `receipts/src/responder/lag.rs`.
