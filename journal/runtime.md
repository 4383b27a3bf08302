# Threads, sockets and memory of a node

Threads have since been [rebuilt](driver.md).

**Problem.** A receiver must take 600,000 datagrams a second on one core, a relay must spread over eight, and 1,100 idle nodes must
fit on one machine.

## Plain threads round `ppoll`

tokio's timers count whole milliseconds, and a relay's waits and a pacer's steps are shorter. Each worker is a loop round `ppoll` with a
mailbox. With one worker a frame goes from the socket to its lane with no queue. An idle hop takes 0.08 to 0.15 ms on a busy virtual machine.

A hand-off wakes another core, which is dear here: an idle keeper that woke 180 times a second used 1.4% of a core. So the default is
one thread until the declared load needs more, and a lane's disk operations travel and are answered together.

## Sockets

We began with `quinn-udp`. Its send sets the whole TOS byte to the ECN bits, which erases a link's DSCP, and its receive does not pass on the
kernel's drop count. What was left was four socket options, so the node now calls `sendmsg` and `recvmsg` through `nix`.

Seals are opened from the read buffer into allocations of 13 KiB. Opening them in place would let one kept frame pin 64 KB.

`SO_RCVBUFFORCE` would pass the kernel's cap on buffers. It needs `CAP_NET_ADMIN`, which the service does not have, and figures would
then depend on running as root. The package raises the cap instead, and the node raises an alarm if it is too low.

## Disk

Freeing a 64 MiB file took 11 to 13 ms on ext4 and on tmpfs alike, all of it in the last `close`. Every keeper expires a segment at the same
moment, so a quorum would not hide that. Another thread now does the closing.

## Idle memory

An idle node has 2 to 3 MB of its own. The rest of its resident size is code, shared by every node on the machine, and Linux maps
four fifths of the binary although little of it runs. So the binary's size decides the figure.

| build | code and constants | resident, idle |
| --- | --- | --- |
| with the lab, all for speed, glibc's allocator | 18.5 MB | 16.9 to 17.9 MB |
| the same with mimalloc, fat LTO and one code unit | about 16 MB | not measured: the build took 5 minutes |
| with the lab, cold crates for size, one code unit | 14.9 MB | 16.0 to 17.2 MB |
| without the lab, cold crates for size (the package) | 13.6 MB | 13.4 to 14.9 MB |

The package meets the aim of 15 MB on a small mesh, narrowly. **The build with the lab misses it.**

## What the code relies on

| of | the rule | what rankcast does |
| --- | --- | --- |
| UDP offload | A send holds at most 64 equal segments and 65,507 bytes. A device may refuse with `EIO`. | Cuts batches to that, and then sends singly. |
| `fdatasync` | It does not sync a file's name. Linux reports a failure once, and keeps the pages as clean. | Syncs the folder too. After a failure it drops those pages, and starts a new segment. Only simulated disks fail so in tests. |
| `O_DIRECT` | Memory, offset and length must be aligned, to what the file system says. It does not sync. A page must not be part cached. | Writes whole 4 KiB blocks, only where blocks and pages are no larger, and still syncs. |
| `SO_TIMESTAMP` | It reads the wall clock, which can step. | Takes only a datagram's wait from it, as 0 to 1 s, and as 0 across a step. |
| BLAKE3 | The library's entry for many inputs is not a stable interface. | Pins its version, and tests it against `keyed_hash` for every length to 4,200 B. |
| AES-GCM | A key seals at most 2^23 packets (RFC 9001). | Changes keys at that count. |
| QUIC | A datagram must be able to hold 1,200 bytes. | Refuses an MTU below 1,280. |
| gRPC | Messages are limited to 4 MiB unless both ends say otherwise. | Sets its own limits, in both clients too. |
| Ed25519 | Verifiers differ on small-order points, and anyone can sign for such a key. | Verifies strictly, and refuses such a key in a topology. |

## The design in 0.5.0: threads and sockets

For today's rules, see [threads](../docs/nodes.md#threads).

A stream stays on one thread, which reads, opens, works on, seals and sends its frames. The kernel puts them into that thread's own socket, by the stream's id in their first two bytes.
All of a node's sockets share its port. Frames that reach another thread, as when a sandbox refuses `SO_ATTACH_REUSEPORT_CBPF`, are handed over.

| thread | runs |
| --- | --- |
| `worker-0` | handshakes, pulses, messages and gossip. It takes streams too, unless there is a thread for each |
| `worker-N` | streams, dealt out in turn. A source has one more, for planning |
| `worker-N` with no stream | sealing and sending for a share of the streams, or of one stream's links, up to 2 GB/s |
| `audit` | a receiver's audits, at niceness 10 |
| `disk`, `reader`, `remover`, `topology`, `keys`, `events`, `log`, `purger` | files, logs, and returning freed memory |

By default a node takes the fewest threads that its declared load leaves half idle, up to 8 or the machine's cores. One thread is given up to 200 MB/s, or
69 to 225 MB/s at a relay, by its links. Where one stream, times the links that it may leave by, is over 2 GB/s, up to 8 more threads send.
The number is fixed at the start, so restart a node after raising its rates that far.

A worker empties its sockets before it works on what they held. If it falls behind, 32 MiB of frames may wait for it (64 at a relay's `worker-N`), with 48 MiB of messages, 128 MiB of client requests and 128 audits.
Beyond that it sheds frames, messages and audits, and refuses requests. Each is counted. Pulses and handshakes do not wait.

Above 84 MB/s, each of a relay's or receiver's eight busiest streams has a socket, and so a buffer, of its own. Where the kernel's cap on that is under 90 ms of a stream, `worker-0` reads up to 32 MiB more for a worker that is held up.
Every link sends through its own too, so that a slow interface holds up no other link.
Once half of the limit on open files is in use, sockets are shared. A relay or receiver with a capped link reads a steady trickle of datagrams once a millisecond.

## Idle memory by role

These are the ten nodes of `rankcast init`, in a packaged build from before df1fb0e, on a 32-core AMD EPYC (Zen 5): the worst of three runs, in MB.
Allow 2 MB more for 0.4.0, going by one run of builds with the lab.

| | source | keeper | relay | receiver | monitor |
| --- | --- | --- | --- | --- | --- |
| resident | 12.9 | 12.8 | 11.1 | 19.0 | 11.6 |
| of which its own. The rest is code, which nodes on one machine share | 3.2 | 3.6 | 2.6 | 10.2 | 2.3 |
| the least cgroup limit under which it idles without paging, with its own copy of the binary | 14.0 | 14.0 | 11.8 | 19.3 | 12.5 |

The limit was found in steps of 0.75 MB, with a read-ahead of 8 MB, and leaves out the C library, about 1.3 MB. Each node uses 0.1 to 1.5% of a core.

**A node that is declared a heavy load takes more than 15 MB, even when idle,** because it prepares its buffers at the start. A receiver takes 7.5 MB for each stream of
1,000 batches of 48,000 B a second or more, as in the table. At `--rate 500` it idles under a limit of 11.8 MB. From 120 MB/s, a node takes its working memory at once, in huge pages, and never returns freed pages, as new ones would stall its first second of traffic.
That is 0.8 s of the load at a source or relay and 0.25 s elsewhere, up to 512 MiB or a quarter of the available memory. From 190 MB/s, relays and receivers add up to 32 MiB of read buffers.
Each node holds the whole topology and every plan, so [in a mesh of a thousand](../docs/performance.md) it needs 1 to 8 MB more.

Until 0.6.0, release builds linked the code that nodes run together, by a traced list, which saved up to 6 MB. [A profile](profile-guided-builds.md) now does that.
