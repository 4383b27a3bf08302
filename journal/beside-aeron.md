# Beside Aeron

Zenoh and NATS ride on TCP or QUIC, so loss decides their figures, and beating them tenfold says little. Aeron is built for this job: UDP, mapped logs that already hold wire frames, and threads that spin.
It is the strongest peer that we know, so `compare/` now has it, set up as well as we could.

## What a first trial found

That trial ran Aeron 1.54's C driver and rankcast 0.6.0 in turns on 20 cores of a shared Zen 5, with a throwaway program in C for the clients. These are the highest rates, in messages of 48,000 B a second, whose p99.9 stayed within 50 ms.

| loss | rankcast 0.6.0 | Aeron, one stream | Aeron at its best |
| --- | --- | --- | --- |
| none | 3,500, in two runs of three | 2,500 | 6,000 |
| 1% | 3,000 | 300 | 3,000 |

rankcast stopped at the same rate whatever the loss, on under 6 of the 20 cores, which pointed to a serial stage.

| setting | what it did, in one short run each |
| --- | --- |
| A core for each spinning thread | At 7,000 a second on clean links, 15 ms where unpinned threads were 1.8 s late. |
| A driver for each subscriber on the last relay | 6,000 in place of 2,500 to 3,000: one thread could not send three copies, as Aeron uses no segmentation offload. |
| Asking for a gap after 1 µs, and again soon | At 1% loss and 200 a second, 92 ms in place of 216. |
| Cutting each message over 34 streams | 3,000 in place of 300 at 1% loss. A stream asks for one gap at a time, so a round trip of 4 ms mends about 250 a second. |
| With that: reading feedback in every round, fewer status messages, asking again after 5 ms, and 8 packets a call | Without them, striping collapsed at 4,000 to 6,000. |
| Frames of 8 or 16 KB, as IP fragments | No gain that held, and 1.5 bytes on the wire for each at 1% loss. Left out. |
| Relays that check for room before they poll | One that blocked on a full stream starved the others. |

The emulator had to change too, since Aeron sends lone packets where the others send bundles. It now has a thread for each direction of each link, naps on a busy link in place of waking for each packet, and joins packets that are due together. Each run reports how busy its busiest thread was.

## How it is built in

| option | verdict |
| --- | --- |
| Keep the program in C | It had its own copy of making, checking and scoring messages, so the two systems would not have been judged by the same code. |
| `aeron-rs`, a client in pure Rust | It needs no C toolchain, but it is not Aeron's own client, so a poor figure could be its fault. |
| **`rusteron-media-driver`** | Built. It compiles Aeron's own C driver and client. CI pays for that with CMake and libclang. |

Relays pass each datagram on as it comes, and do not put messages together first as the trial's did.

## My first set-up was unfair to it

I gave each driver a core, and left everything else free to run anywhere. The emulator's threads run at real-time priority, so I suspect that they woke on their senders' cores and took them. Keeping all else off those cores (`cores.rs`) changed the result as below. The two sets ran on different virtual machines of 32 AMD EPYC cores, three runs each.

| p99.9, ms | all else free (50c7a027) | all else kept off (83103b66) |
| --- | --- | --- |
| no loss, 3,500 a second | 11, 70, 712 | 9, 340, 28 |
| no loss, 5,000 | messages missing in all three | 70, 370, 179 |
| 1% loss, striped, 3,000 | messages missing in all three | 51, 43, 47 |

The first column would have let us claim a win at 1% loss. I doubted it only because the first trial had done far better.

**The aim of twice Aeron's rate at 1% loss is missed, and so is matching it on clean links.** At that point, [the source's one thread](one-stream-on-several-cores.md) was what stopped a stream.

## Builds toward 0.7.0

*Cores* is the servers' and clients' processor time, and *wire* the IP bytes on a link for each byte of payload.
At 1% loss both are near their limits at 3,000 a second. There Aeron's p99.9 stayed within 50 ms in two runs of three, and rankcast's in one, on half of the cores. These runs are of builds toward 0.7.0, on virtual machines of 32 AMD EPYC cores whose hosts were often busy. The rows for 1% loss had logs in memory. Those with no loss are from before a source could use several cores.

| loss | system | rate | p99.9 of each run, ms | median, ms | cores | wire |
| --- | --- | --- | --- | --- | --- | --- |
| 1% | rankcast | 3,000 | 252, 26, 104 | 23 | 6.4 | 1.56 |
| | | 4,500 | not all came, 509, 255 | 814 | 9.1 | 1.09 |
| | Aeron, striped | 3,000 | 651, 43, 41 | 24 | 12.9 | 1.06 |
| | | 4,000 | 1,557, 56, 393 | 471 | 12.9 | 1.01 |
| none | rankcast | 2,000 | 70, 55, 333 | 24 | 4.6 | 1.49 |
| | | 3,000 | 47, 279, 215 | 36 | 6.9 | 1.49 |
| | Aeron | 3,500 | 9, 340, 28 | 8 | 12.9 | 1.04 |
| | | 5,000 | 70, 370, 179 | 8 | 13.4 | 1.04 |

Each run was timed for 5 s. At 5,000 the emulator was at least 90% busy, so Aeron may carry more. It syncs nothing to disk here, encrypts nothing, and checks no relay. Ten of its cores spin whatever the load.
