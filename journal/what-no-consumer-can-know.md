# What no consumer can know

Each of these has two histories that look the same to every party that is left, and that need different answers. The arguments are a model's.

The first and the third have since been closed by [refusing what cannot be made right](positions-and-now.md). The second stays: a command runs at least once, and `RANKCAST_MAY_REPEAT` tells it when to check. `cli/repeats.rs` tests that promise.

| what happens | the two histories | what is done instead |
| --- | --- | --- |
| A consumer from `now` skips batches when its only receiver loses its disk. | The name was in use, or it is new. The program keeps nothing, and no other node was told. Starting at `oldest` on every young disk would give a new substation minutes of old commands, against the promise of `now`. | `new_consumer` comes first. A second listed receiver removes the case. |
| A command runs twice if its consumer is killed while it runs. | The command had acted, or it had not. Only the command knows. Acknowledging first would skip it instead. | The start warns, and the command gets the batch's number. |
| A pipe's reader that crashes loses what it has read. | It had acted on those bytes, or it had not. A pipe carries nothing back, and a reader that is done may exit at once. | `--exec` and `--out` acknowledge. |

## Checked by a second reader (a model)

| argument | what I tried against it | verdict |
| --- | --- | --- |
| A lost disk | Whether the receiver can know of its loss. | It often can: [fixed](bugs/consumers-lost-file-skips-commands.md) where only the file is lost. With the whole folder gone, only other nodes could remember a name. A new key in the topology shows a new machine, but not which names it had. |
| A repeated command | Saving "begun" before each command, and skipping a begun one. | That skips a command which was killed before it acted. The argument holds, but not for the silence: [a start now warns](bugs/consumers-repeat-without-a-warning.md). |
| A pipe's reader | Taking back the last group when the reader goes. | `subscribe` into `head -1` would then never move on, and a reader may crash after `subscribe` has ended. It holds. `subscribe` now says how far a reader that has gone had read. |
| A parent that reads after the exit | A process that outlives the command. | [Fixed](bugs/consumers-subscribe-waits-for-its-parent.md) for a pipe, and not for a socket. |
| A shared output file | Sharing only while each batch is one line. | [Fixed at the second attempt](bugs/consumers-shared-output-file-is-refused.md). |

## Checked by a third reader (a model)

These were tried on paper, and none was built.

| bug | what I tried against it | verdict |
| --- | --- | --- |
| A lost folder | Having the client remember that it has run, or the monitor keep names. | A consumer is for programs with no disk, and a monitor must not affect delivery. Keepers could hold the names, at the price of a new protocol in which receivers write to the log. That fix is left to try. |
| A pipe's reader | Taking batches back if the reader's exit status is bad. | Only its parent learns that status, and a reader that fails may have acted. It holds. |
| A repeated command | A supervisor that outlives the consumer, and records the command's exit. | A power cut or a service manager ends both. It holds. |
| [A position beyond the head](bugs/consumers-position-beyond-the-head-is-taken.md) | Asking the keepers where the log ended. | They can say so only for now, and not for when the subscriber began. It holds until commits are timed in the log. |
| [A dead run after a boot](who-holds-a-name.md) | Bounding its age by the machine's uptime, or saving its birth on the receiver's wall clock. | The first helps only if the boot came before the live run's start. The second lets another wrong clock repeat commands. Having the live run go on from the other's position is left to try. |
| [A stalled line](bugs/clients-publisher-gives-up-late.md) | Giving up at the limit. | That fails a line which holds its bytes for 6 s. TCP's count of retransmissions would tell the two apart, though not behind a proxy, and is left to try. |
| [A wait for an expired batch](bugs/receipts-are-lost-at-a-takeover.md) | Looking for a way in which it says "no". | It ends as `Unavailable`, or as `lacking`, and both mean unknown. "Left out" needs a history that the writer has checked. |

A stale batch can stay `lacking` too. In one of ten runs of an outside checker, a receiver lost its disk at 63.1 s and came back at 66.8 s. Its consumer left out two batches from 65.6 s.
An earlier run might have acted on them, for all that the receiver could know, so "left out" would have been a guess.

## The fixes that were left to try

The third reader's ideas were worked through by a fourth (a model), again on paper. None was built, and each bug stays open.

| bug | the idea | why it was not built |
| --- | --- | --- |
| A dead run after a boot | The live run goes on from the other's position. | Its application would see batches vanish after `begin`, with no signed gap. And if the other was a true successor, the old run would outlive it. Each breaks a promise, where today's end breaks none but availability: a restart goes on from that position. |
| A parent that reads a socket after the exit | Leave a watcher that counts bytes as read only while the reader is still there. | A slow reader that reads all and closes at once then looks like one that read nothing, so commands would repeat with no crash. The socket's error tells the two apart only if no other program has its end, and a parent usually does. |
| A stalled line | End the connection once TCP has retransmitted for the limit. | A line that holds bytes for 6 s makes TCP retransmit too, so it would fail batches that such a line now carries. Behind a proxy it does nothing. |
