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

So 70% of the time went on small datagrams, and 42% even in a good seed. Nearly all were **pings:** over 820,000 in the run, and 115,000 on one link.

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

Shorter trains (the reverted commit "Thin pings out after two mean runs of losses") gain a little more here, and `long-bursts-on-a-long-trunk` held its 256 seeds with them. But a quiet link sees only the ends of runs. If it has measured runs of 2, its pings are a second apart after some 35,
and the first run of 30 then stops it for long. They also do nothing for a starved neighbour where runs really are long. So we left them out.

A starved node reports no lag for a link that it has read nothing from in 100 ms, so some trains still start at the full pace. About an eighth of the pings remain.

**Tests.** The scenario is back in `scenarios/` with its limits unchanged. All its 48 seeds hold, with 9,600 expired on average.
In `a_neighbour_that_is_short_of_time_is_not_flooded_with_pings_over_a_lossy_link`, 100 requests took 13,194 datagrams, and take 1,159.
