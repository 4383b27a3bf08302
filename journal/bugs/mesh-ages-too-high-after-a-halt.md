# Ages are over a second too high after the log has halted

Two testers (models) of 0.5.0 saw ages 0.3 to 2 s too high after outages. A test's bound had been loosened from 150 ms to 1.5 s, which hid it.

**How it showed.** With the old bound, a command of 23.3 s came with an age of 24.7 s. A tester (a model) of the core then saw commands of 0.1 s come as stale, at a receiver that restarted during a halt.

**Cause.** A nonce waited at the source until a keeper came back, and its tie was as loose as that wait. A receiver's first answer never counted as late, and only a batch that looked stale waited for a tighter tie.

**Fix.** A first answer counts as late if it is slow, and earlier nonces got none or somebody subscribes. A batch with no other tie waits up to 0.2 s for the next, if that cannot make it stale.

**What failed.** Counting every slow first answer as late gave a slow mesh more nonces, which `storms.rs` forbids.

**Cost.** That wait, once after a late answer.

**Test.** `a_command_waits_for_a_tie_while_the_log_is_halted…` has its bound of 150 ms again, and failed without the fix. So did `no_fresh_command_is_stale_at_a_receiver_that_started…`.

**What has no fix.** After all of the log's machines and the receiver have booted, only wall clocks span the time, and no age may rest on those. `resumed.rs` has the expected failure.
It also has one for commands from before that receiver's second tie, a round trip later. A relay that delays the first answer, while the whole log stands still, gives the same inputs.
