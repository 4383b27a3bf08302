# Two rules for positions

Release 0.6.0 listed eight bugs of `subscribe` and of consumers, and most had been mended once or twice before. They had two causes. This file says why each cause was removed, in place of a ninth mend.

## A position moves only on a real acknowledgement

**The problem.** `subscribe --position FILE | program` counted a batch as done once the program had read it. A program that then crashed lost the batch. Making "read" exact had already cost a watcher process, a walk of `/proc`, a reading of a socket's memory, and turns in a shared file. Two hangs and a joined half line were still open.

| option | result |
| --- | --- |
| Take the last group back when the reader goes. | Rejected earlier: `subscribe \| head -1` never moves on, and a reader can crash after `subscribe` has ended. |
| Look at the reader's exit status. | Only its parent gets that, and a reader that failed may have acted. |
| Refuse the output. | Chosen. It removes 682 lines of source and adds 149. |

The refusal needs somewhere to send a pipe's reader. So every line of `--format json` that moves a stream now has its `position`. A reader that stores it with its effects acts exactly once, which the position file never gave it.

- `--from POSITIONS` reads only the streams that it lists, so such a reader would never have seen a new stream. A further line `oldest` now stands for all others.
- The pacing of pipes stays. It looked like part of the waiting, but it keeps batches from ageing unseen in a pipe.
- `/dev/null` is still taken. Nobody reads it, so nobody can crash with a batch.
- **A lock alone does not end shared files.** One subscriber crashes with half a line, a second starts, and its first line is joined to that half. So the extended attribute that names the writer now stays from the start until an orderly end, and any other subscriber is refused meanwhile, unless the file is empty. On a file system without such attributes only the lock is left.

## A run that keeps positions has no `now`

**The problem.** `now` stood in a service's command line, and was worked out again whenever a position was missing: after a lost disk, in a new stream, at a fallback. Each case had its own guess: a second file of names, a wait for the disk, `now` turning into `oldest`, and a rule of 3 s for whether a stream was younger than the run. Five bugs were left between the guesses.

| option | result |
| --- | --- |
| Filter an added stream by ages. | Tried in 0e448de1. It skipped fresh commands, and ran old ones after a restart. |
| Have keepers remember consumers' names. | It needs receivers to write to the log, and mends only the lost disk. |
| Make `now` an act, and not a setting. | Chosen. `--from now --count 0` saves the heads once. Every missing position then means `oldest`, which can repeat and never skips. |

- `--count 0` finds the heads with a plain subscription, and gives them to the consumer as positions. So the receiver needs no exception for it, and it works at a receiver of 0.6.0.
- The library refuses `now` too, since a receiver of 0.6.0 would take it. The receiver refuses it in `Consume` and not in `Acknowledge`, because a client asks its first receiver before it knows what the others hold.
- The API refuses `now` only where no position takes its place. A running program therefore survives the upgrade, and stops with a message on the day that it would have skipped.
- A stream that is added to a running subscriber used to outlive any refusal, as a silent stream. This refusal ends the subscriber, or the rule would have turned a skip into a stream that is never read.

**The price.** After a lost disk, a consumer gets all that the log keeps again. A file of consumers that is deleted, and not damaged, no longer raises `consumers_lost`, since the second file was what showed that. Each consumer is still told that it is new. A plain `subscribe --from now` misses about the first second of a new stream.

**A slip.** A test of quotas began a plain gRPC consumer at `now`, and failed on main for a few minutes. I had searched the tests for the flag, and not for the field.
