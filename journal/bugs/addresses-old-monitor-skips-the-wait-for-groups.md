# Any monitor of 0.5.0 made `apply` call a change of groups done

Suspected by a model that read the code. Another reproduced it on real processes.

**How it showed.** In a half-done upgrade with the writer dead, `apply` through a new monitor exited 0. Batches that were under way could still go to a group's former members.

**Cause.** A monitor of 0.5.0 does not pass on that the writer has committed them, so the check was left out. It was left out if any monitor was old, and not only the one that was asked.

**Fix.** Only the monitor that is asked counts.

**Cost.** None.

**Test.** `only_the_monitor_that_is_asked_…`, in `operator/shutting_out.rs`.
