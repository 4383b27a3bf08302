# A simulator that can see falling behind

**The problem.** Over 20,000 seeds kept every promise on a protocol that lost 8,772 of 12,000 batches after one cut of 8 s. No fault lasted over
4.5 s, against a retention time of 45. Generated links had no caps or bursts. Work took no time. And the simulator stopped above the link layer, with
a stand-in that had drifted: it dropped frames after a flat 100 ms, so on a link of 4 Mbit/s every batch came by repair, where real processes needed none.

## The real link layer, or a stand-in

The stand-in had been chosen because rustls cannot be seeded, and a seed must replay exactly. That was a wrong guess. Keys decide what sealed bytes
are, but not how many there are or when they leave, and the link already takes a seed for what QUIC leaves to chance. The one way that could be seen for
ciphertext to steer a run is a flipped bit in a protected header, so the simulator flips bits only in a datagram's tag. `a_seed_replays_exactly` passed at once.

Both were built: the stand-in is in 7122bda, and d852d71 replaces it. Times are single runs of a development build on a busy machine, so only their order of size counts.

| | stand-in | real links |
| --- | --- | --- |
| core-seconds for a seed of the long campaign | 5 | 10 to 12 |
| 160 relays and 900 receivers, 2 s at 10 batches a second | 6 s, 1.2 GB | 16 s, 1.6 GB |

The plan had been to keep the stand-in for very large meshes. The whole grid turned out affordable, and a second model would drift again, so it is deleted.

Within its first hundred seeds, the real layer showed a fault that the stand-in could not have. A link with a round trip of 720 ms healed, and stayed down. Newer
handshakes pushed the dialer's oldest out at the other end, the dialer finished alone, and it did so again every 2.4 s (mended in ebd0f08).
It also showed that the simulator's recorders ignored leases, so that a receiver which woke from a pause seemed live for some milliseconds.

## Processor time

Timing the real work would cost the replay. So [a table](../docs/lab.md#the-simulator) charges by system call, datagram, byte and counter. A round of a node's loop is
worked out at once, and its clock moves on with each charge. The backlog that sheds is the runtime's own type, so a change to shedding is simulated with no more work.

At 2,000 batches a second from each of six sources, in µs a batch:

| | source | keeper | relay | receiver |
| --- | --- | --- | --- | --- |
| measured on 0.3.0, with the lab's shaper | 310 | 110 | 210 | 110 |
| the first table | 399 | 102 | 154 | 131 |
| with the two costs of clients' batches fitted | 328 | 103 | 154 | 112 |

All lanes share one queue of work. Threads were left out: they would add the mailboxes between workers, and the runtime uses them only at rates that no long run can afford.

`scenarios/bench/starved.toml` shows the collapse under overload, at 4e97917. Batches a second, at the worst receiver:

| offered | until the backlog is full | mean of 20 s | worst second |
| --- | --- | --- | --- |
| 130 | 123 | 123 | 116 |
| 190 | 140, for 11 s | 79 | 0 |
| 280 | 156, for 6 s | 111 | 0 |

Real processes of a development build, held to the same share, carried about 45 a second. Offered 200, they too fell to 0 once they shed.

## The campaigns fail on 0.3.0's catching up

4e97917 has both campaigns, the real link layer, and 0.3.0's catching up. It already has top-ups for bursts, and the new rule for what is recoverable.

| run | failed | how |
| --- | --- | --- |
| `lab sim --campaign long --seeds 120`, at 4e97917 | 48 | 47 lost batches that there was room for, and 38 still lagged at the end, most by the whole retention time. 42 of the 65 meshes with a long path failed, and 6 of the other 55 |
| an earlier form of it, 30 seeds, at 7122bda, before top-ups and with the stand-in | 6 | 5 lost batches, by 0.3.0's rule |
| `lossy-liars`, seeds 1 to 300, as files for the release 0.3.0 | 23 | 6 named an honest relay, 4 named the liar late, and 13 lost batches |
| the same seeds at 4e97917, where no packet is used without its statement | 102 | none named an honest relay or was late. All 102 caught up too slowly, and 15 lost batches |

With the new catching up, at 52ad050, 1 of the first 100 seeds of `long` failed.

Two seeds of `long` were also run with real processes, at 4e97917:

| | seed 2, simulated | real | seed 3, simulated | real |
| --- | --- | --- | --- | --- |
| delivered | 23,724 | 23,724 | 3,050 | 3,005 |
| by repair | 3,304 | 3,335 | 483 | 467 |
| expired | 0 | 0 | 943 | 988 |

`lossy-liars` first drew up to 300 batches a second, and named no honest relay in 100 seeds. The fault needs eight requests open at once: at 500 a second
it showed in 1 seed of 60, and at 1,000 in 4. So the runs got faster and shorter.

**Why the load falls to a quarter.** "Every lag returns to zero" is empty once the load has stopped, since all then arrives or expires. Under the full load, a link of twice the
load would need about 150 s to clear 45 s of backlog, which would double a seed's cost. At a quarter it needs 43 s, and those are cheap.

**What they leave out.** The long campaign's rates are low, so that 2,000 seeds are affordable. Limits in bytes, such as a cache's or a store's, are seldom reached in it.

## Where each cost comes from

Work takes the time in this table, divided by the node's `cpu_share`. A node with no share has a core for each 1,000 declared batches a
second, and at least one. `lab run` has the same shares, but a real node's costs depend on its host.

| work | µs each | and for each KB | from |
| --- | --- | --- | --- |
| waking from a sleep; a round of the loop | 15; 1 | | estimates |
| reading a batch of datagrams; sending one | 1.5; 3 | 0.1; 0.2 | [what a link costs](../docs/links.md) |
| sealing or opening a frame; one of QUIC's datagrams | 0.1; 1.7 | 0.13; 0 | the same |
| an input to a lane; what it sends | 0.5; 0.2 | 0.4; 0.28 | [the live path](../docs/sending.md) |
| a flight's header; an emission; a signature on batches that came or are served | 18; 80; 27 | | the same |
| a decode that corrects or fails, beyond a clean one | 22 | | the same |
| an audit | 200 | | an estimate |
| a batch from a client; one to a client; a disk operation | 20; 10; 10 | 1; 0.6; 1 | fitted to [a whole mesh](../docs/performance.md) |

It runs the node's own loop, with one worker for all lanes. It leaves out the limits on mail between threads, the cost of planning, of
handshakes and of a relay's corrections, memory, gRPC, and the runtime's alarms. Its clients retry, give credit and honour leases as the real ones do.
