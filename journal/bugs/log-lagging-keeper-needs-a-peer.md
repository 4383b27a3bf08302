# Publishing halted though the writer reached a majority of keepers

Found by a tester, on real processes.

**How it showed.** One keeper's links to both its peers were down, and it was paused for 2 s. It stayed behind for good, so when another died nothing was committed.

**Cause.** The writer holds a committed entry for half a second, and only peers could supply older ones.

**Fix.** A keeper that has lacked entries for 1 s, and hears no peer with more, sends its fetch to the writer. That passes it to the keeper with the best log, and passes the answer back.
Holding entries for longer would cover no restart of the source, and no pause beyond the hold.

**Cost.** Such copies share the source's links with commits, one answer at a time. Earlier releases refuse these messages from a source, so it needs topology format 4.
A keeper that restarts still has to reach its peers itself, since it registers with them.

**Test.** `a_keeper_that_reaches_no_peer_catches_up_through_the_source` in `log/tests/sim/keeping.rs`.
