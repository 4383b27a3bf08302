# A deleted consumer's successor said "not acted on" of a command that had run

**Found by** a tester (a model), by reading. I reproduced it on real processes.

**How it showed.** A consumer ran a command, and was deleted. A new one of its name began at the oldest batch and left the command out as stale. A wait then failed as `left_out`.

**Cause.** The deletion took the record of what the name had been sent, and the receiver still claimed to know all since its start.

**Fix.** For a name that is new, it claims to know only the time since its last deletion of any. An older batch that is left out stays `lacking`.

**Test.** `cli/repeats.rs`: `a_command_that_ran_before_its_consumer_was_deleted…`. I saw it fail without the fix.

**Cost.** A new name that was never used also says `lacking` for stale batches from before another's deletion.
