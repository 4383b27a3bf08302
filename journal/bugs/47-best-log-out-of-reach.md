# A stream halted while a majority was well

**How it showed.** The nearest keeper held flights that were never committed, and had lost its links to the other two. After a restart of the source, publishing halted for as long as those links were down.

**Cause.** That keeper answered first, so every claim continued its log. A writer holds no earlier epoch's entries, so the others could get them only from that keeper.

**Fix.** After an opening has failed, the next claim leaves out the keeper whose log it continued, if a majority counts without it. Any majority is safe.

That had a hole, which one random run in some hundreds found. A keeper can be heard and not hear, so a claim that left out another never had its majority, and its time stood still
(bug 17) for good. A claim now asks all keepers once its first span has passed.

**Cost.** None. The first attempt still takes its 0.5 to 0.75 s to fail.

**Tests.** `scenarios/longest-log-out-of-reach.toml`, `a_keeper_whose_log_was_tried_in_vain_is_asked_again_if_another_does_not_hear_the_claim` in `log/tests/sim/keeping.rs`,
and `a_keeper_that_stays_partly_cut_off_halts_no_stream` in `chaos.rs`.
