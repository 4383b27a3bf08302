# A failover took up to 3 s

**Found by** a tester (a model) of the core, on real processes of 0.5.0.

**How it showed.** Nothing committed for 2.5 s if any source had a narrow link to any spare, and for over 3 s after a drill of takeovers.

**Cause.** Every keeper timed the writer by the narrowest link of the whole log. A source that had been deposed several times backed off for up to 3 s, even from a dead writer.

**Fix.** Keep-alives and timeouts go by each link's own terms. The back-off ends at 0.4 s.

**Tests.** `a_narrow_link_that_a_quorum_can_do_without_slows_no_failover` and `a_dead_writer_is_replaced_within_a_second_however_often_the_stream_has_moved`.

**Cost.** Sources that keep stalling for over 0.55 s now replace each other each time. No detector can tell those stalls from a death within the promised second.
