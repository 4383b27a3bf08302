# A receiver's restart lost delivery times, or gave later ones

**Found by** a tester (a model) of the connectors, on real processes. The loss alone was a caveat of the manual.

**How it showed.** A receiver was killed just as its reader had a command. It fetched the batch again 10 s later, and `trace` gave that time.

**Cause.** Times waited for the monitor in memory alone, and a new run took every batch for new.

**Fix.** Each time is added to a file at once, by the thread that writes replies. A new run offers the monitor all that it finds there, and notes no time for a batch that an earlier run had.

**Test.** `cli/lost_receipts.rs`: `a_receivers_times_outlast…`.

**Cost.** A small write for each flight, and 2 MB of disk for a stream. After a restart a monitor collects up to 8,192 times again.

**Left open.** The file is not synced, and the write races the delivery, since no disk may hold up a command. A power cut, or a kill within that race, can still give the later time, which is [marked](history-late-time-is-unmarked.md).
