# Ages are over a second too high after the log has halted

Two testers (models) of 0.5.0 saw ages 0.3 to 2 s too high after outages. A test's bound had been loosened from 150 ms to 1.5 s, which hid it.

**How it showed.** With the old bound, a command of 23.3 s came with an age of 24.7 s. A tester (a model) of the core then saw commands of 0.1 s come as stale, at a receiver that restarted during a halt.

**Cause.** A nonce waited at the source until a keeper came back, and its tie was as loose as that wait. A receiver's first answer never counted as late, and only a batch that looked stale waited for a tighter tie.

**First fix, in 0.6.0.** A first answer counts as late if it is slow, and earlier nonces got none or somebody subscribes. A batch with no other tie waits up to 0.2 s for the next, if that cannot make it stale.

**What failed.** Counting every slow first answer as late gave a slow mesh more nonces, which `storms.rs` forbids.

**Cost.** That wait, once after a late answer.

**Test.** `a_command_waits_for_a_tie_while_the_log_is_halted…` has its bound of 150 ms again, and failed without the fix. So did `no_fresh_command_is_stale_at_a_receiver_that_started…`.

**What that left.** Commands from before the receiver's second tie were stale, and I had called that impossible to mend: a relay that delays the first answer, while the whole log stands still, gives the same inputs. That argument shows only that a late tie cannot be tightened. It need not be used.

**Fix.** A late answer counts as lost, with any nonce that waited beside it, and the next is drawn at once. The design already bears lost answers. The wait for a tighter tie, `loose_until`, went with the loose ties.
A first answer is now judged by the topology's round trip, and not by zero. Otherwise a far receiver would always drop it, and its first batches would outwait their second and have no age.

On real processes, with 20 restarts of the log under 25 batches a second and `--max-age 500ms`. These are two runs each, all at once on three cores, and the new build is a debug one:

| | worst excess | over 0.3 s too high | fresh but stale |
| --- | --- | --- | --- |
| 0.6.0 | 1.22 s, 0.39 s | 41 and 25 of 1,800 | 2 and 3 |
| now | 0.06 s, 0.12 s | none | none |

**Price.** When a way has really grown slow, batches wait one more round trip, if the last tie has lapsed by then. [Held stamps](../held-stamps.md) had rejected the rule for that, on paper. One test asked for an age at just that moment, and now checks every 50 ms that the batch either waits or has an age that is not too low.

**What has no fix.** After all of the log's machines and the receiver have booted, only wall clocks span the time, and no age may rest on those. `resumed.rs` checks that just the batches from before have no age.
