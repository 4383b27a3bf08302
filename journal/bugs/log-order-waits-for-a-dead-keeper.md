# No order opened while the writer remembered a dead keeper's last report

**Found by** a tester (a model) of the log, on real processes. It came with f7bf9058.

**Cause.** An era waits for all that a keeper heard since the order knows to be committed. The time of the order was never noted, so every report of the writer's run counted.

**Fix.** It is noted.

**Test.** `an_order_does_without_what_a_keeper_reported_before_it_died_though_the_writer_has_run_on`.

**Cost.** None.
