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
| **Jobs:** the lane hands the driver a pure function, another worker runs it, and the result comes back as an input | It travels as mail, which the simulator already orders. Chosen. |
