# What a relay costs

**Problem.** A relay cost 485 µs a batch in the full mesh and 930 with eight links, and twelve hops had a p99.9 of 110 ms. The aims were 200 µs, 667 µs and 50 ms.
The CPU aims are met, and the tail only on a good run. The current figures are in [docs/performance.md](../docs/performance.md).

Unless it says otherwise, a figure here is from an otherwise idle 8-core AMD EPYC (Zen 5) virtual machine, in µs of CPU for a batch of 48,000 B.

## First, the test bed

The build that we started from cost 270 µs in `relay-chain.toml` there, and not 400. The rest had been neighbours on the same cores, and memory. These virtual machines hand
free pages back to their host, and keepers' folders in memory keep asking for new ones. On a cold machine the kernel's clearing of pages showed as 35 to 63 µs of a
relay, and on a warm one as 2. So we allocate and free a few gigabytes in `/dev/shm` before each run.

A mesh around a relay at the full rate does not fit on 32 cores, so `lab feed --relay` replaces its sources and receivers with ones that only code and decode.

## Designs tried

Old and new took turns, three times each.

| | at the start | now |
| --- | --- | --- |
| `relay-chain.toml`: an honest relay with one child | 278, 265, 270 | 188, 175, 195 |
| the liar in it | 344, 327, 336 | 235, 217, 239 |
| `relay-fan-out.toml --rate 1500`: a relay with eight links, in flights of 3 | 583, 534, 600 | 462, 487, 489 |

The chain's flights also grew from 3.1 to 4.1 meanwhile, which is about 10 µs of that.

| design | effect | kept |
| --- | --- | --- |
| [Leaves by BLAKE3](leaf-hashes.md), 16 at a time | 76 to 28 | yes |
| Frames wait out a link's delay before they are sealed | see below | yes |
| One thread for one stream to a few links | the thread that only read had cost 29 to 32. With the row above, a relay went from 227 and 232 to 196 and 193 | yes |
| The liar keeps the frames of generations that it leaves alone, and alters the others in one buffer | its cost above an honest relay's fell from 55 and 61 to 47 and 50 | yes |
| No threads that only send, for six streams to eight links | 457 against 434, and a p99.9 of 108 ms against 44. One run each, on a busy 32-core machine | no |
| [More spares and smaller flights on long paths](#twelve-hops) | | yes |

**The shaper.** With eight links a relay cost 529 with a delay of 1 ms and 424 with none. To hold a datagram, the shaper copied it, and the kernel later read that copy cold,
eight times for each batch. We first meant to swap buffers, which saves the copy and leaves them cold. But frames are shared between links until they are sealed, so
they now wait there, and go from the seal to the kernel as they do without the lab: 557 and 513 became 470 and 446. Each datagram still gets its number, its seal and then its own
fate. Links with jitter, a cap or over 5 ms of delay are shaped as before. Losses never did break up a send: the shaper closes the gaps.

**Threads.** On 8 cores, six streams left one spare worker, which was given all eight links: three cores of work. The default now starts the senders that the load needs,
and a spare worker takes no more links than it can carry.

## Considered, and not built

| design | why not |
| --- | --- |
| One seal for receivers that share a slice | It would save about 90 µs of 360 with six receivers. But each could then forge the relay's datagrams to the others, who name an uplink on the strength of its seal. |
| Sending packets before the statement is signed | A child may mix nothing until it has the statement, so only opening and hashing could overlap. A whole hop now adds 0.75 ms to its link's delay at 2,000 a second, and the tail had other causes. |
| Mixing each generation as it comes, while it is in cache | [Built since](lane-cost.md). Mixing takes 11 µs in flights of 3 and 15 to 16 in flights of 16, so that is all there is to gain. A mix would have to be undone if its trail then proved forged. |
| Sealing in place | Packets are already mixed behind their frame heads. The seal reads them and writes the send buffer in one pass, and the witness needs them unsealed. |
| Forwarding received packets, and mixing only the spares | It would spare most of the mixing and half of the leaves. But errors would no longer spread as the plan and the search for entry links assume. |

## Twelve hops

With cheaper relays the median fell to 25 ms, and the p99.9 was still 77 and 81. We took that for queueing, but each run had exactly one repair. Spares are for one short
generation in 10^5 on each link, which over twelve links at 2,000 a second is one in about five seconds. A tainted one cannot be decoded, its repair crosses the whole path twice, and
a hundred batches wait behind it. So long, fast, uncapped paths now get spares for twice the loss: 51 packets for 49. Capped links keep their capacity, and that tail.

The other cause is lumps. Batches that gather while a source stalls leave as one flight of 16, and every hop works through it before it sends any. So a flight's bytes
times the plan's hops are now held to 3 MB, though never below the stream's usual flight. With 480 batches a second in clumps of 16, over the twelve hops:

| largest flight | median of each run, ms | p99.9 | a relay's CPU |
| --- | --- | --- | --- |
| 16 | 53, 48, 44 | 90, 68, 65 | 236, 227, 216 |
| **7** | 35, 34, 33 | 82, 78, 55 | 238, 236, 219 |
| 4 | 32, 31, 31 | 71, 74, 77 | 245, 253, 244 |

The largest clumps fill those 8 cores, so the tails show little. What remains is the first 0.1 s of a load that starts from nothing: on six hops it takes 20 to 35 ms,
against 15 later, with or without a liar. We take that for new pages and waking cores, and have not shown it.

## On 32 cores

Neither tail is settled. These are all the runs since the spares, on a 32-core AMD EPYC (Zen 5) virtual machine whose cores' speed varied from one run to the next, as the CPU times show.
In the runs marked *, other work was on the machine too.

| `lab run scenarios/bench/twelve-hops.toml --keeper-dir /dev/shm` | an honest relay, µs | p50, ms | p99.9, ms |
| --- | --- | --- | --- |
| flights of up to 16; the first for 12 s | 225*, 245*, 270* | 26, 28, 37 | 48, 74, 116 |
| flights of up to 7 | 230, 255, 265, 275 | 26, 28, 29, 36 | 48, 76, 62, 77 |

The worst second was one of the first two in all runs but one. The host took 0.3 s of the cores' time in the run with 48 ms, and 0.9 s in that with 76. We did not note it for the others.

| `lab feed scenarios/bench/relay-full-load.toml --relay hub --cores 8` | µs | p99.9, ms | never came, over 8 receivers |
| --- | --- | --- | --- |
| `--flight 16 --duration 4`* | 434 | 44 | 2 of 384,000 |
| `--flight 16 --duration 5`, as the host took 0.1 and 1.3 s | 511, 550 | 37, 100 | 0, 42 of 480,000 |
| `--flight 16 --duration 6`, three runs | 557, 579, 602 | 131, 660, 931 | 82, 4,067, 22,510 of 576,000 |
| `--flight 16 --duration 8`*, two runs | 578; starved | 596; 2,830 | 2,333; 523,529 of 768,000 |
| `--flight 6 --duration 3`* | 473 | 272 | 2,145 of 288,000 |

The relay stayed within 667 µs, and within 200 MB unless it was starved (774 MB). In every lossy run of 5 s or more, the nodes around it dropped traffic themselves, so those
tails and losses are not the relay's alone. Nothing is repaired there. At a quarter of the rate, on 3 of 8 cores, it costs 337, 365 and 402 µs, and everything comes.

## Where the time goes now

`perf record` on the relay in `lab feed --relay hub --cores 4 --rate 1200 --flight 16`, with `relay-full-load.toml` cut down to one relay and one receiver below the hub.

| part | 187 µs in all |
| --- | --- |
| sealing twice, and opening | 52 |
| leaves | 29 |
| the kernel | about 30 |
| mixing and ranks | 18 |
| allocation, clearing, copies and reference counts | 22 |
| signatures | 7 |
| the rest, none over 1 | 29 |

Each further link costs about 30: half for its seals, and most of the rest in the kernel. In flights of 1, signatures are the largest part.
The allocator's time is nearly all cache misses on blocks that were freed long before.

`relay-full-load.toml --embed 1 --rate 500` had been seconds late at 1,200 µs a batch. On 32 cores it now has a p99.9 of 24 ms, at 794 µs in flights of 1.5. The earlier build
is not shown to have had a regression: that load then needed nearly the whole machine.
