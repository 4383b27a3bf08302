# Keepers that were rebuilt from backups, on new machines, began a second log

Found by a tester, on real processes.

**How it showed.** A source and two of three keepers went on beyond a split. On the other side operators rebuilt those two on new machines, from backups of `data/` and with new keys, and took over.
Both sides acknowledged number 3, with no order and no alarm, in 3 runs of 3. Five keepers did the same, and so did the old keys at new addresses.

**Cause.** A disk did not say whose it was. The copies passed for the whole disks of the last holders, and a new key under an old name looked like a rotation.

**Fix.** Each synced group has a tag of the keeper's key and one of its addresses. A keeper that gets new ones while it runs stores the new tag. One that starts on another tag counts its disk as lost, so most of them together need an order.

**What that broke,** found by a tester. Keepers that stopped between saving a rotation and their next sync, or were given its version by hand, counted their own disks as lost. A tag under any key in the folder now passes.
Another tester mistyped two keepers' keys in a version, and they tagged their disks with keys that they had never held. The tag now has the key in use.

**A hole,** found by the same tester. A backup from an earlier release has no tag, and passed. Every keeper has run a later release before format 4 is set, so from then on such a disk counts as lost.

**Cost.** 5 bytes in each synced group. It takes an order, which keeps every batch, if most keepers get new addresses or fresh keys while they are stopped, stop between saving a new address and their next sync, or are stopped while a mistyped address is mended.
The address is that of a keeper's first link, so changing that alone is enough. So is a disk that stayed full from its upgrade until a start under format 4, as it has no tag.

That halt cannot be cured at the keepers. One that was stopped and moved has the same disk, keys and topology as a copy of its backup at the new address, and hears the same peers if the original is beyond a split.
A mark of a clean stop is in any backup that was taken during one. Only an operator knows that the original has stopped for good, and the order says so.

**What no fix can reach.** A copy that is started at the old address, with the old key in its folder, is in all that it holds and hears the keeper itself after a cut. So is one with no tag, below format 4.
Both are disks that went back in time (bug 15): any witness stops the source, and from format 4 subscribers are told by their histories.

**Tests.** `keepers_that_are_rebuilt_from_backups_with_new_keys_or_addresses_need_an_order` and the five after it in `log/tests/sim/regrouping.rs`. `keepers_that_were_stopped_through_a_move_go_on` and `nor_does_a_power_cut_just_as_most_keepers_get_new_addresses` are the expected failures for the cost,
and `nor_do_those_that_are_restored_across_a_split_under_their_old_keys_and_addresses` for what no fix can reach.
