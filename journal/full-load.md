# The full load on one machine

**Not reached.** Six sources hold about 900 batches a second each within 50 ms, of the 2,000 that are wanted. The limit is the machine's total CPU.

The command is `rankcast lab run --sources 6 --relays 4 --receivers 4 --rate R --duration 15 --loss 0.01 --liars 1 --liar-rank 4 --taint 0.4
--no-quarantine --plan lean --keeper-dir /dev/shm`, at commit 04a8b27, on a 32-core AMD EPYC (Zen 5) virtual machine. Its host took up to 3% of the cores' time.
Every promise held in every run.

| load | p50, ms | p99.9, ms |
| --- | --- | --- |
| R = 800, one run | 22.5 | 46.5 |
| R = 900, three runs | 25.6, 25.8, 24.5 | 50.8, 53.4, 46.0 |
| R = 1,000, one run | 31.2 | 83.2 |
| R = 1,300, one run of 4 s | 73.8 | 448 |
| `uneven-sources.toml` scaled to 4,200 a second in all, one run | 21.3 | 50.4 |
| `twelve-hops.toml`, 2,000 a second, one run | 32.2 | 110 |

Three more runs at 800 and 1,000 met a compiler that took about a quarter of the machine. They fell 1.3 to 7.5 s behind, so there is little slack.
Over twelve hops a relay needs 400 µs for each batch, which comes every 500. We take the tail there to be queueing, and fixed gaps of 1 to 3 ms all missed too.

## Where the time goes

At R = 900, in µs for one batch. The full load allows 2,600 with every core busy.

| role | each | in all | largest parts, from `perf record` |
| --- | --- | --- | --- |
| source | 980 | 980 | three copies of the log over QUIC, two fifths; encoding, leaves and sealing, nearly as much |
| keeper | 320 | 960 | receiving, three quarters, mostly copies and waking; writing to memory-backed files, a quarter |
| relay | 485 | about 1,600 | leaves; sealing and opening; copies; mixing |
| receiver | 243 | 970 | decoding; opening; the client service |

That is about 4,500 before the lab's clients, or 54 cores at the full rate. Fuller flights bring it to about 3,400 at R = 1,300. No symbol is above
a tenth of the total, and quinn's own code is about a twentieth.

## Designs tried

One source at 2,000 a second, with 1 ms and 1% loss on every link, keepers in memory, and other work on half of the machine.
Each figure is one run of 2 s, so differences under 5% mean nothing. CPU times are µs a batch.

| design | result | kept |
| --- | --- | --- |
| A log's packets share allocations, and each lab client has one thread | source 739 to 674, keeper 245 to 207, receiver 196 to 171 | yes |
| The gap between flights follows the commit time | see below | yes |
| Acknowledge a log's packets only at a gap, or with its own answers | source 674 to 688, keeper 207 to 209. Receive offload already merges them | no |
| Huge pages for the heap | source 688 to 694, keeper 209 to 204, and a stall of 70 ms | no |
| Send the commit mark in a frame too, so that it does not wait for the next flight's lost packets | 2 ms sooner in the simulator (median 14.6 to 12.6), but a keeper went from 180 to 208. CPU is what is short | no |
| Build the command itself for speed, in case its level held back link-time optimisation | no change in the simulator's time, and 1.4 MB more | no |
| Send the log as sealed frames | not built. An MTU of 9,000 on keepers' links takes away five sixths of QUIC's packets, and so shows about what it could save: source 688 to 560, keeper 209 to 163. That is 270 µs of the mesh's total | no |

## The gap between flights

A fixed 3 ms was wrong both ways. Beside quick keepers it was the largest part of an acknowledgement: 1 ms took the p99 of
`keepers.toml` from 10.8 to 6.2 ms. With six sources at 800 a second it left flights of under three, at 4,600 µs a batch.

We first made the gap as long as a commit. That feeds on itself, since a larger flight takes longer to commit: `keepers.toml` settled at
flights of 11 and a p99 of 18 ms. Half a commit gave flights of 5.5 and 17 ms, and a third gave flights of 3 and 8.3 ms.

The source sees only its own commits. Beside quick keepers, 1,000 batches a second went in flights of one and took a third more CPU,
so a flight of fewer than three now waits 3 ms. We did not measure that case again.

The gain for `keepers.toml` is small beside the host's noise: seven later runs of 8 s had medians of 3.9 to 7.0 ms, and p99s of 8.7 to 16 ms.

## The liar's place

Under seed 1 the lab puts the liar on `relay1`, which is on all six plans, so the rule for placing it is met. But no receiver takes
all six streams through any one relay. Naming each relay in turn in the simulator gives 28%, 13%, 20% and 33% of receptions corrected at rank 4
at the most exposed receiver, and `relay4` spoils fewer generations than `relay1`. So moving the liar is not enough.

The lab now makes the liar the only uplink of the most exposed receiver, where none meets it in every stream. That is harder on
both: the liar sends more, and the receiver has no clean path, not even for repair. Figures from before this have the easier mesh.
