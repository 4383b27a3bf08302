# A node that was restored from before two renamings of its links stayed cut off

Found by a tester, on real processes.

**How it showed.** A receiver's links were renamed in two versions, and its folder was put back from before both. Its relays refused the handshake, so it never got a version.

**Cause.** `Links::retire` kept only the latest closed former link of each neighbour.

**Fix.** It also keeps those whose addresses a present link has. They open nothing, and only add an id that this link answers to.

**Options.** Keeping moved links too would knock at every old address after each version.

**Cost.** 50 bytes of a handshake for each id. Its first datagram has room for eight, so a disk from before more renamings still needs a copy of `topology.signed`.

**Test.** `a_link_that_is_renamed_again_and_again_answers_to_its_latest_ids`, in `node/src/net/links.rs`.
