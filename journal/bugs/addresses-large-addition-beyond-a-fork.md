# A receiver took another's command after a fork had added over 33 to its group

Argued to have no fix by one model, and to have one by a second reader (a model). A third reproduced it in the simulator, with a receiver that gets batches and no gossip.

**How it showed.** One side of a fork added 40 receivers to a group. The other side gave the first of their ids to a substation outside it, which delivered the group's command.

**Cause.** A batch lists 32 badges, and a sum over the rest. A receiver that had never heard of an id in the sum could not check it, and went by its id.

**Fix.** It waits, as it does for a sealed batch's key, until its own version or a rival has counted that far. So nodes now also keep and show a rival that has only given out more ids. The wait ends with a notice if the batch expires first.

**What I did not choose.** An `ambiguous` gap at once would lose commands whenever a large addition is still spreading. More badges would only move the limit, and lengthen every batch for a large group.

**Cost.** After a version adds over 32 receivers, a batch for them all holds up each receiver that lacks the version, addressee or not, until it has come. That shows as `falling_behind`. Smaller additions cost nothing.

**What stays.** At format 5 the id still decides, which is an expected failure. Relays of 0.5.0 pass on no rival that has only given out more ids, so a wait there could last until the batch expired.

**Tests.** `a_receiver_takes_no_command_for_a_group_that_an_unknown_fork_has_enlarged_by_many` and `a_receiver_that_never_learns_of_a_large_addition_…`, in `sim/tests/mesh/addresses.rs`. The first was seen to fail without the fix. The former expected failure in `wire/tests/addressees.rs` now holds for 1 to 80 additions.
