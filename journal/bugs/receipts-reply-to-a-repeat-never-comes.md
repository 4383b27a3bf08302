# The reply to a repeat that was left out never reached a wait that named its consumer

**Found by** a tester (a model) of the clients, as a lead.

**Cause.** A reply counts only with a receipt, which ties it to the batch. After [a crash](receipts-first-fixes-broke.md), such a batch is neither taken nor left out, so it had none.

**Fix.** It has a receipt under a third name, which counts only for replies.

**Test.** `cli/repeats.rs`: `the_reply_to_a_repeat…`. I saw that fail against the earlier build.
