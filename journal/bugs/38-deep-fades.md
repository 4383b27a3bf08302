# Deep fades on long trunks lost more than they must

**How it showed.** A trunk of 200 or 700 ms faded to a quarter of the stream or less for longer than the retention time. Some loss is certain, but tens to hundreds of owed batches went too.

**Causes and fixes.** A trace of each round of the window showed three, on a trunk that held 118 packets in a round trip.

| what the trace showed | fix |
| --- | --- |
| The feed lost 93% and so did QUIC, so heartbeats stalled and the feed stayed on for 20 s. The window ended at 45, and grew by 4% a round. | The sender pauses the live feed once the neighbour has reported 60% missing for 0.5 s and 400 frames. Its window starts afresh. |
| QUIC's pacer sends ten packets at once, and the queue held four. Loss began at a window of 77, and the path carried about 75. | After a cut, packets that are 1 ms or more apart go singly. The queue then shows as delay, and the path carries 115. |
| After the fade the window took 12 rounds to reach the stream's rate. | A full packet no longer takes 12 ms to cross. That shows within a round trip, and the window takes the room that the feed had. |

| owed batches lost | before | after |
| --- | --- | --- |
| `deep-fade-on-a-far-trunk` | 1,128 | 0 |
| `long-fade-on-a-trunk` | 14 | 0 |
| 36 drawn variants: 5 to 60 batches a second, 20 to 700 ms, 1/16 to 5/7 of the stream, on each hop, with and without loss, jitter and a declared capacity | 4,199, in 10 runs | 29, in 1 run |

**What failed.**

- Stock BBR or CUBIC, frames, holding expiry on demand, and keeping batches longer only at relays.
- Serving expired batches for three quarters of the retention time more cured it, but took 2.54 times the disk where 2 is allowed, and holds later commands up past a declared expiry.
- Spacing alone made one variant lose 176 that had lost none. Spaced packets show no queue until the path is full, so the window overshot, was cut twice, and overshot again. A cut now leaves nine tenths of what was delivered.
- A pause of two round trips ended before the receiver's word came, and the feed drowned the window a second time.
- Spacing that made up for no late timer held a starved sender to two packets in each of its turns.
- A threshold of half is what reordering alone can reach, since a late frame counts both as lost and as received.
- A report that was left over from the fade paused a feed that had just come back, which lost 164.
- Holding each packet against the quickest so far missed the end under 2 ms of jitter, as the mark crept down. That lost 304.

**A hole in the fix.** A link may declare a loss of half, and its plan has spares for that. Reports over 200 frames then stray above 60%, so the
pause took away a feed that was decoding. On a trunk of 300 ms the p99 went from 0.3 s to 11 s. The 60% is now of what the declared loss leaves.
A report stands until 200 more frames have come, so one bad sample can still pause a feed that comes in clumps. With 500 frames once a
second, on a link that declares and loses 10 to 30% in runs of 30 to 200, that took 2 to 6% of the clumps before this change.

**A trickle.** At 120 kbit/s there were three more causes.

| cause | fix |
| --- | --- |
| After bursts of loss QUIC falls back to packets of 1,200 B, for good. None then counted as full, so the fade's end never showed, and the window grew by 4% a round from 11. | Full goes by what QUIC sends. |
| The end showed only after 100 packets since the last pause, which is 14 s there. | A spell of samples also ends after 1 s. |
| Padded pulses took a fifth of the link. | They keep to a fortieth of what the window has found. Messages get 1,270 kB in 120 s, where they got 1,000. |

| on `fade-to-a-trickle.toml` | seeds of 16 that lose owed batches |
| --- | --- |
| only the first fix | 13 |
| only the second | 8 |
| the second and third | 5 |
| the first two | 4 |
| all three | 2 |
| all three, beside an early form of [those for queues of seconds](39-queues-of-seconds-and-starved-hosts.md) | 3 |

Before, 6 of the first 8 lost 9 to 49. Now those that fail lose 4 to 19. A window's worth of answers that are no longer wanted is still queued when the fade ends, and goes first.
`path_mtu` takes longer to be raised on such a path, as on one that is declared slow.

Traces of those seeds showed two more causes.

| cause | fix | seeds that lose owed batches, from 950,000 on |
| --- | --- | --- |
| | none | 11 of 40 |
| Some 60 stale answers were queued, and nothing was asked for until the marker behind the last of them had come, 3.5 s after the fade. | Each frees its place as it comes. | 8 of 32 |
| | It also earns a place, as a wanted one does, unless the link is suspended. | 13 of 96 |
| The feed came back to stand in for repair, and its pause, or QUIC's fallback, wiped the timing that shows the fade's end. | The timing stays if a packet took 20 ms or more to cross. | 5 of 96 |

Of four traced that still fail, two had a pause begin within a second of the fade's end, which started the window afresh. One took the fade for over 2 s early, and overshot. One found the end a round late.
Going back to the declared window once a link's queue outlasts the real round trip left 5 of 96 too. Neither a pause that outlasts a short loss nor one for a single bad report showed in any trace. They were not changed.

**What is left.** The end of a fade shows only if a full packet took 1 ms to cross, so at 12 Mbit/s or less, and not through a policer. Otherwise the window still needs about six round trips more.
At 120 kbit/s a few seeds still lost some, [until later](batches-expire-as-a-trickle-ends.md).

**Cost.** Nothing changes on the wire, and only the sender needs the new build. A link that loses 60% of its frames for any reason is without its feed for 3 s and four round trips, even if it mends sooner, and repair stands in.
On a slow path that has been found full, a message may wait for one packet's gap.

**Tests.** `crates/link/tests/link/fades.rs`, `stale_answers_make_room_as_they_come_and_junk_makes_none`, `scenarios/deep-fade-on-a-far-trunk.toml` and `scenarios/long-fade-on-a-trunk.toml`.

**Since 0.5.0.** At the default `keep_s` no seed loses a batch. See [complete or timely](../complete-or-timely.md).

`kill-in-a-stall-on-a-faded-link` failed on about one seed in 100. At da3cfec3 it held on 3,000 of 3,000, so it is now an ordinary scenario. We did not find which change mended it, nor rule out that the lab changed.
