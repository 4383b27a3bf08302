# Budgets for a batch's work

**Problem.** The bug fixes of 0.6.0 made a receiver a quarter dearer, and nobody noticed until the release was timed. One fix woke a thread to write a file for each arrival, and another had clients report every 10 ms.
CI cannot judge times: on a shared host the same build differs by a tenth from run to run. So it counts.

## Options

| option | what decided it |
| --- | --- |
| Processor time with a wide margin | A margin that never gave a false alarm would have let 0.6.0 through |
| Counters in the product, behind a feature | The prototype. It put a call in the driver's every path, and an allocator in `rankcast`. Each rewrite of the data path would have had to carry those calls along |
| The same counts without valgrind | They take 2 s and not 45. But BLAKE3, the ciphers and the signatures each pick code by the processor, and copy differently. Valgrind shows every host the same processor |
| Subtracting a short run from a long one | The prototype's way to leave out the start. It takes two runs for each load |
| One callgrind run for each role, by `--toggle-collect` | Four times the time |
| **A program of its own that runs the simulator, with a thread for each role** | Chosen |

The simulator already charges each send, read, wake-up and input from its table of costs, so a name in that table gives the counts. `rankcast-meter` brings its own allocator, and has the linker wrap `memcpy`, `memmove` and `memset`.
It hands each round to its role's thread, and callgrind keeps threads apart. No crate of the product has a line of this.

The counts include the simulator's stand-ins for the kernel, which copy each datagram once, and the lab's wrapper round each lane. They leave out the C library's instructions, as those differ among systems, and copies that the compiler inlines.
The meter is an ordinary release build. The shipped program is guided by a profile, so its own code lies on fewer pages.

## How far the counts move

With one seed, two runs gave the same 112 of 120 figures, and the rest were instructions that differed by 0.002% at most.
But a harmless change, such as a longer message, deals the losses and the disks' delays anew. So the slack must cover other seeds too. These are the widest spreads:

| | first meshes, 4 seeds | final meshes, 6 seeds | slack |
| --- | --- | --- | --- |
| instructions | 10% | 2.9% | 4% |
| allocations | 10% | 2.9% | 4% |
| copied bytes | 15% | 2.0% | 4% and 200 B |
| wake-ups, rounds, inputs and messages | 28% | 6.8% | 8% and 0.05 |
| sends | 26% | 7.6%, or 0.03 a batch | the same |
| cache lines and pages of code | 7.6% | 7.1% | the same |

**A wrong guess.** The first meshes had the benchmark's liar, which spoils 40% of the generations above a chain of relays. Audits are sampled and inquiries come at secret times, so chance decided a tenth of a receiver's work.
Now the liar spoils every generation, and feeds one receiver directly. So the budgets cover correction and audits, and not inquiries.

Coding, hashing and ciphers are 40 to 95% of a role's instructions with the AVX2 engine. Growth in the protocol's own code would vanish among them, so the two have separate budgets.

## Real processes

The simulator has no clients and no helper threads, and both of 0.6.0's faults were there. So a light load also runs on real processes, and only its wake-ups are judged.
Seven runs on a busy host gave 12.8 to 16.5 a batch for a source, 8.6 to 9.7 for a keeper, 4.1 to 4.7 for a relay and 5.7 to 6.0 for a receiver. The slack is 50% for the first two, and 25% for the others.

## Planted faults

One build had a relay copy each frame that it took, and a keeper format its counters for each input. Eight figures failed, all of those two roles.

| | full flights | lone flights |
| --- | --- | --- |
| the relay's allocations | 22 to 73 | 115 to 169 |
| its copied bytes | 332,000 to 404,000 | 554,000 to 629,000 |
| the keeper's allocations | 20 to 25 | 140 to 183 |
| its instructions outside the kernels | 55,900 to 68,700 | 243,000 to 349,000 |

The check takes 55 s on two busy Xeon cores, after a build of 17 core-minutes.

## Comparing times

Counts do not show what a change gains in time, since most of a lone flight's cost is in cold caches. For that, `scripts/costs.py` runs two builds inside one mesh, and then swaps them.
A node that runs from a file of its own costs 14% more than one that shares its code with others in the caches. So the script copies both builds, and gives each half of the nodes.
