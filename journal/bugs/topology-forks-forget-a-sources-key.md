# Forks and merges forgot a source's key

**How it showed.** Found by a tester, on real processes. Keepers withheld 160 acknowledged batches as `flight_unverifiable`, though no key was revoked, in 4 of 4 runs of each:

- A source's key was rotated on one side of a cut. The other side signed two harmless versions, and its higher one won.
- One side added a standby and took over at it, and the other gave the same id to a receiver. `topology sign --merge` added the standby anew.

**Cause.** `descends_from` did not look at sources' keys. And `merged_with` removed the node before its key was noted as a former one.

**Fix,** in `topology/src/lineage.rs`. Under format 4 a version must vouch for or revoke every key that vouched for a stream before, or it is a fork. A merge keeps both sides' keys, each with the id that it signed as.
Earlier formats cannot tell a forgotten key from a revoked one, so there a source's new key uses up a link's id, as giving up a key does.

**Two holes,** found by a tester on real processes. The stale side still won if it stayed at format 3 while the other went to 4, or if at format 3 it rotated any key of its own, and so used up an id too.
Now a version at format 4 is followed only by one that vouches for or revokes each of its keys, whatever that one's format. Below that, a version that has a source at a former key and lacks a later one is a fork.
A rotation that is undone and revoked looks the same, so revoking a source's key uses up 4,096 links' ids, and a version that is so far ahead passes.
Asking that of every missing key would refuse the revocations that older releases sign.

**Left.** If the rotating side is below format 4, the first case remains when the stale side has used up an id, and the source's key there is none of the rotating side's former keys: the stale side gave it another,
the rotating side has revoked the old one already, or the node was no source before. It also remains if the stale side has revoked a source's key.
The expected failure is `below_format_four_a_sources_new_key_outlasts_a_stale_side_that_gives_it_another`.

**While such a fork stands,** the far side does not know the source's new key, so its receivers cannot read what that signs. A tester on real processes lost 199 batches in 45 s, with a notice, and `topology_fork` was raised.
That was [fixed later](../across-a-fork.md).

**Cost.** Such a meeting now raises `topology_fork`, and needs a merge. No format changes.
A node also sees a fork if it goes in one step over an older release's undoing and revoking of a rotation, or over a lowering from format 4 and a source's revocation. A merge at format 4 ends that.

**Tests.** `a_version_that_does_not_know_a_sources_new_key_is_a_fork`, the two `a_sources_new_key_outlasts_…`, `a_node_may_miss_the_versions_that_undo_a_rotation_and_revoke_its_key` and `a_merge_keeps_the_key_of_a_source_that_it_adds_anew`, in `topology/tests/lineage.rs`.
