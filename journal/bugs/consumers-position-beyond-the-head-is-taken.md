# A position beyond the head skipped batches if its receiver was down at first

**Found** in the project's own records, and shown on real processes by a tester (a model).

**Cause.** A bare number is refused if the batch before it is younger than the subscription. But the receiver counted from when the call reached it, and the log had passed the number by then.

**Fix.** The client says how long it has been trying, and the receiver counts from then.

**What is left.** If the batch before the number had been published, and only waited for its commit, no age can show the mistake. Such a start still has only its `unvouched` notice, as does a named consumer's.

**Test.** `cli/read_ahead.rs`: `a_bare_position_that_the_log_passes_while_its_receiver_is_down…`.

**Cost.** A new field in `SubscribeRequest`, and in an embedded feed's options.
