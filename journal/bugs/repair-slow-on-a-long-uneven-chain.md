# Repair is slower than the stream on a long, lossy chain

Found by a tester, on real processes. **One cause is fixed, and a smaller one is open.**

**How it shows.** Three declared links take 300, 150 and 300 ms one way, and have 22.5 Mbit/s, four times the streams' bytes. The last two lose 8%, the very last in bursts of 20.
Their queues hold 20, 100 and 20 ms, and `retention_s` is 35. A receiver is cut off for 15 s. In the next 25 s it gets about 20 batches a second of a stream of 38. Its relay is then down for 23 s.
138 batches expired that had room, each with a notice. Four more runs lost 324 to 851.

Delay that the topology does not declare brings it on in the simulator. The real runs had a shaper in Python on an overloaded host, which probably added some, but that was not measured.

| run | lost |
| --- | --- |
| real, with no reader that stalls or starts again | 495 and 575 |
| that, with queues of 500 ms | 42 |
| `lab run` of the scenario below, with no jitter and a retention of 45 s | none in one run |
| simulated, with no jitter | none in 8 seeds |
| simulated, with 40 ms of undeclared jitter on each link | 12 to 280, in 3 seeds of 8. On a later build, 27 to 385, in 3 of 12 |

**Cause.** The live feed stayed on. It fills these links, so the gap got only the tenth that messages always have. When its link came back, the receiver had heard no heartbeat yet, and took
its way for the longest that can be. So much would be in flight on that way that it merged into the feed, with a seam of 498 batches. The whole outage lay in that seam, and never counted as missing.
Jitter only adds to what the receiver lacks when it is cut off, so that it is behind by then. It is not proven that the real runs had the same cause.

Our first suspect was the window of messages. In the traces of three failing seeds it was full-sized while the receiver caught up.

**Fix.** The seam's width goes by the way as it is now. The first heartbeat narrows it, and the receiver leaves the feed again. Nothing changes on the wire.

| build | lost in seeds 2 to 13 | in 24 new seeds |
| --- | --- | --- |
| before | 27, 174 and 385 | 29, in one |
| the seam follows the way, as built | 27 | 29, in one |
| instead, batches count in any case once they are 3 s older than what is in flight | not run | 45 in each of two |
| the same, with 1 s | not run | 6, in one |

**What is left.** About one seed in twenty loses some tens of batches. The receiver merges as it should, with about 200 batches in flight, which the declared capacity would bring in a round trip.
But the stream sends more than it declares, and with its spares the feed fills the link, so they come at 13 a second, and the relay dies first. The last two rows tried to mend that. They make the
receiver leave the feed again, but each merge leaves a new seam of the same size. A cure needs the room that the feed really leaves, which the receiver does not know.

**Tests.** `an_outage_does_not_pass_for_the_seam_of_a_merge_that_came_before_the_first_heartbeat` in `crates/order`. `scenarios/slow-repair-on-a-long-uneven-chain.toml` showed what was left.

**Since 0.5.0.** At the default `keep_s` no seed loses a batch. See [complete or timely](../complete-or-timely.md).
