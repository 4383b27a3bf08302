# Repair by cursors

This is the part of [one flow control](flow-control.md) that rules F3 to F9 cover. It replaces the requests by key that
[repair](repair.md) and [catching up](catching-up.md) describe. All figures are of `rankcast lab sim` or of the tests named,
one run each unless it says otherwise.

## The problem

In 0.6.0 a child asked for each batch by its number, and its window was the only brake. That one number had two jobs. It had to
be large, or a long and lossy way could not outrun the stream. It had to be small, since an answer that a parent had queued
could not be called back. Each scenario that found one side wrong had added a rule: a stretch by the real round trip, a queue at the
parent, cancels, markers behind the cancels, credit for stale answers, strides for bundles, a rescue that left the feed.

Traces of the failing scenarios showed what was left. A current reader waited 5 s behind 50 old requests. A relay had 2,300 requests
open on one link. A quarter of all answers were unwanted when they came. Idle receivers chose messages, which took over half of a busy relay's time.

## The design

A child states all that it lacks, as runs in its order of need. The parent holds that list, and the link pulls from it.
So asking for much costs nothing, and the window loses both jobs: **a sole uplink has no window at all.**

| part | file in `order/src/repair` | what it holds |
| --- | --- | --- |
| a child's uplinks | `child/uplink.rs`, `child/choice.rs` | which link answers for which numbers, since when |
| its statements | `child/statement.rs` | what the parent was last told |
| a parent's cursors | `parent/downlink.rs` | the holes that it has not sent, the quota, the carriage |
| its answers on their way | `parent/unacked.rs` | loss detection, and the window of frames |
| format 6 | `keyed.rs` | both directions of the adapter |

It differs from the sketch that the rules began with in four ways.

- **One cursor for each link and stream, with a class on each hole,** and not one for each class. There is then one set of
  acknowledgements, and a relay can pass each child's order on.
- **No credit.** The holes are the credit, since a child lists only what it has room for. Messages are held back by the link's
  room, and frames by the parent's window, which acknowledgements clock.
- **Answers are numbered and acknowledged.** A statement crosses the answers on their way, so the parent must leave those out, and
  must find out which were lost. The number is the parent's count over all links, so that children which catch up together still share one encoding.
- **Each hole has its own life.** With one life for a whole cursor, a hole that had come round a ring would live as long as any true one.

Windows remain only to share work between several uplinks, and to time a hole for the probes. What no window has room for
goes to the best link untimed, unless another link is taking the spill.

The lag of a reader is counted in batches and never read from their ages, which include the wait at the publisher.

## What each change gained

The first build passed about 95% of the crate's tests, and 164 of the 173 scenarios. It ran before links could say how much they held
of messages, so a parent poured a whole backlog into QUIC. With the link's room and the new feeds, `late-catch-up`, `reader-wakes`,
`overload-stays-on-repair` and `kill-while-requests-wait` passed with no more work. The rest took these, each found in a trace.
Several went into one build together, so each row names the scenario whose trace it explains, and is not a clean comparison.

| what the trace showed | change | before | after |
| --- | --- | --- | --- |
| A starved receiver had 192 batches of frames on their way, 16 for each stream and uplink. They waited over a second, timed out and were sent again. | The least window is shared among a node's streams. A ping finds a lost tail, and the timeout is only the last resort. | `starved-receivers-of-a-light-load`: slowest 7.9 s | under its limit of 3.75 s |
| A withholder kept the first four holes for 9 s. The other uplink had a queue, so it never looked quicker. | A link that gives 8 answers while the late one gives none is tried, since the hole goes to the front of its cursor. | `uplink-withholds`: slowest 38 s | 27 s, of an outage of 25 |
| A current reader drew the whole stream through the trunk that another's backlog needed, though it had a second way. | While a child's backlog expires behind a full link, the relay treats the current holes of children with another uplink as a backlog. | `feed-for-one`: 299 lost | 135 |
| A reader's turn went by its oldest ask, even one that only another still waited for. | The turn goes by the first hole that it lacks. | 135 | 0 |
| Two returning receivers shared a trunk equally, and one was at the edge of expiry. | An expiring backlog has 8 shares. | `outages-of-two-lengths`: 53 lost | 0 |
| A feed came back while the readers that it had left were still behind, and starved them. | Current holes that wait keep a link urged. | `small-store-behind-half-trunks`: final lag 2.4 s | under 1 s |
| At 40% loss the first frames had spares for none, as the far end's report was 2 s late. The parent fell back to messages, and one receiver stood still for 30 s. | Spares also follow the answers that were lost. A busy parent gives frames up only after 9 s in vain. | `starved-relays-and-lossy-links`: 12,724 owed and lost, then 5,770 | 0 |
| A relay that had lost its feed still parked its children's cursors, so batches came in clumps with each heartbeat. | The relay is told whether it is fed. | `reader-returns`: slowest 554 ms | 410 ms |
| Two honest, full uplinks raced each other twice a second, and 12% of their trunks' bytes came twice. | No probe goes between two queues that both move. | `returning.rs`, two trunks: 356 lost, 254 stale | 144 lost of the 180 that cannot fit, 40 stale |
| A reader at the edge of expiry never reached what its own store held, as that was dropped just ahead of it. | Nothing is dropped ahead of a reader that waits for a hole. | `crowds.rs`: 7,307 lost | at most 6,660, which do not fit |
| On real processes behind a real line of 2.3 Mbit/s, an end that was 5 ms late took frames, whose spares filled the line. | A link whose rate is under twice the stream's gets messages, unless the parent is overloaded. | 5.2 s and 11.3 s, on a build that also lacked one mend of the rate | slowest 3.6 s after a fade and 6.1 s behind a policer. 0.6.0 took 1.6 and 1.4 s |

## Wrong guesses

- **That a feed should give way when any backlog is halfway to expiry.** For a receiver's foremost reader that ends other
  receivers' feeds, and it did so 1.5 s after each long outage: 2,080 batches were repaired for a gap of 750. It now waits for three quarters.
  A reader behind a current one still takes half, as 0.6.0 did. The rules first said a third, which was not tried.
- **That a window may follow the round trip of nonces, as they wait behind no repair.** They do wait for busy relays' processors.
  With twice that round trip in each window, the starved mesh's worst second fell from over 230 to 123. With none of it, a mesh whose
  delays swell to seconds started from a window of 4, and lost batches. It now counts once.
- **That a reader which lags may as well stand ahead of the head.** Its stripes moved between uplinks, and a relay discarded a quarter of what it fetched.
- **That a hole which was pushed could be asked of any link.** It was often on its way already. It now stays with that link.
- **That a cursor should stand ahead of an idle stream.** That is a message a second on every hop, for ever. It ends 9 s after the last batch.
- **That a receiver should stop asking for a refused nonce once it has drawn a newer one.** It changed nothing, and was taken out.
- **That a receiver whose feeds were ended for a backlog should decline them all, so that they come back together.** They still came back 0.2 s apart.
  On two full trunks 111 commands were stale, against 40 without it. It is in be6b427c, and was taken out.
- **That parts help any child.** One with a single uplink can never add them up, and was sent each batch one and a half times.

## Weighed and not built

- **Keeping the fetcher by key, and only stating its keys as runs.** That would have kept strides, and a map entry for each of 100,000 batches a second.
- **A window for messages at the parent, from delay.** One lost packet holds up all acknowledgements behind it, so that window would shrink on just the
  ways that need it. Release 0.3.0 lost 8,772 batches so.
- **Frames always.** The earlier prototype tried it, and 8 of 173 scenarios failed. Spares take 13% at 1% loss, and some trunks have 11% to spare.
- **Fair queueing by virtual time.** Shares of the window, and turns by the oldest hole, need no state of their own.

## What was run

These are new seeds, from 2001 on, at about b0cf5bd4. The long campaign ran from 5001 on, on a build from just after be6b427c.

| scenario | seeds that hold |
| --- | --- |
| `kill-while-requests-wait`, `late-catch-up`, `reader-wakes`, `overload-stays-on-repair` | 64 of 64 each |
| `feed-for-one`, `starved-relays-and-lossy-links` | 4 of 4 each, which is their own count |
| `catch-up-through-a-fast-undeclared-bottleneck` | 16 of 17, when the round ended. In seed 2006 the other receiver's p99 is 103 ms, and the limit 100 |
| the long campaign | 199 of 200, and none loses an owed batch. Seed 5177 catches up 1.1 s late, which was not traced |

## What is left

- **Two scenarios pass their limits on latency.** See [that bug](bugs/flow-two-scenarios-pass-their-latency-limits.md).
- **The return to a feed that nearly fills its trunks.** The parents resume their feeds a moment apart, so a few batches come short. Their repair
  takes room from the feed, which makes more come short. Sending that repair behind the feed would make it late too. A cure needs the parents to resume at one
  agreed number, with the cursor standing up to it. The expected failure is `the_current_one_stays_fresh_behind_two_trunks_that_cannot_carry_both`. It loses no more than cannot fit,
  and the current reader is fresh for all of the 60 s that the backlog lasts.
- **A cursor goes no faster than its link's measured rate.** If that is falsely low, batches can expire on a link that has room. See [the link's rate](flow-link-rate.md).
- **A parent believes a child that calls its backlog expiring.** A liar can so end the feeds of full links above it, which costs others time and no batch.
  Checking the holes' lag would not help, since a liar can ask for old ones.
- **The size.** The aim was half of the lines and constants of these groups. The constants fell from 69 to 39, but the lines grew from 2,342 to 3,098, and the adapter adds 125.
  Nonces kept a fetcher by key of their own, at 643 lines, and loss detection is new. The whole crate went from 10,471 lines and 181 constants to 10,937 and 134.
