# A window's first seconds under heavy loss

**Problem.** `thousands_of_gaps_do_not_end_the_session` needs 20 MB/s at 30% loss. Most runs gave over 40, but any change that shifted the random losses could give 4.

We ran it on other seeds, and traced the slow ones.

| build | slowest seeds, MB/s | cause |
| --- | --- | --- |
| before | 4, of 36 seeds | A trial of loss could end at its 16th lost packet. Losses show later than acknowledgements, so it had seen 17 in 351, took the loss to have ended, and called it congestion. |
| such a short trial may only acquit | 11 and 21, of 72 | With the send buffer full behind a gap, few packets were in flight. Lost acknowledgements then gave round trips of 350 and 700 ms, and QUIC's probes waited that long. |
| and a ping after two quiet round trips, on a link that has lately lost packets | 33, of 72 | |

Pinging on every link would add to the work of a starved neighbour, whose acknowledgements are late and not lost.
Both seeds are in `heavy_random_loss_passes_neither_for_congestion_nor_for_a_longer_round_trip`.
