# Two programs under one name both ran every command, or both ended

**Found** by a tester (a model) of the clients, on real processes. Of 608 pairs that started together, 13 both acted. Others both exited, and a lone consumer exited after its clock had been put right. A lead added that a replaced run could return once its receiver had restarted.

**Cause.** A run's id was its wall clock in microseconds, a receiver had two rules that disagreed, and it kept the holder only in memory.

**Fix.** [One rank](../who-holds-a-name.md), with a random part, which a run may raise. The receiver saves it with the positions.

**Test.** In `cli/holders.rs`: `of_two_programs_that_start_together…`, `a_run_whose_clock_was_fast…` and `a_run_that_was_replaced…`. In `consumers/table.rs`: `of_two_runs_with_one_reading…`.

**Cost.** A start takes one more call, to claim the name. `Holder` and `Consumer` have new fields, and so has the receiver's file. Release 0.5.0 passes over them.
