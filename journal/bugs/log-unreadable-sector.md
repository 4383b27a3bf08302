# One unreadable sector at the only survivor halted every order, or cost the whole log

**Found by** a tester (a model) who checks a record of requests, on real processes. Release 0.5.0 has the halt too.

**How it showed.** A sector that gave EIO kept three orders from opening. In a checkpoint or a last segment, it made the keeper unusable. Among due batches, a complete subscriber stalled with no notice.

**Cause.** A keeper takes a refused read for [an outage that may pass](log-passing-read-error-cuts-the-log.md). One bad sector refuses each read that touches it, for good.

**Fix.** After EIO, a keeper's file is read a block at a time (`node/src/disk/sectors.rs`). Up to 16 blocks that fail three times are given as zeros, if the device gives a block beside them before, between and after. The keeper's checksums then show them as damage. Anything else stays a refusal.

**Tests.** Those in `sectors.rs`, on a stand-in for the file. The tester's script, which makes `pread` fail, passes in its four forms. No real bad sector was tried.

**Cost.** Such a read takes three more tries of each bad block, and drops the file from the cache. A sector that would have recovered later counts as damaged until it is read again.

**What is left,** as a tester (a model) found. If a whole short segment is unreadable, no block beside it shows that the disk works. The keeper stays out, and an order gives up all that only it holds, with a warning. Another file could be the witness, which we have not tried. It has no expected failure.
