# Full disks and one restart halted a stream for minutes

**How it showed.** With the keepers' disks full, a restart of the source left the stream without a writer for up to 455 s, where `retention_s` was 45.

**Cause.** Full keepers run the ages on themselves. A source that had won an epoch took itself to know better, even if the epoch never opened. Each later claim then handed out its own stopped clock under a higher epoch, which replaced theirs.

**Fix.** It prefers its own ages only for an epoch that it opened. An attempt is also no longer given up while no majority answers, so there are fewer of them.
On 48 seeds the longest halt was 51 s.

**Cost.** None.

**Test.** `claims_that_fail_on_full_disks_do_not_put_expiry_off` in `log/tests/sim/full.rs`.
