# The IEC 104 gateway

## The problem

Two promises pull against each other. An undeliverable command must get a negative confirmation, and one in doubt must not. With one batch for each command, the master's gateway sees the same in both
cases: no reply. A negative confirmation then may be a wrong answer, and the operator's next step after one is to send the command again.

| design | never twice | a dead substation's command | cost |
| --- | --- | --- | --- |
| one batch, with a position synced before the RTU is called | while the disk is not put back | in doubt | a sync |
| one batch, and start at `now` | unless two gateways overlap | in doubt | none |
| one batch, refused unless a probe was lately answered | the same | in doubt, until the next probe | probes to every station all day, which metered lines cannot bear |
| **a ticket, then a commit** | yes: the ticket is in one process's memory, and is spent | refused, truly | a second round trip |

Only the last was built. Doubt is left only for a failure between the ticket's reply and the commit's. IEC 104 cannot say that, so the master gets no confirmation, as from an RTU that died, and the log says why.
In 24 kills of the two gateways under four masters, 197 commands operated, none twice. 13 of them got no answer, and none a negative one.

A batch has one reply, so a third fetches the termination. Holding the confirmation back for it would cost as long as the switchgear takes.

## Why not the `iec104` crate

The gateway must pass bytes on unchanged, and take a command from the mesh only when the window has room, since its age is judged then. The crate is a whole client and server with typed objects.
The frames and timers that are needed here take under 200 lines, with no I/O, so they can be fuzzed. The tests compare both ends' bytes with `c104`'s.

## Latency

`crates/rankcast/tests/hosts/bench_iec104.py`, with all twelve processes on 4 cores of a busy virtual machine whose disk was shared. The target is a p99 of 30 ms.

| build | commands | p50 | p99 |
| --- | --- | --- | --- |
| debug | back to back | 17.1 | 30.7 |
| debug | 0.1 s apart | 12.6 | 18.8 |
| optimised, two runs | back to back | 23.6, 18.3 | 47.8, 33.0 |
| the same | 0.1 s apart | 12.4, 12.6 | 23.0, 29.5 |
| the same, five commands each | 2.5 s apart | 21.2, 19.4 | 22.3, 32.5 |
| optimised, with the logs in memory | back to back | 11.6 | 21.6 |

So it is met for commands 0.1 s apart, and missed back to back on this disk. The build makes no difference, and the disk does: a command waits for two commits, and back to back probably also behind
the third batch of the one before.
In one more run, 20 ms apart, a command that was refused after one round trip took 13.1 and 24.9 ms, and a whole one 21.6 and 46.3. That is the price of a true refusal.

The third batch is not the cause. 9bcb6f2a held it for up to 10 ms, to leave with the next command, and was reverted. These are p99s back to back, in alternating runs of debug builds:

| logs | without | with |
| --- | --- | --- |
| in memory | 22.1, 21.2, 20.7 | 20.0, 19.8, 20.0, and each median 0.3 to 1.6 ms worse |
| on the shared disk | 23.6, 30.3 | 25.5, 30.3 |
| the same, with a load average of up to 460 | 76.7, 85.1, 79.6, 76.3 | 156.3, 80.9, 39.1 |

58a69ca0 then gave 38.7 and 39.1, and 37.1 with commands 0.1 s apart. So the target is missed on a busy disk. One batch and its reply take 11 ms there through the C library, so the gateway adds nothing to its two.
What is left is to fetch the ticket without a commit, for which the mesh has no message. A ticket fetched ahead would put a dead station's command in doubt.

## A master that never began

The manual's example hung once in CI. On three busy cores, 7 of 579 starts of the `c104` 2.2.1 client connected and then sent no byte at all, so the gateway had no STARTDT to answer. The example and the test now ask it to send one.
