# Batches expired while no keeper could be reached

Found by a tester, on real processes.

**How it showed.** A subscriber resumed within 10 s of 1,000 acknowledgements. All three keepers were then off, or cut off, for 40 s, with sound disks and a running source. It got 0, 1 and 40 batches in three runs, and
`expired` for the rest. With the source off too it got all.

**Cause.** The log's clock ran whenever a source that had once written was running. The source holds only its newest batches, so the time passed while nobody could serve the others.

**Fix.** The clock stops 1 s after the source last heard a majority of its keepers, and runs on when it hears one again. They need not count: full disks need the clock to run.
That also stops it through a pause of the source.

**A hole in that,** found by another tester. Keepers whose disks all hang for 40 s go on reporting, and a reader lost 238 to 404 of 1,000. A report now says when its disk hangs, which is known after 5 s, and that keeper is left out.

**Still open,** found by a tester on real processes: all keepers' disks fail every read for 40 s, and still take writes. Expiry runs, and a reader that asked in time loses batches.
A report says only that a write hangs (`Store::is_hung`). A failed read is noted as damage and raises `disk_damaged`, and the source goes on counting that keeper as one that serves.
No fix has been tried. One must tell such disks from damaged ones, which must not stop expiry for good.

**Not chosen.** Stopping it when no majority confirms the writer. Full keepers confirm nothing, so they would have run their own count ahead of the writer's.

**Cost.** Batches are kept longer by such an outage. Nothing is committed in it, so no disk grows.

**Tests.** `nor_does_the_time_in_which_a_running_source_hears_no_majority`, and the one after it.
`nor_does_most_of_the_time_in_which_the_keepers_disks_fail_every_read` is the expected failure for what is open.
