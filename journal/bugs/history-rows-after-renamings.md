# The history's rows were wrong after renamings and deletions

**Found by** testers (models) of the clients, the log and the operator's tools, on real processes. The first four came with this release's own fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| A renamed receiver's old commands showed as never having reached their addressee. | Its times stayed under its old id, and the addressee was its new one. | A row is judged by the present id of its badge. |
| A new machine under an old name hid the old one's missed command. | Rows were joined by name too. | Only badges join them. |
| A receiver that was deleted while the monitor was off missed every later batch. | It counted until the monitor learnt of that. | Records carry the topology version of their time. A keeper that has restarted since needs it from the header, as below. |
| Batches that only an absent keeper holds held up all later records. | They were asked for first, again and again. | A keeper answers with what follows them, and the monitor takes its holes in turn. |
| A renamed stream lost the rows of those who missed a batch, and gave no open end. | Only today's streams counted. | The history notes each stream's deletion. |
| `audit --to now` left out the latest batches with no word. | It went by a status of up to 2 s ago. | It waits for one from after the end of its span. |

**Tests.** The last ones in `crates/sim/tests/mesh/history.rs`, `crates/rankcast/tests/cli/history.rs` and `crates/history/tests/search.rs`, and that of `backfill.rs`.

**Cost.** 2 B for each commit, and up to 4 s for an export up to now.

**After restarts of all the log's nodes** the row stayed, which was an expected failure. From format 6, once any receiver has been removed or renamed, each header carries its source's version, in about 12 B. `a_receiver_that_was_removed_while_the_monitor_was_away_…` now passes.

**What that left.** The row stayed after a change of `takes`, if no receiver had ever been removed. It also stayed if the monitor had missed a further version, as it dates a removal by the version that it returns to.

**Fix.** Every header carries its version, so keepers no longer guess one from their own wall clocks. A former receiver's row says `maybe` if the monitor never held the batch's version. Leaving the row out could hide a true miss.
A topology could instead record the version of each removal and of each change of `takes`. I did not build that: it grows with every change, and a fork has two such records.

**Cost.** About 12 B in each header. Nodes of 0.6.0 already read them.

**Tests.** `a_removed_receivers_row_says_maybe_only_…` and `a_receiver_that_gave_up_a_stream_…`, in `sim/tests/mesh/history.rs`.
