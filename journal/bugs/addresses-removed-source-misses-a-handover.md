# A removed source went on acknowledging batches after the operator's key had changed

**Found by** a tester (a model) of the operator's tools. A site with the writer and two keepers was cut off. The operator's key was rotated, the site removed and the log restarted. Back in touch, the old source acknowledged commands that nobody got.

**Cause.** It believed a dismissal only from an operator of its own version.

**Fix.** Each answer to a dismissed source carries one of the topology's handovers, in turn, and the source follows them. All at once might not fit a datagram. Versions and dismissals now follow handovers by the same code.

The tester's leads were right too. A merge dropped the other side's handovers, and now keeps them. A higher version from a fork could undo `expire_before`, and is now a fork to merge.

**Tests.** `a_removed_source_stops_though_it_has_never_heard_of_the_operator_who_removed_it` in `crates/sim/tests/mesh/addresses.rs`, and the last two in `crates/topology/tests/lineage.rs`.

**Cost.** The source stops a knock later for each handover. It and the node that it reaches must both run this release.
