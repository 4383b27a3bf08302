# A keeper that missed being replaced and brought back counted without merging

A tester suspected it, and a test in virtual time showed it.

**How it showed.** A keeper was cut off while another replaced it, and while that was undone. Its replacement had committed a batch with one of the other two. It and the third then gave that number to another batch.

**Cause.** A keeper merges when its lane starts, and this one's never ended. The others had forgotten its incarnation, and took the old one for new.

**Fix.** When a keeper replaces another, the rest enter it with an incarnation above any from earlier versions of the topology. Sources disregard it, and it merges, until it has a higher one.
Remembering those that left would not outlast a restart. Having the rest merge would pause commits at every replacement.

**What that broke,** found by a tester. A keeper that came back some versions later entered the replacement above the incarnation under which it counted. With two of five away, that halted the stream.
A keeper now goes by the version that it held before. `a_keeper_that_returns_some_versions_after_a_replacement_halts_nothing` shows it.

The same tester found that a former keeper's machine, joining as a new node with its old disk, did so too, and halted going to five with one dead. A list that lacks the keeper itself now shows it no replacement.
`going_to_five_with_one_dead_halts_nothing_though_a_joiner_has_the_disk_of_a_former_keeper` shows it.

**Cost.** A replacement registers twice, and its incarnation takes 3 more bytes in each state.

**Test.** `a_keeper_that_missed_being_replaced_and_brought_back_merges_before_it_counts` in `log/tests/sim/keeping.rs`.
