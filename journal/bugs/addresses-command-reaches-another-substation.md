# A command for one substation was delivered at another, or at none

**Found by** a tester (a model) of the operator's tools, in three ways. After "A mistake was signed", uw-3 delivered uw-4's command. When each side of a split added a substation, both delivered the one's. After the merge, a consumer passed over a confirmed command.

**Cause.** Addressees were bare node ids, which forks and abandoned versions give out twice, and merges change.

**Fix.** [Badges](../badges.md), in deliveries, waits, `verify` and the history. A batch of format 5 that a merge or a known fork puts in doubt gets an `ambiguous` gap.

**Tests.** `crates/wire/tests/addressees.rs` draws trees of versions from seeds, and sends from each to each. `crates/sim/tests/mesh/addresses.rs` has a fork in a whole mesh.

**A wrong guess.** Hashes of names looked like enough, until a renaming was thought through.

**Cost.** It needs format 6. An addressed batch takes 6 B more, and 8 B for each addressee up to 32. A source and a receiver look up each further addressee of each batch, and at format 5 hash its name. `GapCause` has a new variant.
