# One answer with an originator silenced all answers without one

Found by a tester (a model) of the clients, on real processes. It was a regression from our fix for a local panel's answers.

**How it showed.** An RTU was swapped for one that answers with originator 0. Breakers operated, and no command was confirmed until the gateway restarted.

**Cause.** One flag said that "the RTU uses originators", for every common address and connection.

**Fix.** It is kept for each common address, and forgotten once a command goes unanswered on a connection where that station has answered, but never with an originator.

**What failed.** 88c43bbb forgot it with each connection. A tester (a model) of these fixes then had a local panel's confirmation pass for a command that the RTU refused. The next did the same to 60d3e2a5 with an answer that was lost with the connection, and the last to e3872293 with a master of originator 0.

**Cost.** After such a swap, the commands of the first 10 s end in doubt, so the finder's script still fails. Until then, nothing tells the new RTU's answer from a panel's.

**Test.** `an_originator_is_demanded_of_a_station_that_has_given_one…`. Only the tester's script was seen to fail without the fix.

**Still open,** with the expected failure `the_first_command_is_confirmed_once_an_rtu_with_originators_is_replaced_by_one_without`. These were weighed, and none built:

| way to tell a new RTU from a local panel | why not |
| --- | --- |
| Pass the answer on if no other has come after 9 s | If the old RTU dropped the command, a panel's answer passes for it. That trades silence for a wrong answer. |
| Probe with a test command or an interrogation, and see whether the originator comes back | An RTU may mirror those whole and build its answers to commands afresh, or the other way round. A wrong guess silences it for good, or lets a panel answer. |
| Probe with a deactivation of an object that does not exist | It takes the path of a command, but the gateway would send an RTU commands that no master gave. |
