# The history called a removed receiver an addressee of every large group

**Found by** a tester (a model), on real processes, on the day that [large groups got their hash](../large-groups.md). No release has it.

**How it showed.** After a merge, `audit` said that a batch for a group of 44 was addressed to a receiver that had not existed when it was sent.

**Cause.** For a hashed set, `Addressees::include` looked up the receiver's badge among the present nodes only. So it could not tell for an id that had been removed, and the history takes that for a yes. A plain deletion is enough.

**Fix.** It looks among the badges of removed ids too, which topologies keep. An id that both sides of a fork gave out has no one badge, and counts as no addressee, as it does where badges are listed. Each of its two receivers has a true row under the id that the merge gave it.

**Test.** `a_large_group_shows_whether_it_had_a_receiver_that_has_since_been_removed`, in `wire/tests/addressees.rs`.
