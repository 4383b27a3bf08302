# Releases are built by a profile

**Problem.** A lone flight runs over a megabyte of code, once, on cold caches. The same binary cost a relay 14% more when it ran from a file of its own, while 28% fewer copied bytes gained 1%. So the layout of the code mattered more than the data's.
0.6.0 had a list of 7,765 functions that the linker kept together. Somebody had to renew it before each release, and nobody had since 0.5.0.

**Decision.** `scripts/release-build` builds a program that counts its branches, runs `scenarios/training/` and a plain deployment, and builds again by the counts. The list, its tracer and `build.rs` are deleted.

## What each option gains by itself

Each figure is processor time for a batch, over that of the build with the list (b168d8fc). Both builds ran inside one mesh and then swapped (`scripts/costs.py`). Each range is six such pairs on four EPYC cores, with seven other meshes on the host.
A build against itself gave 0.98 to 1.02. The measured meshes are `scenarios/bench/cost-*.toml`, which the training does not have. Commit 408cc1de has the scripts.

| build | flights | source | keeper | relay | receiver |
| --- | --- | --- | --- | --- | --- |
| no list, and the program's own crate at level 3 | full | 0.86 to 1.00 | 0.94 to 0.97 | 0.94 to 0.98 | 0.93 to 0.96 |
| | lone | 0.95 to 0.99 | 0.93 to 0.95 | 0.97 to 1.00 | 0.93 to 0.95 |
| that, with fat link-time optimisation | full | 0.89 to 0.97 | 0.88 to 0.92 | 0.92 to 0.93 | 0.89 to 0.91 |
| | lone | 0.88 to 0.91 | 0.86 to 0.87 | 0.91 to 0.94 | 0.90 to 0.91 |
| **the profile, with thin optimisation** | full | 0.82 to 0.97 | 0.80 to 0.82 | 0.86 to 0.94 | 0.85 to 0.88 |
| | lone | 0.77 to 0.81 | 0.76 to 0.78 | 0.87 to 0.90 | 0.83 to 0.84 |
| the same, over twelve hops | full | 0.82 to 0.97 | 0.79 to 0.82 | 0.89 to 0.91 | 0.83 to 0.88 |
| the same, both with the AVX2 engine | full | 0.85 to 0.95 | 0.81 to 0.86 | 0.90 to 0.92 | 0.84 to 0.86 |
| the same, both without the lab, as packaged | full | 0.86 to 0.90 | 0.79 to 0.83 | 0.92 to 0.94 | 0.83 to 0.88 |
| | lone | 0.78 to 0.79 | 0.76 to 0.77 | 0.88 to 0.90 | 0.83 to 0.84 |

The last two rows ran two whole meshes side by side, three times and twice. Two of the twelve such runs with a profile gave no figure, as the script failed on the profiled build's mesh. Its error was not kept. [Ports that collide](#the-two-runs-without-a-figure) are the likely cause.

- **The packaged build gains as much.** A profile finds functions by names that depend on every library's features, so that build compiles the lab's library too, and leaves it unlinked.
- **A relay gains least,** as over half of its time is in libraries' kernels and in Linux.
- **The program's crate was built for size,** and link-time optimisation took that level for the whole program. Undoing that gains 2 to 6% by itself.
- **Fat optimisation lost.** It gains half as much as the profile, and its build took 659 s where a thin one took 249.

**Costs.** The script takes about six minutes, and needs `llvm-profdata`. A node's mapped code is 24 to 26 MB as packaged, against 23 to 24. A plain `cargo build --release` has no order now, and maps 31 MB. Nodes on one machine share those pages.

## Other things that were tried, earlier

| idea | result |
| --- | --- |
| Code in huge pages, on top of a profile | 0.99 to 1.0 |
| Arenas for small blocks | 0.97 to 1.01 |
| `SCHED_BATCH`, or relays pinned two to a core | The tail grew. |

Code that a profile shows as never run is built for size. So the script leaves out what the training did not reach, and the kernels for other processors.

## The two runs without a figure

The fear was a crash that only a profiled build has. The script (`try/up.py` in 408cc1de) ran again with its errors kept, on two copies of a profiled f143d95a. All 20 runs, or 40 meshes, gave their figures, on four crowded cores.

The first runs had started six meshes at once, beside five of the lab. `init` takes free ports from the kernel and lets them go, so another `init` can get the same ones before `up` binds them.
With six started at once, 3 of 360 meshes refused to start, each with "is already in use". The script threw that message away, and would then fail as it did. So this is a way to get that failure, though not proof that it was the cause, and the rate is below two in twelve.
No crash was seen. `init` stays as it is, as the refusal is loud and names the port.

## Some profiles crashed the compiler

**How it showed.** `packaging/build-deb` at 7bcd90e3 ended with a SIGSEGV in rustc 1.95, in `TargetMachine::getSymbol`. The same code had just built with another run's profile. CI makes no profiled build, so it could not see this.

**Finding it.** The same profile crashed again. With `-Csave-temps`, the one empty object was a module of `aws-lc-rs`, and `opt-22 -passes='thinlto<O3>' -verify-each` crashed on its 42 KB alone, in a second.
The first guess was an indirect call whose profile listed the target 0 three times. But it crashed without that too. `llvm-reduce` left one allocation and the fill that follows it.

**Cause.** Link-time optimisation imports `__rust_alloc_zeroed` into the module. The inliner inlines its last call, and marks it for deletion. Dead store elimination then folds `__rust_alloc` and a `memset`, in another function, into a new call of it. That call points into freed memory.
It takes a module where one allocation is inlined and the other is not, which the profile decides. Without the attribute that allows the fold, `opt` does not crash.

| option | verdict |
| --- | --- |
| Train again after a crash | No. A call into freed memory need not always crash. |
| Leave `aws-lc-rs` out of the profile | It mends this module, and any other could be next. |
| **Mark `__rust_alloc_zeroed` as `noinline`** | The inliner then never deletes it. It costs at most a jump for each zeroed allocation, which was not measured. |

With that mark on the program's crate, the profile that had crashed twice built whole.
