# Batches came as live after a stop and a cut

**How it showed.** Found by a tester, on real processes. A receiver's machine stood still with its clock for 2.7 s, and its link returned 2.9 s after the resume.
Clients then got about 24 batches as `live` that were up to 5.7 s behind, in 4 of 4 stops. The promise is 4.5 s.

**Cause.** Silence and lateness are counted on the receiver's clock, which showed less than 3.5 s without the source. Finding the stop mended ages, but no state.

**Fix,** in `order/src/receiver/`. A subscription is behind from when a stop is found until it has caught up. Batches may come before the tie that finds it,
so one that comes after the last tie has lapsed makes its subscriptions behind too, until they have a new tie and have caught up.

**Cost.** A short `behind` after each stop that is found or cannot be ruled out, which below format 3 includes a change of writer.
Where nonces take a second more than the topology's delays allow for, ties lapse, and a busy stream goes between `live` and `behind` about once a second.

**A receiver that resumed cut off** stayed `live` for up to 3.5 s, where df1fb0e promised 2. Nothing shows such a stop, so it looks like any cut. Every subscription is now `behind` once nothing that the source
provably signed within a tie's life has come, and `silent` at 3.5 s as before. A shorter silence for all would have had readers fail safe at each takeover.

**Cost of that.** An outage is told as `behind` 1.5 s before `silent`, and one of 2 to 3.5 s, which used to pass unseen, as a short `behind`. Four tests that list every state gained that one.
`falling_behind` no longer counts a subscription that lacks nothing.

**Tests.** `what_was_missed_over_a_stop_and_a_cut_does_not_come_as_live`, `a_reader_is_behind_from_when_a_stop_is_found_until_it_has_caught_up` and `a_receiver_that_resumes_cut_off_is_not_live_for_long`,
in `order/tests/delivery/stopped_clocks.rs`.

A tester measured what 8cad539 costs, in one run on real processes. An idle stream behind 300 ms of delay and 10% loss went `behind` ten times a minute, and never before.
