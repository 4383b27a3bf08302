# Where the speed targets stand, at 2c40dc51

[The manual](../docs/performance.md) has each run and its command. Nothing else of ours ran on the machine, but the same work came to cost about 1.4 times as much within those 13 minutes. We infer that its host slowed.
We first took that for a regression over twelve hops. In turns with 7f353f32's code, which had held 6,000 a second at 35 to 44 ms, both builds then cost the same and both missed: 1.8 to 2.9 s before, and 1.0 to 2.3 s now.

| | target | measured | what stops it |
| --- | --- | --- | --- |
| small mesh | 24,000 a second | 13,500 in one run of three. In turns with the two that missed, at 88 and 53 ms, 0.4.0 took 12 and 11 s | [A flat profile](full-flights.md), at 2.5 times the floor. At 15,000, dormant feeds still sent 9.2 GB |
| twelve hops | 12,000 | no rate from 6,000 up. 9,000 kept up in one run, and 6,000 later needed up to 26% repair | Processors 80% full at 7,500, and a slow first second. A profile of it has page faults at 3% |
| tenth of the grid | 1,500 | no rate from 200 up. 600 keeps up | [The second of the first lie](plan-storms.md), and [flights of one](fixed-costs.md) |
| its cost at 200, relay and receiver | 2 and 2.5 times less than 0.4.0 | 1.11 and 1.13, by medians of three in turns | The same |
| whole grid on one machine | 60, at 100 ms | behind at 18: a median of 8.7 s. 0.3.0 had 0.1 s, so that regression stands | [Idle upkeep](fixed-costs.md): ties and their acknowledgements |
| the grid on hosts | 1,000 within 50 ms | [a quarter of it](quarter-grid-on-hosts.md) keeps up with 250 | Flights of one, and a commit of two rounds |
| a relay's fault at peak | 50 ms | [50 to 120](faults-at-peak.md), on a busy host | A detour's wait, on top of a busy mesh's own tail |

To try next, in the order of what we expect them to gain:

1. Let a stream that cannot meet 50 ms anyway fill its flights.
2. Commit in one round. That gives every mesh a few milliseconds more in which to linger.
3. Draw fewer nonces. Ties are most of an idle grid's work.
4. Take the first lie's audits and proofs off most receivers.

## At cc3f1f0f

Every target is still missed. Each cell is one run's p99.9 in ms, on an idle machine, with the builds in turns.

| | target | rate | 2c40dc51 | now | what stops it |
| --- | --- | --- | --- | --- | --- |
| small mesh | 24,000 | 13,500 | 135 | 39 | [The source](source-and-keepers.md), and [memory](cold-memory.md). No higher rate was tried |
| twelve hops | 12,000 | 7,500 | 504 | 57 | [The first second](first-second.md) |
| | | 9,000 | | 167 | The same. Later seconds had a p99 of 42 to 51 |
| tenth of the grid | 1,500 | 300 | | 44 | [Lone flights](lone-flights.md) |

Three runs before these overlapped our own tests, which filled the cores: 9.3 s at 13,500, 5.2 s at 7,500 and 4.1 s at 300. [The whole grid's regression](one-beat.md) is traced, and its main cause mended.

## At 0.5.0

[The manual](../docs/performance.md) has three runs of each rate, and [the release's timings](release-timings.md) the ratios and the peers.

| | target | measured | what stops it |
| --- | --- | --- | --- |
| small mesh | 24,000 | 13,500 misses in all three runs. So the single run above, at 39 ms, was a lucky one. In turns, 0.4.0 took 3.1, 6.3 and 7.5 s | Processors 85 to 97% full, and dormant feeds that send 3.5 to 7 GB |
| twelve hops | 12,000 | 6,000 takes 63 to 100 ms | The first second. Later ones have a p99 of 37 to 45 |
| tenth of the grid | 1,500 | 300, in one run of three | The first two seconds, and lone flights |
| whole grid on one machine | 60, at a median of 100 ms | 18, at 111 to 129 ms | Lone flights: 63 to 77% of the processors |
| 90% of the best past the limit | | missed | [Repair takes over, and stays](whole-grid-on-hosts.md#leads-none-of-them-proven) |
| whole grid on hosts | 1,000 within 50 ms; 2,000 kept up | 100 within 100 ms; 500 kept up | [The way's length, and processor time](whole-grid-on-hosts.md#what-stops-each-target) |
| the log's nemesis | 10,000 new seeds | all held: 7,400,000 to 7,409,999, half of them with failover | |
| failover at 2,000 a second, the slowest batch | 300 ms; 500 with far keepers | cut off: 211 to 218; 408 to 416. Frozen, with far keepers: 405 to 407. Three runs each | |
| `order/heads` and `subscribe` | smaller than in 0.4.0 | 2,068 lines for 1,777, and 1,293 for 1,255 | Joined nonces take 190 lines, the stream clock with format 4's support 46 more than what it replaced, and `--exec` 70 |

## At 1688cc2b

[The manual](../docs/performance.md) has these runs. The three rounds were minutes apart, and the host took ever more of the processors away: up to 12% when we first looked, in the third.

| | target | p99.9 in each round, ms | what stops it |
| --- | --- | --- | --- |
| small mesh | 24,000 | 12,000: 31, 2,860, 607. 13,500: 535, 3,775, 2,731 | A batch takes 1,700 µs in all, so 24,000 need 41 cores beside the lab. The profile [is flat](cold-memory.md#what-is-left) |
| twelve hops | 12,000 | 6,000: 37, 97, 49. 7,500: 48, 199, 123 | [No longer the first second](prepared-heap.md). A batch takes 2,700 µs in all, so 12,000 need 32 cores beside the lab |
| tenth of the grid | 1,500 | 300: 62, 683, 70 | [Lone flights](lone-flights.md), at 55 ms of processor time a batch, and a first second whose relays prepare no heap |
| 90% of the best past the limit | | held on two regions; one run of six on the small mesh had 77% | [A dip as relays go over to repair](own-queue.md) |
| a relay's fault | 50 ms | | [Its own table](relay-fault-targets.md) |
| `subscribe` | under 1,255 lines | 1,254 | `order/heads` stays at 2,068: without `lateness.rs`, three tests fail |

In the next minutes the host took up to 59%, and about 20% on the whole. Then lower rates missed too: the small mesh at 10,500 had 2.0 to 10 s, twelve hops at 4,500 had 0.4 to 2.3 s, and the tenth at 200 had 0.1 to 3.5 s. Every promise held in all of them.
