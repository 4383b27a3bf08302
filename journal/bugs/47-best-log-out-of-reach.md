# A stream halted while a majority was well

**How it showed.** The nearest keeper held flights that were never committed, and had lost its links to the other two. After a restart of the source, publishing halted for as long as those links were down.

**Cause.** That keeper answered first, so every claim continued its log. A writer holds no earlier epoch's entries, so the others could get them only from that keeper.

**Fix.** After an opening has failed, the next claim leaves out the keeper whose log it continued, if a majority counts without it. Any majority is safe.

**Cost.** None. The first attempt still takes its 0.5 to 0.75 s to fail.

**Test.** `scenarios/longest-log-out-of-reach.toml`.
