# One stream on several cores

**Problem.** One stream stopped at 3,500 to 4,000 batches a second at every loss, on under 6 of 20 cores. In the dilated grid, a source's one thread was 89% busy beside an idle core.

Figures are µs of processor time for a batch of 48,000 B, on a busy Emerald Rapids virtual machine, without link-time optimisation. Logs were in memory.

## The serial stage

`scripts/costs.py --threads --perf` gave each thread's time, in full flights with 1% loss and one link into the mesh.

| thread | µs | so at most, a second |
| --- | --- | --- |
| **a source's lane** | **280** | **3,570** |
| a relay's lane, with one child | 180 | 5,500 |
| a receiver's lane | 135 | 7,400 |
| a keeper | 104 | 9,600 |
| a source's clients' thread | 23 | |

So it is the source's lane. Sending threads existed, but a source with one relay got them only from a declared 6,700 a second, which it could never reach.

| the lane's 280 | µs | must it be in order, on the lane? |
| --- | --- | --- |
| sealing and sending to three keepers | 72 | No. Each link needs only its own order. |
| encoding, mixing and the packets' hashes | 65 | No. It is a function of the signed flight, the plan and a serial. |
| sealing and sending to the mesh, for each link | 36 | No. |
| cutting the entry into pieces, with parity and checksum | 20 | No, but the commit waits for it. |
| the batch's hash | 11 | No. |
| numbering, headers, reports, beats and the rest | 76 | Yes. |

The split is from the profile's functions, with seals and system calls shared out by bytes.

## Designs

| design | verdict |
| --- | --- |
| A second lane that owns the mesh's side of the stream | Frames, top-ups, feeds' words and links' gauges are all addressed to the stream's lane, so it would pass each of them on. Not built. |
| A thread pool inside the lane, such as rayon | The lane would wait for it, and the simulator could not order it. Not built. |
| The lane mails a pure function to another worker, and the result comes back as an input | It costs a wake-up for each result. It also needs a timer, and a second encoding, for a helper that is behind. Not built. |
| **A job lies in a cell that both threads hold, and whoever comes first does it** | No result travels, and no timer runs. With no helper, the lane does what it did before. Built, in `wire/src/job.rs`. |

The source numbers a flight as it closes, and offers the encoding to its least loaded [sending thread](node-loads.md). If nobody has begun when a quorum has stored the flight, the lane encodes it. At the commit the lane takes the result.
It may then wait for a helper that is in the middle of the job. That is no worse than the lane losing its own processor.

## Half of the limit was the keepers' links

The profile above had links with no declared capacity. The [comparison](../docs/alternatives.md) declares 10 Gbit/s on every link, and any declared capacity sent the log's entries as QUIC messages. The reason was that spares take room on a narrow link.
So in the comparison the links' thread was the serial stage, and nobody had looked at it. Entries now go as frames if a link declares 800 Mbit/s, and three times the stream's bytes.

## Each change

The mesh is `scenarios/bench/one-stream.toml`, at 900 batches a second in clumps of 16, declared as 6,000. Each row is one run on six cores of a busy host.

| keepers' links | build | the source's busiest thread | the source | a keeper |
| --- | --- | --- | --- | --- |
| 10 Gbit/s | before | 197, the links' thread | 382 | 138 |
| no capacity, and so frames | before | 217, the lane | 255 | 93 |
| no capacity | sending threads and jobs | 84, a sender. The lane has 78 | 249 | 81 |
| 10 Gbit/s | those, and frames | 99, a sender. The lane has 86 | 324 | 92 |

The sending threads and the jobs were not timed apart. By the profile, they take 108 and 65 from the lane. The last two rows also had the [unacknowledged beats](#lone-flights), which are not in the product. The keeper's fall from 93 to 81 may be theirs.

## Beside Aeron

**The aim was twice Aeron's rate at 1% loss, and it is missed.** These are runs of `compare`, on 32 AMD EPYC cores with no other work in the machine, without link-time optimisation or a profile, with logs in memory. Each was timed for 5 s.
The host kept the cores waiting for 87 s in the first series, and for 5 and 11 s in the others. The new build also had the unacknowledged beats, and a [change to the window](flow-stalls.md#a-starved-nodes-queue-passes-for-a-longer-path) that was not kept.

| system | rate | p99.9 of each run, ms | median, ms | cores |
| --- | --- | --- | --- | --- |
| 0.6.0 | 3,000 | 633, 226, 57 | 121, 51, 38 | 7.2 |
| now | 3,000 | 252, 26, 104 | 34, 17, 19 | 6.4 |
| now | 4,500 | not all came, 509, 255 | 2,219, 160, 63 | 9.1 |
| now | 6,000 | not all came | 2,500 to 2,900 | 10.7 |
| Aeron, striped | 3,000 | 651, 43, 41 | 32, 20, 20 | 12.9 |
| Aeron, striped | 4,000 | 1,557, 56, 393 | 1,364, 24, 25 | 12.9 |

So at 3,000 the medians are now alike, on half of Aeron's cores, and Aeron's tail held in two runs against our one. At 4,500 the wire carried 1.25 times the payload and not 1.56, so nodes had left their feed for repair.
That points below the source, to a relay's or a receiver's lane, which jobs do not help yet. Threads were not timed in those runs.

A writer's death at 2,000 a second cost the slowest batch 237, 236 and 263 ms there, against 237, 235 and 234 for 0.6.0.

## What a source and a keeper cost

**The aim was 1.5 times less, and without a profile-guided build little of that is reached** on links with no declared capacity. Both profiles are flat.

| full flights, % of the time | kernel | cipher | copies | hashes and checksums | field | the rest |
| --- | --- | --- | --- | --- | --- | --- |
| source | 22 | 13 | 13 | 9 | 4 | 39 |
| keeper | 34 | 7 | 7 | 1 | 1 | 50 |

That run had only 300 batches a second for each stream, so the rest includes the beats. A source sends each batch four times, and so seals and copies it four times. A keeper could write its pieces without joining them, which would save about 6% in memory, and less on a disk.

### Lone flights

At 25 batches a second, a source costs about 1,830 µs and 18 wake-ups for a batch, and a keeper 830 and 10.5. No function has over 4%. A wake-up on cold caches costs about 100 µs, whatever it is for.

**Unacknowledged beats are built and timed, and are not in the product.** Commit 2aa7d721 has them. The log's beats go as soft state while QUIC has nothing on its way. Each carries the count of the log's earlier messages,
and the neighbour drops it if its own count differs, so the log sees a lost message and never a reordered one. Links between keepers then also go over to the slow watch.

| two pairs of runs, side by side | new over old | wake-ups for a batch |
| --- | --- | --- |
| source | 1.01, 0.95 | 18.1 to 17.0 |
| keeper | 0.90, 0.84 | 10.5 to 8.1 |

The log's 359 simulated tests passed with them. But they change the timing of every simulated run, and three tests then failed:

- A test of a starved node's share failed on 5 seeds of 12 without them too. The simulator counted work that had been charged and not yet done, and that is mended.
- `a_link_that_loses_much_is_not_called_withholding` fails on 1 seed of 12, with them or without. Behind 45% of loss and 400 ms of jitter, an honest relay's excuse lapses while its child still charges it, so its link is shown as withholding.
  In the trace, a sample with 35 generations for 16 expected came just before the lapse. Keeping the excuse through such a rush did not mend it. **This is open.**
- `starved-ways-take-turns` sent 1.92 bytes for each byte, against a limit of 1.9. That was not traced.

A trace of system calls showed what is left. For each flight, a keeper wakes twice for the writer, and twice for the lab's delay timer. A source wakes 2 to 4 times for reports, 3 times for that timer, and 3 times for its client.
In each 100 ms both wake about 3 times for beats, and 3 or 4 times for pulses.

| not built | what it should save |
| --- | --- |
| The log's frames stand in for pulses | About 8% of a keeper's wake-ups. The link's timer would still fire, unless sending a frame moved it. |
| No mark at the beat for a keeper that has echoed one within half a beat | About 5%. It halves the slack that `Follower::countable` has for a late beat. |

## Receipts for every batch

With a receipt from 900 receivers for each of 2,000 batches a second, the source's thread was full. Its neighbours each sent it a message every millisecond, and each message costs far more than the letters in it.
A relay now sends the writer at most 200 messages a second, and uses a second way back at most 100 times a second. A quiet relay still sends at once.

| simulated, batches of 200 B | the source's µs for a batch | a keeper's | confirmation p99, ms |
| --- | --- | --- | --- |
| no receipts | 76 | 25 | |
| before | 131 | 67 | 62 |
| now | 91 | 38 | 66 |

So messages take 3% of a core, where they took 11%. The simulator charges nothing for the tally itself. In a profile of that run it took about 4% of a core, and checking 36,000 letters a second should take as much again.
That is about the tenth that was aimed at, by an estimate and not by a run of real processes.

A batch for a group of 4,500 already cost the source no more than one for a single receiver, 197 µs, and a receiver outside the group 52 µs against 33.

## The C library

It had the widest gap between interfaces, and no benchmark had it: `rankcast_publish` waits for each commit. Against a real mesh on six cores, with a debug build of the library, in two runs:

| batches a second | 53 B | 41,000 B |
| --- | --- | --- |
| `rankcast_publish` | 280, 309 | 299, 304 |
| `rankcast_send` and `rankcast_outcome` | 93,000, 79,000 | 6,800, 5,900 |

The other interfaces were not timed again.
