# A keeper whose disk hung showed as live

**How it showed.** The manual's check before a restart passed, and restarting another keeper then halted the stream.

**Cause.** A keeper went out only when a write failed. One that never returned left it telling its last synced state for ever.

**Fix.** After 50 beats with one write outstanding it raises `disk_failed` and does not count. Beats are counted in place of time, so that a paused process raises nothing. The write is not given up, since it may still land,
and when it does the keeper counts again with no merge.

**Cost.** None. A hang shows only once there is something to write.

**Tests.** `a_keeper_is_out_while_its_disk_hangs_and_not_while_it_is_slow_or_paused` in `log/tests/sim/keeping.rs`, and one with real processes in `rankcast/tests/hosts/test_disks.py`.
