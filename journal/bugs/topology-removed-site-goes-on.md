# A source that was removed with most of its keepers went on acknowledging

Found by a tester, on real processes.

**How it showed.** One order dropped a source and two of three keepers, which kept running. A publisher that listed that source first never moved to the new writer, and
none of the 718 batches that were acknowledged after the takeover was delivered. `status` showed no trouble.

**Cause.** A node closes its links to a removed neighbour at once, so that one keeps the old version. Under it, the three were still a writer and a majority.

**Fix.** `apply` and `log restart` refuse to remove a source together with most of its keepers. A source that stays listed gets the version, at once or when it returns, and leaves them.

**First attempt.** It refused only while a monitor heard those keepers. But a site that was cut off or frozen came back and lost 1,066 and 981 acknowledged batches in the same way, so the rule now asks no monitor.

**Options.** Handing a removed node its version needs a link to a key that no longer counts, and a node that acts on a version without itself. A source that stops when no relay
answers would halt in every split. Neither was built.

**Left.** A source that is removed in a later version, while it is still away with those keepers: `apply` cannot tell it from one that is gone for good. Also old machines whose keys are
replaced under the same names, which looks like a rotation, and those of a stream that is deleted with all its nodes. Each has an expected failure in `retiring.rs`.

**Cost.** Giving up a site takes two versions, even if it is dead.

**Test.** `a_source_is_not_removed_together_with_keepers_that_it_could_go_on_with`, in `rankcast/tests/cli/retiring.rs`.

## What the fix broke, and what it missed

Found by another tester, on real processes. The tests are in `retiring.rs`.

- **A fork could not be healed** on the side that the other had given up, as the merge's new ids counted as removals. What a merge has to give up no longer counts.
  Those nodes run on with the old version until they get the copy that `sign --merge` asks for. `a_fork_is_healed_on_the_side_that_the_other_gave_up`.
- **With an offline key, the advice left the stream halted.** The refused version had used up a number, so the next order skipped it, and a keeper ignored that. Now `sign` refuses too,
  before it saves anything, and `apply` names each step back. `an_offline_signer_is_refused_before_a_version_is_used_up`.
- **Renaming the stream got past the rule,** and lost acknowledged batches with no fault. `apply` now refuses that too, if any of the stream's nodes stays. `nor_does_one_whose_stream_is_renamed_without_them`.
- **Deleting a stream with all its nodes** still does, if its publishers run on. Deleting the stream first and its nodes later cannot work: a source or keeper is valid only while a stream lists it,
  and nodes check that. So a refusal would leave no plain way to delete a stream. The expected failure is `nor_does_one_whose_stream_is_deleted_with_them`.
- **A merge that lists the other side's era and its two new keepers** is refused with "replace one keeper at a time", as it is checked against this side's keepers. No fix was tried. An era above both sides' works.
  The expected failure is `a_merge_takes_the_keepers_and_the_era_of_the_side_that_restarted_the_log`.
- **A merge that takes the other side's removal** of the source and two keepers passes, and the source goes on, as a third tester found. Refusing it, as fd92dde did, left forks that could not be healed.
  The expected failure is `and_the_source_that_a_merge_removes_with_its_keepers_does_not_go_on`. That tester also found the refusal's advice useless for deleting a stream, so it now names the way.
