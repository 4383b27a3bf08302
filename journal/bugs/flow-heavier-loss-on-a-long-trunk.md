# Batches from before a cut were lost on a long trunk that lost 42%

It is mended. It was a regression: 0.6.0 held this scenario on all its 512 seeds.

**How it showed.** A trunk of 662 ms loses 42% of its datagrams in runs of 9, for 17 s, and is then cut for 45 s. The log keeps batches for only 35 s.
With [one flow control](../flow-control.md), repair did not bring all that was owed before the cut. Seeds 56, 91, 163, 172, 186 and 199 lost 7 to 58 batches.
The same scenario with 48% lost in runs of 30 failed on about one seed in 25, on 0.6.0 too.

**Cause.** The link took loss that was the path's own for a full path, and put it on trial by sending less. It cut the trunk from 740 to 136 kB/s for 2.5 s, and the
short last hop to 1.3 kB/s for 3 s, which held up heartbeats too. Besides, late copies of packets passed for a queue and for reordering. The cursors, which were the second suspect, were not at fault.

**Fix.** Only loss with steady delivery is put on trial, and copies are marked and take turns. [Loss that is the path's own](../flow-own-loss.md) has the traces and each change's gain.

**Tests.** `scenarios/heavier-loss-on-a-long-trunk.toml` and `scenarios/long-bursts-on-a-long-trunk.toml`, with the limits and seeds that they had,
and `runs_of_loss_never_lower_the_rate` in `crates/link`.

## A second cause

`long-bursts` held on 320 seeds at c43c3db4, and later lost batches on about one seed in 250. No later mend was at fault: each only moved which seeds met a flaw that was there all along.

**Cause.** We traced the two slowest of 512 seeds. In both, the trunk's window was cut from 2.4 MB to about 30 kB. In the first, a round had ended on an acknowledgement that read 2.5 s on a path of 1.3 s, and the next round showed no queue.
A copy may leave up to a round trip late, in either direction, and only a quarter of that was allowed for. The window then grew by 4% in each round trip, and copies stopped, since they need a window that is mostly idle.

**Fix.** A queue delays every acknowledgement, and loss only some. So under heavy loss a round that seems to show a queue goes on until it has eight acknowledgements, and is judged by the least.
What remained of the tail was a packet that was lost with all its copies twice, since copies thin out as more of them wait. What QUIC resends now gets its full count.

The figure is when the last owed batch came, in seconds after its deadline for being acknowledged. The cut comes at 7.

| build | seeds | median | the two worst |
| --- | --- | --- | --- |
| before (a batch's own delay, which reads about 1.4 s more at the median) | 512 | 4.2 | 12.7, 9.1 |
| a queue needs eight acknowledgements | 640 | 2.8 | 6.2, 5.5 |
| and what is resent gets all its copies | 640 | 2.8 | 4.9, 4.8 |

Taking a whole round trip off every sample under heavy loss would also have mended it, but would hide any real queue shorter than that. Ignoring acknowledgements that come in marked copies would cover only one direction, and only format 7. Neither was built.
`a_queue_under_heavy_loss_must_show_in_many_acknowledgements` in `crates/link` holds the rule.
