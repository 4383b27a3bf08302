# A returning keeper expired everybody's batches by its old `keep_s`

**Found by** a tester (a model) of the record of requests, on real processes.

**How it showed.** `keep_s` was raised while a keeper was cut off. At its return every due batch expired, at all keepers.

**Cause.** With no archive, a keeper took the writer's mark of what is due for the mark of expiry, and its peers took its word. The writer's mark came before the new version.

**Fix.** It only lets its own copies go. It moves the mark of expiry only while it hears no writer, or full disks make it run the log's clock itself. At first only the latter did, and a tester (a model) blocked subscribers by lowering `keep_s` with no source running (`lowering_keep_s_with_no_writer_…`).

A source that returned and took over had the same fault. A promise now names its keeper's version, and a writer with an earlier one expires nothing for 10 s.

**Tests.** `a_keeper_that_has_missed_a_rise_of_keep_s_…` and `a_source_that_returns_without_a_rise_of_keep_s_…`.

**Cost.** None.
