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

**Still open.** At format 5 the row stays, which is the expected failure now. It may after a change of `takes` too, if no receiver has ever been removed.
It also stays at any format if the monitor has missed a further version, as a tester (a model) of the fix showed on real processes. The monitor dates the removal by the version that it returns to. That is an expected failure too. A topology could record the version of each removal, which has not been tried.
