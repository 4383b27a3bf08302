# With one keeper dead, rotating another's key or going to five halted the stream

**How it showed.** Each halted publishing until the dead keeper was back, and undoing the change to five did not help.

**Causes.** A new key started every lane afresh, and a keeper that starts needs both peers. A keeper that joined needed three peers, as it cannot tell that it never had a disk to lose.

**Fix.** A keeper's lane now outlives its key: only the signer of its heads needs the new one. Old keepers tell one that joins the first incarnation of it that they have known. Any run that has counted is known to two of the
old three, so if two name its present run it has never counted, and merging from those two is enough. No empty keeper counts before it has merged.

That failed about half the time for a keeper that had been dropped and came back empty. Members still held sightings (bug 16) of its old incarnation, which sent it to a second one, and so it no longer passed for new.
They now forget a keeper that leaves.

Undoing the change still halted, as the dead keeper might only have been cut off, and have formed a majority with the two new ones. Now one of the three counts among five only once it has registered a new incarnation with another
of the three. If neither has heard of one, and neither can have forgotten, it never counted there, and the two need only each other. That holds from format 4, which older releases cannot read.

**A hole in that,** found by a tester on real processes. Once the dead keeper had been replaced among the five, the other two still held that it had never counted, and went to three without their third.
Its replacement and the two new keepers were a majority, so one number got two acknowledged contents. Any replacement now ends that shortcut, and it serves only for a keeper that is one of the three.
`going_to_three_needs_all_three_once_a_keeper_that_never_joined_the_five_has_been_replaced` shows it.

**Cost.** Two bytes in each log message's trailer. Going to five pauses commits for a round trip and a few syncs. A keeper that was away for it then needs one of its old peers, or three that count.

**What is left.** Going from five to three of which one died among the five still halts until that one is back. It and the two that leave are a majority of the five, and may have committed what the others lack. To do without it, a
keeper that leaves would have to stay and be merged from, and its lane ends with the version that drops it. Going to three that all run works, and `log restart` ends the halt.

The two that remain cannot tell this from a cut behind which the other three go on, so nothing that they do alone is safe. `apply` therefore refuses the step if the monitor shows one of the three as away,
and as having held a version with five. If the monitor has never heard it, the step is refused while the five work. That leaves a keeper that died in the last 8 s, a version that enters at another node,
and one that died among three where another has restarted since. A tester showed that the first form, 81af41c, missed a restarted monitor, and refused the step where it was the cure, as it took a keeper that did not count for one that was away. Another showed that the second, a11168e, let one with a failed disk through. One that runs and does not count is now refused while the five work.

| option | why not |
| --- | --- |
| a leaver's last word | The version that drops it usually drops its links too, and nothing would send that word again. |
| let the sources vouch, as for a frozen keeper (bug 16) | The absent keeper and the leavers may only be cut off, and still a majority under the old version. A source that starts among them with that version would use numbers again. |
| the other four disregard a silent keeper until it has merged again | Any two of them could then do without it. But one that was only cut off could no longer make up a majority after two others fail. |

**Tests.** `scenarios/key-rotation-with-one-keeper-dead.toml`, and in `log/tests/sim/keeping.rs` `keepers_that_were_dropped_join_like_new_ones` and the five tests around it.
`nor_does_going_to_three_of_which_one_died_among_the_five` is an expected failure, and `cli/reshaping.rs` tests the refusal. `random_faults_on_the_way_to_five_keepers_and_back_break_no_promise` in `chaos.rs` has random faults.

**Mended** by [charters](../charters.md): those that leave stay as spares until they have voted for the change. See `going_to_three_keepers_of_which_one_died_among_the_five_halts_nothing`.
