# Queued repairs could take a node past the promised memory

**Mended.** Found by a reader (a model), by adding up the limits. No process was seen to take that much.

The promise is 864 MiB for queues and store, with two streams and the defaults. The manual's limits for a thread seemed to add up to 893 MiB, or 957 at a relay. That sum gave every role every queue, but a source gets no frames and a relay no publishers. By role, they come to 861 MiB at most. `the_limits_of_queues_and_store_add_up_to_no_more_than_is_promised` checks that.

The fix for repair on capped links added up to 48 MiB for each such link. With three, a relay's limits passed the promise. One budget for all of a node's links was not tried, since a link with a small share is what had lost batches before.

**Fix.** With cursors, repairs wait at the cursor, and a link holds only 50 ms of them. On a link of 10 Gbit/s that was still 25 MB for each stream and priority, so it now holds 3 MiB at most.
The lane refills that every few milliseconds, so we expect no cost in throughput, but did not measure it. A relay with two streams, all of whose links are that fast, now keeps the promise.

**Tests.** `repairs_that_wait_for_capped_links_fit_the_promised_memory_too`, and `a_fast_link_holds_no_more_than_a_few_megabytes` in `crates/link`.
