# Nodes that were away while their relay moved stayed cut off

**Found by** testers (models) of rewiring, who left three expected failures.

| case | cause | fix |
| --- | --- | --- |
| Two linked relays were away | A node searched only while it had no link up, and each had one to the other. | It tries any link that is down at the address that calls. |
| The link was renamed too | The handshake names the link's id, and the relay forgot the old id with its old address. | It keeps that id for the link's successor. |
| The receiver was moved too | Each calls an address that the other has left, so no datagram arrives anywhere. | From format 6 the topology records where each address was moved from, and each end calls the other there too. Only the last move counts. A machine that has lost its old address says so and does not start. |

**Tests.** `a_receiver_comes_back_though_it_and_its_only_relay_were_both_moved`, `so_do_two_linked_relays_that_were_off_together` and `so_it_does_if_its_link_was_renamed_too`, in `crates/sim/tests/mesh/rewiring.rs`.

**Cost.** Whoever forges a sender's address can have a few handshakes sent there every 6 s by any node with a link down, and no longer only by one that is cut off.
A moved address takes about 30 B of topology, and is called at each start and version until its link is up.
