# A source that was removed with most of its keepers went on acknowledging

Found by a tester, on real processes.

**How it showed.** One order dropped a source and two of three keepers, which kept running. A publisher that listed that source first never moved to the new writer, and
none of the 718 batches that were acknowledged after the takeover was delivered. `status` showed no trouble.

**Cause.** A node closes its links to a removed neighbour at once, so that one keeps the old version. Under it, the three were still a writer and a majority.

**Fix.** `apply` and `log restart` refuse to remove a source together with most of its keepers. A source that stays listed gets the version, at once or when it returns, and leaves them.

**First attempt.** It refused only while a monitor heard those keepers. But a site that was cut off or frozen came back and lost 1,066 and 981 acknowledged batches in the same way, so the rule now asks no monitor.

**Options.** Handing a removed node its version needs a link to a key that no longer counts, and a node that acts on a version without itself. A source that stops when no relay
answers would halt in every split. Neither was built.

**Left.** A source that is removed in a later version, while it is still away with those keepers: `apply` cannot tell it from one that is gone for good. By the code, also old machines whose keys are
replaced under the same names, which looks like a rotation, and those of a deleted stream. The expected failure is `nor_does_one_go_on_that_is_removed_later_while_it_is_still_away`.

**Cost.** Giving up a site takes two versions, even if it is dead.

**Test.** `a_source_is_not_removed_together_with_keepers_that_it_could_go_on_with`, in `rankcast/tests/cli/retiring.rs`.
