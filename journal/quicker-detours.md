# What was left of faults at peak

All figures are the simulator's slowest batch in ms, on `scenarios/bench/faults-at-peak.toml` at 1,540 a second, unless they say otherwise.

## Standbys

**A withholder cost 71 ms,** as the receivers' standby [hung on it too](faults-at-peak.md#what-still-misses). Such standbys now get detours, but only among relays that carry the stream anyway, so no more are fed. That seed has 40, with the next section's wait in the same build.
Its short generation did not recur, as other traffic meets other losses, so the evidence is the plan's test and not that run.

**A slow relay cost 453 ms and 609 repairs** on seed 2, which nobody had run. We suspected the breaker, and were wrong. The slow relay turned its feed off, and the standby, having no usual children, always said that they were away.
So their common parent turned its own feed off while every receiver lived on the standby. A relay that has been called within 0.5 s now counts as needed. `standby-serves-beside-an-overloaded-relay` went from 344 to 36.

## The child's wait

It is now 2 ms and twice the worst that the usual feed has lagged a notice in the last 256 to 512 flights, and never more than the plan's. A mean and a deviation would forget a busy host's rare stalls within a few flights.
A flight that the dormant feed brought first is timed until the usual one comes, so a needless call lengthens the wait.

By itself it took a relay's death on seed 1 from 40 to 33, for twice the calls. With no fault there were 0 or 1 calls, as before. A stream's first 32 flights keep the plan's wait.

**This wait lost, and is taken back** (built in 929d2229, reverted in cc3f1f0f). On seed 3 of `reroute-on-a-ring` one batch took 51 ms with it, and the slowest 39 without. That batch came about 0.1 s after the first detours, so we suspect
that an awake feed lapsed. That was not traced, and may happen with the fixed wait too. This entry's other figures were measured with the shorter wait, and can now be up to 8 ms higher.
Notices are still shared for up to 10 ms, so flights that are closer than that gain less. Plans still reserve 10 ms, since a busy host goes back to it: flights get no more time to fill.

## Bytes

A muted feed's samples now take 0.4 MB a second, not 1. Behind a slow and a delaying relay, links carry 1.64 and 1.65 bytes a byte, where other seeds had 1.64 to 1.67 and 1.68.
With the liar moved above a last relay that drops 30%, they carry **2.16,** and at 5 batches a second **2.2 to 3.5** behind a dropping or delaying one, against 1.71 to 1.75 with no fault. Those were not traced. A feed that only drops is never muted, so both probably run.

| seeds 11 and 12, beside the sources and beside the receivers | at 1,540 a second | at 5 |
| --- | --- | --- |
| no fault; a new key; a new topology; a liar is planned around | 28 to 29 | 11 to 12 |
| killed, frozen or cut off | 36 to 39 | 24 to 26 |
| slow | 37 to 41 | |
| drops or delays | 35 to 40 | 24 to 27 |
| each restarted in turn | 40 | 26 |

## Real processes

Three cores of a busy host were too few to judge 50 ms. At 400 a second, runs with no fault took 131 ms before these changes and 452 after. These are single runs at 140 a second, in turns. The later build has other changes too.

| slowest batch, ms; calls; bytes a byte | before | after |
| --- | --- | --- |
| no fault | 48; 0; 1.65 | **65;** 2; 1.65 |
| a new key | **82;** 14; 1.66 | **59;** 4; 1.65 |
| cut off | **53;** 35; 1.66 | **92,** with acknowledgements of up to 69; 54; 1.67 |
| delays | **1,336,** with acknowledgements of up to 1,048; 404; **2.23** | **100;** 78; **2.05** |

## Detours in a row, through relays that decode

`reroute-among-lingering-flights` took up to 62 ms on 4 seeds of 64. We had blamed lingering, and the receiver's 20 ms wait at a hole. But nothing came by repair, and the late receivers stood 13 ms apart: 22, 35 and 48 ms after the acknowledgement.

A parent tells a child to call at once if the flight's trail has gone round a stage that the child hangs on too. A stage that decodes starts a new trail, and so it never said that, and each such stage in a chain of detours cost another wait.
It has seen the old trail, though, and now judges by that. Nothing changes on the wire.

| | the slowest batch there, ms | `starved-ways-take-turns`, bytes a byte |
| --- | --- | --- |
| before | 62, 57, 54, 53 of 64 seeds | 1.72 |
| a stage that decodes judges by the trail that came | 46, 45, 43 of 192 | **1.91,** over its limit |
| but not within 4 s of its usual feed bringing a flight late | 46, 45, 43 of 128 | 1.72 |

A dead parent brings nothing late, so the last rule costs a death nothing. `relay-dies-among-busy-hosts` still misses on its seed 3, at 64 ms.
