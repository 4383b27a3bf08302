# A Python `Position` could not be used after a trip through JSON

**Found** as a lead, by a tester (a model) of the clients.

**Cause.** JSON gives its `last` back as a list, and the binding took only a tuple.

**Fix.** A `Position` makes it a tuple.

**Test.** `test_a_position_survives_json`.
