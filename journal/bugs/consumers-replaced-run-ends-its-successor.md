# A replaced consumer came back, and ended its successor

**Found** by a tester (a model) of the fix for twin consumers, which caused it. All 20 commands ran twice.

**Cause.** The old run first reached its fallback just after that had restarted. The fallback had the successor's rank and not its age, and I had let a run outrank any holder that was not known to be younger.

**Fix.** A run that is reading gives way to a holder of unknown age, unless that one's rank lies in the future.

**Test.** `cli/holders.rs`: `a_replaced_run_gives_way_at_a_restarted_fallback…`.
