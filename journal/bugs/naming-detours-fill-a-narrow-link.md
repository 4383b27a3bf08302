# Copies of progress filled a narrow link

**How it showed.** A monitor's one link had room for each node's word once. With [a copy of each by a detour](54-alarms-and-progress-miss-the-monitor.md), its queue grew without end, and every
node was shown as `unheard`.

**Cause.** Detours took no account of capacity. A hundred idle nodes put 90 kbit/s on any link of theirs, ahead of repairs. A relay could also choose such a link on purpose.

**Fix,** in `protocol/src/mesh/forward.rs`. Copies get 5% of a capped link, after a burst of 32 KB. First copies are not limited.

**Not chosen.** Dropping the second copy at the monitor's own relay: that protects no other link.

**Cost.** Where a detour's link is that narrow, a relay that drops progress can hide some nodes again. A narrow link whose capacity is not declared carries every copy.

**Test.** `copies_by_a_detour_do_not_crowd_out_the_words_on_a_narrow_link`.
