# A new receiver's first start raised `unserved`

A tester (a model) of monitoring found it, on real processes. 0.5.0 has it too.

**Cause.** The alarm was held back while the receiver had never started, but its 3 s of grace ran out meanwhile. So it was raised as the first link came up, before a plan could use that.

**Fix.** The grace runs from the first start. It costs nothing.

**Test.** `a_receiver_that_first_starts_long_after_the_mesh_is_not_called_unserved`, which fails without the fix. It also demands the alarm once that receiver dies.
