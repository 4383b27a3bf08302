# A far subscriber never caught up after one slow command

**Found by** a tester (a model) of the clients, on real processes. Over a round trip of 0.6 s it ran 6 commands a second, where it had time for 20.

**Cause.** A client hands out nothing under states that are 250 ms late. With a backlog it counted only answers to a question, and asked only once the states were too old. So it worked for 250 ms, and then waited a round trip.

**Fix.** Every reply renews the states up to the last request that the receiver had read. A far reader with a backlog sends one every 100 ms.

**Test.** `test_leases.py`: `test_a_far_reader_works_through_a_backlog…`. I saw that fail against the earlier build.

**Cost.** Those requests. A receiver of 0.5.0 does not say which it has read, so there the bug stays.
