# Batches expired while no keeper could be reached

Found by a tester, on real processes.

**How it showed.** A subscriber resumed within 10 s of 1,000 acknowledgements. All three keepers were then off, or cut off, for 40 s, with sound disks and a running source. It got 0, 1 and 40 batches in three runs, and
`expired` for the rest. With the source off too it got all.

**Cause.** The log's clock ran whenever a source that had once written was running. The source holds only its newest batches, so the time passed while nobody could serve the others.

**Fix.** The clock stops 1 s after the source last heard a majority of its keepers, and runs on when it hears one again. They need not count: full disks need the clock to run.
That also stops it through a pause of the source.

**A hole in that,** found by another tester. Keepers whose disks all hang for 40 s go on reporting, and a reader lost 238 to 404 of 1,000. A report now says when its disk hangs, which is known after 5 s, and that keeper is left out.

**Another,** found by a tester on real processes. All keepers' disks failed every read for 40 s, and still took writes. Expiry ran, and a reader that had asked in time lost batches.
A failed read was only noted as damage, and damage must not stop expiry. To tell the two apart, a keeper now follows a failed read by reading the last frame that it synced, at each beat until a read succeeds (`keeper/probe.rs`).
While that fails too, or no read has ended for 5 s, it reports that it cannot serve. Each write gives the probe a new place, so no bad block holds up expiry while the log grows.

| option | why not |
| --- | --- |
| leave out a keeper until its damage is mended | One flight that is bad at every keeper would stop expiry for good. |
| probe a random stored flight | After wide damage few probes would succeed, and a slow stream would hardly expire. |
| stop the clock for one `retention_s` at most | A longer fault would lose the batches after all. |

A disk that serves its newest frames, as from the kernel's cache, and fails older ones for a while, passes for damaged. Until it recovers, it answers every read just as one whose older blocks are gone for good.
The expected failure is `or_in_which_they_read_only_what_they_wrote_last`.

**Two more,** found by a tester on real processes. A keeper whose writes failed ran the clock itself while its peers were merely down, and 200 of 200 batches expired that it had never held.
And a majority of an empty keeper and one that lagged ran the source's clock while the only holder was down, which cost 356 of 1,000.
Both clocks now run only while a majority that can serve is heard, and one of it has all that is known to be committed. A full keeper that has restarted has no synced state to tell, so it gossips an empty one.

**Not chosen.** Stopping it when no majority confirms the writer. Full keepers confirm nothing, so they would have run their own count ahead of the writer's.

**Cost.** Batches are kept longer by such an outage. Nothing is committed while keepers are away or hang. While most only fail to read, all logs grow, and publishing halts if they fill their disks.

**Tests.** `no_batch_ages_while_a_running_source_hears_no_majority`, and those after it, up to `damage_that_no_keeper_can_mend_puts_off_no_expiry`.

A tester found that `oldest` could then begin on a fenced source's last heartbeat, if its receiver's link had been down for those 3 s, with a false notice of all that had expired since.
The wait now runs from the first heartbeat (`nor_does_it_begin_on_an_old_heartbeat_as_its_link_comes_up`).
