# A source that came back acknowledged batches under its revoked key

Found by a tester, on real processes.

**How it showed.** A source was down or cut off while its key was rotated and then revoked. Once back, it acknowledged 33 to 89 new batches that nobody ever got, in 8 runs of 20.
It needed a slow sync at the source, or a large topology on a narrow link.

**Cause.** A node shows whichever of its keys a neighbour expects. So the source's links came up under its next key, while its writer signed with the old one until the version had come and been saved. Keepers store flights unchecked.

**Fix.** A session in which a source showed any key but the one in use carries only topologies, like one under a link's former id. Taking up the key ends every session, as it did before.
Only the source changes, so it works in every format and with keepers of earlier releases.

| option | why not |
| --- | --- |
| keepers check the first flight of each epoch and version | A keeper that was cut off with the source would store it, and the next epoch would adopt it. |
| reports name the key that the keeper lists | Flights that were signed just before a cut leave as soon as the link is up, before any report. |
| the same for every role | Only a source's signature is stored. Others would lose their links to a neighbour that cannot take the version. |

**Cost.** Such a source commits only once it has the version: after 0.7 to 1.5 s in the tester's cases, instead of 0.1 to 0.4. It cannot use a neighbour that stays on a version with another key for it.

**Tests.** `a_source_that_was_away_has_nothing_committed_under_the_key_that_was_revoked_meanwhile` in `sim/tests/mesh/revoking.rs`, and `a_source_that_shows_a_key_which_it_does_not_sign_with_passes_only_topologies` in `link/tests/link/security.rs`.
Three settings of the tester's script lost 41, 61 and 82 batches before, and none in two runs each after.
