# CI side by side

**Problem.** `.ci/run` took 35 minutes on 32 cores. It compiled 11 configurations, and ran its parts in turn.

**Chosen** (af0f765e). One build with one set of features serves every suite. All that compiles runs first, at once. The suites that run in real time then each get cores of their own,
since a starved test blames the product.

| on a clean clone | compiling ends | sweeps end | all ends |
| --- | --- | --- | --- |
| da3cfec3, where three known bugs no longer showed at their seeds | 312 s | 437 s | 777 s |
| fae8b0f4 | 314 s | 405 s | 664 s |

**What it costs.** A rare bug's recorded seed means something else after any change of traffic. Its sweep then runs, and may find nothing: look for a new seed with `lab sim --seeds` before calling it fixed.

## 0.7.0: simulated tests run while it compiles

**Problem.** A run took 26 minutes, against a limit of 20. `cargo test` ran its programs in turn, on 14 cores, and only after all compiling. Most of that work reads no real clock, and some programs end with a few long tests: `delivery` kept two cores busy on average over its first 3.6 minutes.

These were measured on a crowded Zen 5 host, so only processor time is given where the work is bound by it.

| part | cost |
| --- | --- |
| the sweeps, from one seed of each file | about 125 processor minutes |
| the tests' build, from cold | 56 processor minutes |
| a release build | 28 to 37 processor minutes |
| `.ci/hosts` | 1,680 s of tests, which use 0.4 cores each |
| `.ci/upgrade`'s tests | 86 s on three cores |

**Chosen.** Ten simulated programs run side by side in the first phase. The builds have the highest priority there, as they have long chains, and the sweeps the lowest, as they divide finely. The second phase's `cargo test` skips exactly those ten through a runner, so a new program cannot be left out.
`.ci/hosts` was then the longest part, and takes two of the cores that this frees.

**Result.** A nearly cold run took 1,411 s, beside a profile-guided build for its first nine minutes. The sweeps ended at 1,128 s, after over 170 processor minutes. So the limit of 20 minutes is still missed.

| not chosen | why |
| --- | --- |
| An optimised build for the sweeps | A release build needs 75 processor minutes for them, in place of 125, but has no debug assertions. Its build would cost over half of the gain. |
| Two of `.ci/hosts`' tests to a core | One of 124 failed in the only such run, on the crowded host. |
| Sweeps beside the real-time suites | A starved test blames the product. |
