# A batch could expire 20 s after the only acknowledgement that its publisher saw

**How it showed.** The first answer was lost, and the retry was answered 25 s later.

**Cause.** Retention ran from the commit alone.

**Fix.** Answering a repeat, or a question about its outcome (which the first fix missed), holds the expiry mark at that batch for 30 s, and the ages that a successor inherits say so too. A repeat after the batch's own `retention_s` holds nothing, or a publisher could stop expiry for good.
Clients give up after 30 s, which is less than any `retention_s`.

**Cost.** After a late retry keepers hold up to 30 s more, which the room that the manual asks for covers.

**Tests.** `a_batch_whose_first_answer_was_lost_has_thirty_seconds_after_the_retry` and the two after it, in `log/tests/sim/expiring.rs`.
