# A retry was sent again when its id was forgotten after the opening

**How it showed.** Found by a tester, on real processes. A plain `publish` reopened its call with request 2 in doubt, and was paused. The request committed, and 1,030 other runs displaced its temporary id.
It woke, repeated the request, and subscribers got that as 3 and as 1034.

**Cause.** Clients check `forgotten_below` at the opening, which was true when it was made. The log takes a forgotten temporary id's first offer as new.

**Fix.** The source marks each offer whose request was in the log when its call opened. The writer gives no such offer a new number, and answers "unknown". The client then opens again, finds its id forgotten, and stops.

**Options.** No check in a client will do, as it may be paused after any. Refusing only offers that are out of turn misses request 1, which is in turn for a forgotten id.

**Cost.** None: the mark does not leave the process. The batch ends as unknown, as it does when the id is forgotten before the opening.

**Test.** `a_retry_is_not_sent_again_if_its_id_is_forgotten_after_its_call_opened`.
