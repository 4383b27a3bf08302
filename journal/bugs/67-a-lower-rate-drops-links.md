# A lower rate took links down, and raised `unserved`

**How it showed.** After a version that only lowered a stream's `rate`, every receiver's links went down for a moment, and the source said that it could not serve them.

**Cause.** Below 40 batches a second a receiver's link is watched less closely. That is one of a link's terms, and any change of terms built the link again.

**Fix.** That one term now changes while the link runs. Its ends need not change together, since the one that watches closely asks for the pulses that it misses.

**Cost.** None.

**Tests.** `a_change_of_rate_takes_no_link_down` in `sim/tests/mesh/rewiring.rs`, and the two `test_a_lower_rate_*` in `rankcast/tests/hosts/test_operating.py`.
