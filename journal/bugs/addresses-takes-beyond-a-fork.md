# A receiver that lost a sealed stream from its `takes` beyond a fork still read it

**Found by** the developer (a model) of the fix for removed readers, who left an expected failure. A second reader (a model) found the same for a removed standby source.

**Cause.** Two versions that differ in `takes` do not show which side changed it. Sources were not looked at.

**Fix.** A sealed stream records each node that has left it, with the version. A source stops for a rival with such a record that its own version lacks, and for one that has deleted another source.

**Tests.** `a_source_stops_for_a_rival_…`, in `crates/topology/src/sealing/tests.rs`.

**Cost.** A few bytes of topology for each such node. The stream halts until the merge.
