# Carrying frames and messages on one link

**Problem.** A link carries coded frames that must never wait for a retransmission, and messages that must arrive: among them a
keeper's log at 100 MB/s under 1% loss. Both need authentication, and one capacity to share.

## Frames beside QUIC, not inside it

On loopback a sealed frame costs 0.5 to 0.6 µs to receive and a QUIC packet about 2 µs (`link_cost`, see `docs/links.md`). A receiver
takes 50 frames for each batch and has 83 µs for everything, so QUIC's datagrams could not carry them. A connection also belongs to
one thread, while a relay's workers must each seal their own. So QUIC does the handshake, and frames take their keys from it.

Numbers are drawn from one shared counter for each lane. With a counter in each worker, a lane that left the topology and came back
within a session would have used a nonce twice.

## The log stays on QUIC

At 2,000 batches a second the source's link thread was its busiest: 76% of a core on a crowded machine. We considered sending large
messages as sealed frames with our own retransmission. The profile said no: quinn itself was a third of that thread or less, and
18% of a keeper's. The rest is the kernel, copies and AES, which a second transport would pay too.

At 500 a second the cost is waking threads: a keeper woke 15 times for each flight. One run of each setting, on a crowded machine,
so only the larger steps mean much:

| setting | source, µs a batch | keeper | kept |
| --- | --- | --- | --- |
| acknowledge at once, and a ping after every log message | 1,505 | 596 | |
| no ping | 1,437 | 566 | for messages of one packet |
| acknowledge within 1 ms | 1,392 | 532 | no: it adds a timer to every message of an idle mesh |
| emulated delays rounded up to 250 µs | 1,383 | 541 | no: it helps only the lab, and falsifies its delays |
| all three | 1,290 | 487 | |

None changes the picture. Larger flights do: at 2,000 a second, with flights of 6, the figures were 608 and 211.

Later the live log and fast repairs did move to frames, above the link, where spares take the place of retransmission. That left
QUIC the small messages, refills and slow repairs, and we looked again for savings. A profile of `link_cost` at 100 MB/s is flat: the kernel
is 30%, and nothing else is over 7%. Fewer acknowledgements were built and timed on quiet 4-core hosts, with 1% loss between
source and keepers. These are µs a batch at source and keeper, as means of six runs that took turns and differed by up to 40%:

| acknowledge | 100 a second | 500 | 2,000 |
| --- | --- | --- | --- |
| at once | 1,399, 956 | 746, 423 | 368, 165 |
| every fourth packet, or within 1 ms | 1,389, 945 | 730, 402 | 361, 157 |
| or within 5 ms | 1,406, 979 | 667, 381 | 341, 149 |

The second is within the noise. The third adds 4 ms to the recovery of a lost last packet, which a commit waits for. Neither was kept.

## The window

The first window was fixed at rate × round trip, since loss-based control treats 1% loss as congestion. In virtual time it carries
100 MB/s at 1% loss over a 2 ms round trip with a median of 3 ms and a p99 of 5 ms.

Fixed was a wrong guess. Eight keepers with 2 MB each can overflow a slow relay's 8 MB socket, which costs live frames, which brings more
repair. Against an undeclared 14 MB/s bottleneck it sent 133 MB to deliver 14. Halving on loss far above the declared share sends 19.

That was not enough either. On 100 real hosts whose hubs topped out near 200 Mbit/s, repair filled their queues and the mesh lived on it. We had shunned
delay as a signal, because on a busy host it comes from scheduling. Taking the least sample of each round trip answers most of that, and delay that outlasts
the smallest window is accepted as the path's. In virtual time, with frames using 60% of an undeclared 14 MB/s and repair always waiting (`tests/link/congestion.rs`):

| window | 250 ms queue: frames lost, p99 wait | 3 ms queue: frames lost | 20% random loss: repair, of 23 MB/s |
| --- | --- | --- | --- |
| halved on heavy loss | 28%, 251 ms | 14% | 1.6 |
| cut on 8 ms of queue or on excess loss | none, 24 ms | 14% | 1.4 |
| and half of a queue that overflowed, with six windows of send buffer | none, 17 ms | 0.25% | 23 |

Two surprises. A shallow queue drops frames, which come in bursts, far more than QUIC's packets, which follow acknowledgements into its gaps; so QUIC's own loss
understates the harm. And under heavy loss the limit was not the window but the send buffer, which holds everything after a lost packet.
With real processes, 100 batches a second, an undeclared 85 Mbit/s link and outages of 0.5 and 1 s, deliveries by repair fell from 1,700 to 270 and the median from
300 to 21 ms, in two runs of each. The price: catching up uses only spare capacity, so the slowest batch took 2.0 s, not 1.3.
quinn's BBR was not tried: it aims for a fair share against traffic that backs off, and frames do not.

Loss of messages alone missed one case. With 50 frames every 10 ms and a 10 ms queue, repair cost 49% of the frames and lost too little
of its own to notice. Pulses now carry the share of frames that the neighbour misses, and that fell to 1.3%. A queue under 1 ms still costs a third of them.

A busy thread looked like a queue too, as one that is always behind leaves no least sample to find. With a receiver 20 ms behind, the window
stayed at its smallest for over half a second, at under 1 MB/s. Round trips now count from the kernel's time of arrival, and each end tells the other how far it lags. The
same case reaches 330 MB/s in its second quarter of a second. Only 30 ms are excused: a node further behind must be sent less, or repair starves its live feed.

## Pacing

The pacer's bucket stays apart from `wire::Budget`. That counts whole microseconds a token, and refuses what it lacks. The pacer
needs a hundredth of that for a byte, lets the last datagram overdraw, and changes its depth while it keeps its credit. One type would be both of them and a switch.

## Liveness

- A link that goes down drops its connection. Keeping it would leave QUIC's backed-off timers to decide when a healed link works.
  A handshake from scratch takes one round trip.
- Silence alone decides, with no proof that the other direction works. The deaf end gives up and so falls silent. That needs no echo
  of numbers, and both ends know within 250 ms.
- The first version padded QUIC's handshake to the link's MTU. A narrower path then never came up, and nothing said why.
- Gaps in frames' numbers were at first all the link's loss. A node short of CPU then reported its links as lossy, and plans send
  more spares over such links. It now reads the kernel's drop count and excuses the link.

## Reordering

See [messages on disorderly paths](disorder.md).

## Falling back to small datagrams

QUIC takes repeated loss of full datagrams for a black hole, and falls back to 1,200 B. With discovery off, it stayed there for the life of the connection: 6 s of 40% loss did it in the link's tests.
Setting `min_mtu` to the declared size looked like the fix, and is wrong. On a path that really is narrower, the fallback is how the topology that corrects the MTU gets across.
So discovery is on, up to the declared size. It sends nothing while it is there, and searches once a minute while it is not. The first try changed nothing, as the endpoint had its own switch for it.
