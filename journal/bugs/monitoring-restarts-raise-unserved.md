# A source's restarts raised `unserved`

Found by a tester (a model), on real processes.

**How it showed.** The fourth of several restarts, 9 s apart, raised the alarm, though every batch arrived.

**Cause.** A neighbour holds a link down for twice as long after each failure. The fourth hold is 4 s, and the alarm waits 3 s. Plans use such a link where there is no other, so the receiver was served.

**Fix.** The alarm waits while its cut has one of the source's own links that is reported down and works.

**Cost.** None. A relay that keeps restarting still raises it, and that does interrupt its receivers.

**Test.** `a_source_that_keeps_restarting_calls_nobody_unserved`. Its steps raised the alarm before the fix.
