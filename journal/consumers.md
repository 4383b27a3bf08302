# Positions move only by acknowledgement

## The problem

`subscribe --position` followed what it had written. Each kind of output then needed its own guess at what had been read, and testers kept finding the next kind: terminals, TCP, datagrams,
half a line after a kill, a sync that waited for other programs. [Bug 3](bugs/03-subscribe-repeats-and-drops.md) shows that for TCP no guess can be right. Only the reader knows, so it must say.

## Where the position lives

| option | why or why not |
| --- | --- |
| in the stream's log | Every substation's progress would cross the mesh and the keepers' disks, and stop when it is cut off. |
| at one receiver | The first design. A start at the fallback then finds nothing, and so does one after a lost disk. From `now`, both skip. |
| **at every receiver that the client lists** | The client sends each acknowledgement to all, and starts from the furthest that any holds. Each was acknowledged, so the furthest skips nothing. |

The table is in the node's shared state, where a lane's worker can read it. One thread writes the whole file behind it, 0.2 s apart, so the disk is never ahead of the acknowledgements, and a stalled one holds up only `flush`.
An append-only file would write less for hundreds of consumers, but needs compaction, and a substation has a few. The file has a hash, since one wrong digit is a silent skip.

**A lost disk cannot be told from a new name.** With one receiver and no running client, nobody remembers. So a start without a position always brings `new_consumer`, the command's default is `oldest`, and `now`
holds only if every listed receiver has answered. The receiver stores the beginning, so that a kill before the first acknowledgement loses no batch, and repeats the notice until there is one.

## The calls

- **`Consume` is a call of its own.** As a field of `Subscribe`, a 0.4.0 receiver would pass over the name, and start at `now`.
- **`Acknowledge` is one too.** I first meant it to be a field of the subscription's requests. But the service reads those only while HTTP/2 lets it reply, so a slow client's would lag by its whole window. Nor could they reach a second receiver.
- **Holders are ranked.** See [who holds a name](who-holds-a-name.md).
- **A name belongs to its first user.** Otherwise the grant to read would let one client make another skip.

## What `--position` still does

| output | before | now |
| --- | --- | --- |
| terminal, TCP, datagrams | skipped what a dead reader left | refused. Bug 3 undid a refusal because nothing could replace it, and `--exec` now can |
| pipe, at the end | what was unread counted if the reader was still there | it does not count. That reader could still die without it, as one does that takes over 2 s to obey Ctrl-C |
| pipe, after a kill | half a batch if unpaced, or in `json` | the pipe is made 512 KiB, and no batch is begun without room |
| file, after a crash | half a batch, joined to the next | cut off at the next start |
| `--out` | `syncfs` before a save | each group syncs the folder that it was written in |

The pipe's change has a cost: a program that waits for `subscribe` to exit before it reads looks the same as one that never reads, so one of the two must lose.
At first `subscribe` gave up after 5 s, with status 0. That made ordinary scripts act twice. Two runs of `subscribe --count 2 --position f`:

| reader | 0.4.0 | giving up after 5 s | waiting, as now |
| --- | --- | --- | --- |
| `cat`, or `$(...)` | 1 2 3 4 | 1 2 3 4 | 1 2 3 4 |
| a `while read` loop that takes 6 s for each | 1 2 3 4 | 1 2 2 3 | 1 2 3 4 |
| one that starts after 7 s, as `ssh` may | 1 2 3 4 | 1 2 1 2 | 1 2 3 4 |
| one that waits for the exit | 1 2 3 4 | 1 2 1 2 | hangs, with a warning after 5 s |

The hang has since been [mended](bugs/consumers-subscribe-waits-for-its-parent.md). Waiting costs time and no command. Its one victim hangs at its first try, whereas a slow reader would act twice on a bad day only. A child process that outlived the command and saved the position
would serve all four, but a service manager ends it, and it holds the lock against the next run.
Reading the rest back out of the pipe would serve both after a signal, but could take another writer's bytes.

**Half a batch in a file.** [The earlier fix](bugs/clients-crash-leaves-half-a-line.md) cut off another subscriber's write. Now a second subscriber with a position is refused, nothing is cut from a file that grows within 0.2 s, or after a run that ended well, and a note
bounds the cut. I also weighed finishing the batch from a copy, which deletes nothing, but would write a command that has gone stale. A batch of many lines can be cut at a line's end, so its write is noted first.
At first only a run that succeeded cleared its note. So after one that could not reach its receiver, the next start cut off a batch that another job had appended and saved meanwhile. Now every run that ends by itself clears it, unless its disk has failed.
Of 40 kills at a random length, 8 met a write. 0.4.0 left a line that nobody had sent after all 8, and this after none.

**The folder.** Both undone attempts synced a folder found by name after the fact. Now drafts are made in an open folder and renamed by path, which fails if the path has moved, so a name that counts is in the folder that is synced.
`fsync` also reports errors on every supported kernel, which `syncfs` does only from 5.8.

## Faults

One consumer with `--exec` and `--from now`, two receivers, 50 batches of 20 KB a second, and 153 faults in a minute: kills and stops of the client, rivals for its name, and receivers that were paused, killed, wiped or given an old file.
Of 2,915 batches none was skipped or cut short, and 25 were repeated. A wipe was drawn only while the other receiver had a file.

## Speed

Batches a second, on 4 shared cores at a load average of 80 to 90, so only ratios mean much. The first two rows are the worst of three runs of `cargo bench --bench interfaces -- ceilings`. Python's binding was a debug build.

| | 100 B, subscribe | 100 B, consumer | 48 KB, subscribe | 48 KB, consumer |
| --- | --- | --- | --- | --- |
| plain gRPC, awaiting an acknowledgement for each reply | 206,000 | 199,000 | 29,100 | 16,200 |
| Rust, acknowledging each batch | 238,000 | 151,000 | 53,600 | 31,500 |
| Python, the same | 82,000 | 57,000 | 24,700 | 16,100 |
| `--exec :`, six runs | | 270 to 500 | | 340 to 720 |

A pipe is as quick as in 0.4.0, in alternating runs: 181,000 to 227,000 against 200,000 to 236,000 at 100 B, and 16,600 to 20,600 against 15,300 to 19,000 at 48 KB.

`--out` is bound by flushes. Each change alone, in alternating runs:

| | 100 B | 48 KB |
| --- | --- | --- |
| 0.4.0 | 181 to 237 | 203 to 237 |
| the folder's sync for `syncfs` (ff9da80c) | 264 to 305 | 268 to 316 |
| and a group's files synced by up to 16 threads | 1,417 to 2,667 | 1,223 to 1,345 |

I had thought that starting every write first made the later syncs free. But each still flushes, and the kernel merges only flushes that wait together. In a script, syncing all before renaming any gave 654 to 4,460, and threads 2,569 to 4,688.
`--exec` starts a shell for each batch. A full stream needs a client library.

## A vanished TCP client

Keepalive began after 30 s, and then took the kernel's nine probes of 75 s. With data in flight it does not run at all. `TCP_USER_TIMEOUT` of 30 s covers both. It also drops a client that is paused for that long with a full buffer, which then resumes.

## The design in 0.5.0: how each output acknowledges

[Pipes and sockets have since been refused](positions-and-now.md). For today's rules, see [acknowledgements](../docs/cli.md#acknowledgements).

Ctrl-C, SIGTERM or a bad batch repeats nothing that was acknowledged. A crash repeats the batch in hand, and up to 0.2 s before it.

- **A command** gets `RANKCAST_STREAM`, `RANKCAST_SEQ`, `RANKCAST_PUBLISHER`, `RANKCAST_REQUEST`, `RANKCAST_AGE_US` (empty if unknown) and `RANKCAST_STALE` (0 or 1).
  The first two tell a repeat. Its input is whole even if `subscribe` is killed. Ctrl-C does not reach it, and a stop waits 5 s for it.
  One that outlives its run may overlap the next run's, unless a service manager ends it.
- **A folder's** files appear whole, in groups that take about 0.25 s more than one batch. A kill can leave drafts, whose names start with a dot, and which you may delete.
- **A file** that a crash left with half a line loses that half at the next start, which repeats the batch. In `raw` and `framed`, and with `--count 1`, it goes back to its length at the last save,
  so let no other program append to those. Two subscribers with positions cannot share a file.
- **A pipe** gets no batch until it has room for all of it. With `--position` the command ends only once its reader has taken the rest, or gone, so read before you wait for it. After a signal the reader has 2 s. What is then unread comes again, with a warning.
  So does about 0.1 s of a socket reader's work, if it leaves anything unread. What a reader has read and not acted on is out of sight, so use `--exec` where a crash of the reader must skip nothing.

A pipe or a Unix socket is given about 0.1 s of its reader's work at a time, so a slow reader gets states and stale marks on time. Two things are not
paced, as the reader may be waiting for the end: the last 64 batches of a `--count`, and a pipe that nobody has yet read. A reader that
stops or buffers, or a disk that stalls, leaves batches to age: `json` gives each an `as_of_us` on Linux's `CLOCK_BOOTTIME`, so add the time since then to `age_us`.
