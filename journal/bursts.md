# Covering bursts of loss

**Problem.** Spares were sized so that one generation in 10^5 falls short. Runs of 8 losses need more spares than packets, so measured
loss was capped at n / 2 spares, which was both dear and too few. On a capped link even those did not fit. The flow then fell below k, and
the planner dropped the receiver: with no fault at all, on a link of 2.4 times the load, 707 of 4,600 batches expired.

**Tried.** `scenarios/bench/bursts.toml` in the simulator: 2% in bursts of 8 on three links of 1 ms. The goal was under 1.7 bytes for each
byte, a p99.9 within 50 ms and under 0.1% repaired.

| cover | 2,000 a second: bytes | p99.9, ms | repaired | 40 a second: bytes | p99.9, ms | repaired |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0: n / 2 spares | 2.12 | 251 | 2.1% | 2.09 | 63 | 3.9% |
| all the spares that the declared burst calls for | 4.19 | 12 | 0 | 5.39 | 9 | 0 |
| top-ups | 1.45 | 28 | 0 | 1.48 | 35 | 0 |

The last two are both in 20a21f2: a link too long for top-ups gets the spares. The second row ran with `TopUps::new` made to refuse.

Interleaving and parity over a flight were worked out and not built. Neither can beat one ideal code over all of a flight's frames, and by
Gilbert's model that leaves this share of flights short, on each link, at 1.7 bytes for each byte:

| batches in a flight | 1 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| short | 4.1% | 0.75% | 0.05% | under 0.005% |

The scenario's flights hold 4 batches at 2,000 a second, and 1 at 40.

**Chosen: the same frames again,** and not more mixed packets. Fresh packets would have to be made and hashed beforehand to lie under the
root, for every generation. The same frames cost nothing until they are lost, and one mechanism covers the manifest. The child lists what
it has, since without the manifest it cannot know what it lacks. Requests are frames, since QUIC's recovery suffers from the same bursts.
A feed with one spare marks top-ups, so plans keep their bytes.

**What failed.**

- On a slow link a run of losses is a silence, and the child took it for the parcel's end. It asked for frames that were still coming: at
  4 Mbit/s top-ups were 12 to 19% of the bytes and used up the quota. Waiting out three mean runs made that 2%.
- A burst takes a small batch's whole parcel, and 1 to 3% were repaired. With a series of serials for each stage (a606920), mostly under 0.3%.
- The cheapest split flow filled one uplink to 90% and left the other half idle. Top-ups and repair's floor then overflowed the full one, and
  admission held the whole stream to it. Spreading the flow by the uplinks' widths took one such mesh from 596 shed frames to none.
- Little but pulses flows back up a link, so one run outlasted all 30 asks, and the link went down: in 21 of 24 minutes on a mesh with
  bursts of 12. With asks and answers in copies by the declared burst, in none.
- Top-ups on every narrow link save 8 to 22% at an independent loss of 1%, but `combination-slow.toml`'s p99 went from 56 to 205 ms. So
  narrow links keep their spares while everyone is served.

**Without top-ups,** as under format 2, the planner gives up a quarter of the spares at a time, cut by cut. The mesh that lost 707 batches
then loses none and repairs 2.4%. With top-ups it repairs none.

**Congestion.** On an undeclared bottleneck just under the load, top-ups are no cure and little harm: 63% repaired against 76% with
spares, and a p99 of 2.2 s against 1.5 s. Their quota is the half that spares were capped at.

**Room for catching up.** On a capped link too long for top-ups, spares that fitted were all sent. In the long campaign they took
2.85 times the stream's bytes, catching up lived on the pacer's floor of a tenth, and 164 batches expired on one seed. On another, two streams were each
priced with all their spares, so the division gave the whole link to one, and the other lived on repair.

Now the division prices no spares for bursts, and a feed covers shorter bursts until twice the stream can be fetched beside it.
Top-ups on long links were not built: a parcel's state would have to outlive its second, in every node's tables and waits.
Simulated, on the mesh of `outage-behind-a-long-bursty-trunk.toml`, a trunk of 250 ms:

| | all spares that fit | room first |
| --- | --- | --- |
| that scenario | 1 expired, and the lag outlasts the run | none expired, and current again |
| no fault for 300 s, 13 Mbit/s, 0.4% in bursts of 3: repaired of 6,000; p99; p99.9, ms | 0; 315; 318 | 6; 308; 844 |
| the same, 1.6% in bursts of 8 | 4; 334; 881 | 80; 859; 1,113 |

So the price is a round trip more for about one batch in a hundred on the worse link, also while nobody is behind. Spares that yield only while someone catches up
would avoid that, but need a new plan for each outage, and come a reaction time late. Room for once the stream, and for twice, gave the same verdicts on
six seeds that had failed. Twice is what a receiver whose own feed is off needs to gain a second in each second, so it stays.
It is no full cure: two meshes with round trips of 1.7 s, each run with seven seeds, broke the rule in 11 runs before and in 4 after,
with the rule's new wait for capacity that comes back.

## The design in 0.5.0: spares or top-ups

For today's rules, see [planning](../docs/planning.md#spares-or-top-ups).

Spares cost no time. [Top-ups](../docs/sending.md) cost a link's round trip when something is lost, and far fewer bytes. A link can have them
from `format` 3, if it loses a third at most, and its delay is under about 160 ms.

| a link | gets top-ups | or, if it cannot have them |
| --- | --- | --- |
| loses in bursts, declared or measured | yes | spares, as far as catching up leaves room. For 2% in bursts of 8, declared, all of them make 4 to 5 bytes for each byte |
| is so full that top-ups would leave half as much again idle | yes | spares |
| leaves a receiver short because of its spares | yes | fewer spares, down to the mean loss. Receivers behind it are reported as unserved, and repair more |

On a capped link, catching up goes before spares for bursts. They get only what is left beside the feed and room to fetch twice the declared rate, and
the spares for independent loss stay. A batch that then falls short is repaired, and holds up those behind it for a round trip. `rankcast plan` lists such links.
It reports the receivers behind one as unserved only if all the spares would not have fitted even with no room left.

## The design in 0.5.0: top-ups

For today's rules, see [sending](../docs/sending.md#top-ups), and [`carry/src/top_up`](../crates/carry/src/top_up).

Where [the plan](../docs/planning.md) says so, a feed has one spare and no parity. The child tells its parent which frames of a
parcel came, and the parent sends the others again, the manifest's included. They are the same frames, so they lie under the root that it signed.
Errors are still corrected by decoding alone. Top-ups need [`format`](../docs/topology.md) 3.

| | |
| --- | --- |
| a child asks | 2 ms after a parcel that lacks frames has ended, or a gap in the serials shows that up to 8 were lost whole. If it has seen no end, it waits 8 ms more. On a capped link, both grow by the time that frames take |
| it asks again | after a round trip, up to 5 times in all. The generation then goes on short, or to repair |
| against a long burst | a request is sent in copies, half as many as a mean burst, and an answer fills as many frames. Both double each round, up to 64 |
| a child's quota | one frame for every two that it was sent, saved up to 800 |
| a parent's quota | a child sends no more requests than it got frames, and 640 |
| a parent keeps a parcel | until those rounds are over: 130 ms on an uncapped link of 1 ms |

`rankcast lab sim scenarios/bench/bursts.toml` has three links of 1 ms that lose 2% in bursts of 8, and a last relay that lies at rank 4.
The figures are of builds before df1fb0e. The table has the worst of four seeds, in simulated time.

| batches/s | bytes on the receiver's link for each byte | p50, ms | p99.9, ms | repaired |
| --- | --- | --- | --- | --- |
| 2,000, for 30 s | 1.45 | 15 | 28 | 0 of 60,000 |
| 40, for 300 s | 1.48 | 8 | 36 | 0 of 12,000 |

With real processes on 32 cores, one run of 30 s gave 1.46 bytes and 38 ms at 2,000 a second, and 1.49 bytes and 37 ms at 40. Neither repaired a batch.
