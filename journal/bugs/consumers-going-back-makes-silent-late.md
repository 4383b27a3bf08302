# `silent` came after 6 s to a subscriber that went back to its first receiver

**Found by** a tester (a model) of the clients, on real processes. The fix that has subscribers [go back](consumers-subscriber-stays-at-its-fallback.md) caused it.

**Cause.** The leases went with the old call, and the state stayed `live` while the next one opened at a frozen receiver. A recall had the same flaw.

**Fix.** A state from a call that has been given up lasts until that call's lease ends, and at least 150 ms.

**Test.** `cli/read_ahead.rs`: `a_reader_that_goes_back_to_a_frozen_receiver…`. I saw it fail without the fix.

**Cost.** A reader that has been busy for seconds gets a short `silent` if the next call takes over 150 ms to give a state.
