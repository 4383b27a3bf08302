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

## The design in 0.5.0: what `doctor` counts

For today's rules, see [the store](../docs/nodes.md#the-store).

A source, relay or receiver keeps batches in memory for whoever [is behind](../docs/delivery.md): a relay for its children, and a receiver for its readers.
The node's `store_mb` in [the topology](../docs/topology.md) bounds that, at 500 MB by default. Streams share it by their declared loads, and each gets at least 3 MB.
A receiver gives its store, and each queue, at most a sixth of its machine's or cgroup's memory beyond 160 MB, or 16 MB if that is more.
A store that is full, or lost in a restart, costs time: what it lacks is fetched from further up, and in the end from the keepers.

A relay always holds its last 4 s of packets there, in up to a sixteenth. The rest fills only as it is needed, so **size a machine for a full one,** and not by what the node takes when all is well.

- `rankcast plan` says how many seconds of the load each store holds, and [which are too small](../docs/planning.md) for the links above them.
- `rankcast doctor` compares what the node then takes with the machine's memory, and with the limit of the cgroup that `doctor` runs in. It counts the store and a quarter more,
  by which the allocator may round a batch up; one worker's queues, full; 48 MiB for each stream, and at a relay 2.5 times what the stream brings in its longest round trip to a receiver; 64 MiB for each link to a relay or receiver; and 20 MiB. Neither the store, the queues nor a link counts for more than twice `retention_s` of the declared load.
  With the default store and two heavy streams, that is 897 MB for a relay and 931 MB for a receiver, and 67 MB more for each such link.
- A keeper has no store. It holds up to 300 B for each batch within `retention_s`, and up to 64 MB for its [archive](../docs/log.md). `doctor` counts both.
- The packaged unit sets no limit. If you add `MemoryMax=`, leave room for the store: `doctor` does not see that limit from a shell.

## The design in 0.5.0: who can catch up

For today's rules, see [planning](../docs/planning.md#catching-up).

The report supposes that one receiver is away for 30 s at the declared rates, while all others stay current. The relays above it keep the stream
meanwhile, as far as [their stores](../docs/nodes.md) go. It does not count on those that get only [part of each batch](../docs/delivery.md). The rest must come over the capacity that plans leave idle.
A receiver can make that up in any of three cases:

- Those relays' stores hold all 30 s.
- The idle capacity, with the links that feed it alone, is more than its streams need. Then no store matters.
- What the relays lack comes before it expires, and the receiver's own store holds the live feed until then.

Any other is listed. If a larger `store_mb` would help, the report names the node and a size. Otherwise widen a link, or raise `retention_s`.
At the full load of six streams, the default store holds under a second, so only the second case is left.

These are estimates, which err toward a warning near the line. They leave out processors, and relays that restart or are cut off too.
