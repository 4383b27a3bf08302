# Heavy loss on a long trunk lost a few batches

**How it showed.** `scenarios/heavy-loss-on-a-long-trunk.toml` loses a quarter of all packets, in bursts, on a trunk with a round trip of 1.3 s, and then cuts it.
In a few seeds of a hundred, up to 13 batches that had room were not repaired before the cut, and expired.

**Cause.** Only what QUIC sent again was copied. Each first loss of a request or an answer still held its stream up for a round trip, and only a few were left.

**Fix.** A link with a round trip of 400 ms or more, which has lost a tenth of 120 packets, copies all that it sends for the next 16 round trips, while it is idle.

| build | seeds of 256 that lose batches |
| --- | --- |
| before, with the other fixes to links | 14 |
| copies, while the smoothed round trip shows no queue | 15 |
| copies, while a round's least sample shows none | 1 |

The first try did next to nothing: a copy that stands in for its packet comes late, which passed for a queue and stopped the copying.

**A hole in that fix.** With 42% lost in runs of 9, one seed in twelve still lost batches. The end that asks sends a few small
packets a second. It needed seconds to lose enough of them to start copying, and one burst then often took a request with all four
copies. Now a tenth of the frames missing, either way, also starts the copying, and a small packet gets up to 16 copies.

| on `heavier-loss-on-a-long-trunk.toml`, with the load ended at 17 s | seeds that lose batches |
| --- | --- |
| before | 11 of 128 |
| pings for 3 s after a loss, also past a full window | 13 of 128 |
| copying starts from the frames' loss | 6 of 128 |
| 16 copies of a small packet | 5 of 128 |
| both, with only as many copies as leave 16 waiting | 11 of 256 |
| both, while under 64 wait | 2 of 256 |
| the same, but neither for bare acknowledgements, as built | 7 of 256 |

Sixteen copies of each acknowledgement filled the way back of a slow bottleneck, and took the link down in
`a_slow_and_distant_bottleneck_is_kept_full_and_seldom_overflows`. A form that copied no acknowledgement at all, and took late frames
for lost ones, failed `outage-under-seconds-of-jitter.toml`. Over other seeds that scenario fails as often with the fix as without: 3 of 30, and 2 of 34.

The pings were a wrong guess. In one seed the short last link stood still for 3 s with a full window, which looked like QUIC's
probes backing off. They made no difference under longer bursts either: 42 against 45 of 96.

**Longer runs.** With nearly half lost in runs of 30, the short link did stand still, for up to 2 s at a time. A run is counted in packets, and a link that waits sends only a few a second.
One ping in two round trips was too few to matter. Now an unanswered ping is followed by 16 in each round trip. Copies are more, and further apart. No part is enough alone.

| on `long-bursts-on-a-long-trunk.toml`, new seeds | lose batches |
| --- | --- |
| before | 7 of 16 |
| trains of pings | 9 of 24 |
| trains, and copies spread over a quarter of a round trip | 12 of 40 |
| those two, and pings go past a full window | 11 of 40 |
| those two, and 48 copies of a small packet | 7 of 40 |
| all four | 1 of 40 |
| all four, and 8 copies of a full packet | 1 of 40 |
| all four, as built, with bug 29's changes | 3 of 40 |

Copying on a link that is not idle also helped, but would feed a real queue, and was dropped.

**What is left.** Those seeds (`scenarios/long-bursts-on-a-long-trunk.toml`, [mended since](../flow-own-loss.md)). With runs of 9 nothing was gained: 2 of 128 still lose batches
(`scenarios/heavier-loss-on-a-long-trunk.toml`), and we did not trace them. Any number of copies has a burst that outlasts it, and the rule leaves time for only a few
tries. In each case the receiver is cut off for longer than the retention time within seconds, and gets a notice.

**Cost.** Such a link sends its messages two to five times over, and small ones up to 49 times, in capacity that nothing else wants. Any link that has lost a tenth sends up to 64 packets more into a silence. Nothing changes on the wire.

**Tests.** `a_long_link_that_loses_much_delivers_nearly_all_messages_at_the_first_try`,
`requests_get_through_bursts_of_loss_on_a_long_link_at_the_first_try` and `runs_of_losses_do_not_stop_a_short_and_quiet_link_for_seconds` in `crates/link`.

**Since 0.5.0.** At the default `keep_s` no seed loses a batch. See [complete or timely](../complete-or-timely.md).
