# Cold memory is a twentieth of a relay

**Problem.** A relay in full flights was 1.5 times cheaper than in 0.4.0, against an aim of 2.2. [We had put the flat profile down to memory](full-flights.md): packets are mixed into
fresh heap, sealed from there, and kept. **That guess was wrong, and the aim is missed.** In a chain a relay is 1.45 to 1.67 times cheaper. In the small mesh it is 1.8 to 1.9, with
[parked flights](parked-flights.md), and with flights of 8 where 0.4.0 makes 3.

Figures are µs of processor time for a batch of 48,000 B, with 1% loss behind a liar, on six threads of a Zen 5 virtual machine whose host was busy. Only 0.4.0 had link-time optimisation.
The host drifts by a third, so variants ran **as different relays of one chain**, and changed places between runs. That resolves about 2%.

One trap: a variant whose file most other processes also ran seemed 5% cheaper, even in code that was the same. We take that for shared caches. Each variant got a file of its own.

## What lost

| design | before | after | kept |
| --- | --- | --- | --- |
| The bound: mix into the last buffers used, and keep nothing at all (ce78426a) | 209, 226, 208, 214 | 201, 207, 203, 205 | it cannot be |
| The same, and keep a copy made with streaming stores (ce78426a) | the same | 214, 231, 215, 228 | no |
| Reuse the buffers that the witness lets go, without clearing them (ce78426a) | the same | 201, 214, 208, 213 | no |
| the same again | 227, 213, 220, 219 | 226, 201, 217, 218 | no: 2%, for a pool that no budget counts |
| Each thread's last freed blocks in front of mimalloc (52b661b6) | the same | 230, 206, 216, 219 | not for relays. f9c092e7 has since brought one like it |
| The program's code in huge pages, by a preloaded library | the same | 230, 209, 212, 212 | no: each process would need its own copy |

So even keeping nothing saves 2 to 8%, and no ring or arena can beat that. Slabs for a flight's state were not built: the allocator's symbols went from 14.7 to 9.9 in its trial, and the total by under 2.

## What was kept

The last four rows are 8f4a5f47. Together they took a stream's thread from 142, 163, 174, 176, 171 and 192 to 138, 158, 168, 169, 167 and 186. Each row's own gain is read from the profile's symbols.

| change | symbols | before | after |
| --- | --- | --- | --- |
| Mix first, then hash 44 inputs and 51 outputs in six passes for seven (7596b370) | wide passes | 31.9 | 30.5. The total did not move, but [cut-through](cut-through.md) needs that order |
| Add the inputs as the stir is written, and copy nothing | products and copies | 15.9 | 15.2 |
| Find the rank by forward elimination of all rows at once | elimination | 2.7 | 1.4 |
| Read a hash whole, and not byte by byte through serde | its largest symbol | 1.0 | 0.2 |
| Coefficients and the basis on the stack, and no second list of a parcel's frames | allocator | 11.5 | 10.3 |

The cipher's set-up was left alone. Its library seals out of place only through a state that it copies and wipes for each datagram, and anything else would be writing cryptography.

## What is left

A stream's thread over twelve hops, in flights of 14, takes 174:

| kernel | hashes | cipher | field | signatures | copies | allocator and counts | all else |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 36 | 31 | 14 | 11 | 10 | 10 | 14 | 49 |

The first five are 100 on this host, and the rest has no symbol above 2. Flights of 8 and of 13 cost about 195 and 169, which makes 540 for a flight and 127 for a batch.
So fuller flights are worth more than anything above, and 120 is out of reach here with this format.
