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

## The design in 0.5.0: sessions

For today's rules, see [links](../docs/links.md), and [`link/src/messages`](../crates/link/src/messages).

The end with the lower node id dials. The handshake is TLS 1.3 with X25519 and raw Ed25519 keys, and each end accepts only
the key that its own topology lists for the other. The ALPN is `rankcast/VERSION/DEPLOYMENT/LINK`. A build offers every wire
version that it speaks, so nodes can be upgraded one at a time.

Anyone can forge or repeat the start of a handshake, so the other end takes one in 20 ms, and keeps 6. Any more are asked to retry, which costs a round trip
and which only someone who receives the answer can do. A retry is good once, has its own ration, and pushes out those that have proved nothing.
Someone who can both read a link and send on it can still spoil its handshakes, as with any QUIC.

Each end names the key that it expects. A node answers with `node.key`, `node.key.next` or `node.key.previous` to match,
so two neighbours on either side of a key rotation can still pass the new topology on. If a source answers with a key that it does not sign with,
the session carries only topologies, since the one that it does sign with may have been revoked.

## The design in 0.5.0: the seal, loss and damage

For today's rules, see [the seal](../docs/links.md#the-seal).

Frames and pulses are `slot (2 B) | low 32 bits of the number | ciphertext | tag (16 B)`: 22 B over the frame.

- The cipher is the first that both ends offer: AEGIS-128X4 (wire version 3) with AVX-512 and VAES, AEGIS-128X2 (2) with AES instructions
  (and AVX, on x86), and AES-128-GCM (1) always. 0.4.0 offers only the last.
- Each direction has a secret exported from the TLS session. Each slot takes a new key from it
  by HKDF every 2^23 datagrams.
- A datagram opens once. The replay window spans 4,096 numbers of each slot, and moves only after the tag has passed.
- A gap that has stood for 100 ms counts as loss. A failed tag counts as damage, and as loss too. QUIC's own damaged
  packets are not counted, so a link without frames is measured by its pulses alone.
- Nothing is sent under a session that has ended. One batch may already be on its way, so up to 64 failed tags before a slot's first good one are not counted.
- A node's own drops excuse as much loss as they can explain, and a quarter more: one datagram for each of `frames_shed`, and
  64 for each batch that `overflowed` the link's socket. An excuse that is not used lapses after a second or two of traffic.
- A datagram with a bad UDP checksum never reaches the seal. It counts in `bad_checksums`, and as its link's loss. The kernel does
  not say who sent it, so the node then gives each of that socket's links that has lost anything a socket of its own, up to 128 in all.
  From then on it counts as that link's damage.
- A socket has one count for overflows and bad checksums, and the node tells them apart by `/proc/net/snmp`. While other UDP sockets in
  its network namespace overflow, as many of its bad checksums pass for overflows.

## The design in 0.5.0: messages and their window

[One rate for each link](flow-link-rate.md) replaced much of this in 0.7.0. For today's rules, see [the rate](../docs/links.md#the-rate).

Each lane and topic has its own QUIC stream. The topics, most urgent first, are plan, head, feed, log, gossip, evidence and repair.
Messages are dropped while a link is down or its queue is full, and counted as `messages_dropped`.

| limit | value |
| --- | --- |
| one message | 8 MiB |
| queued for one lane and topic | 16 MiB. On a capped link, one second's worth, from 1 to 16 MiB. Repairs have only the topic's limit |
| queued for one topic | 32 MiB, or 64 MiB of repairs |
| unfinished messages from one neighbour | 24 MiB, and 80 MiB that wait behind lost packets or for their turn. Past 64 MiB, while some wait only for their turn, the neighbour's packets are dropped, so that it slows down |
| taken from one neighbour before the node's other work has a turn | 256 messages, or 8 MiB. Lanes and topics take turns |
| waiting to be sorted | 8,192 packets |
| in flight | at most capacity × (1.25 round trips + 3 ms + jitter and both ends' waits), and no more than the neighbour can sort. An uncapped link counts as 400 MB/s |
| sent beyond the first unacknowledged byte | 120 MB for each second of round trip, with both ends' sorting, from 8 to 64 MiB. To a neighbour of 0.3.0, 8 MiB |

The live feed does not back off, so messages do. That keeps repair from costing it frames on a bottleneck that the topology does not declare.
Under a heavy load, repairs are [frames with a window of their own](../docs/delivery.md).

- The window starts full on a capped link or a keeper's link to its source or peers. Elsewhere it starts at 40 packets, and again after 2 s and two round trips unfilled.
  Until it is first cut, it also takes the room that the link's frames have left, so repairs start at the pace of a feed that goes off, under jitter too.
- The round trip that bounds it is the least that was measured, or the declared one while the path takes at least that.
- It doubles in each round trip that fills it, and grows by less, down to 4%, as a queue builds or near a size at which it was cut before.
- It shrinks when every sample of a round trip shows a queue above 8 ms (30 ms for the log). Two of its own packets, jitter either way, sorting, and up to 30 ms of waiting for a busy neighbour's thread do not count.
- Loss above 3% plus twice the path's own, in two samples running, is tried: messages send a quarter as much for about 200 packets, but no longer than 0.5 s or one round trip. If the loss plainly ends, the window shrinks. If not, it is the path's own, up to 30%.
- A queue has overflowed if it lost packets in that way, or if the neighbour reports that frames fare far worse than messages. For 10 s, half of that queue is the limit.
- Whatever it has shrunk to, messages may send a tenth of what the link's frames do, under jitter too, up to 40 MB/s on an uncapped link.
- Once it has been cut, packets go singly and evenly if that puts 1 ms or more between them. A cut then leaves nine tenths of what the path delivered.
  When full packets cross such a path four times as quickly, the cuts are forgotten, so repairs take the feed's room within a round trip or two of a fade's end.
- Delay that lasts with no more in flight than the smallest window, 8 packets, is taken as the path's own. So is a queue that loses nothing and stays level
  for 0.5 s and more, while the link's messages and frames in flight fall by 30%. Others cause that one, so its cuts are undone.

A feed that drowns its link would keep out the heartbeats by which receivers [find that they are behind](../docs/delivery.md). So when the neighbour has reported
60% of frames missing, beyond the declared `loss`, for 0.5 s and 400 frames, the sender drops the live feed for 3 s and four round trips, as `frames_shed`, and the window starts again at 40 packets.

Nothing else slows frames on such a bottleneck. Give a capacity to any link that may be narrower than its planned traffic, or that
queues for less than 2 ms, as a policer does. Messages cannot see so short a queue, and can cost it a third of its frames.

## The design in 0.5.0: pacing

[One rate for each link](flow-link-rate.md) replaced much of this in 0.7.0. For today's rules, see [priorities](../docs/links.md#priorities).

A capped link sends at most its capacity, IP headers included, in bursts of up to 4.5 ms, or 25 ms to make up for a late timer.

- Frames go first, and streams take turns, so a busy one cannot hold up a quiet one.
- Messages get 10% whatever waits, and all that is idle.
- A frame is dropped once it has waited 100 ms more than the link needs for 160 KB. That counts as `frames_shed`.
- Handshakes count as messages. Pulses and knocks go first, but nothing leaves while the line has over 20 ms still to send.
- Beats take at most a fortieth of the capacity, and so do their padded twins. Below 0.4 Mbit/s, beats are therefore further apart than below, and more silence is allowed.
  Twins also keep to a fortieth of a slow path that the window has found full.

## The design in 0.5.0: up and down

For today's rules, see [links](../docs/links.md#up-and-down).

A link is busy for a second after it carried the log or repairs, or lost most of a flight. That does not hold for the links of a
receiver whose streams declare fewer than 40 batches a second in all. Live traffic stands in for pulses: an end that was getting
about 45 flights a second or more treats a silence as a busy one does.

| | busy | idle |
| --- | --- | --- |
| each end sends a pulse every | 50 ms | 500 ms |
| silence before it asks for one | 65 ms | 650 ms |
| silence before the link is down, plus two round trips | 209 ms | 794 ms |

On a capped link, a round trip includes the time that a full datagram takes each way, and a round lasts until its asks have left.
With an MTU of 1,500, a busy link of 1 Mbit/s is thus down after 0.35 s, one of 128 kbit/s after 1.4 s, and one of 10 kbit/s after 16 s.

It asks in 8 rounds. To outlast a burst of loss, each round's ask and answer go in twice as many copies as the last's, from 1, or half the declared `burst`, up to 64. It counts rounds and not time, so its own pause condemns nobody. A round that begins late is shortened by up to half, so a starved end is not slow to give up.
Each session that ends, or silence that lasts into the fifth round, within 30 s of the last doubles the rounds' length, up to 16 times, so an overloaded neighbour is not dropped again and again.
No round is shorter than the node itself keeps having to wait for a processor, up to 250 ms.
They start at their longest, for about 3 s in all, towards a receiver, and in a session's first second if it has carried no traffic.
An end that gives up ends the session, so a one-way fault shows at both ends. A node that stops says so at once.

Pulses, knocks and handshakes go ahead of the frames and messages that [wait for a busy node](../docs/nodes.md), so one that is seconds behind keeps its sessions and can start new ones.
It does not answer an ask that arrived before its last pulse left.

An end with no session knocks every 100 ms. Knocks start handshakes at least half a round trip apart, so a healed link is up after one knock and a handshake, however long it is. A handshake may take 5 s and two declared round trips.
A neighbour that crashed and
restarted is up within 400 ms on a short, wide link. A knock can be forged, so it never shortens the patience with a session. An end that has one asks for a pulse,
and dials or knocks back if none comes. The new session replaces the old only if nothing has been heard on that meanwhile.

Some pulses are padded to the full MTU. If 12 in a row are missing while their small twins arrive, the node raises `path_mtu`.
Messages still cross such a path, in smaller datagrams, and are back at the full size a minute after it has widened.

## What a link costs

Two nodes on loopback with one thread each, an MTU of 1,500, and lanes that only send and count. These are the ranges of three runs of
`cargo run --release -p rankcast-node --example link_cost` on a 32-core AMD EPYC (Zen 5) virtual machine that was busy with other work, with a build no later than 0.2.0.

| load | sender, % of a core | receiver | median from lane to lane |
| --- | --- | --- | --- |
| one frame every 10 ms | 1.3 to 2.2 | 0.6 to 1.0 | 76 to 141 µs |
| 600,000 frames a second | 36 to 43 | 30 to 36 | 139 to 189 µs |
| 100 MB of messages a second | 14 to 17 | 12 to 15 | 466 to 587 µs |

## The design in 0.5.0: kinds of datagram

For today's rules, see [`link/src/datagram.rs`](../crates/link/src/datagram.rs).

| datagram | first bytes | carries |
| --- | --- | --- |
| QUIC | `0x40` or above | the handshake, and messages |
| frame | `00 nn` for stream `nn`, `01 00` and `01 01` for the mesh and audit lanes | coded packets, which the link never sends again |
| pulse | `01 02` | signs of life, and what the other end's window needs to know |
| knock | `01 03` | "I have no session", with no proof |
| dismissal | `01 04` | an operator's word to a source that has been removed or given a new key |
| label | `01 05` | the id of a receiver that dials out, before a handshake, a knock or a pulse |

Anything else is counted as `stray` or `link_damaged`, and dropped. A node that is cut off may try a link at a stray's address,
so whoever forges a sender's address can have handshakes sent there, for about 3 s in every 6.
