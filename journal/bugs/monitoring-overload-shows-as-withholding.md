# A host that was short of processor time got sound links called `withholding`

**Cause.** The feed really does come late, so the charge is true, and plans do well to avoid the link. But the word sends an operator after a bad line or a hostile relay, and no report said that the wait was a node's own.

**Fix.** A node counts the datagrams that waited over 100 ms for it, going by the kernel's stamps. If that or an overflowing socket goes on for 0.4 s, its link report says so, until 15 s after the last sign.
A monitor calls a charge `overloaded` if either end says that. It needs format 5. Plans do not read it, so a withholder that claims an overload only changes the word under which its link is shown.

| option | |
| --- | --- |
| Overload excuses the charge | A withholder could hide its link from operators. Not built. |
| Go by late heartbeats, as the feed's switch does | They are late at every node below the slow one, and behind a delayer. Not built. |
| Say so only when charged, as for starvation | The charge waits in the same queue, for seconds, and settles elsewhere in 0.4 s. Not built. |
| **Relays and sources say so unasked, and receivers only beside a charge** | It costs two flooded reports for each relay and spell. |

**Measured.** The expected failure passes at its seven shares of a core. With a quicker way from the receivers to the monitor, seven of eight shares show `overloaded`, and none `withholding`.
On real processes, `scripts/regions.py --size 2 1 --rate 100` on four cores fell 25 s behind. It showed 28 links as `overloaded`, and none as `withholding`.

**A relay with no way to a monitor.** One whose only neighbours are a source and receivers cannot get its report there, and its links showed as `withholding` at seven shares of eight.
A receiver could carry the report, but would never replace it, so a `down` in it would stand for good. From format 6 an overloaded node tells its receivers, and each lists that link beside its own charge, so both end together.
At first a link still showed as `withholding`, because that news waited for the receiver's share of reports. It now goes at once. The cost is two messages of 2 B for each receiver and spell.

**Tests.** The last four of `sim/tests/mesh/starved.rs`, and `a_withholder_that_says_it_is_overloaded_is_still_reported_and_planned_around`.

**The word ended before its charge.** On saturated real cores, a source's sound link was logged as `overloaded`, and 4.5 s later as `withholding`. A parent's word that it had ended a feed for a shortage held for 3 s, and a charge that no sample withdraws stands for 10. The word now holds for 10 s more, which changes only the name under which a link is shown.
We found that by reading, and `a_parents_word_of_a_shortage_lasts_as_long_as_the_charge_that_it_explains` shows it. The records hold no reports, so we do not know that it was the cause there.
It does not explain all that those three runs logged: one link was `withholding` 18 ms after it was `overloaded`, and another was so at once. **That is not traced.**
