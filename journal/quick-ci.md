# CI side by side

**Problem.** `.ci/run` took 35 minutes on 32 cores. It compiled 11 configurations, and ran its parts in turn.

**Chosen** (af0f765e). One build with one set of features serves every suite. All that compiles runs first, at once. The suites that run in real time then each get cores of their own,
since a starved test blames the product.

| on a clean clone | compiling ends | sweeps end | all ends |
| --- | --- | --- | --- |
| da3cfec3, where three known bugs no longer showed at their seeds | 312 s | 437 s | 777 s |
| fae8b0f4 | 314 s | 405 s | 664 s |

**What it costs.** A rare bug's recorded seed means something else after any change of traffic. Its sweep then runs, and may find nothing: look for a new seed with `lab sim --seeds` before calling it fixed.
