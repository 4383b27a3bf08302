# Messages on disorderly paths

**Problem.** The second checker ran on six hosts with 2 ms of delay, 2 ms of jitter, 2% loss, 1% of packets 10 ms late and 1% repeated.
An empty keeper took 40 s to refill, and a receiver that lived on repair ended 2,136 batches short. The simulator stops above QUIC, and showed nothing.

## The first patch

We blamed QUIC's rule that a packet is lost once it is 1.125 round trips late. quinn cannot change that on a live connection, so a link
that saw packets overtaken began a new session with twice the patience, up to 9 round trips. A fixed patience of 2 or 3 had raised a log's p99 at 1% loss from
under 8 ms to 9 or 13. The patch carried jitter up to the link's delay and no more, and two paths were taken out of its test unsolved. It was removed by commit 0a77a4f.

## Four causes

The fault came back at the first try on the hosts: a stream stood for 36 s. In virtual time, one condition at a time, there were four causes.

1. **Late packets were resent,** and shrank the window. That much was known.
2. **quinn discards a packet that 129 others have passed,** as its guard against repeats spans no more. No patience helps: with 2 ms of jitter
   and no loss at all, a link stopped at 85 MB/s. `noq-proto` 1.6, a fork that can take back a wrong verdict of loss, has the same guard.
3. **The window took random loss near 3% for congestion.** It learned a path's own loss only at its smallest, and soon forgot it. A false alarm could also
   take the jitter for a shallow queue, and hold the window down for 10 s. With the hosts' conditions and jitter that keeps order, this was
   enough for 32 of 400 messages to arrive. Plain 5% loss took a link from 520 to 18 MB/s.
4. **quinn ends a connection that holds 1,024 pieces of a stream.** With the other three mended, 30% loss over 20 ms still cost 12 sessions in 3 s.

## Options

| design | outcome |
| --- | --- |
| A new window alone | 370 MB/s where jitter keeps order, but 9 at 2 + 2 ms and 1 at 2 + 10 where it does not |
| Our own retransmission on sealed frames | not built. Nodes are upgraded one at a time, so QUIC's streams would have had to stay beside it |
| Numbering QUIC's datagrams in a header of our own | not built. It changes the wire, and needs a second seal to be safe from forgery |
| **Sorting by QUIC's own numbers,** and reassembling streams outside quinn | kept. Nothing changes on the wire. The price is a wrapper around the TLS session, to get at the header key |

In virtual time. The first figure is the MB/s of waiting repairs after two seconds. The second is how many of 400 messages at 20 MB/s arrived in time, in a second round.

| delay + jitter in ms, loss | with the patch | now |
| --- | --- | --- |
| the hosts' conditions | 77, 400, after a new session | 201, 400 |
| the same, with jitter that keeps order | 276, 32 | 193, 400 |
| 2, 5% | 18, 352 | 575, 400 |
| 1 + 4, 1% | 14, 347 | 346, 400 |
| 2 + 10, 1% | 0, 18 | 152, 400 |

With real processes, `scenarios/bench/disorder.toml` without its late and repeated packets had a slowest acknowledgement of 19 and 25 s
before, and of 0.10 s twice after. With them it was 0.11 and 0.14 s.

On the six hosts, the same checker then held every rule in three runs of three: with the seed that had failed, with that seed and nine power cuts, and with another.

## A fifth cause, above the link

A far worse run had 10 ms of jitter, 4% loss, 10% of packets late and 5% repeated. Two receivers that lived on repair got 20 to 70 batches a second of 100, and
6,745 deliveries expired too soon. Over three hops an answer took longer than the repair window's target, which came from declared delays, so the window
never left its first size. Until it gains on the stream, the target now follows the round trip measured at that size. In
`scenarios/bench/disorder-three-hops.toml` the receiver had been over 40 s late and losing ground in two runs. In three runs now it is under a second late at the end.
On hosts, at 4982689, 381 deliveries still expired too soon. A receiver behind a liar repaired 100 to 200 batches a second, so it stayed
10 s late or more, and further outages then took it past the retention time.

## Behind a liar

The second checker could by then lay those links on one machine, so we traced a receiver's requests and windows. We had blamed the liar's
coded repairs, but they cost only 1.3 times as much. The causes were these:

| cause | change |
| --- | --- |
| A slow reader had 500 batches fetched ahead of it, on half of the uplink, and again after each restart or notice. | Only the foremost subscription reaches that far. Others get 16 beyond their credit, and half of what they have read without a pause. |
| Past 100 ms of round trip, the window settled at twice the stream's rate. | Messages may have 1.5 s of the stream on the way, while answers take under a second. |
| Each stall further up, and each false answer, took the window back to its first size or below. | An answer's wait counts from the end of the stall, and a lie only changes the order of asking. |

Seeds 13, 14 and 15 ran for 180 s on 8 cores each. The old build lost 411 deliveries in the first, and that receiver's longest lag was 38, 44 and 23 s.
With a draft of the changes it lost none, and lagged by 22, 16 and 13 s. In virtual time, making up 20 s over a round trip of 300 ms went from 28 s to 9, and with a cut in every fourth second,
from never to 13.

| also tried | why not |
| --- | --- |
| Passing over a subscription that has no credit | A reader that waits for one batch has credit, so it still took its share. Starved of CPU, two runs lost 1,436 and 55 deliveries. |
| The same small reach for the foremost subscription | At 1,000 a second and 30% loss it fell behind before it had shown its pace. |
| Ignoring every answer that a stall held up | On a link that is only slow, each flight looks like the end of a stall, and batches were fetched twice. |

The feed still stays on until 4 s of batches are missing, which leaves repairs 20 to 50 a second meanwhile.

## Details that mattered

- **The hold is for the many, not for all.** Every real loss waits it out, so stragglers of up to 3% are better resent.
  But a full window's stragglers come together and still raise it, which is why the second row fell.
- **Sorting looks like a queue** to the sender, so pulses report the hold. A hold that grows also dismisses the loss just seen. Without that, the trial found that loss had ended when it sent less,
  called it congestion, and the first second was slow.
- **Only authentic packets move the sorter.** A damaged header gives a random number, and links that damage packets are expected.
- **Jitter that keeps order cannot be sorted away,** and is measured while little is in flight. Its steps alone mistook bursts of frames for jitter, and cost 22% of
  them behind a 40 ms queue. Its low samples alone mistook a standing queue, and tripled the frames' wait. The lesser of the two did neither.
- **Limiting the send buffer by the loss** did not stop the fourth cause. quinn counts pieces, not gaps, and keeps packets apart while it holds under 1.4 MB.
- **The tests varied** because quinn drew its own seed, which picks the packet numbers that it skips. The driver now passes one in.

## The design in 0.5.0

For today's rules, see [`link/src/messages`](../crates/link/src/messages).

The receiving end sorts QUIC's packets. It waits at each gap for as long as late packets have needed, and not at all
on a path that keeps order. The limit is the declared round trip or twice the measured one, whichever is longer, and from 100 ms to 4 s. Up to 3% that are later still are sent again instead. No session ends over reordering, repeats or random loss.

Where under half of the window is in use and packets do not queue, what QUIC resends is also copied a moment later: once, and up to four times as the round trip passes 400, 800 and 1,200 ms.
So one packet seldom holds up its stream for several round trips. Those longer links copy as many times more of what follows.
From a round trip of 400 ms, a link with that room that loses a tenth of its packets, or of its frames either way, copies all its messages in that way for the next 16 round trips. Those copies are spread over a quarter of a round trip, and small ones go up to 49 times, to outlast a burst.
For 16 round trips after a loss, a link that has something unacknowledged sends a ping whenever it has been quiet for two.
After losing a tenth, a link of any length does so for at least 5 s, and follows that ping with 16 in each round trip until one is answered, up to 64. Each has room for a packet beyond the window.

| one-way delay + jitter | loss | MB/s in the first second | in the third |
| --- | --- | --- | --- |
| 1 ms | 1% | 1,049 | 1,059 |
| 2 ms | 10% | 413 | 442 |
| 10 ms | 30% | under 1 | 49 |
| 1 + 4 ms | 1% | 320 | 343 |
| 2 + 10 ms | 1% | 116 | 161 |
| 2 + 2 ms, with 1% of packets 10 ms late and 1% repeated | 2% | 191 | 190 |

These are of a build before df1fb0e, in virtual time, where work is free: `cargo test -p rankcast-link speeds -- --ignored --nocapture`.
`scenarios/bench/disorder.toml` runs real processes on such links.

- Jitter of over 4 ms that keeps packets in order looks like a queue. A link learns it from small messages, so one that meets it under load is slow for a few seconds.
