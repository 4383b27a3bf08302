# A dead run with a fast clock could still end a lone consumer

**Found by** the model that wrote [the rules for names](../who-holds-a-name.md), from the code.

**Cause.** A restarted receiver forgot its holder's age. A run that met that holder then went by its own wall clock, and gave way unless the rank lay in the future.

**Fix.** The receiver saves the age, on the clock of its machine's boot. After a boot, the holder gets 8 s to call. The other run then gives way only if the holder has acknowledged more.

**A failed attempt.** de2b98d9 also dropped the rule that a rank from the future ends nobody, so that no rule read a wall clock. A tester (a model) then lost the only consumer after a power cut that left the clock behind. That rule is back.

**What is left.** After a boot, a dead run that is further on, and whose higher rank now lies in the past, looks just like a successor. The live run ends, and its next start resumes from the further position. `a_dead_run_that_is_further…` is the expected failure.

**Test.** `cli/holders.rs`: `a_dead_run_with_a_higher_rank…`. I saw that fail against the earlier build.

**Cost.** After a boot, a run with a lower rank cannot use that receiver for 8 s, if it never has before.
