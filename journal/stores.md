# What `plan` and `doctor` say about stores

## The problem

A store fills only during an outage. So one that is too small for its links, or too large for its machine, shows when it matters most.
`plan` also estimated catching up along one widest path with the feed off, which is no longer how it happens.

## The estimate, against the simulator

Thirty small meshes carried 30 batches of 48,000 B a second, which take about 17 Mbit/s live. One of two receivers was away for 30 s, and each ran for
170 s in `rankcast lab sim` at 52bb6e8. These are the rows either side of each line. Stores are the default unless stated.

| mesh | `plan` | lost | current after |
| --- | --- | --- | --- |
| a shared trunk of 20 Mbit/s | 10 s | 0 | 9 s |
| the same, with 30 MB at the relay | 40 s | 0 | 34 s |
| the same, with 16 MB at the relay | unable | 170 | 48 s |
| the same, with 30 MB at the relay and 16 MB at the receiver | unable | 1,211 | never |
| a trunk of 24, with 16 MB at the relay | unable | 0 | 38 s |
| a trunk of 36, with 16 MB at both | 71 s | 0 | 12 s |
| two relays with half of each batch, on trunks of 13 | unable | 169 | 84 s |
| the same, on trunks of 14 | unable | 0 | 50 s |
| the same, on trunks of 16 | 31 s | 0 | 46 s |
| two uplinks of 11 | 40 s | 0 | 33 s |
| a ring of 19 one way and 6 the other, with 16 MB at the relay | unable | 4 | 48 s |

`plan` warned of all 9 meshes that lost batches, and of 4 of the 21 that did not. Its times were from two thirds of the simulator's to six times them.
It is too long where a small store helps on links that could have done without one.

## What failed

- **The first estimate** followed a feed that stayed off however small the relay's store was. It matched the simulator on 19 meshes of 19, and showed that the design
  was wrong: with 16 MB below a trunk of 24, 557 were lost and the receiver was never current. The design changed, and the estimate with it.
- **Counting only ways toward the log** warned of a ring whose long way was idle, where nothing was lost.
- **Charging the live feed to the receiver's own link** warned of two meshes that lost nothing. A relay that keeps the stream leaves the feed out whenever that link is the limit.

The row that is never current is a limit of stores in memory. While a gap waits to expire, the receiver drops the live batches that do not fit, and they are its next gap.

## Memory

These are peaks with real processes, in a development build, while a receiver was away and a reader stalled.

| `store_mb` | batches a second | relay | receiver |
| --- | --- | --- | --- |
| unused | 600 | 34 MB | 38 MB |
| 16 | 30 | 51 MB | 58 MB |
| 100 | 300 | 186 MB | 171 MB |
| 400 | 600 | 531 MB | 493 MB |

So `doctor` asked for the store, a fifth more, and 60 MB, which [overload showed to be too little](starved-nodes.md#memory). The unit sets no `MemoryMax=`: the right value follows from the topology, which changes while the unit runs.
