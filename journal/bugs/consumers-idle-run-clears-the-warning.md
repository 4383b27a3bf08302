# A run that got nothing cleared a consumer's warning of repeats

**Found by** a tester (a model) of the fix for short runs. I found the twin with two streams by reading, and reproduced it.

**How it showed.** Consumer and receiver were killed, and the receiver came back cut off. After one idle run, the next repeated a command with no warning. A run that read only another stream did the same.

**Cause.** The warning ended once a run had read all that it was sent, which may be nothing.

**Fix.** It ends once the position has reached the log's end as the receiver started, or the run has had a batch that is younger than the receiver. A stream that the run has not read keeps its own warning.

**Test.** `cli/repeats.rs`: `a_run_at_a_receiver_that_is_cut_off…` and `a_run_in_another_stream…`. I saw both fail without the fix.

**Cost.** None that I know of.
