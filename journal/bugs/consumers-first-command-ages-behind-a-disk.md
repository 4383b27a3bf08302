# A run's first command ran stale after its disk had stalled

**Found by** a tester (a model) of the clients, on real processes.

**How it showed.** With `--position --max-age 1s`, it ran 5 s old, and was marked fresh.

**Cause.** The mark for [the warning of repeats](consumers-repeat-without-a-warning.md) was synced after the batch had been judged. A periodic save could begin at that point too.

**Fix.** The mark is synced before any batch is taken, and no periodic save begins while one is in hand.

**Test.** `cli/repeats.rs`: `a_run_has_marked_its_lock…`. I saw that fail against the earlier build.

**Cost.** A run that is killed before its first batch causes a needless warning.
