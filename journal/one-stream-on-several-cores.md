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
| A second lane that owns the mesh's side of the stream | Frames, top-ups, feeds' words and links' gauges are all addressed to the stream's lane, so it would pass each of them on. |
| A thread pool inside the lane, such as rayon | The lane would wait for it, and the simulator could not order it. |
| **Jobs:** the lane hands the driver a pure function, another worker runs it, and the result comes back as an input | It travels as mail, which the simulator already orders. The best on paper. |

## The plan

**None of this is built or timed.** The gains are estimates from the profile.

1. A lane pushes a job to its output. The driver mails it to a helper, and mails the result back. With no helper the lane does the work itself, as it does today.
2. The source reserves a flight's serial as the flight closes, and has it encoded while the keepers sync. At most four are out at once. If a committed flight has waited 20 ms for its helper, the lane encodes it itself under the same serial, so no queue can grow without bound.
3. The helper also seals for the mesh, as the packets are in its cache. A third thread seals for the keepers.

| threads | lane | helper | keepers' sender | so at most, a second |
| --- | --- | --- | --- | --- |
| 1 | 280 | | | 3,570 |
| 2 | 179 | 101 | | 5,600 |
| 3 | 107 | 101 | 72 | 9,300 |

A relay's lane is then the next limit.

## What a source and a keeper cost

In full flights, a keeper's 104 µs are 37 in the kernel, 8 for opening, 8 for copies, and 3 each for parity and for listing pieces. Joining each block of pieces as it completes should save about 10, as the reads are then still in the cache.

In lone flights at 25 a second, a source costs 2,137 µs and 17 wake-ups, and a keeper 971 and 10. No function has over 4%. In a trace of a keeper's system calls, about two fifths of its wake-ups were for flights, as many for the log's beats and their acknowledgements, and the rest for pulses. The lab's delay timer adds one to each sending.

| idea | what it needs |
| --- | --- |
| Beats go unacknowledged | They must keep their order with the log's other messages: a report that overtook a promise would start a new claim. So a link would send one that way only while QUIC has nothing in flight, with the count of earlier messages, and the far end would drop it if that count differed. The log sees only a lost message, which it already bears. |
| No mark at the beat for a keeper that has echoed one within half a beat | Marks are then still less than two beats apart, as `Follower::countable` needs. |
| The log's links are watched as others are | Today any log frame makes its link busy, so it pulses every 50 ms. |
