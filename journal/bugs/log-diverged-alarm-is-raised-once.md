# `log_diverged` left the status while the stream stayed halted

**Found by** a tester (a model) of monitoring.

**Cause.** A source raised it once, and an alarm is shown for ten minutes.

**Fix.** It repeats it until an order.

**Test.** `a_source_repeats_log_diverged_until_an_order`.

**Cost.** None.
