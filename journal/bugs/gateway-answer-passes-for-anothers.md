# An RTU's answer passes for another command's

Found by a tester (a model) of the connectors, on real processes of 0.5.0.

**How it showed.** A late refusal of "close" was passed on as the answer to "open", which operated. The journal already knew that two equal commands could not be told apart.

**Cause.** Each answer went to the likeliest open command for its object. A command that had timed out was forgotten.

**Fix.** `gateway/src/awaited.rs` has one rule: an answer must repeat a command's contents, and answers that fit several commands are held until each has one. If they agree, the order does not matter. If not, all are in doubt. A command that has timed out still counts for 60 s, on any connection.
I did not choose to hold an equal command back until the first is answered: a mute RTU would then lock a breaker for a minute.

**What failed.** I took it that a termination repeats the select bit. `c104` terminates a command in the words of its selection, which the byte-for-byte test showed.

**Cost.** For 60 s after an RTU drops a command, an equal one operates but is in doubt. An RTU that changes a value or originator in its answers gets no confirmation through.
An answer that comes after 60 s can still pass for an equal command's. Nothing in IEC 104 tells the two apart.

**Test.** `test_an_unanswered_command_costs_no_other_its_answer_and_lends_it_none` in `hosts/test_connectors.py`, and the tests of `gateway/src/tickets`.
