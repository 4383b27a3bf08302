# Commands ran twice with no warning, and stale ones got no verdict

**Found by** a model that listed the manual's caveats as bugs. The second half showed in the testers' load script, in three of eight runs.

**How it showed.** After a kill, a consumer's next run repeated the batch in hand, and nothing said so. After an orderly end, a stale batch was neither confirmed nor reported as left out, if it had lain in the earlier run's read-ahead.

**Cause.** A receiver knew what it had sent to a run, and not what the application had got. So it could not tell a kill from an orderly end.

**Fix.** A run's last acknowledgement says how far its application read. Where a run may have had more than it acknowledged, the next one warns and sets `may_repeat`. The receiver saves that doubt with the position. `subscribe --position` keeps it in the first byte of its lock.

**Test.** `cli/repeats.rs`. I saw that fail against the earlier build.

**What is left.** [The repeat itself](../what-no-consumer-can-know.md). A tester (a model) got no warning by killing the receiver too, within 0.2 s of the start. A call now waits up to 0.25 s for that save, so only a slower disk leaves such a window. That race has only the tester's script.

**Cost.** A field in `AcknowledgeRequest`, and one in `Consumer`. A save when a run begins, which its first batch waits for, and one when it ends. C's close takes up to 0.25 s. A Rust program that exits without `close` may get a needless warning at its next start.

**Since then,** a command also gets `RANKCAST_MAY_REPEAT`, for each batch.
