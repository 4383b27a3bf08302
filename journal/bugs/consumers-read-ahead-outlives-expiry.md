# Cancelled and outlived commands ran from the read-ahead

**Found** by a tester (a model) of the clients, on real processes. `subscribe --timely` ran 50 commands that were 60 s old, at a `retention_s` of 35. A tester (a model) of the operator's tools saw the same after `log expire`.

**Cause.** Only the lane applied those rules, as it sent. A feed then holds 64 batches, and a client 2 MiB.

**Fix.** The lane tells each subscription its floor. Whoever holds a batch below it drops what it holds, and subscribes again from there. A feed does that itself. For what a client holds, the receiver ends the call, and the library opens another at the same receiver without reporting a silence. A client of 0.5.0 takes that for a lost receiver, and so drops its batches too.

**Not chosen: making the gap in place.** The feed and the client would each have needed the lane's rules for gaps, and the receiver's receipts and its record of losses would not have heard of it.

**Test.** In `cli/read_ahead.rs`: `no_client_hands_out_batches_that_an_operator_has_expired` and `a_timely_subscriber_skips_what_was_outlived…`.

**Cost.** A timely reader that stays at the edge of `retention_s` subscribes again every 3 s, and may take a batch that long after it was outlived.

**Since then,** a receiver refuses a client that reads ahead and cannot hear of a recall.
