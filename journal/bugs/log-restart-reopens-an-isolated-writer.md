# A restart let a writer with no relay acknowledge again

**Found by** a tester (a model) of the record of requests, on real processes.

**Cause.** The time without a relay counted from the process's start.

**Fix.** A promise says whether its keeper has had none for as long as the log keeps a batch. The writer then takes no batch until it or a keeper has one.

**Test.** `a_restart_does_not_reopen_a_writer_whose_keepers_have_long_had_no_relay`.

**Cost.** None. If the keepers restart too, only [the wait for one of several relays](log-restored-log-finds-no-witness.md) holds the writer back.
