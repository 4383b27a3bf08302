# A job stopped a slow stream whose keepers' links are narrow

Found by a tester, on real processes of 4bdd7c1, with no fault.

**How it showed.** The stream declared 1 or 2 batches a second, and the source's links to its keepers 1.6 to 2.6 times its bytes. `rankcast publish` of 40 files failed after 10 s with nothing committed.
Subscribers were told `silent` for 6 to 17 s, and the source raised `cannot_commit`. Nothing was lost.

**Cause.** Admission let 32 batches in at once, whatever the keepers' links. They made two flights of 768 kB, and the window of at least 1 MiB let both go. Marks share the flights' ordered topic,
so none was echoed for over 10 s. Without an echo nothing commits, and the writer is not confirmed.

**Fix.** While the unsynced bytes, with the flight that is boarding, fill 200 ms and a round trip of a capped link in every majority that counts, the next batch waits until the last is paid for at the declared bytes a second.
A report that makes room lets it in at once. So a burst goes at the link's speed, in small flights with marks between them, and the stream is never held below its declaration.

| option | why not |
| --- | --- |
| a smaller window for each keeper, which was the first guess | A window lets at least one flight go, and one of 16 batches takes 6 s or more. |
| count keepers' links in the plan's `fill` | That allows a burst of 50 ms of the link, and then 1.2 times the rate, so it would slow jobs on links with ample room. |
| a budget at the link's capacity | It needs the link's overheads. Too low a guess lets the queue grow, and too high a one costs the declared rate. |
| only wait for room | The link idles during each sync, which can cost the declared rate. |
| marks on a topic of their own | It changes the protocol: a mark that overtakes a flight makes it look lost. |

None of these was built.

**What the fix broke,** as another tester found on real processes. It made up no lost time, so with syncs of 400 ms, on links of three times the stream, 0.70 to 0.78 of the declared rate was committed, against 0.98 to 1.05 before.
The next batch now waits only until the last would have crossed 70% of the link, if that is sooner. The same runs then gave 0.94, 1.01 and 1.04.
The test is `so_do_links_with_room_to_make_up_for_a_writer_that_is_often_unconfirmed`. The figures below are from before that.

A wrong guess: the test of slow disks first had operations of up to 250 ms, and failed. So does that stream on uncapped links, with or without the fix. It has 150 ms.

The tester's job, on release builds, one run each:

| rate | capacity ÷ declared bytes | before | after |
| --- | --- | --- | --- |
| 1 | 1.2 and 1.6 | | 38.4 and 28.8 s |
| 1 | 2.6 | fails after 10 s, `silent` for 8.9 s | 18.2 s |
| 2 | 1.6 and 2.6 | | 15.5 and 10.0 s |
| 1 | 5 | 11.0 s, `silent` for 3.4 s | 11.0 s |
| 1 | 30 | 6.1 s | 6.1 s |

No run with the fix was `silent` or raised an alarm. Under a steady publisher at rate 2 and 1.6 times, the longest pause in acknowledgements fell from 11.6 s to 0.5 s.

**Cost.** A backlog drains more slowly where narrow links are also far or lossy. In the simulator, the slowest of 60 batches at rate 2 on 1.5 Mbit/s took 18.8 s and not 16.1 s with 2% loss, and 26.1 s and not 18.3 s with a round trip of 0.8 s.
No format changes. Nothing changes while a majority's links are uncapped. The nine earlier scenarios with capped keeper links give the same latencies as before.

**What is left.** Both raise `cannot_commit` as they did before, and lose nothing. They are in `scenarios/failing/`.

- `job-as-a-wide-keeper-dies.toml`: a majority with room takes a whole burst, and then loses a keeper, so it waits for the narrow link. To rule that out, one narrow link would have to slow every burst.
- `job-on-far-narrow-keeper-links.toml`: the round trip and one batch's crossing add up to more than the 1 s within which a writer needs an echo.

**Still worse,** as a third tester found, and not traced. On capped links of 200 ms that lose a tenth, real processes carried 0.45 to 0.53 of the declared rate, against 0.62 to 0.74 before.
In `scenarios/failing/far-lossy-capped-keeper-links.toml` the slowest batch takes 11.0 s, against 7.6 s on 4bdd7c1 and 3.6 s on df1fb0e. All three raise `cannot_commit` there.
The fix stays, as the old bug silenced subscribers on links with no loss.

**Test.** `crates/log/tests/sim/narrow.rs`, and `scenarios/job-on-narrow-keeper-links.toml`.
