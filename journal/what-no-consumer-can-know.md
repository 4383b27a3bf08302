# What no consumer can know

Each of these has two histories that look the same to every party that is left, and that need different answers. Each has an expected failure in `cli/consumer_limits.rs`. The arguments are a model's.

| what happens | the two histories | what is done instead |
| --- | --- | --- |
| A consumer from `now` skips batches when its only receiver loses its disk. | The name was in use, or it is new. The program keeps nothing, and no other node was told. Starting at `oldest` on every young disk would give a new substation minutes of old commands, against the promise of `now`. | `new_consumer` comes first. A second listed receiver removes the case. |
| A command runs twice if its consumer is killed while it runs. | The command had acted, or it had not. Only the command knows. Acknowledging first would skip it instead. | It gets the batch's number, by which it can tell. |
| A pipe's reader that crashes loses what it has read. | It had acted on those bytes, or it had not. A pipe carries nothing back, and a reader that is done may exit at once. | `--exec` and `--out` acknowledge. |
| `subscribe --position` waits for good if its parent waits for its exit before reading. | The parent will read after the exit, or will die first. Saving at the exit skips batches in the second, and not saving repeats them in the first. | It warns after 5 s. [Both other choices were built](consumers.md#what---position-still-does). |

## Two subscribers with positions cannot append to one file

Release 0.4.0 allowed that, and a tester (a model) reported the refusal. I looked for a safe way to lift it, and built none. A lock around each write would let one subscriber cut off half a line that the other had left.
But it cannot tell the first lines of the other's batch from whole batches, and after a power cut a repair would delete lines that the other had saved as written. A subscriber that was paused under the lock would also stall the other.
Without any repair, a kill joins half a command to the next. One subscriber can read both streams into the file.
