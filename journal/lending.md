# A stream borrows idle room

## The problem

A source admitted 1.2 times its declared rate, after a burst of 100 ms. So the declared rate was a cap, and a stream that sent just that rate in clumps queued at its own source, on an idle mesh. Publishers also took turns by batches while admission charged by bytes, so a job of large batches starved small commands.

One pair of numbers did three jobs. The rate protected disks and catching up, which care about tens of seconds. The burst protected processors and links, which care about tens of milliseconds.

## The rule

Each job has a token bucket of its own. The table is at the top of `log/src/writer/admission.rs`, and [the manual](../docs/planning.md#overload) has it for operators.

- **The deep buckets** hold 2 s. A keeper's advised disk already allows for 90 s of the stream where 45 are retained, so 1.2 × 45 + 2 fits.
- **The lasting rate** rises above 1.2 only if links, nodes and disks all declare the room. It stops at twice the declared rate, or 200 a second, because a receiver fetches at four times that rate at most. A stream that ran faster for long would turn an outage into a loss.
- **The peak** is three times the rate where nodes declare nothing. This replaces the haste after a failover, which was 1.5 times for 2 s.
- **The wire's** bucket no longer stops at 1.2, but only at the stream's share of its fullest link.
- **A turn** is one batch of the declared length. A longer batch overdraws, and its publisher sits turns out, as in deficit round robin.

## What each change gained

Simulated, but for the last row, which is real processes.

| case | before | after | by which change |
| --- | --- | --- | --- |
| `clumps-wait-on-an-idle-mesh.toml`, p99.9 | 773 ms | 50.6 ms | the deep buckets and the peak |
| the same | 50.6 ms | 33 ms | 64 batches at once, for 32 |
| `surge.toml`, the slowest batch | 1,174 ms | 22 ms | the deep buckets and the peak |
| `overdriven.toml`, the slowest acknowledgement | 1,726 ms | 1,726 ms | none: its links are full |
| 500 commands beside 80 batches of 49,000 B | 297 stale on 0.6.0 | none, and the oldest took 0.2 s | turns and the deep buckets together |

The peak's shape, as the clumps' p99.9 in ms on seeds 1 to 6:

| rate, and batches at once | p99.9 |
| --- | --- |
| 3, and 32 | 51, 53, 40, 28, 32, 38 |
| **3, and 64** | 33, 28, 27, 28, 30, 26 |
| 6, and 32 | 32, 28, 27, 28, 28, 26 |
| no limit | 33, 28, 27, 28, 30, 26 |

Both middle rows reach the floor. A peak of six times would be 12,000 batches a second on a full stream, for a third of a second. The larger burst changes nothing for such a stream, whose 100 ms are more than 64 batches.

## Weighed and not built

- **Turns of bytes alone.** A job of 50 B batches would then get a thousand turns for each full command, and admission counts each of those as a batch. A turn must count whichever is scarcer.
- **Lending what keepers measure of their disks.** Keepers of several streams may share one, and each would lend the same room. It would also let a job push out the history that `keep_s` asks for, with no word from an operator.
- **A file's 786 KB on links with no declared capacity.** Such a link may be a line of 64 kbit/s.

## What is left

`Room::fullest_node` is always `None` until plans know what their nodes can do. So no stream yet runs above 1.2 times for good, and the peak is 3 even on nodes that are declared to be nearly full. Admission's side of that is built and tested.
