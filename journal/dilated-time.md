# Dilated time

**Problem.** The whole grid at 12,000 batches a second needs over 2,000 cores, so we had only ever run its parts. The simulator gave a node one queue of work, and so missed faults of threads.
A prototype showed a way, which DieCast (NSDI 2008) took for virtual machines: slow every clock by a factor, and run the real processes. It was a preloaded C library, a patch of environment variables and a controller in Python.
It gave each thread a core of its own and no network card, and its latencies were up to 14% below real ones. We wanted a tool that works from the one binary, and does not flatter.

## How clocks are slowed

| way | outcome |
| --- | --- |
| A clock type that all code takes | Not built. About 100 lines of the node, the service and the client use the time of std or tokio, and so do libraries. Each one that we missed would be a silent error. |
| A preloaded library, as in the prototype | It is a second file to install and find, or one to write out and map at run time. |
| **The binary defines `clock_gettime`, `ppoll`, `syscall` and nine more itself** | Chosen. The linker prefers them for all code in the program. Until the process joins a timeline, they call the C library's own. A build without the lab does not link the crate. |
| A time namespace | It shifts clocks, and cannot slow them. |

rustix makes system calls without the C library. The prototype turned on its `use-libc` feature, but then the tests would run another backend than the package. We moved the node's three uses to nix, and `node/clippy.toml` refuses new ones.
The dilation crate uses rustix for that very reason: it is how that crate reads the real clocks.

Virtual time is a piecewise linear function in a shared page. No thread sleeps for more than half a real second without a look at it, so time may speed up with that much notice.

## What a node gets

- **Cores.** A thread works first and pays afterwards: before it sends, waits or reads the node's clock, it books its processor time on the node's cores, and sleeps until the booking ends. The prototype's first shim did not pay at clock reads, and work then hid inside the links' delay, by 0.3 to 0.7 ms a hop.
- **A calendar, not a queue.** Threads run in no particular order in virtual time. With one "free at" for each core or card, a thread that books late would wait behind bookings that lie in its future. So each resource has slots of 50 µs, and a booking takes the first room from its own start on.
- **The network card.** Sending is limited in the link shaper, which holds datagrams anyway. For receiving we considered blocking the reader until its datagrams are in, but that takes time from a thread which a real card leaves free. So `recvmsg` peeks, books the card, and hides the socket from `ppoll` until the batch is due.
- **Waking** costs 60 µs that are no processor time. A pipe between two idle cores of our host took 63 µs at the median. Slow clocks would otherwise make that vanish.
- **Disks.** A keeper pays, one for one, for the time in which it neither ran nor waited for a core of the host.
- **Page faults are charged** like all else. The prototype capped them, as it had no room to prepare heaps. A node that declares its memory prepares the part that is always full.

A thread may run up to 100 µs ahead before it sleeps, so a message can leave that much early. The calibration covers that.

## The factor

`auto` steers by the timers, and not by how busy the cores are. On a shared host the cores are always busy, and lateness is what spoils a run. It aims at 1 to 3% of timers that are 0.1 ms behind.
On a host with a load of 80 to 100, the runs below ended with 0.1 to 0.8% over 0.25 ms. At a fixed factor of 30, eight of fifteen that ran side by side were void, which is the rule doing its job.
A run that had used up half of its allowance of late timers at first never sped up again. It then sat out the lab's last 12 s of waiting at a factor of 246. Now it speeds up whenever no timer at all is behind.
On several hosts, the pings that already set the clocks carry each host's timers to the first, and its changes of pace back.

## The charge

A dilated thread finds its caches cold after every sleep, and used 1.3 to 1.6 times the processor time that it does in real time. The *charge* is the share that it pays. `scripts/calibrate.py` finds the least at which the dilated p50 and p99 of three meshes are no lower than their real ones.

**The host** was a virtual machine with 32 Intel Emerald Rapids threads at 2.1 GHz. Builds and simulations kept it 94 to 99% busy, at a load of 71 to 90. The real runs had four of its cores to themselves, but the hypervisor took 3% of the time away at the median, and up to 34%.
Each run had 1 s of load. Real latencies varied tenfold, so the best of 20 counts, against the best of two dilated ones at `auto`. Their medians were 39 / 73, 31 / 54 and 34 / 67 ms.

| p50 / p99 ms, and µs a batch summed over the roles | eight hops, 500 a second | one relay, 2,000 | three streams, 900 |
|---|---|---|---|
| real time | 31.6 / 57.7, 1,960 | 23.4 / 36.8, 859 | 29.8 / 48.9, 1,882 |
| dilated, at 0.55 | 24.6 / 28.7, 1,437 | 13.3 / 15.9, 760 | 23.6 / 34.8, 1,310 |
| at 0.65 | 26.6 / 31.7, 1,720 | 14.8 / 18.4, 902 | 24.1 / 36.9, 1,568 |
| at 0.75 | 28.7 / 38.9, 1,996 | 16.9 / 21.0, 1,021 | 25.1 / 39.9, 1,821 |
| at 0.9 | 32.8 / 57.3, 2,427 | 24.6 / 30.2, 1,184 | 29.7 / 52.2, 2,227 |
| **at 0.95** | 34.8 / 69.6, 2,557 | 28.7 / 38.9, 1,199 | 32.8 / 71.7, 2,355 |
| at 1.0 | 43.0 / 90.1, 2,747 | 71.7 / 90.1, 1,197 | 41.0 / 92.2, 2,508 |

**The default is 0.95.** Processor time alone matches at 0.62 to 0.78, so the rest pays for this host's stalls and for the scheduler. An idle host should give a lower figure, and the script is there to be run again.

**What failed.** At first each dilated node had four cores of its own, while in real time 10 to 18 processes shared four. At a charge of 0.8 the three meshes then gave 27.6 / 32.3, 16.4 / 20.5 and 26.1 / 38.9 ms. We were fitting the charge to a queue that the model did not have.
`--shared-cores` puts that queue in, by one calendar for all processes. It raised the p99 of eight hops from about 31 to 39 ms at 0.75, and hardly moved the medians.
We also blamed the cold caches on the sleeps by which a thread pays. But a source's raw time was no lower at a charge of 0.4, where it sleeps about half as often.

**For a Zen 5.** The manual's figures and the grid's declared cores are for that processor, which mixes a generation in 6 µs where this host takes 29. We had none, so we held dilated runs against two that [the journal](rates-of-0.7.md#figures-that-the-manual-had-before) records in real time, for release 0.5.0.

| | p99.9, ms | µs a batch at a source, keeper, relay and receiver |
|---|---|---|
| 4 relays and 4 receivers at 12,000: real, the best of three | 31 | 323, 105, 195, 120 |
| dilated 60 times, at 0.5 | 30.7 | 283, 90, 189, 133 |
| twelve hops at 6,000: real, the best of three | 37 | 445, 144, 207, 163 |
| dilated 67 times, at 0.5 | 34.8 | 361, 121, 183, 183 |

So on this host **0.5 is roughly a Zen 5.** That is no calibration by the rule: it is up to 6% quicker, and compares two releases by one figure.

## Memory

The grid's buffers had a dozen separate limits, which came to over 100 GB. The prototype cut ten of them by hand. Now `topology/src/memory.rs` divides a node's `memory_mb`, and each buffer takes the lower of its share and its usual limit.

- **Fixed shares, not one pool.** A pool would use the memory better. But a flood of one kind could then shut out the others, and lanes on different threads would share a counter.
- **Only downwards.** More memory raises no limit, since the usual limits also bound delays.
- **The log's buffers are a fixed part,** of 200 MB at a source or keeper. The log's windows are sized against each other, and there are only 24 such nodes.

A relay behind a liar, with a receiver that was away for 6 s at 500 batches a second, took 233 MB. With `memory_mb = 100` it took 90, and the receiver caught up as quickly.

**Where a relay does not keep to it.** In [the whole grid](where-the-time-goes.md), no receiver passed its 112 MB, but 11 of 159 honest relays passed their 280, and one took 477. Those were relays that fell behind.
What waits for a link has a share, but nothing holds it to that. With twelve receivers back from an outage at once, a relay that declared 100 MB took 313, and 215 on capped links. Now that links pull repairs from cursors, it takes 70 and 109. Each sending thread also has the whole share for mail, because it counts a flight once for each link. We have not measured which of the two grew in the grid.

## The simulator

A node that declares `cores` now runs the runtime's own placement of threads, and each round takes the core that is free first. Mail carries the time at which it was sent, as its sender may be a round ahead. Cards are events of their own, so they are booked in the order of time.
Nodes that declare nothing run as before, which keeps every recorded seed.

On a tenth of the grid (16 relays and 90 receivers, for 0.25 s) it now shows a tail like the dilated run's, which it could not before.

| what nodes declare | p50 | p99 | by repair |
|---|---|---|---|
| nothing, as before | 15.1 | 18.7 | 0 |
| all of `whole-grid.toml`, but relays declare no cores | 21.0 | 26.3 | 0 |
| all of it, but no node declares its memory | 28.3 | 62.9 | 0 |
| all of it | 28.3 | 115 | 0.5% |
| dilated 240 times at a charge of 0.5, with 100 MB at receivers | 32.8 | 287 | 0.8% |

So relays' threads make the tail, and small buffers then turn delay into shed frames. We first blamed the receivers' two cores and their memory. But with three cores the p99 was still 98 ms, and with their usual buffers 119.

## One port for each node

With port 7400 for all, the prototype saw a dead relay's neighbours spend 26% of their time in the kernel's search for its socket. A kill's slowest batch took 175 ms, and 64 with a port for each node. We took that over without measuring it again. The simulator keeps its old addresses, since they go into the topology's hash, and so into every seed.
