# One station's stall has a later burst refused

Found by a tester (a model) of the connectors' fixes, on real processes. My own fix in a076702d had caused it.

**How it showed.** 20 s after one station had stalled, 104 of 120 commands for another were refused.

**Cause.** The round trip was one average, which never aged.

**Fix.** It is the least of the last 2 s, and takes at most half of `--valid-for`.

**Cost.** None.

**Test.** The test of `gateway/src/pace.rs`.
