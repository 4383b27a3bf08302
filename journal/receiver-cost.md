# What a receiver's batch costs, and what could go

This is an account, a design, and [what is built of it](#what-is-built). It follows [lone flights](lone-flights.md).

## The account

Figures are µs of processor time for a batch of 48,000 B at 8c6d9de8, optimised without LTO, on four cores of a busy Intel virtual machine. The meshes are `scenarios/bench/cost-full.toml` and `cost-lone.toml`.
Each column is one run under `perf`, and whole runs differ by a fifth.

| | full flights | lone flights |
| --- | --- | --- |
| the field's kernels | 35 | 44 |
| hashes | 15 | 19 |
| opening seals | 12 | 13 |
| copies, the kernel's among them | 17 | 30 |
| signatures | 12 | 67 |
| the thread that writes arrival times | 9 | 31 |
| the thread that hears the client's reports | 8 | 40 |
| all else | 69 | 249 |
| **in all** | **177** | **493** |

The first five rows are what the format and the promises ask for. In full flights they are half of the whole, so **halving a receiver's cost needs cheaper kernels too.** In lone flights they are a third.
The two threads cost the lane about 25 µs more in lone flights, to wake the one and to hear from the other.

## The design

**Reports of reading.** The client stores its count in a word of its ring, and sends no request for it. The receiver sets a word of its own to say that it need not be woken.
It clears that word while a receipt's query stands or the window is half full, and then reads the count again, as the ring's bells do. The client then reports as it does today.
So receipts stay as prompt as they are, and no timer polls. A peer of an older release leaves its word at zero, which means today's behaviour.

**Arrival times.** The manual says that each is written at once. The lane should wake the writer once in a round and before its clients, and the writer should keep its file open: opening it is half of each write.

| other way | why not |
| --- | --- |
| Gather times for half a second | A killed receiver would lose times of batches that it had delivered. |
| Write from the lane, or store into a mapped file | Either can wait for a disk that hangs. A mapped page faults at the first store after each write-back. |
| A ring in `/dev/shm` | It does not outlast a container's restart. |

**The furthest heartbeat.** A busy stream spends its eight prompt saves in its first seconds. It should save once, and then at each period and whenever it pauses.

**Consumers' saves.** Beside a large file of consumers, a small one should hold only those that have changed, bound to the large one's hash.

**Once for a round.** Handing batches to the subscriptions, and the work that follows each input, take about 10 µs in full flights. They run nearly once for each batch, and could run once for a round.

## What is built

**Reports of reading wake nobody while no publisher waits.** The design above had a count in the ring's header. It proved simpler to leave the report an ordinary request, and only not to ring the bell. The lane already writes to a client's ring itself, so it takes the waiting report as it sends the next batch.
The node says in a word of the ring whether it is patient. It is not while a query for receipts stands, so receipts are as prompt as before. An older node never says so.

Three things would have gone wrong with the plain idea, and were found by reading.

- A request's clock ties the client's ages to the node's. One that had lain in the ring for 400 ms would have made ages 400 ms too high. So such a report is marked `only_read`, and its clock is not heard.
- A reader with a backlog could have been judged `behind` by an old count. So only a reader that has caught up lets its report wait.
- What a consumer has read decides what its successor is warned of. So consumers' calls are never patient, and gain nothing.

**The file of arrival times stays open.** Each is still written at once.

Both landed together, and were not timed apart. Whole meshes ran side by side on six cores of a busy host, six times.

| against the build before | receiver's time | its wake-ups for a batch | the subscribers' time |
| --- | --- | --- | --- |
| lone flights | 0.91 to 0.93 | 3.9 to 2.9 | 0.82 to 0.84 |
| full flights | 0.93 to 0.99 | 1.54 to 1.47 | 0.94 to 0.99 |

The other roles stayed within 0.94 to 1.05. The furthest heartbeat's first eight saves remain: they are a cost of each start and not of a batch, and they guard against restored disks.

**Stopped consumers lie on a shelf.** Each save rewrote every consumer, so 999 stopped ones made a live one write 2.7 MB a second. Now the usual file has under 500 B in that case, and names a file of the stopped ones by its hash.
The design above had it the other way round, with a small file of changes. But a lost file of changes would have moved positions back with no word, while a lost shelf is noticed. The list is still compared in memory at each save.

## What has nothing to give

These were reasoned from the profile, and not built.

| idea | why not |
| --- | --- |
| Reuse an error's space across a flight | Each generation has its own mixing, and a liar may choose a new error for each. Correcting is also the small part: undoing the mixing takes about 25 of the field's 35 µs. |
| Undo the mixing of the data alone, and trust the hash | An error in the parity would go unseen, and checking for one costs an encoding. |
| Fewer calls of `memcpy` in the AVX2 engine | Copies took 8 µs with it, and 9 with AVX-512. Its 40 µs more are in the products. |
| Tables for the source's key in signature checks | That would be our own cryptography. |
