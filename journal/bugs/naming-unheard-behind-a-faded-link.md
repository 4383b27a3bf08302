# Running nodes were unheard behind a faded link

**How it showed.** Under format 4, a trunk faded to 128 kbit/s in one direction, below what its feed needed. After 16 s the monitor showed every node behind it as
`unheard`, for as long as the fade lasted, though their words came every 2 s. Under format 3 they were heard.

**Cause.** [Calls](66-unheard-after-a-fast-clock.md) date each word. They are messages, and messages yield to the feed, so none arrived and the words looked old.

**Fix,** in `protocol/src/mesh/calls.rs`. Once a call has dated one word of a run, each later word counts as that much later as the node's own monotonic clock says.
A relay that holds words back cannot change that, so a dead node still looks alive for 18 s at most.

**A wrong guess.** Sending calls under the topic of heads, ahead of other gossip, changed nothing.

A monitor that starts during the fade has no such word, and needs a call to get through. Calls do, now that a feed which drowns its link [is paused](38-deep-fades.md).

**Cost.** 24 B on a monitor for each node. No format changes.

**Tests.** `nodes_behind_a_faded_trunk_*` in `crates/sim/tests/mesh/monitoring.rs`.
