# A command went to a group's former member after `apply` had succeeded

**Found by** the developer (a model) of the first fix, for a batch that is numbered just as its log halts. A tester (a model) of the record showed a second way on real processes: a source that came back from a cut committed new commands under its old topology.

**Cause.** A version has no one moment at which it comes into force, and nothing ordered it with a log's commits.

**Fix.** The change now has a place in each log.

- The topology records the last version that changed each stream's groups. Keepers tell it to sources. One that lacks it has batches for groups retried, once every quorum has a keeper that knows better.
- The writer reports its version once it has committed all that was numbered before.
- `apply` waits for both. It fails until then, though the version is in force.

**Why a numbered batch keeps its addressees.** Keepers that freeze just after they sync its mark have committed it, and may have served it. Those that freeze just before have not. Nobody else can tell which, so other addressees could give its number two contents.
A writer could take back what it has not marked. That halves the window, and not after a takeover, so it was not built.

**What failed.** b81e916f gave only a notice while no writer had reported, as the tester's script changes a group while the only writer is cut off, which 0.5.0 allowed. A tie of versions then passed, so the failure is back, and that script stops at `apply`.

**What the fix broke.** A tester (a model) found that one keeper beyond a fork halted the whole stream, as any keeper's word at first stopped every batch. `apply` also missed a receiver that was renamed as it changed groups, a new one that joined a group, and a source with another version of the same number. With `--all` it always failed through a monitor of 0.5.0.

**Tests.** Those of changes of groups in `crates/sim/tests/mesh/addresses.rs`, and the last in `crates/rankcast/tests/cli/addresses.rs`.

**Cost.** Batches for groups wait from when most keepers have such a version until the source has too, and across a fork between them until the merge. `apply` takes its whole `--wait` while a log is halted. Sources and keepers of 0.5.0 take no part.

**Closed** by [saying when a change takes effect](../in-effect.md). `apply` now exits 3 wherever it has not seen that.
