# Repair of small batches crawls on a capped link

Found by a tester, on real processes.

**How it showed.** A stream sent 95 commands of 100 B a second, and left `batch_bytes` at 48,000. A substation's link was truly declared, at 2 Mbit/s and 100 ms, which is too little for the live feed.
With no fault, 3,051 of 9,500 batches expired while the link was under 15% used.

**Cause.** A link's capacity was counted in batches of the declared size, which is 5 a second there. So its window never passed 11, whatever the answers weighed.

**Fix.** It is counted in the mean size of recent answers, with 500 B for headers, where that is less than declared.

**Cost.** When large batches follow a run of small ones, what has been asked for by then queues for longer than half a second, as on a link whose capacity is not declared. Nothing changes on the wire.

**Test.** `repair_keeps_up_with_batches_that_are_far_smaller_than_declared`.
