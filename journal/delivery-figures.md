# Delivery figures of earlier releases


The first figure is of a build no later than 0.2.0, on a 32-core AMD EPYC (Zen 5). The rest are of builds shortly before df1fb0e.

| what | figure | command |
| --- | --- | --- |
| ordering a batch that arrives in order | 0.3 µs | `cargo run --release -p rankcast-order --example clean_path` |

## Past the limit

```sh
taskset -c 0-3 rankcast lab run --sources 1 --relays 4 --receivers 12 --rate R --duration 10 --loss 0.01 \
    --liars 1 --liar-rank 4 --taint 0.4 --no-quarantine --keeper-dir /dev/shm
```

The **limit** is the highest R, in steps of 10%, at which one of two 3 s runs ends with a p99 under 250 ms. It was found afresh before each run, and was 257 to 381
on four virtual cores of a busy EPYC host. Deliveries are the mean over receivers, as a share of the limit.

| offered | what | each run |
| --- | --- | --- |
| 1.5 times the limit | the mean after the first second, % | 129, 133, 150, 126, 130, 145 |
| | the worst of those seconds | 99, 90, 119, 99, 93, 99 |
| | the first second | 96, 95, 113, 101, 96, 73 |
| twice the limit | the mean after the first second | 164, 194, 188, 161, 157, 172 |
| | the worst of those seconds | 88, 175, 118, 107, 100, 104 |
| `scenarios/bench/surge-on-four-cores.toml`, scaled | seconds from the surge's end until the p99 is under 0.5 s. Spare capacity allows 26 | 2, 8, 5, 8, 4, 3 |
| | the worst p99 after that, s | 0.2, **1.7**, 0.1, 0.3, 0.1, 0.2 |

Shares exceed 100% because a batch costs less in bulk, and less again when it is fetched. So the mesh carries well over its limit, some seconds late.
Against its own mean, the worst second at twice the limit is 54 to 90%. It mostly comes as the mesh changes from the live feed to fetching.
One receiver's deliveries are far less even: the worst second of any was 0 to 36% of the limit.

## Pauses, deaths and surges

Built without link-time optimisation: `rankcast lab run scenarios/bench/NAME.toml --keeper-dir /dev/shm`, with the whole mesh on 8 virtual Zen 5 cores of a shared host, and
keepers in memory. Links lose 1%. Times are the worst receiver's.

| NAME and flags | what happens | each run |
| --- | --- | --- |
| `tail-relay` | the relay in use dies, at 2,000 a second, under a [lean plan](../docs/planning.md#dormant-feeds) | slowest batch 186, 169, 201 ms |
| `tail-keeper` | a keeper dies, and comes back empty | 22, 28, 34 ms |
| `tail-source` | the source dies, and its standby is told at once | **236**, 97, 102 ms |
| `tail-liar` | a liar starts, at rank 4 | 18, 15, 19 ms |
| `tail-liar --liar-rank 12` | the same, above t | 27, 28, 25 ms |
| `overload` | clients offer twice the declared 2,000 for 3 s | they wait up to 1.9 s. The second after their backlog is admitted has a p99 of 4, 5 and 4 ms. A source peaks at 151 to 155 MB |
| `overload-undeclared` | they offer 12,000 for 3 s, which the topology allows and the machine cannot carry | they wait up to 3.2, 2.8 and 2.6 s. The second after their backlog has a p99 of 15 to 17 ms. A source peaks at 221 to 235 MB |

Other entries have the designs that were tried for [catching up](catching-up.md) and [overload](overload.md), and what is left.
