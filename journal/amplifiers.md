# A shortage of processor time must not bring more work

[A mesh just past its limit collapsed](past-the-limit.md), and calls to dormant feeds were blamed. **That was half right:** with calls switched off it collapsed too, in other ways.
A build that printed each lane's position, windows and waits ten times a second showed those.

The host's speed moved two- to threefold within minutes. So choices rest on the simulator, and on pairs of real runs at one moment. Each cell is one run.

## Calls

| | 320 a second: bytes a byte | 400: slowest batch, s; worst second | real, 2,200 a second on 8 cores: dormant MB; p99.9, s; worst second |
| --- | --- | --- | --- |
| before | 2.35 | 2.25; 33 | 1,581; 2.5; 48 |
| no calls at all | 1.62 | 0.83; 299 | 0; **2.3**; 1,228 |
| a child dismisses a feed whose copy came second | 2.32 | 2.08; 48 | |
| a breaker: no calls while flights are late by every way | 2.17 | 1.24; 182 | |
| both (c0007a3d) | 1.72 | 1.23; 128 | 7; 2.3; 980 |

The first two columns are `starved-mesh-sends-no-second-copies`, which carries about 300. The breaker stops calls, and only a dismissal stops what a parent sends uncalled.
A flight's lateness comes from its signed `accepted` and the least offset lately seen, so it needs no shared clock, and covers the source's queue too.

Not built: a budget for calls, since a relay that is merely slow needs a second copy of every flight. Muting the usual feed, since the word would wait behind the slow relay's frames.
Going by a node's own queue, since a light receiver has none while its relay starves.

With every change below too, two sources at 3,600 a second in all, in turns: a p99.9 of 3.9 s before and 0.17 after, and then, on a slower host, 2.7 and **3.5.** Dormant feeds sent 2,993 and 2,711 MB before, and 311 and 409 after.

## Repair

| seen | change | by itself |
| --- | --- | --- |
| A hole of 15 batches held a receiver for a second. Its relay had just mixed them, but fetched them through every queue above it | it decodes what it has just sent (bbb1ca24) | starved receivers' slowest batch, in the simulator: 0.95 to 1.0 s, 1.19 to 0.94, 1.86 to 1.53 |
| A relay took its feed back as soon as its queue had drained. Repair waited behind that feed, at 45 batches in 400 ms | it waits until no child is behind (a147c4fb) | `starved-relay-lets-its-child-catch-up`: 133 to 270 a second, of about 315. In five other cases: twice no change, and 3 to 8% less |
| A receiver's socket overflowed, so it took frames for useless, and asked for 700 batches at once as messages, which cost more | its own drops do not count against the link (421d4f4a) | 498 to 548 a second in one real pair, which is within the noise. Nothing in the simulator |
| With more on repair, a relay on 1% of a core spent 300 ms in one round's sending, and lost a session | links share a round's bytes (d351beff) | the test of that holds again |
| *lost:* a window of frames doubles up to 64 (479a8320, reverted) | | 133 to 248 in that scenario, and 288 with the wait. Real pairs: 1,918 to 1,731, and 619 to 727. It put 97 batches in flight, more than a socket holds |
| *lost:* a relay also waits for 1 s in any case | | 248 for 270, and up to 9% more elsewhere. It was one constant, and was not committed |
| *lost:* a receiver leaves the feed once it lacks 50 ms | | 330 to 169 in a real pair. It was one line |

## The aim of 90% is met only in part

One source and four relays on four cores. With four receivers, the mesh carried about 1,400 to 1,500 a second live. Offered 2,000, its worst receiver got 1,230 before the wait, and 1,872 with it in another pair (1,469 and 1,657 with the larger window too).

With twelve it carried under 600 live, at a slower moment. Offered 1,100, the mean receiver got 365 and 594 before, and 548 to 727 after, mostly with the larger window. The worst got 181 and 333, and then 318 to 445. **The first two seconds still bring about half.**
The lab runs receivers at a tenth of the relays' weight when they outnumber the cores, so sources and relays take their time first, at the offered rate. A socket holds about 70 batches, and overflows while its receiver is off the core.
The worst second by `delivered_by_second` reads far lower still, as it takes a different receiver in each second.

To try: credit on the live feed, so that no relay mixes what will be dropped, and a source that is pushed back by its receivers.

## Faults at peak

[The manual](../docs/planning.md#dormant-feeds) has the table. No batch was repaired in any of its runs. With no fault the slowest batch took 32 and 46 ms, and acknowledgements up to 24 and 33. A detour adds 13 or more, which is why many runs are a few ms over.
Rotating a relay's key adds 25 to 40 ms even at 5 a second, and was not traced. At 5 a second, the slowest acknowledgement in a rolling restart took 21 to 44 ms, against 7: a process that starts seems to delay the log on the same cores.
A slow last relay costs 1.95 to 2.15 bytes a byte, as both feeds then run.
