# Seventeen restarts of a log within the retention time lose batches

Found by a tester, on real processes. **It is open, and no fix was built.**

**How it shows.** After 17 runs of `log restart` in a row, a reader from `oldest` stalled for 29 s, and then lost 200 of 360 batches, with notices. After 16 it lost none.

**Cause.** A head lists the last 16 runs of numbers that restarts gave up. A reader passes such a run only with a signed head, so it waits at an earlier one until that has expired.

| option | why not |
| --- | --- |
| list more | It only moves the limit, and every head would carry them. |
| refuse the 17th order | The order is the way out of a halt, and batches do not expire during one. The stream would stay halted for good. |
| a notice for each run, on request | It is a new message, which earlier releases cannot read. |

**Test.** `test_a_reader_gets_past_seventeen_restarts_of_the_log`, in `rankcast/tests/hosts/test_operating.py`, is an expected failure.

**Since 0.5.0.** Heads now list every void that has not expired, up to 2,048. See [histories are only hashes](../histories-are-hashes.md#voids).
