# A relay that claimed to be starved, or delayed everything, was never reported

**How it showed.** Nearly every batch behind it came by repair, about 250 ms late. No link was reported, and plans kept the relay.

**Cause.** A relay's own word that it was starved excused its withholding, and a feed that came late counted as having come.

**Fix,** in `protocol/src/mesh/charges.rs` and `starvation.rs`, and `carry/src/gate/lateness.rs`.

- An excuse counts only with an input that the relay reports as down, false or withholding. A source also asks that its plans use that input. Blame that only leads back to the accuser excuses nobody.
- An honest relay that is charged names the links that starved it, though it would not yet have reported them.
- A feed that comes 250 ms later than its plan allows, going by heartbeats, is late. A receiver counts it as missing. A relay counts it only for its excuse, from 125 ms.
- Failed inputs excuse a relay's link for 15 s in all, and a source then avoids it. One that reported each input as down in turn had stayed in plans, and 992 of 1,000 batches came by repair.
  Time without a charge counts back at an eighth, so a pause buys little. A monitor reports nothing more, since the relay may be honest. So an honest one whose inputs fail for that long is avoided too.
- A charge is withdrawn at once. In a large mesh that waited up to 20 s for the receiver's share of reports, while the excuse lapsed after 3 s.

With a delay of 0.8 s, 189 of 2,000 batches now come by repair, where 1,900 did. The p50 went from 257 ms to 11.

**What failed.** Naming any link that was short in one sample blamed sound ones. After a new plan, a sample expects of the new link what the old one was sent: 2 of 4 came, and 11 of 16.
Two samples under three quarters were not enough either: at 50 a second, heartbeats count in lumps of 16, and what had come was up to a lump ahead when a sample ended. That blamed a source's sound link.
Samples now end at a heartbeat, and two together must bring half at most. And a relay that had left the plan kept its charge for 10 s, by when its honest parent's excuse had lapsed. It now withdraws it.
Counting lateness only at a receiver that lives on repair missed the delayer of a sparse stream, whose receivers learn to wait.

**Not chosen.** Believing any excuse for some seconds only: behind a liar with no way round it, every honest link would be reported in turn. Having every relay report a late input:
a slow mesh would bring plan after plan, though no receiver gained by it. Dating flights by wall clocks, which may be wrong.

**A hole in that fix.** A relay that heard heartbeats only through the delayer had its own link reported and avoided. That needed no liar: a link before it that turned 500 ms slower than declared did the same.
df1fb0e reported nothing there, and stayed on the slow way, with a p50 of 216 ms where it is now 11. It had two causes, and both cures need format 4.

- The relay could not tell that its feed was late. A receiver now sends its newest heartbeat to an uplink that is 100 ms behind with them, and relays pass that on while it is news (`order/src/heads/laggards.rs`).
  It only dates the feed, and stays off the board. It is signed, so a lying receiver cannot make a sound link look late.
- With that alone the relay named the right link within 25 ms, and the sound one was still reported: the excuse had to leave by the slow link, and a charge waits 400 ms. Now one receiver that charges
  the relay takes excuses to its other uplinks, 20 a second at most (`Board::courier`). It keeps none, or a stale `down` would misroute its words for good.

Behind three relays in a row, a link was slowed by 150 to 900 ms at three rates. Of 24 runs, 6 reported a sound link with the first cure alone, and 1 with both.

**Left.** A delay that stays within the allowance is not reported. Below format 4 the hole stays, which an expected failure shows. In that one run, a plan went back to the slow link, the feed stopped for one sample,
which is too short to name a cause, and the next link was reported for a moment.

**What failed for that hole.** Dating a relay's news by how much longer than usual heartbeats take changed nothing, as a flight comes before its heartbeat. Counting every flight as late while they do
named the slow link in 9 of 12 runs, but the sound one too in all 12: the relay learns of the delay only after it, and by then its receiver's charge stands. Having receivers pass heartbeats up
as ordinary ones was not built. The relay's copies from upstream would then be old, and it would drop its only route for repairs.

**Cost.** A link that is both very lossy and disordered can now show as `withholding` too: one of 69 drawn scenarios did. So can the links out of a relay that is short of processor time, which is [since mended](monitoring-overload-shows-as-withholding.md), or those that are overfilled:
7 of 38 runs with slow nodes or links and no liar showed some, against 2 on df1fb0e. In 63 drawn scenarios with no liar it was 2 on each. Format 4 has two more messages. A receiver whose uplinks differ by over 100 ms sends up to 10 heartbeats a second up the slower, for each stream, and each relay on that side checks them. 4 KB for each stream at each node.
A relay of an older release does not name what starves it, and a tester saw 2 to 8 of its sound links reported in each of 5 runs with cuts of 2 to 5 s. So below format 4 the word alone holds a charge off for 15 s,
and a withholder that says it is starved keeps its place that much longer there.

**Tests.** `crates/sim/tests/mesh/withholding.rs`, `only_a_withholders_own_links_are_reported_in_a_generated_mesh`, `scenarios/relay-delays-everything.toml`, and `a_charge_is_withdrawn_at_once_or_it_would_outlast_the_senders_excuse`.

**A later hole, mended.** Relays in a row could find a feed short and excuse each other before the receiver charged the last of them. Their excuses had then passed while there was no courier,
and a sound link was reported. One more file listing at a node's start moved the simulator's timing enough for `relays_in_a_row_that_hear_only_a_delayer_are_not_reported` to show it.
A relay now sends, with its own excuse, those that it rests on.

The same shift showed another. At one batch a second a sample takes 4 s, and an excuse lapsed with the first good one. A child whose samples ended a batch later then charged a sound link for a second.
An excuse now lasts for two samples, or 3 s if that is longer.

A third showed on 2 of 12 other seeds. A relay knew that it was starved a sample before it could name the cause, 0.64 s later at five batches a second, and its receiver's charge settled in 0.4 s. Such a charge now waits 1.5 s.
A withholder that only says that it is starved keeps its place a second longer. On a sparser stream a sample takes longer than that wait, so a sound link can still be shown for a moment.
