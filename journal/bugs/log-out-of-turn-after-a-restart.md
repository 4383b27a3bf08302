# After a restart of the log, any call's first offer was committed out of turn

Found by a tester, on real processes.

**How it showed.** Long after a `log restart`, a plain gRPC client offered requests 1, 2, 5 and 3, each in a new call. 5 was committed, and 3 was then refused for good.

**Cause.** A publisher may go on past a gap if a restart may have lost its requests. The writer allowed that whenever the log had ever been restarted.

**Fix.** It allows it only while the publisher has nothing in the log since the last restart. An id's first offer after one may still be out of turn, as the log cannot tell a new id from one whose requests were all lost.

**Cost.** None.

**Test.** `a_publisher_goes_on_out_of_turn_only_once_after_a_restart_of_the_log` in `log/tests/sim/publishing.rs`.
