# Forks and merges forgot a source's key

**How it showed.** Found by a tester, on real processes. Keepers withheld 160 acknowledged batches as `flight_unverifiable`, though no key was revoked, in 4 of 4 runs of each:

- A source's key was rotated on one side of a cut. The other side signed two harmless versions, and its higher one won.
- One side added a standby and took over at it, and the other gave the same id to a receiver. `topology sign --merge` added the standby anew.

**Cause.** `descends_from` did not look at sources' keys. And `merged_with` removed the node before its key was noted as a former one.

**Fix,** in `topology/src/lineage.rs`. Under format 4 a version must vouch for or revoke every key that vouched for a stream before, or it is a fork. A merge keeps both sides' keys, each with the id that it signed as.
Earlier formats cannot tell a forgotten key from a revoked one, so there a source's new key uses up a link's id, as giving up a key does.

**Left.** Below format 4 the first case remains if an older release signed the rotation, or if the other side has used up an id in that way too. That is the hole of `nor_does_a_stale_one_that_replaces_another_key`.

**Cost.** Such a meeting now raises `topology_fork`, and needs a merge. No format changes.

**Tests.** `a_version_that_does_not_know_a_sources_new_key_is_a_fork` and `a_merge_keeps_the_key_of_a_source_that_it_adds_anew`, in `topology/tests/lineage.rs`.
