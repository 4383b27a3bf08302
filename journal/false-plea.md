# A relay whose feed came back pleaded starvation

**Problem.** `uplink-withholds-while-behind` allows 900 repairs, and took 917 to 925 on three of seeds 1 to 12. The plan round the withholder came a second late.

We suspected `Fetcher::withholds`, since probes could take away the oldest request and so restart its wait. A trace showed that it fired after 3.0 s on a good seed and on a bad one,
and that the charge left at the same time too. The second was spent at the source: the relay had pleaded starvation with no cause, and a charge then waits 1.5 s, not 0.4.

The relay had left its own feed while its only child was behind. The first heartbeat after it took the feed back counted all its news as owed, though some was committed while the feed was off.
With the heartbeat in the wrong phase, that sample fell short. The lab's liar had no part in the plea, so an honest relay would make it too.

| option | result |
| --- | --- |
| Shorten the wait for a plea | Not tried. A relay that is starved needs that time to name the cause. |
| **Owe nothing of the first news after the feed comes back** | Those seeds take 886 to 891, and the other nine are unchanged. A true plea may come one heartbeat later, just then. |

A hostile relay can still buy the 1.1 s with a false plea.
