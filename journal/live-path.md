# Frames, and when to stop waiting

## A frame head of 6 bytes

A 1,421 B packet leaves 9 B in a frame on IPv6. Naming the flight (32 B) or the statement (8 B were proposed) does not
fit with the generation and the index. So a frame carries its sender's 32-bit count of emissions, and everything else
goes once, in the manifest. The count starts at random and a link's parcels are forgotten when it goes down. Otherwise the
packets of a restarted relay could be held against its earlier statement, and an honest relay blamed.

## Parity where the plan's spares do not reach

- **Evidence.** Losing the manifest loses the whole flight on that link. Sending it three times would triple the
  evidence. With an erasure code, evidence is 3.9% of the bytes sent on a simulated mesh of 160 relays at flights of 6:
  `rankcast lab sim --sources 1 --relays 160 --receivers 200 --rate 2000 --duration 0.25 --loss 0.01 --plan lean`.
- **Small batches.** Fifty packets of a 100 B batch fill four frames, and one lost frame takes 13 of them against 6 spares.
  At 1% loss that would send 4% of batches to repair at each hop. Interleaving a flight's generations does nothing for a
  flight of one, which is the usual case at a low rate. So such frames get parity of their own.

## A second emission for a short generation

The design emits a short generation once, at a deadline. A parent that is merely late, as on a busy host, would then
cost every receiver below a repair. A liar could also start the deadline early by sending one packet. So a stage that
emitted short emits once more when its rank rises, and a child replaces the first with the second. A trail allows two
statements in a slot for each link.

## When a parent has finished

- First guess: a packet from the last quarter of the slice, then 2 ms of quiet. That is wrong on a capped link, where
  six streams take turns and a pause of 3 ms is normal: it would emit short, then again, and double the traffic just where
  there is least room. Now only the last packet, or a later generation, ends a feed, and a wait runs from the last packet heard.
- The 2 ms of quiet allow for reordering, but one short generation paid them at every hop. In
  `rankcast lab sim scenarios/bench/twelve-hops.toml --duration 2` the p99.9 was 39 ms against a median of 20. A stage whose
  sole parent was itself short now goes at once, and the p99.9 is 24 ms.
- Waits end only on a tick, never on the arrival of frames. After a pause, what a stage lacks is often in its own queue.

## Checking every packet

Spares that are at hand go into the decode as one secret combination, which costs one more row, and an error in them
shows as a deviation. Late packets cost one encode and two rows. Hashing the 50 packets instead would cost 35 µs.

A distrusted uplink's packets were at first dropped when they failed their root. A receiver with no other uplink then
repaired 1,675 generations whose errors had rank 2, although those must be corrected. They are now a last resort.

## The hash of a batch

BLAKE3 took 10.3 µs for 48,000 B but 5.9 µs for 49,152 B, as it hashes a ragged end piece by piece. Filling the end with
zeros, under a key that binds the length, takes 6.4 µs. Sources, keepers and receivers all gain.

## The design in 0.5.0: parcels

For today's rules, see [sending](../docs/sending.md#parcels-and-frames), and [`carry/src/format`](../crates/carry/src/format).

The slice of one emission that goes down one link is a *parcel*. A *frame* is one sealed datagram of it.

| bytes of a frame | field |
| --- | --- |
| 1 | version (2 bits), kind (2 bits), generation (4 bits) |
| 1 | index of the first packet, or of the shard |
| 4 | the emission's serial. Each stage counts up in a series of its own, from a random start, so a restart repeats none |
| the rest | packets, parity, a shard of the manifest, or a request for a top-up |

- A 48,000 B batch has packets of 1,421 B, one to a frame, which fits an MTU of 1,500 on IPv4 and IPv6.
- Where several packets fit in a frame, they share it, and the generation gets parity frames. One lost frame would
  otherwise take more packets than the plan has spares.
- The *manifest* is the flight's header, the statement with its trail, and the slice's leaf hashes. It is cut into shards
  with enough parity to fail once in 100,000 times. Shards are as long as the packets' frames and go four frames apart,
  so a parcel is one run for segmentation offload, and a burst of loss takes few of them.
- Receivers with the same slice share the same frames in memory.

## The design in 0.5.0: what a node accepts

For today's rules, see [sending](../docs/sending.md#parcels-and-frames), and [`carry/src/gate`](../crates/carry/src/gate).

A parcel counts only once its whole manifest has come, and only if its header is the source's, names a plan that the node holds, and comes over a feed of that plan.

| against | limit, for each stream |
| --- | --- |
| replays | A flight is known by its header's hash for 1 s. After that, anything older under its plan is dropped. A plan lapses 5 s after a newer one comes, and is never taken back. |
| forged headers | Only verified headers are remembered. A link gets 100 failed checks a second, and then no more checks. |
| repeats | A feed may offer a generation twice. |
| frames with no header or plan yet | 8 MiB and 2,048 parcels for each link, for 1 s. A missing plan is asked for on that link. |
| unfinished flights | 48 MiB at a relay and 24 MiB at a receiver, until 0.5 s past the plan's wait. The oldest go first. |

## The design in 0.5.0: when a relay emits

For today's rules, see [sending](../docs/sending.md), and [`carry/src/mixer`](../crates/carry/src/mixer).

A relay mixes only packets that match their parent's signed root, and reads no more of them than it needs.
Below rank n, the planned rank includes each feed's own flow. The child of a liar that plans cannot avoid [decodes first](../docs/naming.md).

| a generation | goes |
| --- | --- |
| has the planned rank, as does the rest of its flight | at once |
| has the planned rank, and the rest is still arriving | with the rest, or after the plan's wait |
| has the planned rank, and another fell short | after 2 ms with no packet; the other follows in a second emission |
| is short because its one parent was | at once |
| is short, awaits no top-up, and every parent has finished or its link is down | after 2 ms with no packet |
| is short, and a parent is silent | after the plan's wait with no packet, and at most ten waits in all |
| went short, and its rank has since risen | once more, by the same rules |

Each hop works through a flight before it sends any of it. So a source keeps a flight's bytes times its plan's hops within 3 MB, which is 64 batches
of 48,000 B. That never holds a flight below 3 ms of the declared rate, or 8 batches if that is less.

## The design in 0.5.0: what a receiver does

For today's rules, see [sending](../docs/sending.md), and [`carry/src/collector`](../crates/carry/src/collector).

It decodes a generation as soon as it holds rank n. A short one is tried when a relay would give up waiting.

| outcome | counter | then |
| --- | --- | --- |
| The batch matches the header, with an error of rank 1 to t | `corrected`, and `corrected_at_t` | delivered, and audited |
| It failed with fewer than n independent packets | `short` | as below |
| It failed at rank n: no codeword, a rank above t, or bytes that the source did not sign | `refused`, and a `refused` event (the first 100, then 10 a second) | as below |
| A failure decodes once one uplink is left out | `uplink_left_out` | delivered, and audited |
| It does not, and no uplink has more to send | | repaired at once, and then audited |

Every packet is checked against the true batch, by one secret random combination: spares in the decode itself, and late
packets when they have all come. The newest 128 batches are kept for that, with [checksums of older ones](../docs/naming.md), so a flight that is sent again is checked and
not decoded. No packet is hashed and no statement is read, unless an audit has shown that the uplink sends bytes that it
did not sign. Its packets are then checked against their roots before use, and those that fail are decoded only when the
others are too few.

Each kind of error goes to the auditor up to 200 times a second, short generations 10 times a second, and a clean
one about every 2 s and 8 generations.

Uplinks may [leave out the live feed](../docs/delivery.md) of a receiver that says it is behind. That lapses after 1.5 s unless it is renewed.

## The live path's cost alone

The live path alone, with no sockets or seals, for 48,000 B batches and 1% loss: `cargo bench -p rankcast-carry --bench path -- 8`
and `-- 1`. These are medians of three runs of a build no later than 0.2.0, on an 8-core AMD EPYC (Zen 5) virtual machine.

| µs for a batch | flights of 8 | flights of 1 |
| --- | --- | --- |
| source, 50 packets out | 33 | 49 |
| relay, 50 packets out | 64 | 157 |
| relay, 100 packets out | 85 | 179 |
| receiver, clean | 36 | 71 |
| receiver, 40% tainted at rank 4 | 45 | 76 |
| receiver, clean, two uplinks that are each enough | 46 | 80 |

Whole meshes are in [Performance](../docs/performance.md).

## A frame's bytes

| bytes | field |
|---|---|
| 1 | version (2 bits), kind (2 bits) and generation (4 bits) |
| 1 | the index of the first packet, or of the manifest's shard |
| 4 | the parcel's serial |
| the rest | packets, parity, a shard, the roots of parts, or a request for a top-up |
