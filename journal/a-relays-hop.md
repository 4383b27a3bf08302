# The cost and the delay of a relay's hop

**Problem.** The main job has 160 relays and up to 14 hops. The aims were 1.6 times less processor time than 0.6.0 in full flights, 1.5 times less in lone ones, and a hop well under the 3.5 ms of [the first table](where-the-time-goes.md).

Figures are from four cores of a busy Emerald Rapids virtual machine, with release builds that lack link-time optimisation. The meshes are those of `scripts/costs.py`.

## Where the time was

Shares of an honest relay, by `perf`, in percent. It took 203 µs for a batch in full flights with one child, and 850 µs in lone flights with about seven.

| | hashes | cipher | signatures | field | kernel | clearing and copies | allocator | clocks | a `Bytes` for each frame | the lab | all else |
|---|---|---|---|---|---|---|---|---|---|---|---|
| full | 16 | 11 | 11 | 6 | 16 | 8 | 5 | 3 | 2 | 1 | 21 |
| lone | 5 | 8 | 16 | 2 | 23 | 3 | 5 | 3 | 2 | 3 | 30 |

**The floor.** The first five columns are library kernels and the operating system: 60% and 54%. The leaves already run at 16 full lanes, in the six passes that 95 packets need.
So 1.6 times less would leave 2% of today's time for everything else, unless those five shrink too.

## Did the new flow control make relays 13% dearer?

[One comparison](flow-control-beside-0.6.0.md) said so, and that it doubled a p99.9. We found a smaller cost, and no change in the tail.

| 0.6.0, and then the new flow control | first pair | second pair |
|---|---|---|
| a relay, `costs.py lone`, µs | 1,069; 1,085 | 966; 1,041 |
| a relay of 6, with 6 sources and 24 receivers, µs | 940; 931 | 873; 886 |
| p99.9 of that mesh on four full cores, ms | 147; 118 | 108; 102 |

In the profiles the libraries' share fell, and ordered maps, iterators, `carry` and the link's flow together rose from 14.6 to 18.1%. That is the review of feeds, which built several sets over all links for every lone flight, and the link's estimator.
The simulated tenth of the grid has the same p99.9 under both, 16.6 to 18.2 ms in four seeds. That comparison's host was busier in the new build's runs, which may explain its tail. We did not repeat it on an idle host.

## The delay of a hop

The whole grid's plans do [cut through](cut-through.md): all but 6 to 9 of their 160 stages take packets ahead of the statement.
We ran a line of 12 relays with five receivers each, on the grid's machines and at its full rate. **Time was dilated 147 times, with a charge of 0.5.** Each further hop added 1.7 ms, of which the link has 1.0, and the relays' busiest threads were 40% busy.
So the grid's 3.5 ms is not the hop's work. It is waiting at relays whose threads are 64 to 93% busy, mostly with sending to their many receivers.

## What is worth building

None of this is built, so the gains are estimates from the profiles' symbols, for a relay in full flights and in lone ones.

| change | gain, % | why |
| --- | --- | --- |
| Read the clock once between pieces of work, and with two calls for four | 2; 2 | The wall clock less the raw one changes at any suspend or step, so the other clocks need reading only then. Every role gains |
| Seal straight from the sheet | 1.5; 2.5 | It grows with the children. The cipher's crate does not wrap that entry, so it needs a small crate with `unsafe` |
| Check a signature without decompressing its R | 1; 2 | The check compares R's bytes anyway, and the eight points of small order can be refused by theirs. Every role gains |
| Review feeds less often while nothing is limited, ended or late | 0; 2 | This takes back the flow control's part |
| Hold a generation's first packets until the rest come | 1; 0 | In the simulator 30% of generations straddle two inputs. Those take seven passes of the hash for six |
| Runs and strips in place of a `Bytes` for each frame | 2; 2 | It touches about 70 files |
| One epilogue a round, and no allocation in a wait or a read | 3; 4 | No symbol of it is over 0.4% |
| Send to receivers only once no frames wait | delay only | A relay's children that are relays would then never wait behind its receivers |

Together that is 10 to 15%. With a profile-guided build it comes to about 1.3 times, **so the aims need more than this list.**
Tables of multiples for each key would save about 4% and 8% more, but [that is writing cryptography](lane-cost.md#what-is-left). By arithmetic, parity over a whole flight below the evidence saves 3 to 4% of a relay, and so do top-ups in place of half the spares.
