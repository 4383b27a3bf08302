# A subscriber that polled shared memory took 22 s to leave a frozen receiver

**Found** by a tester (a model) of the clients, on real processes.

**Cause.** A ring's quiet was counted only while the program waited.

**Fix.** It is also counted by the requests that go out unanswered. They go on while the program is busy, and not while it is stopped. The tester's script now takes 4 s.

**Test.** `cli/read_ahead.rs`: `a_subscriber_that_polls_shared_memory…`.
