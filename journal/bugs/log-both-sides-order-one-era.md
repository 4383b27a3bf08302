# The two sides of a split restarted a log in the same era

Found by a tester, on real processes. By reading, it is in df1fb0e too.

**How it showed.** One side had two of three keepers, restarted one, and was told by its alarm to run `log restart`. The other side took those two for lost, set up others with new keys, and gave the same order.
Both acknowledged number 2^44 + 1, for different commands.

**Cause.** The command always took the next era. No keeper can stop this, since an order is what lets keepers go on without a majority of the old ones.

**Fix.** Two sides can both carry out an order only if one of them has changed its keepers. So if `history/` or the version in force shows other keepers or keys in this era than the file has, the command
leaps 8 to 71 eras, as the keepers' keys choose. After the heal, the lower side's batches are among the void numbers, of which subscribers get a notice.

Its twin was `sign --merge`, which kept the higher era with whichever keepers the file had. The lower side's keepers could take that for an order, and begin the era again. It now refuses, and says what to do.

| option | why not |
| --- | --- |
| always leap | Every plain restart would use up eras, and numbers pass 2^53 at era 512. |
| the version's number as the era | Two sides that each replace two keepers sign the same number of versions. |
| a random step | The same keepers would get different eras from two operators, and it is no less likely to meet. |
| an offset within the era, which keepers choose | Both sides would still have the same epochs, and the manual gives the first number as `era` × 2^44 + 1. |

None was measured.

**What is left.** If both sides leap, they meet in one case of 64: the expected failure `so_they_do_if_each_has_changed_its_keepers`. Below format 4 an order is also given the next era if the desk's `history/` lacks the change.
No rule removes the first. Two sides that cannot talk each know only their own keys, and there are more sets of keys than eras. Subscribers are still told by their histories.

**Cost.** A restart after any change of keepers in its era uses about 40 of the 65,535 eras.

**Test.** `the_two_sides_of_a_split_order_different_eras_and_merge_into_none_that_was_used`, in `rankcast/tests/cli/operating.rs`.

The same tester then found the twin on real processes, with one order and a merge that was carried across the split. The refusal stops it.
A merge can also halt a working stream, if it brings orders from a side that had no keepers and so skips versions. That is the open bug of orders that skip a version, in `log-changes-on-one-side-of-a-split.md`. `sign` now says so.

Another tester got era 1 on both sides again, with no `history/`, and with an offline key, where the era is set by hand. The command now also reads format 4's record of new keepers, and `sign` refuses too small a step.
A damaged old file in `history/` had made the order fail, and now counts as a change (`a_damaged_version_in_the_history_holds_up_no_order`).

## Offsets within the era

A second reader (a model) found the argument against them wrong. It said that each halving of the odds halves an era's numbers. But two sides need only their used numbers not to overlap, and those are few.

From format 6, once a stream has been restarted with other keepers, each of its eras begins 2^42 to 2^43 past its start, by the hash of its order and its keepers' keys. The topology lists those offsets, and a merge keeps both sides'.
Two sides that choose one era, and commit n batches between them, then share a number once in 2^42 / n times: once in 13,000 after a day at 2,000 a second each. Leaps still keep most sides in different eras, so that one can go on when they meet. They end at era 128, which leaves over 300 orders before numbers pass 2^53, where there were about 13.

**Tests.** `two_sides_that_order_the_same_era_use_different_numbers`, `the_sides_of_a_split_use_different_numbers_…` and `numbers_stay_exact_in_json_…`.

**Cost.** Such an era does not begin at `era` × 2^44 + 1, and has at least half of its numbers. About 12 bytes of topology for each.
