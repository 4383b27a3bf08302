# Feeds with named states, and one detector of overload

This is the part of [one flow control](flow-control.md) that covers rules F10 to F14. Figures are from the simulator unless they say otherwise.
The host was shared with eight other builds, so real figures show shapes and no more.

## The problem

A feed could stop in eight ways, and a child had to infer each from heartbeats and holes. Five detectors guessed at overload: the wait of frames, the lateness of
heartbeats, the lateness of timers, the mesh lane's own, and a breaker for dormant calls. An overloaded relay left its feed and told no child, so delivery dipped for half a second.
The same silence needed `Rest`, a word for idle children, `Strain`, `RELAPSE` and `STAY` to keep narrow trunks usable.

## The design

A feed now stops in two ways. Its child *declines* it, or its parent *ends* it and says why. Each end holds one enum for a link (`carry/src/feed/`).

- **The parent confirms a decline, behind its last flight.** That was not in the plan. An overloaded relay has 250 ms of flights queued when it declines. Had it told its children then,
  they would have asked for those too. So it says "no time" only when its own parent's word has come through its queue.
- **A word excuses nothing.** Tallies go on expecting an ended feed, so the existing charges and probation count it against its sender, with no new code. The word changes only the monitor's label.
- **An ended feed is treated like a link that is down:** the child calls its dormant feed with no grace.
- **The child decides a detour.** A called flight that comes first wakes its feed. That deleted the parent's spells of calls, and the timer of the race.
- **The breaker became a test of the node's own queue,** at both ends: a late parent gives no notice, and a late child calls for none while its usual feed lives.
- **One detector.** A worker is overloaded when frames stand for 250 ms *and* it has under a tenth of its time to spare. It stays so while it is that busy.

## Each change by itself

*Knee* is `starved-mesh-at-twice-its-knee`, as the mean and the worst of seconds 4 to 15. *Dips* is the worst of seconds 1 to 3 in `delivery-dips`, seed 1. Each cell is one run.

| build | knee | dips |
| --- | --- | --- |
| 0.6.0 | 287, 142 | 328 |
| states and words, with the old repair | 315, 135 | 559 |
| and the first cursors | 250, 79 | 310 |
| those, with windows from declared round trips | 298, 217 | |
| those, with a reader's reach cut to 200 batches, and measured round trips | 303, 244 | |
| both, with a reach of 96, 128, 160, 200, 256 | 305, 222; 332, 298; 333, 262; 341, 241; 344, 250 | |
| both, only while a parent says "no time", and 250, 350, **500** or 700 ms of reach | 350, 311; 331, 286; **351, 282**; 332, 268 | 358 at 350 ms |

With cursors the busy relays' queues were short, so no node called itself overloaded. But nonces waited in those queues, windows followed them to 500 batches, and relays fetched
batches 1,000 beyond a child's position while the oldest waited for 3 s. So "no time" now also replaces "declined" and "unfed", is passed down, and makes the child fetch in order.

The breaker's removal changed the bytes for each delivered byte from 1.81 to 1.74 in `starved-ways-take-turns`, and left 1.59 in `starved-mesh-sends-no-second-copies`.

## What lost

These were a few lines each behind a switch, and were not committed.

| idea | result |
| --- | --- |
| A loss detector that learns nothing | 3,469 repairs for 321 on a path with 150 ms of jitter, and 40 messages for none behind a late feed. Its harm had been that it hid an ended feed, which the word now shows. It learns, as RACK does |
| The parent renews "ended" twice a second | A relay on 1.2% of a core with 12 children lost sessions. It says so once, and a later flight corrects a child that missed the word to resume |
| "Overloaded" unless the queue has drained | A starved round ends with a drained queue and a full socket, so a receiver with a tenth of its time never noticed. It now times the rest between rounds |
| Time between rounds alone | Threads that share a core each seemed idle. Frames that have waited through a whole round count too |
| Any repair shows that repair works | Cursors fetch beyond a withheld batch, so a relay that dropped 55% was never reported. Repair counts only while the first hole moves |
| Rejoin after 2 s, with requests by key | On a full link each heartbeat's news looked like a relapse. Off the feed, a heartbeat's worth is allowed for |
| No spilling to a second uplink | knee 294, 214 |
| No probes while an uplink answers | 307, 238 |
| Remember an unfit feed's size for half the retention | A tester kept a trunk on repair for minutes after 8 s of loss. It is 15 s |

## Real processes

`overload.py`, release builds in turns on four cores of a busy host.

| | new | 0.6.0 |
| --- | --- | --- |
| the knee, batches a second | 300, 338, 338 | 375, 300, 300 |
| goodput at twice the knee, of the best | 100, 100, 100% | 83, 100, 100% |
| at 1.3 times | **86,** 100, **88%** | 100, 86, 100% |
| back within 50 ms after a surge | 11 s, 5 s, **never** | never, never, 9 s |

So one run in three passed the whole script, with either build, and the gain is within the noise. Just past the knee, a mesh gets about what the feed carries for some seconds, since its queues take that long to reach 250 ms.

## Why a tenth of the grid tipped over

In the simulator it does not: 300 a second take 27 ms, with no repair. Each node has a processor of its own there. On one machine they share them, and the lab runs receivers at a low priority.
The same 131 nodes on four cores, one run each:

| | by repair | p99.9, s |
| --- | --- | --- |
| 24 a second, 0.5.0 | 0 | 0.5 |
| 0.6.0 | 67% | 5.1 |
| 12 a second, a development build that leaves the feed at a wait of 250 ms | 4% | 1.8, and rising |
| at 1 s | 0 | 1.1 |
| never | 0 | 0.5 |

0.6.0 took a long wait for a *processor* for a long *queue*. A receiver that woke late left its feed, and its relays then decoded and served the stream besides mixing it for the others.
That took more of the same cores, so more receivers woke late. The detector now also asks that the worker has been busy. **The finished build was not run on that mesh.** On 32 idle cores a tester saw no repair at 300 a second, either on 0.6.0 or just before this change. A receiver that is preempted within a round still counts as busy.

## The count

| | 0.6.0 | now |
| --- | --- | --- |
| lines | 1,900 | about 1,600 |
| constants | 61 | 23 |

The constants are under half, and the lines are not. Top-ups (227 lines) are untouched, as they are a retransmission within one parcel and have no state of a feed. Offers, calls and the trail's need (263) are what dormant feeds are.

## What is left

- After a surge on real processes, the p99 often never comes back within 50 ms: in one of three runs above, and in two of three by a tester, at knees of 525 and 412. That was not traced.
- [A starved relay loses sessions](bugs/links-starved-relay-loses-sessions.md), which it did not on 0.6.0.
- The knee scenario's mean was 330 to 350, and the aim is 360. Receivers at different positions make both top relays fetch the whole stream. In step, each could fetch half.
- A detour that begins after "no time" starts at a fresh flight, and leaves a gap of about 200 ms. That is repaired behind the feed in a nearly full relay's queue, at a window of 21 batches for each wait.
  So `delivery-dips` still fails on some seeds. Untried: no detour at a busy node, a larger first window, and overload at 125 ms.
- A neighbour that says falsely that its backlog expires can end the feed of a full trunk above it. The others then stay current by repair: 133 ms in `false-backlog-behind-a-narrow-trunk`.
- No lab liar reports a false rate, since pulses are below the lanes that liars wrap.
