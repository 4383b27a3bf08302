# Small batches share generations

**Problem.** A command of 100 B was a whole generation: 50 packets of 95 B, 50 leaves, parity for both, and a header entry. Alone it took 14,800 B on its last
link, and a flight held 16. The floor for a busy stream is the 1.55 bytes a byte that large batches take, times 1.07 for each batch's own entry.

Figures are from `lab run` on 6 cores of a shared Zen 5 host, with builds without link-time optimisation, on the mesh of `scenarios/bench/small-commands.toml`.

| step | offered | result | wire bytes a byte | source, µs a batch |
| --- | --- | --- | --- | --- |
| bundles alone | 100,000/s | about 19,000/s | 2.5 | 18 |
| with the ring, still 256 offers outstanding | 100,000/s | about 31,000/s: 256 in each 8 ms flight | 1.9 | 11 |
| 4,096 outstanding | 100,000/s | p99.9 67 and 32 ms | 1.8 | 9.5 and 11.5 |
| one pass for publishes that come together; answers judged once | 100,000/s | 29 ms | 1.8 | 8.3 |
| threads and memory sized by generations | 100,000/s | 20 and 22 ms | 1.8 | 5.4 and 6.2 |

Other work landed between those builds, and the host's load changed, so the last column is not each step's gain alone. In the last row a keeper took 34 MB after 3 s and a
relay 74. Sized by batches, a relay had taken 293 MB at its start. No run has lasted a whole retention time: by arithmetic a keeper's index is then 54 MB.

## What vouches for one batch

| option | cost | |
| --- | --- | --- |
| an entry for each batch in the header | 50 B or more for each, in every manifest and repair | no |
| a Merkle root as the generation's only hash | about four compressions for each batch at every receiver | no |
| the whole bundle as the attestation | 48 KB beside each saved command | no |
| BLAKE3's own tree | a path shows bytes, and not that they are a record | no |
| **a flat hash for nodes, and a root beside it** | 32 B for each bundle. Only the source, and a receiver that is asked for headers, build the tree | built |

The others were rejected on paper. Bundles and addressees go in the header's tail, because release 0.4.0 refuses a header with bytes left over. Had a bundle been an
entry with an empty publisher, that release would have delivered it as one batch.

## The keepers' index

One summary for each publisher and flight would be smallest, but a promise needs the last fingerprints one by one, and the order in which publishers displace each other would
differ from the writer's. So the index keeps 12 B for each batch, and each id once for each flight. A thousand publishers that take turns still cost an id for each batch.

## Repair

A request names a batch, and nobody knows where the generations in a gap begin. Asking for all would cost every hop a few µs for each command. Ranges as keys would have
rewritten the fetcher. So a receiver asks for one batch in each stride, and again inside what is left. An answer settles all requests that it covers, and a link's
quota pays for all its batches. An outage of 86,892 batches took 1,048 requests, and no generation came twice.

**Wrong guess:** that a further round trip is cheap. In `idle-uplink-probes-the-far-end`, whose bundles hold about three and whose round trips reach 1.5 s, the worst latency
over 16 seeds went from 2.3–5.4 s to 4.0–8.5, and the scenario failed. Asking for every batch below a stride of 16 gave 2.4–5.7. That test first used the quick mean, which the small
generations in holes pulled down, so whole gaps were asked for batch by batch (1,491 requests for 250 flights). It now goes by a peak that falls slowly.

## A lone command

| option | bytes on the last link |
| --- | --- |
| release 0.4.0, measured | 14,800 |
| k = 2 in the plan's own slices, by arithmetic | about 10,000 |
| a scaled plan, one packet to a frame, by arithmetic | about 4,300 |
| **a scaled plan, packets inside the manifest, shards of about √len,** measured | **3,673** |

Both measurements are at 50 commands a second, with IP headers and all idle traffic. The scaled plan is derived by each node. A second signed plan would have needed no rule in
the format, but would double what is flooded. Where relays decode or copy below a liar, flights stay wide: a stage that fails to decode may pass on only k − 1 packets, which
is too few to carry every parent's trail. Standby relays decode too, and for some minutes that silently turned narrow flights off. `scenarios/lone-commands.toml` caught it.

## The design in 0.5.0

For today's rules, see [small batches](../docs/sending.md#small-batches).

From topology format 5:

- **Bundles.** Consecutive batches of up to 16,000 B in one flight share a generation, up to 49,152 B or 2,048 batches. Each keeps its own number, publisher,
  `valid_for` and addressees, in about 7 B beyond the addressees. Nodes check, store and repair a bundle whole. Its header also holds a Merkle root, by which
  [`verify`](../docs/cli.md) vouches for one batch alone.
- **Narrow flights.** A flight of up to 16,000 B has a k of 2, 6 or 16, whichever takes the fewest bytes, and the topology's t. Every node scales the plan's flows by the same
  ratio, rounded up. The packets travel inside the manifest, under its parity. While a plan has relays decode or copy below a liar, no flight is narrow.
