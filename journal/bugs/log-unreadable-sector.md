# One unreadable sector at the only survivor halted every order, or cost the whole log

**Found by** a tester (a model) who checks a record of requests, on real processes. Release 0.5.0 has the halt too.

**How it showed.** A sector that gave EIO kept three orders from opening. In a checkpoint or a last segment, it made the keeper unusable. Among due batches, a complete subscriber stalled with no notice.

**Cause.** A keeper takes a refused read for [an outage that may pass](log-passing-read-error-cuts-the-log.md). One bad sector refuses each read that touches it, for good.

**Fix.** After EIO, a keeper's file is read a block at a time (`node/src/disk/sectors.rs`). Up to 16 blocks that fail three times are given as zeros, if the device gives a block beside them before, between and after. The keeper's checksums then show them as damage. Anything else stays a refusal.

**Tests.** Those in `sectors.rs`, on a stand-in for the file. The tester's script, which makes `pread` fail, passes in its four forms. No real bad sector was tried.

**Cost.** Such a read takes three more tries of each bad block, and drops the file from the cache. A sector that would have recovered later counts as damaged until it is read again.

**A whole file that cannot be read,** as a tester (a model) found, has no block beside it to show that the disk works. The keeper stayed out, and an order gave up all that only it held: 0 of 200 batches came, against 177 once the file was moved away. We considered another file as the witness, but a wrong owner or mode fails just one file too, and a minute's work mends that. So the keeper now names the file in its status, and passes for one that is still loading, for which an order is refused. `a_keeper_names_a_file_that_it_cannot_read_…` is the test.

A file that holds only due batches does not stop a start. The keeper tries it for a minute, during which orders are refused too. It then does without that file alone, and copies its batches from peers.
