# Changes of keepers on the small side of a split began a second log

Found by a tester, on real processes. It is in df1fb0e too.

**How it showed.** Two of five keepers were cut off. On their side operators went to three, which rightly halted, and then replaced the third. The new keeper filled from the two, and both sides acknowledged number 2.
Likewise a keeper that had missed a `log restart` began that era again, once its two peers had been replaced.

**Cause.** Each change of keepers is safe only from keepers that have taken the one before, and nothing checked that. A disk was `whole`, but did not say among which keepers.

**Fix.** Keepers store and gossip the latest list under which any of them has finished a merge. A merge under another list needs whole disks of a majority of that one, besides all else.
Only an order gives the log to other keepers, and only at a keeper that held the version just before it.

| option | why not |
| --- | --- |
| a disk stops being whole at a second change | A keeper that was dropped long ago still has a whole disk, and saw only one change. And listing the old keepers again would end no halt. |
| `apply` refuses a second change | A monitor on the small side may have heard every keeper a moment ago, and versions enter at other nodes too. |

The random test mixes splits, changes, orders and takeovers. It gave a number two contents on 7 seeds of 100 before, and on 3 of 2,700 with the stored list. Those showed two holes:

- Keepers that had all missed an order carried it out again, after a bare majority of others had. The list now has its era, and nobody counts in a later one until an epoch or a list of it is known.
- A replacement can end its merge unknown to two of those that it merged from, so their list is outdated. A keeper that any later version has dropped no longer counts toward its majority.

**Cost.** About 8 bytes in each synced group and each gossip. Going to three halts until an order if one of them has an empty disk. An order that no keeper sees come, as all were down or skipped a version, must be given again.

## Keepers that know too little

Both were found by reading, and then shown in virtual time.

**All new.** Once every keeper had been replaced out of the others' reach, the new ones took the stream for new, and with no witness numbers began again at 1.
A topology of format 4 now lists the keepers that have joined or taken new keys since the era was given, and if that is all of them, empty ones need an order. A deployment whose keepers all change before its first start needs one too.
Below format 4 nothing records them: the expected failure `keepers_that_are_all_new_begin_no_second_log_below_format_four`.
Keepers that all lose their disks under their old keys, with no witness, are exactly a deployment at its first start, so nothing can stop that.

**Of an earlier release.** Such a keeper merges with no regard to the stored list, and its peers took its counting as proof that the log had been handed on. They now apply the rule themselves, to the whole disks that they hear,
unless a majority counts already. What earlier releases do among themselves is out of reach: a majority of them goes on, and one that has refilled an empty disk passes it off as whole.
The expected failure is `two_older_keepers_of_five_are_no_majority_for_going_to_three_and_replacing_the_third`, which `.ci/upgrade` runs.

## Holes, all found by a tester on real processes

**Each side signs its own three.** A keeper was dead as the stream went to five. One side undid that step, since the third keeper never joined (bug 46).
The other went to that keeper and the two new ones, which are a majority of the five, and a number got two contents.
Now a keeper's stored list goes from three to five only by its own merge. Until then its disk is part of a majority of the five only together with one of its old peers, which the undoing needs both of.
Leaving it out altogether would halt the first three for good, once a restart has ended the shortcut. The cost is that it and the two new ones halt until an order, even with no split. No message or file changes.

**One order, two logs.** An order reached three keepers while the source was down. Two carried it out beyond a split. On the other side they were rebuilt under their names, with new keys and empty disks, and began that era again with the third.
Now a new key ends an order that is pending, as a new keeper does. With most disks empty, keepers begin an era only under a version for which the order is known to stand. The cost is another order in those cases.
Machines that were rebuilt under their old keys, with no new version, did the same. Now a keeper that has heard a peer with a whole disk in this era, and then without, tells the others, and it takes another order.

That fails if the third keeper did not hear them between the order and their loss, or has restarted since. Take keepers a, b and c, where c sees the order come. In one run a and b lost their disks before it, and start empty with its version.
In another they carry it out beyond a cut, lose their disks with their source, and start empty with its version. All that is left is the same in both, and the first is what orders are for.
We tried letting an empty keeper begin an era only if it saw the order come. That closed the second run, and halted the first: 2 of the random tests in `chaos.rs` failed. Subscribers are told by their histories (bug 15).
The expected failure is `nor_those_that_lose_their_disks_unheard_after_an_order`.

**An order that skipped a version.** After a `topology sign` that was never applied, `log restart` went from version 1 to 3, reported success and was ignored. Keepers cannot tell that from a version that they missed,
in which others may have been given the log. So the command now refuses, and says to apply first. df1fb0e carried it out.
Keepers also skipped an order's version when another followed within 40 ms, or behind a cut. They now take an order across one skipped version, if the keepers and their keys are the same at both ends and all of them answer.
Letting a bare majority do so was tried. But keepers can move to another stream and back, so the skipped version may have given the order to three of five, and a number got two contents.
With a keeper away, or two versions skipped, it takes another order: the expected failure `a_bare_majority_carries_it_out_if_that_version_did_not`, and for a merge `a_merge_that_brings_several_orders_halts_nothing`.
A second attempt let the topology say that the keepers had not changed since the order. That test then passed, but `a_keeper_whose_folder_was_put_back_does_not_carry_an_order_out_again` began an era twice, so it was dropped.
In one run a is dead, and b and c skip the order's version. In the other a and b carry it out, a dies, b's folder is put back, and b and c skip it. They hold and hear the same in both.
With no skipped version the same doubt is borne (bug 15), or no order would work. But each later version would add to the time in which a restore repeats numbers, and the cure here is only a second order.

**The same with no keeper away,** found by drawn scenarios in virtual time. Orders for three or six streams came at one instant, each in a version of its own, and each went straight to its stream's keepers. From the third stream on they
skipped two versions or more, and halted (3 seeds). With the orders a second apart, all three held. In a fourth seed all keepers were down at the order, took it across a skipped version, and restarted before they had carried it out.
Only a running keeper knows that it saw an order come. Keepers that were merely down, and are given the very next version once they run, do carry it out.
In all four the alarm asks for another order, and one more cured each halted stream. The expected failures are `nor_does_an_order_that_comes_across_two_skipped_versions` and `nor_one_that_all_keepers_hold_already_when_they_start`.

**Advice that could not work.** The alarm said to list the former keepers again, but a node that was deleted comes back under a new id. It now asks for an order, which kept every batch in the test.

**Tests.** `log/tests/sim/regrouping.rs`, and `an_order_is_refused_until_the_version_before_it_is_in_force` in `cli/reshaping.rs`.

**Mended at the root** by [charters](../charters.md): an order names runs, so it can be neither missed nor carried out twice.
