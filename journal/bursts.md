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
