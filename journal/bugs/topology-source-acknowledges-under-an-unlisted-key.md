# A source acknowledged batches under a key that was no longer listed

**How it showed.** Found by a tester, on real processes. A source's key was rotated, and a later version listed the old one again and revoked the new. 119 batches were acknowledged and none
delivered, in 4 of 4 runs. With no revocation all were delivered, but the subscriber ended `silent`.

**Cause.** Links answered with `node.key.previous`, so keepers went on committing. But a node never took that key up, and signed with the newer one.

**Fix.** A node takes up any key that its links answer with, and swaps the two files in one step (`node/src/folder.rs`). So does the simulator's. A source that has none of the listed key has no links, and commits nothing.

**Cost.** None. On a file system that cannot swap two names, the node uses the key all the same, and raises `topology_not_saved`.

**Test.** `a_node_signs_with_its_previous_key_when_that_is_listed_again` in `node/tests/node/change.rs`.
