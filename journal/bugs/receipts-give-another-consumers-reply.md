# A publisher got another consumer's reply

**Found by** a model that listed the manual's caveats as bugs.

**How it showed.** Two consumers replied at one receiver. A wait that named the second got the first one's reply.

**Cause.** A receiver held one reply for each batch, and the writer did not look at whose it was. Once it had made way for newer ones, any later reply took its place, as a tester (a model) saw by reading.

**Fix.** A receiver holds one for each consumer, and a wait that names a consumer counts only its reply. A receiver remembers the numbers whose replies have made way. A wait that names nobody still gets the first, as promised: nothing says which other it could mean.

**Test.** `cli/lost_receipts.rs`: `a_wait_that_names_a_consumer…`. `responder/replies.rs`: `no_second_reply_takes…`.

**Checked by a second reader (a model).** For a wait that names nobody I weighed the last reply, all replies, and an error once there are two. The first can change after it has been given. The second breaks "one reply from each", on which programs of 0.5.0 rest. The third would depend on who is quicker. Each reply names its consumer, and `taken_by` picks one.
