# A running `subscribe` never read a stream that was added

**Found by** a tester (a model) of the clients. Release 0.5.0 has it too.

**How it showed.** A consumer from `now` read "all that the receiver takes". A command on a new stream was confirmed by `--wait all`, and never ran, even after a restart. Nothing said so.

**Cause.** It asked for the receiver's streams once. Only the connectors had been mended.

**Fix.** It asks its first receiver once a second. A stream that is new to the deployment is read from its oldest batch, as `now` would skip what came before the next look. One that the receiver has only come to take starts at `--from`, since its batches may be old. With no `--from`, it warns of that one.

**Test.** `cli/outages.rs`: `a_running_subscribe_reads_a_new_stream…`. I saw it fail without the fix.

**Cost.** A second connection, a call each second, and `all_streams` in `Description`. A receiver of 0.5.0 lacks that field, so there every added stream starts at `--from`. An output may now get another stream's batches without a restart: `--stream` prevents that.
