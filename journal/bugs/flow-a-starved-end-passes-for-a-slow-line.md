# A starved end passed for a slow line

**Seen.** Two tests of `.ci/upgrade` failed once on crowded cores, just after format 7 had come into force. Links were reported as `overloaded`, then went down and up, and receivers fell 1,800 batches behind. Reruns passed.

**The wrong guess** was the change itself: that a request by key, a cursor or a feed's word gets lost while a link's two ends disagree. It does not.

- A parent serves either dialect, whatever its own format, and a child's first cursor restates all that it lacks. Feeds' words and the longer pulses are read at any format, and only sent from 7 on.
- `formats::a_receiver_catches_up_while_…` keeps some nodes at format 6 for 5 s, in the middle of a catch-up over narrow, lossy links. We ran it for 74 of the 128 sets of late nodes. Every batch came, and delivery never stood still for a second.
- Both failures fell in the same two seconds of wall time, beside other suites. `overloaded` speaks of a node's processor, and not of a link's rate.

**What it was.** We put real meshes of ten nodes on one core, with debug builds and 100 batches a second, and raised the format under load.

| meshes on one core | format 6 throughout | raised to 7 |
|---|---|---|
| 4 | up to 2 s behind | up to 1.2 s behind |
| 6 | all fall behind for good, and 5 of 6 lose links | all fall behind for good, and lose links |

So the host was too slow for the load, at either format. The two tests pass with three meshes on one core.

**A real fault lay beside it.** Only at format 7, loopback links with no loss were limited to 8 to 40 kB/s, in every starved mesh. A line counts once the link has found a queue of 60 ms. The queue is what a round trip has beyond the neighbour's reported lag, and that report stops at 30 ms. So a node that was seconds behind showed a queue of seconds.

**The mend.** While either end's lag is at that limit, a round trip shows no queue. Loss can still prove a line. Side by side, 6 of 6 meshes changed a rate without the mend, and 0 of 12 with it. It does not save a mesh that has no processor time.

**Test.** `rate::a_starved_end_does_not_pass_for_a_slow_line`, which found a line of 102 kB/s without the mend.
