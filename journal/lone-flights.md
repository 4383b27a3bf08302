# What one lone flight touches at a receiver

**Problem.** Receivers are 900 of the grid's 1,085 nodes, and get their flights one at a time, with cold caches. The aims were a receiver 2.5 times cheaper than 0.4.0's at 200 batches a second, and 3 times in full flights.
**Both are missed.** The first is now 1.4 times, and full flights gained a tenth.

Figures are µs of processor time for a batch of 48,000 B at 1% loss, on six cores of a busy Zen 5 virtual machine.

## Result

Release builds in turns, whole runs of 5 s: six streams, 200 a second, 3 relays, 15 receivers and a liar that taints 40%. The new build also has other work on audits, sources and relays.
It still had the allocator's cache, so a receiver now costs about 3% more than these figures.

| | a receiver | a relay | the lab, for each receiver | p99.9, ms |
| --- | --- | --- | --- | --- |
| 0.4.0 | 536, 529, 530 | 1,370, 1,340, 1,411 | 120, 117, 117 | 335, 209, 446 |
| now | 373, 392, 388 | 1,039, 1,106, 1,074 | 81, 82, 83 | 94, 93, 194 |

Beside a build from before these changes in the same run, with no liar, a receiver took 322 for 407. With two streams of 800 a second and a liar that stays, it took 168 for 187. Neither the tenth of the grid nor the AVX2 engine was timed.

## How to see 2% on a host that drifts by 40%

A preloaded library had each node of *one* run start one of several builds, by its number. The builds moved on by one node in each run, and like builds then differed by up to 3%.
Our first trials, of whole runs in turns, had shown nothing, and dealing builds in the order of starting hid the notices' cost.

## The count

A tracer stepped one worker through one flight with its clock held, and a disassembler gave each address. It stepped over the signature, the cipher, the hash and the field's kernels, which other traces counted. It ended before the copy to the subscriber.

| | signature | unmixing and syndromes | hash | opening | all else |
| --- | --- | --- | --- | --- | --- |
| instructions | 220,000 | 166,000 | 55,000 | 42,000 | 99,000 |
| µs of 347, from a profile | 39 | 30 | 12 | 9 | 148 |

The kernel took 60 more, and other threads 49. "All else" was 463 functions in 3,233 cache lines on **367 pages**, 1,468 lines of data on 204 pages, 43 allocations and 34 readings of clocks.
A flight is two reads, a third that finds nothing, a ring of the subscriber's bell and a wait. Of the samples in "all else", three fifths followed a load or a store, and we put the others down to cold code.

## What each change gained by itself

| change | without | with | kept |
| --- | --- | --- | --- |
| The allocator hands out the block freed last (f9c092e7) | 323 | 314 | no: see below |
| One decoding workspace for a thread (9531b5fb) | 326 | 321, which is within the noise | yes: it saves memory |
| Decoded batches are kept only where packets straggle (477ac398) | 321, and 3.6 page faults | 323, and 2.4 | yes: 15 MB for 19 |
| Clients are woken once in a round (ab31bb6e) | 323, and 1.1 wake-ups in the lab | 311, and 0.74 | yes |
| A client's ties are worked out only when they can have changed (280fad8e) | 7 in the profile | under 1 | yes |
| 16 MiB of huge pages, touched at the start | 293, and 2.9 faults | 276, and none | yes, from 10 MB/s. A receiver then has 21 MB for 12 |
| Never purging, without those pages | 293 | 300 | no |
| The code for each flight lies together, against the stale order | 349 | 327 | yes |
| Then hot copies of generic code are named by their hashes | 327 | 322, which is within the noise | yes |
| A list of exact symbols from a profile, against no order, without LTO | 332 | 295 | no: it holds for one build |
| Fetch 300 KB of hot code on waking; a line of each page (0eab4ead) | 295 | 296; 294 | no |
| Fetch the lane's state ahead; and all that it points to (the same commit) | 295 | 290; 296 | no |

The allocator's cache is reverted. With it, 32 MB of packets met 6,124 page faults in a prepared heap, against 8,065 in a cold one, where the heap's test allows a tenth. We did not find out why.

**Wrong guesses.** One load in the allocator had 3% of all samples, and the allocator 6%, but half of that wait only moved to the next user of the block.
We expected most from fetching ahead, and it gained nothing, while both changes that cut *pages* gained 6%. So we take the wait to be for address translation, which is twofold in a virtual machine.

## Batches that are kept for late packets

A receiver kept each stream's last 128 batches for up to 1 s, to check late packets against. That is up to 37 MB of new pages in a load's first second. A batch now goes 2 ms after its feeds have finished.
A packet that comes later, or any parcel of a dormant feed, makes the stream keep batches four times as long as that needed, for a minute. Until then a late packet costs a repair and an audit, within their budget of eight at once.
At first one batch whose last packet was lost held all later ones for its second. 9d9dffba mends that, and is in the result but not in that change's row.

## Notices

With no notices to receivers at all, at 100 a second on 5 relays and 20 receivers, a receiver took 326, 320 and 327 for 307, 351 and 342, and a relay 956, 962 and 967 for 890, 1,002 and 1,028.
So they cost about 3% at most there. The lab's six sources send at the same moments, and notices share the flights' wake-ups. **Uneven sources were not timed,** and should pay more. Two designs were not built:

| | why |
| --- | --- |
| All streams' notices wait for one beat | By our estimate the relay's timer and a tick of each lane cost what the sends save |
| A notice forecasts the next flights, and a child asks only when one is overdue | It needs even traffic, within about 4 ms. On a busy host each late flight would cost a question as well as its notice |

## Not built

| | why |
| --- | --- |
| A straight path that leaves no state behind | Sweeping that state is 6 µs of 280, and the gate and collector outside their kernels about 25 in all. Late packets need most of it |
| A cheaper decode under a known liar | A liar picks a new error each time, so knowing it gives the decoder nothing. Hashing its packets only after a failed decode may still pay |
| A signature check that compares the point's bytes with those of small order, and does not unpack it | 9 µs, but the rule for signatures would then be our own cryptography |
| Undoing a stir by its low rank | Each hop adds 7 to that rank, so nothing is left to gain after three |
| One call for a flight's three reads | About 2 µs by our estimate |
| A shaper that needs no timer | [Links without delay](fixed-costs.md) saved a receiver 3% and a relay 5% |
