# Thousands of open waits stall a new writer

Found when a gateway's test first ran with automatic failover, on real processes. The code was the same in 0.6.0.

**How it showed.** A gateway had 8,192 waits for terminations open. A busy machine caused a takeover, and 2.4 s later the new writer had failed too. With an ordered takeover on idle cores, the next commands did not reach the RTU.

**Cause.** A new writer must fetch each wait's batch to learn whom it is for. It looked all such waits up again after every input, and each fetched batch is an input. That took over half of the profile.

**Fix.** Waits that were looked up in vain rest for 1 ms for each 128 of them. A new wait is still looked up at once, and under 128 nothing changes.
Waking only the waits whose batch has come would be exact, but the source's store does not say what has come.

**Cost.** With 8,192 such waits, one may begin 64 ms after its batch has come.

**Test.** `test_commands_that_await_terminations_cost_no_new_one_after_a_takeover`, in `hosts/test_connectors.py`. It was seen to fail without the fix.
