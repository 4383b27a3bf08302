# Flight size against latency

## The problem

A flight pays once for a signature, two syncs at each keeper, and a statement at each relay. A larger one costs less for each batch, and
makes its batches wait: first to fill it, and then at every hop, which handles it whole.

## Options

A fixed wait after a flight's first batch would delay an idle stream for nothing. Closing whenever the last commit has ended ties the size to the
keepers' disks, while most of the cost is at relays and receivers. So a flight closes a fixed gap after the one before, or when it is full.

## Measured

`rankcast lab run scenarios/bench/keepers.toml --duration 8`, with `FLIGHT_GAP` and `FLIGHT_BATCHES` changed: 2,000 batches of 48,000 B a second through
one relay, on a quiet 32-core AMD EPYC machine, at commit f57879a. Three runs each, alternating. CPU times are medians, and include the lab's link shaper.

| gap, most batches | mean size | delivery p50, ms | delivery p99, ms | µs a batch: source, keeper, relay, receiver |
| --- | --- | --- | --- | --- |
| 1 ms, 8 | 2.6 | 12.0, 13.5, 14.8 | 30.5, 32.9, 50.4 | 792, 296, 421, 292 |
| **3 ms, 8** | 6.0 | 17.9, 14.7, 18.1 | 35.3, 27.1, 27.9 | 687, 232, 351, 252 |
| 8 ms, 16 | 14.6 | 29.8, 31.7, 26.6 | 51.9, 44.7, 48.0 | 620, 168, 320, 227 |

## Why it was 3 ms

The gap now [follows the commit time and the load](full-load.md#the-gap-between-flights).

Going down to 1 ms takes 4 ms off the median, costs 15 to 28% more CPU, and does nothing for the tail, because the busier threads queue.
Going up to 8 ms saves 9 to 10% outside the keepers, and spends the whole 50 ms allowance on a single relay.

A stream below 333 batches a second gets flights of one. It pays the full cost for each batch, but then it has few.

## With a fixed gap of 3 ms

One source offers 2,000 batches of 48,000 B a second, with its three keepers, a relay and a receiver on one machine: a 32-core
AMD EPYC virtual machine without AVX-512, whose one disk the keepers share. Times run from when a batch was due to its acknowledgement,
through the gRPC client. Every batch was acknowledged in each of three runs.

| `rankcast lab run scenarios/bench/...` | p50, ms | p99, ms | slowest, ms |
| --- | --- | --- | --- |
| `keepers.toml --duration 8` | 8.4 to 12.3 | 20 to 27 | 36 to 38 |
| the same, with `--keeper-dir /dev/shm` | 5.6 to 9.0 | 16 to 28 | 29 to 38 |
| `keepers.toml`: 60 s, so that segments are removed (one run) | 12.5 | 30 | 95 |
| `keeper-death.toml`: each keeper dies in turn, and catches up | 8.7 to 11.5 | 19 to 45 | 28 to 71 |

The disk was not the cause of that tail, since it stayed with keepers in memory.
