# One answer with an originator silenced all answers without one

Found by a tester (a model) of the clients, on real processes. It was a regression from our fix for a local panel's answers.

**How it showed.** An RTU was swapped for one that answers with originator 0. Breakers operated, and no command was confirmed until the gateway restarted.

**Cause.** One flag said that "the RTU uses originators", for every common address and connection.

**Fix.** It is kept for each common address, and forgotten with the connection.

**Cost.** After a reconnection, as after a start, a panel's equal answer with originator 0 can pass for a command's until the station has given an originator.

**Test.** `an_originator_is_demanded_only_of_a_station_that_has_given_one_on_this_connection`. Only the tester's script was seen to fail without the fix.
