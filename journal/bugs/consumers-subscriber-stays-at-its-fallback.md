# A subscriber stayed at its fallback for good, and passed its own commands

**Found** as a lead, by a tester (a model) of the clients. The test below reproduced it.

**Cause.** It moved only when a receiver failed. Batches for its first receiver alone are `passed` at any other.

**Fix.** While it reads elsewhere it watches the first listed receiver, and goes back once its streams are live there. A return that soon fails doubles the wait for the next.

**Test.** `cli/read_ahead.rs`: `a_consumer_goes_back_to_its_first_receiver…`.

**Cost.** A subscriber at a fallback calls its first receiver twice a second.
