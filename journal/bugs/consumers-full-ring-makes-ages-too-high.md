# After a pause on shared memory, fresh commands were stale

**Found** by a tester (a model) of the clients, on real processes. Ages were up to 0.5 s too high.

**Cause.** A receiver reads no requests while a call's ring is full. It then tied the client's clock to one that had waited, and the client took that reply for the answer to its own new request.

**Fix.** A reply says which request it answers, and a client that has asked waits for that one. In the tester's script none of 17,648 commands was then wrongly stale.

**Test.** `test_a_late_reader_waits_for_the_answer_to_its_own_request`, and `cli/quotas.rs`: `a_reply_says_which_request_its_ties_answer`.

**Cost.** A new field in each reply.
