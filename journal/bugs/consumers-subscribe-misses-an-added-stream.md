# A running `subscribe` never read a stream that was added

**Found by** a tester (a model) of the clients. Release 0.5.0 has it too.

**How it showed.** A consumer from `now` read "all that the receiver takes". A command on a new stream was confirmed by `--wait all`, and never ran, even after a restart. Nothing said so.

**Cause.** It asked for the receiver's streams once. Only the connectors had been mended.

**Fix.** It asks its first receiver once a second. A stream that is new to the deployment is read from its oldest batch, as `now` would skip what came before the next look. One that the receiver has only come to take starts at `--from`, since its batches may be old. With no `--from`, it warns of that one.

**Test.** `cli/outages.rs`: `a_running_subscribe_reads_a_new_stream…`. I saw it fail without the fix.

**My wrong guess** was that a stream which is new to the receiver is younger than the run. A tester (a model) started a run from `now` at a receiver that had been off, and it ran commands from before. Such a run now passes over a new stream's batches that are older than itself, and takes those of unknown age for stale. If it is killed while it does that, the next run resumes among them, and only `--max-age` leaves them out. `cli/consumer_limits.rs` has that as an expected failure. A fix needs the start to be saved only once it is known, which a consumer cannot ask for.

The same tester found that a subscriber ended with its first stream, though it had been given another, and that an added stream began at whichever receiver the first was at. `a_run_from_now_gets_no_older_batch…`, `an_added_stream_goes_on_when…` and `an_added_stream_starts_at…` failed before those mends.

**Cost.** A second connection, a call each second, and `all_streams` in `Description`. A receiver of 0.5.0 lacks that field, so there every added stream starts at `--from`. An output may now get another stream's batches without a restart: `--stream` prevents that.
