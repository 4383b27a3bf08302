# Ordinary edits stranded receivers for good

**How it showed.** A version that moved a receiver to other relays, renamed its links, or moved a relay that was 300 ms away never reached that receiver, and `apply`
exited with 0. So did any such version while the receiver was down.

**Cause.** A node that lacks a version knows only its old links. `Hello` went to the new ones alone, and an old one closed after 0.5 s whatever its far end held.
The handshake names the link's id, so a renamed link did not connect either. The simulator had a copy of the timer, and routed by link id, so it could not show a move.

**Fix.** `node/src/net/links.rs`, which the runtime and the simulator share, keeps each former link until another link to its far end is up or, where there is none, that end
holds the same topology and some link is up. It carries only `Hello` and topologies, is pinned to the newest key, and is dropped with its node. The list is saved in `links.known`. A
former link with its successor's addresses adds its id to that link's handshake, so it blocks nothing. One that has done its work falls silent, and opens again when
a datagram comes from its far end, which is how a node with an old disk returns. `apply` refuses a version for which no chain of such links leads to some node,
and one that takes the last of them from a node that is still behind.

**Options.** Former links could be listed in the signed topology, and need no file. But that works only under format 4, and the signer cannot know when to drop them.
Two links on one pair of addresses, each given every datagram, fail because the one with the wrong id answers the handshake with a refusal.

**A wrong guess.** One `Hello` each way seemed enough. The end that adopts last has heard the other's too early, and kept knocking. The first to see both hold the same now answers.

Holding the same version also seemed enough to close a former link. But a version with a mistaken address, or one that moves a receiver to a relay that is down, is taken
by both ends too, and its correction then had no way in. So a former link now waits for a new one to work, and each version opens silent ones for up to a minute.

**Cost.** Two more threads with bug 12, and one small file. A moved link stops carrying traffic at once, and not 0.5 s later. A neighbour of an earlier release never
confirms, and gets ten knocks a second until it is upgraded or removed. Removing a receiver's last relay now takes two versions. The wire format is unchanged.

**A relay that has left its address.** A node with a disk from before that stayed cut off, and so did one that was away while the relay went to another machine. Listening at the old address for good
would hold a port that operators have given up, and is no use on another machine. But the relay still calls the node, from its new address. So a node that has had such strays for 3 s, with no link up,
tries its links there in turn (`node/src/net/search.rs`). Such a link lingers like a former one.

At first any link that was up ended the search, so a relay stayed cut off while its own receiver ran. A tester found that. Links to receivers and monitors no longer count.

That has a cost. Whoever forges a sender's address can have a node that is cut off send handshakes there, for 3 s in every 6. A try with the wrong link shows at the neighbour as a refused handshake.

**Left.** That finds no link that was also renamed, and no node that has moved too. The handshake names the link, and the node cannot guess the new id. Two relays that are cut off together, and linked, do not search either. All three are expected failures. `apply` knows of a node that is behind only from the monitor's memory and `history/`.

**Tests.** `sim/tests/mesh/rewiring.rs`, `topology/tests/rewiring.rs`, `a_former_link_carries_only_hello_and_topologies` in `node/tests/node/change.rs`, and
`a_receiver_that_is_away_moves_to_another_relay_and_is_never_stranded` in `rankcast/tests/cli/reshaping.rs`.
