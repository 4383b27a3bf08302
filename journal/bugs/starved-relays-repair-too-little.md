# Starved relays behind lossy links repaired too little

In `scenarios/starved-relays-and-lossy-links.toml`, two relays have 2.5% of a core each, and six receivers lose 40%. Much must expire. On some seeds, thousands more expired than the relays' time explains.
Its sweep had only four seeds, which hid that until a change in the pulses' size dealt them anew. All figures here are simulated.

| build | seeds that lose owed batches | batches expired, on average |
| --- | --- | --- |
| cfb5f464 | 1 of 24 | 17,700 |
| a build from before 8c5881e6 | 0 of 16 | 17,500 |
| two builds from just after f18dd130, and later | 3 of 20 each, the same seeds | 19,000 |
| d254077c | 2 of 8 | 19,700 |

**A wrong guess.** In a bad seed, each batch that a relay fetched served 1.6 receivers, and in a good one 2.0. So we blamed receivers that stand at different places, and meant to have a busy relay serve what it holds before it fetches.
That ratio was an effect. A relay that serves little lets its receivers fall to the edge of expiry, where each skips ahead by itself.

## Where the time went

A patched simulator added up each node's work by its cost. This is one relay from 25 to 30 s, in which it has 125 ms of a core:

| ms | seed 8, which lost batches | seed 1, which held | seed 8, mended |
| --- | --- | --- | --- |
| taking or making QUIC's datagrams and pulses | 49 | 29 | 10 |
| reads | 38 | 24 | 7 |
| coding, sealing and sending | 28 | 61 | 93 |
| hashing what it fetched, and signatures | 5 | 7 | 12 |
| *reads, counted* | *24,767* | *15,495* | *3,501* |
| *batches served* | *230* | *726* | *about 1,100* |

So 70% of the time went on small datagrams, and 42% even in a good seed. Most were **pings:** over 820,000 were sent in the run, and 115,000 on one link.

A link that loses a tenth follows an unanswered ping with 16 in each round trip, to [outlast a run of losses](36-heavy-loss-on-a-long-trunk.md). That round trip was the path's least, 2 ms, and 3 ms for the hosts. So a receiver sent 3,000 pings a second
for as long as its cursor was unacknowledged, and half as many after each 64. But the acknowledgement was late, and not lost. The relay had to read the pings first, which made it later still. A seed was bad if that loop wound up.
[The first pings](../heavy-loss.md) had been kept off clean links for just this reason. Since c43c3db4 a train goes on past 64 pings, which will have made it worse. We did not measure that commit by itself.

## The mend

Each end already says in its pulses how long packets wait for its thread, up to 30 ms. **The round trip that paces pings now includes that lag.** Nothing changes on the wire, and little toward a prompt neighbour.

| batches expired, of 40,500 | seed 8 | seed 2 | seed 2, with losses in runs of 20 |
| --- | --- | --- | --- |
| before | 26,216 | 21,670 | 30,280 |
| **the neighbour's lag counts** | 9,536 | 10,999 | 25,077 |
| that, and no train at all to a neighbour whose lag is 30 ms | 9,439 | | 24,997 |
| pings thin out after two mean runs, and not after 64 | 7,948 | 9,710 | 29,658 |
| that, and the lag counts | | 8,144 | 24,321 |
| no trains on any link, as a bound | | | 23,708 |

With 5% of a core nothing expires, and seed 2's slowest batch went from 14.5 s to 8.3.

Shorter trains (289e8611, reverted) gain a little more here, and `long-bursts-on-a-long-trunk` held its 256 seeds with them. But a quiet link sees only the ends of runs. If it has measured runs of 2, its pings are a second apart after some 35,
and the first run of 30 then stops it for long. They also do nothing for a starved neighbour where runs really are long. So we left them out.

A starved node reports no lag for a link that it has read nothing from in 100 ms, so some trains still start at the full pace. About an eighth of the pings remain.

**Tests.** The scenario is back in `scenarios/` with its limits unchanged. All its 48 seeds hold, with 9,600 expired on average. So do seeds 49 to 112 at cfc15091, with 7,172 to 10,970 expired.
In `a_neighbour_that_is_short_of_time_is_not_flooded_with_pings_over_a_lossy_link`, 100 requests took 13,194 datagrams, and take 1,159.

## What stays open

We tried the scenario with its losses in runs of 20, and **that still loses owed batches:** 4,723, 3,913 and 1,458 on seeds 1 to 3. Seed 2 lost 14,464 before the mend. At the default `keep_s`, seeds 1 and 2 lose nothing.
It is `scenarios/failing/starved-relays-and-runs-of-losses.toml`.

Pings are not the cause, as it fails with no trains at all. The two relays serve about 30,000 batches, and the receivers get about 14,500. Spares are counted for independent losses, so a long run takes a whole answer, which is then sent again whole.
A model of the wire alone gives these figures for an answer of 34 frames:

| carriage | answers that arrive | frames for each that does |
| --- | --- | --- |
| 26 spares | 59% | 101 |
| 35 spares, as now | 69% | 101 |
| 66 spares | 87% | 115 |
| 35 spares, with four answers interleaved | 78% | 88 |
| sending only what is missing | all | 57 |

So no number of spares helps, and interleaving helps little. A mend would have the child say how many pieces it lacks, as top-ups do, which changes the wire.
The model explains the loss of 31% of the answers, and not of half. We did not trace the rest. From 50 s on, at the edge of expiry, the relays are also idle for up to a seventh of the time.
