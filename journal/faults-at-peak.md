# What a relay's fault still cost at peak

[Real runs](dormant-feeds.md) missed 50 ms and 1.7 bytes a byte, and counted `malformed` with no liar. A build with a switch for each change, which printed calls, links and topologies, traced them.
The mesh is `scenarios/bench/faults-at-peak.toml`, with the fault at 1.5 of 4 s. Each figure is one run. The host was overloaded by other work, so only the simulator's times compare.

## `malformed`

A dismissal [had no body](full-flights.md#a-bug-on-the-way), so its parent counted both copies. It has one now. A child sends it only after 100 ms with no call, or a withholder's every drop would cost a wait.
`starved-mesh-sends-no-second-copies` has 1.59, 1.57, 1.58, 1.64, **1.98** and 1.59 bytes a byte on seeds 1 to 6, with every change below, and no `malformed`.

A change of keys still counts up to 6 in a run, all in gossip. Probably those are reports under a key that the reader's version does not list.

## Slow relays

Behind a slow relay both feeds ran, and one that was under 250 ms late was never planned around. A child now *mutes* a usual feed that has been behind for 100 ms. Its notices count as its parcels would.
And an awake feed used to lapse so that its child would call again, with a wait each time. The child now times the usual feed, and calls ahead.

| simulated, 1,540 a second: slowest batch, ms; bytes a byte; calls that waited | before | muting, calls ahead and dismissals (3863e4f5) | and samples (22b7e5e4) |
| --- | --- | --- | --- |
| the last relay delays by 100 ms | 44; 2.58; 129 | 42; 1.64; 24 | 42; 1.68; 24 |
| it has a tenth of a core | 374; 1.80; 117 | 42; 1.64; 172 | 42; 1.67; 197 |
| the first is cut off, so nothing is muted | 41; 1.58; 19 | 40; 1.58; 8 | |
| it drops 30% of flights | 71; 1.58; 62 | **71;** 1.58; 37 | |

On real processes at 1,000 a second, the delay cost 2.67 bytes a byte before and **1.71** after. A slow relay has **1.72,** and a frozen one 1.64, against 1.65. `relay-dies-on-twelve-hops`, simulated, has 36 ms at 1.69.

- **A feed that was wholly muted was no longer audited,** and `liar-late` failed. So one flight in four still goes, up to 1 MB a second. A light stream then costs about 2 bytes a byte behind a slow relay.
- **A muted link was reported as lossy.** Losses were counted 100 to 200 ms after the datagrams around them, and so fell on the few that followed. Both are now counted together (47774737).

## A new key

The relay ends every session and starts its lanes afresh. Its links were back 12 to 173 ms after the first node had the version, so a new key is a short outage, while every node syncs a topology.

We guessed that frames waited for the topology, and kept the old plan for 300 ms where it has a way round (35fd175c, reverted). At 100 batches a second the slowest took 53 and 52 ms without that, and 56 and 48 with it, for three times the calls.
Children waited 10 ms for a link that they knew to be down. They now call at once (0d4e1a73). With all changes, 47 and 40 ms became 39 and 44, which is within the noise. The simulator has 39 either way at 1,540 a second.
To do better, sessions and lanes must outlive the key. That was not built.

## What still misses

- **A detour adds about 13 ms, and lingering leaves it only 4 for noise.** On real processes at 1,000 a second the slowest batch took 50 ms (cut off), 51 (slow), 59 (frozen), 62 (delaying), 82 (restarts), 114 (a new key) and 120 (withholding).
  Acknowledgements alone took up to 30 to 67. The new key's run had 33 repairs, which were not traced. *Lost:* 8 ms less lingering, which was one constant. At 1,540 a second all five runs were overloaded, with 0.6 to 2.1 s against 0.06 to 0.7.
- **The withholder's 71 ms** is one generation that loss left short below a liar. Its receiver had no notice, as a standby has no detour of its own and seems to have hung on the withholder too. Then the liar spoiled the first repair. Detours for standbys were not built.

## The spare

`spare.toml`, with four keepers on one virtual disk that builds shared:

| cores | seated after | slowest acknowledgement, ms | seen |
| --- | --- | --- | --- |
| 8 | 24 s, 21 s | **66, 101** | every keeper's disk stood for 15 to 30 ms twice running, in the second run also before any died |
| 4 | **not in 30 s** | **85** | it copied 235 MB/s, and would have needed a little more |
| 8; *lost:* answers of 4 MB, paced to 280 MB/s | **not in 30 s** | **188** | no better tail. It was two lines, and was not committed |

A lost part used to cost 1 s, and then 30 s of copying by messages. Later parts now show the loss at once, and the rest begins at 50 ms (a869f422). In the run on 4 cores, one failure sent 4 of 545 answers as messages.
That one still waited 1 s, as a loss at an answer's end does. The backlog after a failover was not measured again: [four cores](failover.md#the-backlog) have little to work it off with.
