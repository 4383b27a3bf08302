# Queued repairs can take a node past the promised memory

**Open.** Found by the lead (a model), by adding up the limits. No process was seen to take that much.

The promise is 864 MiB for queues and store, with two streams and the defaults. The manual's limits for a thread seemed to add up to 893 MiB, or 957 at a relay. That sum gave every role every queue, but a source gets no frames and a relay no publishers. By role, they come to 861 MiB at most. `the_limits_of_queues_and_store_add_up_to_no_more_than_is_promised` checks that.

The fix for repair on capped links added up to 48 MiB for each such link. With three, a relay's limits pass the promise. `doctor` counts them. `repairs_that_wait_for_capped_links_fit_the_promised_memory_too` is the expected failure.

No fix was tried. One budget for all of a node's links would bound it, but a link with a small share is what lost batches before.
