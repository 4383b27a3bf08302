# What a batch costs in a relay's and a receiver's lane

**Problem.** A relay cost 2.5 to 4 times a minimal probe of the same work, and a receiver 4 times. The aims were a relay 2.2 times cheaper than 0.4.0 and a receiver 3 times, and 2 and 2.5 times in flights of one.
**They are missed:** the gains are 1.5 and 1.6 times, and 1.1 and 1.2 times in flights of one.

Figures are µs of processor time for a batch of 48,000 B, with 1% loss and 40% tainted at rank 4, on a Zen 5 virtual machine. They include the lab's shaper. 0.4.0 is its release build. Later builds are optimised without LTO.

## Result

Two seconds from the middle of each run, with the builds in turns, while the machine was nearly idle. ece3b20b also holds the new driver and the ring to subscribers.

| | 0.4.0 | ece3b20b | the probe |
| --- | --- | --- | --- |
| `relay-chain.toml`: an honest relay with one child, in flights of about 4 | 132, 127, 131 | 87, 83, 81 | 56 |
| its receiver | 108, 105, 107 | 68, 66, 62 | 29 |
| the same two with `RANKCAST_ENGINE=avx2`, which 0.4.0 lacks | | 92, 93, 91; 92, 95, 93 | |
| `twelve-hops.toml`: an honest relay | 143, 142, 143 | 100, 104, 101 | |
| its p99.9, ms | 29, 31, 32 | 27, 25, 25 | |
| six streams of 33 a second, 4 relays, 20 receivers: a relay, the liar included | 548, 520, 489 | 498, 481, 460 | 185 with 4 children |
| a receiver there | 256, 237, 224 | 212, 202, 197 | 62 |

So a relay 2.2 times cheaper would be within a tenth of the probe, which has no trails, pulses, heads, store or lab. A receiver 3 times cheaper would be within a quarter.

## What each change gained

Builds ran on the other cores meanwhile, and the same work then cost twice what it does above: sibling threads share a core, and the last cache was of no use. Totals moved by a fifth between runs.
So each gain is read from the profile's symbols, one run each, for a relay with one child that cost 255 at the start.

| change | before | after | kept |
| --- | --- | --- | --- |
| [AEGIS seals](link-cipher.md) (d7fc97e7) | cipher 48, copies 5 | 15 and 18 | yes |
| Fetch a product's inputs a strip ahead (dddb9c4d). Two fifths of the kernel's samples were on its four loads | mixing 19 | 12.5 | yes |
| Statements without allocations, headers read once for three times, trails as slices of the voucher, a manifest in one buffer that is decoded only if a shard was lost, leaves hashed without lists, and a flight freed as it leaves (68888361) | the allocator's three largest symbols 13 | 8. The total fell by about 5% against the source's | yes |
| Sign with `aws-lc-rs` (the same commit) | signatures 22 | 18 | yes |
| Copy a whole chunk before opening it, and all frames before sealing any (34f0ab6f) | copies 27, opening 10 | 22 and 6 | yes |
| Clear a receiver's room before decoding into it (34f0ab6f, undone in aaa8b460) | product 23 | 19, and 3.5 to clear | no |
| Mix each generation as soon as it is whole (cfc9a87b) | mixing 14.8 | 14.6 | yes, for the next row: it frees the socket's buffers at once. By itself it gained nothing that we could see |
| Open frames in the socket's buffer (c86d7ea1) | copies 22, and 10 at a receiver | 15 and 6 | yes |
| [Stirring](#stirring) (11a07631) | field arithmetic 16, and 20 at a source | 9 and 13 | yes |
| the same on the AVX2 engine, whole nodes | relay 268, source 473 | 208 and 407 | yes |
| glibc's allocator; tcmalloc; jemalloc, against mimalloc's 248 and 238 | | 250, 248; 239, 234; 309, 321 | no |
| Huge pages for the heap, against 232 and 229 | | 206, and 307 with a stall of 2 s | no |

**Wrong guesses.** We took the allocator for the largest part, and expected a third from the evidence's rewrite. Its samples are cache misses, which move to whoever touches the memory next.
We also meant to pool the buffers that are mixed into, to save clearing them. But short copies into cold memory cost 12.7 µs a batch with their seals, and long ones 6.9, so one long clearing is a cheap way to get the memory.

## Stirring

A dense mix of 44 packets into 51 is 2,244 products of a row. Where a child takes the whole rank from one parent, all that it needs of the mix is that any 44 packets do.
So the 7 spares are y = Vx, and the others x + Uy, with random U and V: 616 products. Every packet is still a random combination of all inputs, so errors spread and entry links are found as before.
If L packets are lost, the 7 equations have L unknowns, and lack a rank as seldom as dense rows do. A test counts that over 25,500 draws.

Fewer than n stirred packets are not generic: two parents' halves would overlap. So the signed plan lists the stages that stir, and a stage with any child that has a second usual parent or a smaller flow mixes densely.

Passing the inputs on as they came would also save their leaves: the probe goes from 86 to 70. We did not build it, since relays would then not mix.

## What is left

The relay on the busy machine, 198 in all, just before stirring:

| kernel | hashes | signatures | copies and clearing | allocator | field | cipher | reference counts | all else |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 43 | 31 | 18 | 16 | 15 | 14 | 12 | 4 | 45 |

Outside those kernels, no function takes over 2.2 with its allocations, but for the copy before the seal (10) and the clearing (6). The lab holds frames for their link's delay before it seals them, so that copy reads cold memory.

In flights of one a relay takes 493: the kernel 155, seals with their copies 58, signatures 57, QUIC and links 35, the allocator 34, the loop 28 and hashes 25. It wakes four times for each batch, as in 0.4.0, and a receiver 1.4 times for 2.6.
Mixing, evidence and their signatures are about a quarter of it, so nothing in the lane can halve it.

| not built | why |
| --- | --- |
| Slabs, and runs of frames in place of a `Bytes` for each | The counts are 2% of a relay. Packets no longer allocate, and are moved from the seal to the mix |
| Leaves of several generations in one pass | About 2 µs |
| Tables for each key in signature checks, or checks in batches | The first is writing cryptography. The second accepts signatures that a strict check refuses, which could convict an honest relay |
| Sending packets before their statement | A child could hash while its parent mixes, which we estimate at a third of a hop's work in delay. It saves no processor time |

## The tail over twelve hops

We looked for waits, and found none. In the simulator the path takes 12.8 to 14.7 ms for each of 12,000 batches. On real sockets the first and the last relay made the same number of emissions, so no flight was split,
and nothing was short or topped up. The tail is the hops' work and their waits for a core, so it falls with the cost.

Two of the six streams of 2,000 a second over twelve hops, on 12 cores, which is 10,700 a second on 32:

| | p50, ms | p99.9 |
| --- | --- | --- |
| 0.4.0 | 36 | 74 |
| ece3b20b, nine runs | 23 to 24 | 28 to 31 in seven, 45, and **78** |
| on the busy machine, 0.4.0; 11a07631 | 2,402; 212 | 2,862; 796 |

In the run with 78 one whole flight came by repair, as the machine's load rose. Seven more runs did not show it again, and we do not know its cause. A lost manifest should be some fifty times rarer.

## Repair, and past the limit

Two relays and a receiver in a row were paused for 6 s at 1,500 a second, so that 98% came by repair. A relay then cost 80 and 79 against 81 live, a receiver 53 and 51 against 53 and 52, and the source 230 against 174.
A relay copied each repair five times. ece3b20b removes one copy, and its gain was not measured by itself.

One source, 4 relays and 12 receivers on 6 busy cores carried 1,000 to 1,400 a second live. They were offered 800, then 2,000 for 6 s, and then 800 again:

| | delivered in each second of the surge | p99 under 50 ms again, s after it |
| --- | --- | --- |
| first run | 1,018, **547**, 1,228, 1,293, 1,136, 1,514 | 6 |
| second run | **577, 218**, 1,315, 1,362, 1,134, 1,518 | 7 |

From the third second the mean is 92 and 95% of 1,400. Over all six it is 80 and 73%, against the aim of 90. That is [the known dip](overload.md#the-dip) as receivers leave the live feed, and it is not mended.
