# A running source halted with no alarm when every keeper was put back

Found by a tester, on real processes.

**How it showed.** All three keepers were put back from backups while the source ran on. Nothing was acknowledged for 80 s, and no node raised any alarm.

**Causes.** The source compared the keepers' log with what it had acknowledged only when it claimed an epoch, and it kept the one that it had.
And it judged a stall by the requests that waited, which it gives up before the stall has lasted long enough for `cannot_commit`.

**Fix.** A writer claims anew when a majority counts and lacks committed entries that it no longer holds. The promises then raise `log_diverged`. Reports alone do not, as they may be from different times.
A stall now lasts until an entry is committed.

**Cost.** None.

**Tests.** `a_source_that_keeps_running_notices_that_every_keeper_was_put_back` and `a_stall_raises_an_alarm_though_its_requests_have_been_given_up` in `log/tests/sim/keeping.rs`.
