# A position beyond the head skipped batches if its receiver was down at first

**Found** in the project's own records, and shown on real processes by a tester (a model).

**Cause.** A bare number is refused if the batch before it is younger than the subscription. But the receiver counted from when the call reached it, and the log had passed the number by then.

**Fix.** The client says how long it has been trying, and the receiver counts from then.

**What is left.** If the batch before the number had been published, and only waited for its commit, no age can show the mistake. Such a start still has only its `unvouched` notice. `a_bare_position_is_refused_though…` is its expected failure.

**Checked by a second reader (a model).** A named consumer's start was left out with no need, and is now refused too, unless a kept position has taken its place. For the rest I looked for another witness. Nothing signed says when a batch was committed, and the receiver was away. Refusing every bare position that cannot be proved would refuse good ones.

**Test.** `cli/read_ahead.rs`: `a_bare_position_that_the_log_passes_while_its_receiver_is_down…`.

**Cost.** A new field in `SubscribeRequest`, and in an embedded feed's options.

**It is now a condition of the promise,** and no bug: a bare number is an order, and gets its notice and every batch from there. On paper I tried refusing every number without a history. That would close it, and would leave no way to start at a number from `trace` or from a gap's notice. The test is `a_bare_position_beyond_a_batch_that_awaited_its_commit…`.
