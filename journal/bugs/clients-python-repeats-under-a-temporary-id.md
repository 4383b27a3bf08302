# Python sent a command twice under a temporary id

**How it showed.** Found by a tester, on real processes. A publisher with the id `tmp~a` lost an answer, and was cut off for 6 s while 1,030 other temporary ids went by. Its command was delivered as 2 and as 1033.

**Cause.** The log forgets idle temporary ids, and says so in `forgotten_below`. Only the Rust client read that.

**Fix.** Python does too. A batch that may be among those ends as unknown, and is not offered again.

**Cost.** None for a lasting id.

**Test.** `test_no_batch_is_offered_again_once_the_log_may_have_forgotten_it`, which stands in for the other ids by changing the reply.
