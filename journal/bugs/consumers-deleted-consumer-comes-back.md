# A fallback deleted a running consumer, which then came back

**Found** by a tester (a model) of the clients, on real processes.

**Cause.** Only a subscription counted as holding a name, and a fallback gets only acknowledgements.

**Fix.** A library's run also holds the name while the connection of its last acknowledgement is open. A time limit would have refused deletions for seconds after a kill.

**Test.** `cli/holders.rs`: `a_fallback_refuses_to_delete_a_consumer_that_is_running`.
