# Dead keepers' last heartbeats put off `not_connected`

Found by a tester, on real processes, after the second checker's `alarms_raised` broke in seed 1100300 with times that fit.

**How it showed.** The source was dead, and a receiver's relay died, and then the keepers. The relay came back. The alarm came 10.2 to 11.8 s after the cut, where it takes 6.2 s.

**Cause.** A link that comes up is greeted with the latest heartbeats, however old. A keeper's has no clock, and any that was news counted as recent for 3 s.

**Fix.** After a lapse, keepers count for the alarm only once a later heartbeat has followed the first. A fresh head would prove more, but takes a majority, and one keeper is a way to the log.

**Cost.** While the source is dead, a cut counts as about 1 s longer.

**Test.** `the_last_heartbeats_of_dead_keepers_do_not_put_off_the_alarm`.
