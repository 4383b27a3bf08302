# One feed at a time

**Problem.** Where both ways to a node were nearly out of processor time, [most flights came by both](credit.md#second-copies).

A build that printed every parcel and signal showed why. Waking a feed added it, and did not replace the other. Muting and dismissing each took 100 ms of unbroken evidence, which a lag of about 10 ms never gives.
And a muted relay, being relieved, was at once a little ahead, and was called back with no wait. On seed 10 its receivers got three quarters of their flights twice.

## The design

A child now runs one feed. A usual feed that brings a flight after a call has brought it is muted at once, and the winner is woken in the same step. An awake feed whose flight the usual one brings in time is dismissed at once.
A muted feed gets the same grace as a dormant one, and a detour is held for 4 s if it keeps up. A feed that leaves flights out is still never muted, so that it is still charged.

`starved-ways-take-turns` in the simulator. The middle rows were switches in two trial builds.

| bytes a byte; slowest batch, ms | seed 10 | seed 5 |
| --- | --- | --- |
| before | 2.88; 100 | 1.94; 106 |
| no calls at all | 1.50; **1,071** | 1.57; **432** |
| a grace for muted feeds, alone | 2.61; 84 | 1.86; 97 |
| *lost:* that, and a call does not end the muting | 2.59; 84 | 1.84; 99 |
| *lost:* the grace, and muting after 20 ms | 2.47; 108 | 1.69; 73 |
| *lost:* those two, and a hold of 2 s | 2.17; 73 | 1.70; 83 |
| dismissing at once, alone | 2.32; 195 | 1.73; 98 |
| muting and waking at once, alone | 2.67; 185 | 1.92; 113 |
| both | 2.24; 101 | 1.73; 91 |
| and the grace | 1.90; **327** | 1.67; 86 |
| and a called flight decides a race too | 1.90; 90 | 1.61; 56 |
| and holds that double from 0.25 to 4 s (adc70642) | 1.84; 74 | 1.66; 64 |

The 327 had repairs. By the code, an open breaker dismissed the dormant feed and barred calls to the muted one, which left neither. It now does neither during a detour.

Of seeds 11 to 28, five were over 1.9 before, with 2.06 to 2.78 and 65 to 120 ms. Those now have 1.62 to 1.70, and 60 to 83 ms. All links' packets fell by 20 to 30%.
Two other seeds that were rerun went from 1.62 and 1.63 to 1.61 and 1.62, and from 57 and 61 ms to 57 and 64.

A real fault is answered as quickly. With `scripts/relay_faults.py --sim`, no run was slower: seven at 1,540 a second, and all 19 at 5.

## The hold

Every other figure here has the holds that double. With that day's other changes merged, seed 10 just failed its bound of 1.9. A fixed hold did as well or better on bytes at all six seeds tried, and is simpler.

| the first hold, s | seed 10: bytes a byte; ms | five other hard seeds |
| --- | --- | --- |
| 0.25 | 1.90; 85 | 1.64 to 1.73; 60 to 106 |
| 1 | 1.89; 116 | 1.61 to 1.70; 52 to 106 |
| 2 | 1.88; 77 | 1.63 to 1.68; 57 to 106 |
| **4, and so no doubling** | 1.73; 77 | 1.61 to 1.68; 48 to 106 |

Its price is that one hiccup keeps a child on the longer way for 4 s, and a standby mixing.

## Real processes

Two sources, four relays and four receivers on six cores of a busy host, four runs each in turns.

| | before | after |
| --- | --- | --- |
| 1,400 a second: p99.9, ms | 29, 34, 33, 33 | 27, **65,** 27, 28 |
| 2,300, just past the limit: p99.9, ms | 357, 1,382, 1,242, 1,423 | 214, 349, 307, 748 |
| batches repaired | 0, 2,225, 3,575, 7,267 | 0, 0, 0, 812 |
| bytes a byte | 1.53 to 1.58 | 1.57 to 1.63 |
| sent by dormant feeds, of about 6,000 MB | 106 to 464 | 165 to 967 |

So `dormant_bytes_sent` has not fallen, and does not measure waste: it also counts what a muted feed was spared.

**A wrong guess:** that second copies make the small mesh slow near its limit. At 2,200 a second on a slower host, a build that made no calls took 302, 1,605 and 1,437 ms, against 431, 1,483 and 1,340. Neither was run on 32 cores.

## The grace follows `within_ms`

The grace is now a fifth of it, up to 50 ms, and the breaker counts in graces. Flights linger that much less. So at 150, a relay's death is answered 20 ms later, out of 100 more.

**The gain is not shown.** Two regions at 200 a second on real processes made 116, 56 and 73 calls before, and 38, 72 and 25 after. Their p99.9 was 199 to 462 ms before and 215 to 408 after. The whole grid was not run again.
The starved scenario at 150, on seeds 12 and 23, makes more calls, probably as the breaker opens later: 41 and 61 against 4 and 2, at 1.66 and 1.73 bytes a byte against 1.57. Its slowest batches took 153 and 186 ms, against 142 and 473.
All these include the handover.
