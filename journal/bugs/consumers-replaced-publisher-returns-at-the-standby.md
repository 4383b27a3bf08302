# After a takeover, a replaced publisher sent its old command and ended its successor

**Found** by a tester (a model) of the clients, on real processes.

**Cause.** Only the source at which the new program had opened knew of it. The old one followed the takeover first, since the new one was idle.

**Fix.** A program shows its ticket in the call that it keeps waiting at every source. While that connection is open, the source refuses the return of a program with an earlier ticket.

**Test.** `test_a_replaced_publisher_cannot_return_at_the_standby_before_its_idle_successor`.

**Cost.** Two new fields in `AwaitWriterRequest`.
