# Due batches expired while the only keeper with room for them was away

**Found by** the fixer (a model) of [due batches](log-due-batches-are-treated-as-a-cache.md), as the price of a fix.

**How it showed.** Two keepers had small disks. The third was off for 12 s, and a subscriber that came after its return got a gap.

**Cause.** Expiry was the only notice, and it is for good.

**Fix.** From format 6, heads list such batches as `away`, for as long as the keeper is. They do not expire.

A subscriber that needs them meanwhile still gets a gap, and no rule avoids that. If it waits and the keeper never returns, it also loses what the others let go in that time. If it goes on and the keeper returns, it has lost these. Nobody can know which it will be.

It takes unequal disks, so `status` warns of a keeper that has a quarter less room than a peer. The keeper gives the names and not its room, which changes all the time and would make every status news.

**Tests.** `what_one_keeper_alone_has_room_for_outlasts_its_long_absence`, which was an expected failure, and `due_batches_that_one_keeper_alone_has_room_for_…` in `sim/tests/mesh/keeping.rs`.

**Cost.** One more list in heads and gossip, while a keeper is away.
