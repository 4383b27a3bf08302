# One beat, and why the whole grid fell behind

**Problem.** The whole grid on one machine had a median of 0.1 s at 18 batches a second under 0.3.0, and 8.7 s now. [Three](idle-upkeep.md) [earlier](plan-storms.md) [attempts](fixed-costs.md) blamed its idle cost.
The aims were 60 a second within 100 ms, and a quarter of that cost. **The main cause of the collapse at 18 is mended, and the idle cost is about halved. Both aims are missed.**

Unless it says otherwise, a figure is from the grid to scale: `lab run --sources 6 --relays 25 --receivers 140 --loss 0.01 --keeper-dir /dev/shm` on 5 cores of a busy host, without LTO.
Loaded runs have a liar that taints 40%. Shares of a core and wake-ups are the kernel's, for all of a process's threads, the lab's too. A patched driver counted inputs and sends by kind.
Like runs differ by up to a third in time, and by a tenth in counts.

## The regression was not the idle cost

That was our guess too, until we built 0.3.0.

| one run each | idle: cores; a receiver's and a relay's wake-ups | at 18 a second: cores; median; batches repaired |
| --- | --- | --- |
| 0.3.0 | 1.9; 33, 157 | 4.8; 0.18 s; 0 |
| before | 1.7 to 2.2; 35, 213 | 5.0; 4.0 s; 3,142 |
| soft state on one beat (0830eee3) | | 5.0; **10.0 s;** 10,015 |
| and a late feed stays on (b50e3fd1, measured as an allowance of 16 batches' time) | | 2.7 to 4.4; 0.13 s; 8 |

A count for each second showed the order of events. The first lie fills the machine for a second. In the next, about 600 of 840 receivers' lanes turn their feed off. Repairs follow, then reports of withholding, then plans.

Since 1a10facc, a node whose heartbeats come 250 ms late, and ever later, takes its feed to be piling up, and leaves it for repair. At 2,000 batches a second that saves it from dropping 500.
At 3 a second the pile is under one batch, and a repaired batch costs more than a live one, so heartbeats stay late. Now the pile must also hold 16 batches.

The whole grid then ran twice at 18 a second, on 32 cores that builds and other meshes were using too. It has not run on idle ones.

| the host's load before | median | p99 of each second | batches repaired |
| --- | --- | --- | --- |
| 19 | 0.14 s | 2.7 s in the first, and 0.9 from the fifth on | 125 |
| 30 | **1.7 s** | up to 8.9 s | 3,889 |

## Idle cost

The profile is flat. Signatures are a tenth of a receiver's time, and a wake-up on cold caches costs about 125 µs, whatever it is for.

| in turns, twice | receiver: % of a core; wake-ups | relay | source | keeper | monitor | all, cores |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.58, 0.52; 36 | 3.3, 3.1; 220 | 4.1, 3.7; 305 | 2.9, 2.8; 273 | 4.4, 4.2; 305 | 2.5, 2.4 |
| after | 0.32, 0.32; 19 | 1.6, 1.5; 84 | 2.8, 2.7; 217 | 1.9, 1.9; 172 | 2.2, 1.8; 82 | 1.5, 1.4 |

The second row includes that day's other changes to receivers and logs. With five workers, in a mesh of 2 relays and 4 receivers, a receiver went from 0.56% to 0.36%.
At 33 batches a second for each stream, a source went from 7.8% to 7.3%, and a keeper from 4.5% to 3.5%.

| change | by itself, each second |
| --- | --- |
| Heartbeats, nonces, fresh heads, progress, calls and the history go as *soft state*: sealed, twice in one batch, unacknowledged | A relay's bare acknowledgements fell from 74 to 4, and a receiver's from 7 to 0. |
| Beats go by the wall clock, and a link holds what can wait for one. A datagram of soft state stands in for the pulse | With the row above, a relay's rounds for datagrams and timers fell from 199 to 64, and a receiver's from 15 to 9. The two were not timed apart. |
| Relays take turns to pass receivers' words on, and lanes' slow timers move beside the nonce (56591b8b) | A receiver's lanes tick 10 times for 12. The turns gain nothing here. On the whole grid they spread what we reckon at 26 ms of checks beside a monitor. |
| The log's messages stand in for pulses (e2ac9856) | A source's pulses fell from 60 to about 50. |
| The log's beats join the mesh's (24cb21cd) | A keeper's wake-ups fell from 243 to 172. |

Soft state can be lost, where QUIC sent it again. At 1% loss both copies go once in 10,000 times. So a link uses it only while 500 datagrams have come without two losses in a row, which each end says in its pulses.
Links that are metered, or declare bursts or over 3%, never do, and nor does a link to 0.4.0. A receiver whose routine nonce has had no answer draws one more after half a second, but only if the one before was prompt.

Ages are as tight as before. Only a nonce's way *to* the source loosens a tie, and that never waits for a beat. A routine answer waits up to 50 ms, at its last hop.

## What lost

| | |
| --- | --- |
| A relay waits for all links that asked in the last round of nonces (14e848be) | Up to 20 ms: nothing, since receivers on shared cores draw over a longer time. Up to 120 ms: a relay took 7 fresh heads for 18, and a source polled 4 times for 12, but wake-ups stayed at about 80, and a relay saved about a tenth beside a keeper. That is not worth up to 120 ms on every age. |
| A receiver that lags keeps its feed for gaps under 16 batches, and puts repair off (c7ac68a7) | At 36 a second, in turns, medians of 5.7 and 5.1 s with it, and 4.8 and 4.2 without. |
| No calls to dormant feeds; lag measured by datagrams' waits too | At 18 a second, medians of 109 ms with both and 118 with the second, against 128, which is within the noise. They were switches, and were not committed. |

Not built: one nonce for all streams, since lanes share no state and their nonces already share a datagram. Passing progress on unchecked, which we reckon at a tenth of a relay's idle time, and which lets forgeries travel.

## What is left

At 18 a second the batches take about 1.6 of the 5 cores, so at that cost 60 need over 5 even with no idle cost. At 36 the median is 0.5 s with no liar, and 4 to 5 s with one. At 60 the mesh still collapses:
receivers take in half of their flights, and repair, reports and plans follow. The lab's six sources publish at the same moment, so even at 18 the median is the time that the cores take for six batches.

Half of an idle relay's lane time is ties, and a fifth is progress. Sources and keepers still acknowledge the log's beats, which must stay in order with its other messages.
