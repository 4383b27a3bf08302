# A running `subscribe` never read a stream that was added

**Found by** a tester (a model) of the clients. Release 0.5.0 has it too.

**How it showed.** A consumer from `now` read "all that the receiver takes". A command on a new stream was confirmed by `--wait all`, and never ran, even after a restart. Nothing said so.

**Cause.** It asked for the receiver's streams once. Only the connectors had been mended.

**Fix.** It asks its first receiver once a second. A stream that is new to the deployment is read from its oldest batch, as `now` would skip what came before the next look. One that the receiver has only come to take starts at `--from`, since its batches may be old. With no `--from`, it warns of that one.

**Test.** `cli/outages.rs`: `a_running_subscribe_reads_a_new_stream…`. I saw it fail without the fix.

**My wrong guess** was that a stream which is new to the receiver is younger than the run. A tester (a model) started a run from `now` at a receiver that had been off, and it ran commands from before. A stream is now read whole only if the run has heard a source 3 s before it finds the stream. Otherwise it starts at `--from`.

**A failed attempt,** in 0e448de1, passed over batches whose age exceeded the run's. Ages are upper bounds, so another tester (a model) had 3 of 3 fresh commands skipped in silence. A restart in the middle also ran 107 of 150 old ones. It is undone.

**What stays.** A stream that was made beyond a cut, or whose topology takes over 2 s to reach a returning receiver, still passes for younger than the run. `cli/consumer_limits.rs` has that as an expected failure.

The same tester found that a subscriber ended with its first stream, though it had been given another, and that an added stream began at whichever receiver the first was at. `a_run_from_now_gets_no_older_batch…`, `an_added_stream_goes_on_when…` and `an_added_stream_starts_at…` failed before those mends.

**Cost.** A second connection, a call each second, and `all_streams` in `Description`. A receiver of 0.5.0 lacks that field, so there every added stream starts at `--from`. An output may now get another stream's batches without a restart: `--stream` prevents that.

**With a fallback,** as the last tester (a model) found, the run heard a source there while its first receiver was cut off. It then took an older stream for new, and ran its commands. A stream that any listed receiver knows in the run's first 3 s no longer counts as new. `test_a_run_from_now_at_its_fallback…` was seen to fail without that.

**Open, with no test.** A run that has yet to hear a source starts a new stream at `--from`. With `--position` and no `--from`, it only warns.

**Since then,** [a run that keeps positions has no `now`](../positions-and-now.md#a-run-that-keeps-positions-has-no-now). An added stream starts at `--from`, or else at its oldest batch, with no guess at its age. That closes both open cases, and `cli/starts.rs` has the former expected failure.
