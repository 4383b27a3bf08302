# Repair is slower than the stream on a long, lossy chain

Found by a tester, on real processes. **Open:** no fix has been tried.

**How it shows.** Three declared links take 300, 150 and 300 ms one way, and have 22.5 Mbit/s, four times the streams' bytes. The last two lose 8%, the very last in bursts of 20.
Their queues hold 20, 100 and 20 ms, and `retention_s` is 35. A receiver is cut off for 15 s. In the next 25 s it gets about 20 batches a second of a stream of 38. Its relay is then down for 23 s.
138 batches expired that had room, each with a notice. Four more runs lost 324 to 851.

**Cause.** Not traced. Delay that the topology does not declare brings it on in the simulator. The real runs had a shaper in Python on an overloaded host, which probably added some, but that was not measured.

| run | lost |
| --- | --- |
| real, with no reader that stalls or starts again | 495 and 575 |
| that, with queues of 500 ms | 42 |
| `lab run` of the scenario below, with no jitter and a retention of 45 s | none in one run |
| simulated, with no jitter | none in 8 seeds |
| simulated, with 40 ms of undeclared jitter on each link | 12 to 280, in 3 seeds of 8. On a later build, 27 to 385, in 3 of 12 |

So other readers are not the cause, and short queues are not all of it. The first suspect is the window of messages in `crates/link/src/messages/congestion.rs`. It takes 8 ms of delay for a queue, and
then grows by as little as 4% in a round trip. It is not proven that the real runs and the simulated ones share one cause.

**Test.** `scenarios/failing/slow-repair-on-a-long-uneven-chain.toml`.
