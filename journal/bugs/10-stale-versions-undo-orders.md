# A version that was signed from stale files undid a revocation, or a restart of the log

**How it showed.** An operator who signed twice on old files could apply the result over a colleague's revocation. Across a cut, such a version spread by itself, lowered
an era and halted the stream, with no alarm. After a rollback of `topology.signed`, `sign` used a number again and overwrote it in `history/`.

**Cause.** `apply` took any higher number for "follows from", nodes took any higher number at all, and the signed form did not hold `revoked`.

**Fix.** Format 4 signs the revoked keys, which every later version inherits, and hashes of the 32 versions before. `apply` goes by those, and under earlier formats by
`history/`. Every node checks `descends_from`, and raises `topology_fork` when it refuses, also for a version by a former operator. `sign` refuses a rolled-back
file, numbers above all of `history/`, and loses nothing there.

A refusal splits the mesh, and if both sides have given an order, no version made from one side heals it. So `sign --merge` builds on both.

**Options.** Nodes could demand that their own version be an ancestor. Then every harmless fork would split the mesh, and a node that missed 33 versions would be lost.
Merging all of `history/` without being asked would renumber running nodes on account of versions that were never applied.

**Cost.** Format 4 adds 32 bytes a revoked key, and up to 1.1 kB of ancestors. A revocation cannot be taken back. A fork that would undo an order lasts until an operator merges it.

**Below format 4** the signed form has no room for revocations, and a stale version brought the key back. Now a version that gives up any key uses up one link id. A version from before it
then lacks a deletion, or gives that id to a link, and both are refused already: by new nodes, and by the `apply` of df1fb0e too. It costs no byte. A fork across a plain rotation now needs a merge as well.

Having nodes remember every former key was weighed. A version that undoes a mistaken rotation would then be refused too, and the node whose key was mistyped is the one that is cut off.

**Left.** Below format 4, a stale version is still taken if its own side has given up a key too, or added a link and deleted it, or if an earlier release signed the rotation.
A counter cannot tell two such lines apart. Demanding one id for each key that differs would, but would strand a node that catches up over an earlier release's versions.
The expected failure is `nor_does_a_stale_one_that_replaces_another_key`.

**Tests.** `sim/tests/mesh/forks.rs`, `topology/tests/lineage.rs`, `stale_files_undo_nothing_however_often_they_are_signed` and `a_fork_fails_apply_and_is_healed_by_a_merge`
in `rankcast/tests/cli/operating.rs`, and `a_version_number_is_never_signed_twice` in `setup.rs` there.
