# A receiver at 12,000 batches a second

**Held on a quiet machine with fast cores,** where a batch takes about 50 µs. On the slower ones below it went from 165 to 180 µs to 70 to 76, against the aim of 83.
That leaves too little slack for these virtual cores, which run up to 1.5 times slower for seconds at a time, probably while
their other hardware thread is busy. [docs/performance.md](../docs/performance.md) has the current figures, and
[relay-cost.md](relay-cost.md) a relay's.

## Measuring a receiver alone

The sources, keepers and relay that feed a receiver at this rate do not fit beside it. So `lab feed` signs, codes, mixes and spoils
every flight beforehand, with the real sender, relay and liar, and a real relay node then only seals and sends them on schedule.
The receiver is a process of its own, pinned, with an embedding application that hashes every batch.

It leaves out the log's delay, all hops but the last, and a network card's work: on loopback the sender's core pays for
delivery to the socket. The stand-in keepers serve repairs from memory. It needs 130 KB for each batch, so runs are short.

`rankcast lab feed scenarios/bench/fed-receiver.toml --flight 16`, on 8 virtual Zen 5 cores of a shared host. Sources send flights of 16
at this load. Every run delivered every batch exactly. Runs that fell behind lived on repair until the load ended, in 280 to 510 MB.

| further flags | batches a second | p99.9 after the first second, ms | in runs that kept up |
| --- | --- | --- | --- |
| none | 12,000 | 27, 29, 37; and 2,541, 3,060, 6,961, 8,821 | 70 to 76 µs, 128 to 131 MB |
| `--rate 1500 --duration 5` | 9,000 | 18, 18, 165 | 77 to 88 µs, 111 to 117 MB |
| `--flight 6 --duration 4` | 12,000 | 253, 4,774, 4,874 | |
| `--rate 2000 --duration 4`, so with no gentler first second | 12,000 | 1,147, 3,325, 3,353 | |
| `--sources 12 --cores 2 --duration 4` | 24,000 | 817, 3,505, 3,963 | |

Between those runs, `rankcast bench codec` took 19.5, 26.7 and 27.2 µs for a rank-4 decode, against 18.6 at best. Earlier,
after a first second at a quarter of the load, builds with only some of the changes below held 12,000 in flights of 6 with a p99.9 of 14 to 30 ms in four runs of seven.
One run at 24,000 kept up at 72 µs and 209 MB, but for one overflow of the socket. On a 32-core machine with nothing else
running, two runs at each of 12,000 and 24,000 all fell behind. We have no profile of those. In one taken there under other load, the
kernel's copy from the socket cost twice the batch's hash, against under half on 8 cores, so sender and receiver may not share a cache.

In those runs, one short generation sometimes held its stream up for about 180 ms. The same loss cost 5 to 15 ms in the simulator, which pointed at the harness: its stand-in
source and keepers passed on only messages, and repairs had since become frames. So every repair waited until the relay gave up on frames, and the runs above that fell behind
had a crippled way back. With that mended (27dc1a9), two runs with one repair each had slowest batches of 40 and 64 ms. Runs that fall behind still do not recover under load.

## Where the time goes

`perf record` of a 4 s run at 12,000 a second, the one that had a p99.9 of 37 ms, and 70 µs a batch.

| part | µs | before |
| --- | --- | --- |
| decoding, checks of spares, and audits' arithmetic | 21 | 36 |
| opening seals | 14 | 20 |
| the batch's hash | 8 | 8 |
| copies, allocation and counting references | 8 | 16 |
| the kernel: reading and wake-ups | 6.5 | 27 |
| the application, which hashes each batch | 3 | 12, with audits |
| the header's signature | 1.5 | 13, in flights of 3.8 |
| the rest, none over 1 | 8 | 22 |

The last column is from a whole mesh at 5,000 a second, so it is not a like comparison: a busier receiver wakes less, and its flights are fuller.
Fed in flights of 6, the earlier code took 132 µs at 3,000 a second, and fell behind at 6,000 in two runs of two.

## New pages cost more than decoding

We expected a flat profile, and found up to a quarter of it in page faults. A page that is new to the process costs 1.5 µs here, and 8 if
the host has taken it back. A batch is 12 pages, and its frames 18. So a receiver that fell behind grew its backlog into new
pages, which made it slower still. Even the 128 batches that it keeps for each stream come to 70 ms at that price.

A node with a heavy declared load now touches its read buffers and its batches' memory when it starts, and uses them again and again. That costs an idle
receiver up to 75 MB at the full declared load, and nothing at a light one. The first burst of audit jobs still takes about 5,000 new pages, which
is the likely cause of delays of up to 65 ms as an attack begins.

## Designs tried

Whole runs differ by more than any one change, so parts were timed alone or as shares of a profile.

| change | effect | kept |
| --- | --- | --- |
| Lending the read buffer to the worker that opens its seals | one copy fewer, and none on the sockets' thread | yes |
| Opening seals in place there | not built: one kept frame would pin 64 KB | no |
| Opening into the latest free chunk, uncleared | clearing fell from 1.8 to 0.5% of the profile | yes |
| Touched pages handed back to the allocator as traffic begins (fd6f8e4) | the allocator gave out others, so it saved no fault | no |
| Prefetching a product's outputs, for batches' cold memory | costs nothing when they are warm; its gain was not timed alone | yes |
| Decoding the first n packets without ranking them first | ranking was 2.5 to 3% of the profile. A liar can waste one decode in 32 | yes |
| Three more spares for the decoder, once their blend shows an error | a rank-4 decode at k = 32 took 21.8 µs with four spares and 27.1 with one, on a busy core | yes |
| Counting a large audit job as three | a third of the jobs for as many audits | yes |
| curve25519's AVX-512 code, set in `.cargo/config.toml` and chosen at run time | a strict check falls from 32.5 to 20.2 µs | yes |
| Remembering recent keys' points | 3.2 µs for each check | yes |
| Signatures by `aws-lc-rs` | 25 µs, and it is not the strict rule | no |
| Checking signatures in batches | not built: it accepts some that the strict rule refuses | no |
| `ring` or `graviola` for seals | 211 and 245 ns to open a datagram, against 165 | no |
| Leaving spares unopened | not built: it would hide a liar whose packets come last | no |
| Fat LTO, in one code unit | no gain outside the noise, and a far longer build | no |
| Huge pages (`MIMALLOC_ALLOW_THP`) | 78 µs against 70 in one pair of runs; both of another pair fell behind | no |
| mimalloc | glibc's allocator and page faults were over a tenth of all CPU time. It adds 1.4 MB to an idle node | yes |
| Filling a batch's end before hashing it | 4 µs at each of source, keepers and receivers | yes |
| A blocking reader takes a burst at once | on one core, waking it and its own work fell from about 39 to 19 µs | yes |
| Emptying the sockets into a 32 MB backlog before any work | the 4 MB socket buffer overflows only while the receiver is off the core | yes |
| Letting messages pass that backlog | repair then starved the live feed: a 0.1 s pause at 3,000 a second cost 804 and 6,677 repairs, against 222 in turn | no |
| [Reduced rows on the last hop](last-hop.md) | about 5 µs | no |

## Why a small loss became a collapse

At 8,000 a second on two cores, 14 dropped reads stopped delivery, and 72% of the run then came by repair. We had blamed repair's
CPU cost, but the receiver was often under 70% busy. A trace of requests showed that the relay held the batches within 10 ms, and took 400 ms to
pass 30 of them on. The likely cause is the message window: a busy receiver queues for over 8 ms, which reads as a narrow path,
and the smallest window carries 60 batches a second. Meanwhile the receiver's memory fills in 0.2 to 0.4 s, and it drops live
batches, which need repair too.

Messages may now always send a tenth of what frames do. After a 50 ms pause at 6,400 a second, two runs of two recovered within 0.5 s, against
one of two before. With the share measured over the base round trip alone it gave 20 MB/s, and one run of three still collapsed. These are few runs.

## What is left

- **Slack.** Decoding, seals, the hash and the kernel's copy are about 45 µs that no tuning removes. With a core that is slowed by half,
  that is most of the 83. Plan for a physical core for 9,000 a second, and more cores for the full load.
- **Once a receiver on one core has shed frames at 12,000 a second, it does not catch up** until the load falls.
- **Socket buffers.** A cap of 4 MB is 5 ms of the full load on one link. A longer time off the core still means repair.
- **Without GFNI,** decoding alone took about 55 µs, before [a sixth came off](decoder.md).
