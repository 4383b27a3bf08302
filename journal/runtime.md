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
