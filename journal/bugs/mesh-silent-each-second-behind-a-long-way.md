# A subscriber is told `silent` once a second behind a round trip of over 2.5 s

**Open.** A second reader (a model) traced it in the simulator, after an unrelated change had made a test's control fail. Release 0.6.0 has it too.

**How it shows.** The topology does not declare the delay. The subscriber is told `silent` for 70 to 350 ms of each second, and then `behind` again. No batch is lost, and the error is on the safe side.

**Cause.** A tie lasts 2 s, so on such a way none is ever current, and only the answer to a nonce shows that the source runs. That counts for 3.5 s from when the nonce was drawn. The next nonce is drawn 1 s later, and its answer takes the round trip. With over 2.5 s, it comes too late. At 2.4 s, an answer that is 100 ms late on the link does the same, which happened twice in 25 s.

**Why the test had passed.** It looked only at the receiver's status, which changes every two seconds, so most short silences fell between two of its changes. On 0.6.0 it failed on 0, 3 and 4 of 10 seeds at 2.4, 2.5 and 2.6 s. On the test's own seed the status showed nothing at 2.6 s, while the subscriber was told `silent` 21 times. In the one failing seed that we traced, an answer had also waited 1.2 s on the long link. We did not trace that wait.

| option | verdict |
| --- | --- |
| Draw a nonce every 0.4 s while answers take over 2 s. | Not built. It should end the steady silences up to 3 s, but not those after a wait on the link. Answers are also that slow in an overloaded mesh, to which it would add, so it needs measuring there. |
| Count a heartbeat as a sign of life without a tie. | A relay could then replay old ones, and hide a dead source. |

**Test.** The expected failure `a_receiver_that_starts_behind_a_round_trip_of_over_two_and_a_half_seconds_is_not_silent`, in `sim/tests/mesh/blame.rs`, counts the subscriber's notices too.
