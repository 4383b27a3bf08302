# An embedded reader that took only notices stayed `live` while it was behind

Found by a tester, on real processes.

**How it showed.** A reader that was busy, and called `poll_notice`, stayed `live` for 33 s with batches unread, until its credit ran out.

**Cause.** A reader was judged only when it read a batch or confirmed one, and no timer was set for it.

**Fix.** It is judged when it asks for notices too, and woken once its next batch has waited a second. What is lent is still judged as it is confirmed.

**Test.** `so_is_one_that_takes_only_notices`, in `embed/src/queue.rs`. `a_lease_ends_with_no_word_from_the_lane` had taken that reader for live, and now first sees it fall behind.
