# What an absent keeper alone held expired as it came back

**Found by** a tester (a model) who checks a record of requests, on real processes.

**How it showed.** A keeper with 1.07 to 2 times the others' room was away while they let batches go. Those were kept during its absence, and expired at its return.

**Cause.** Once it was heard it no longer counted as absent, and it was not relied on until it had caught up. A restarted one also named no holdings and no room before its first beat.

**Fix.** What a keeper that is heard would keep does not expire either. A keeper takes stock before it says anything.

**Test.** `what_an_absent_keeper_alone_holds_outlasts_its_return_…` failed without the fix.

**Cost.** Batches that only a spare in reserve holds get a notice, and expire at `keep_s`.
