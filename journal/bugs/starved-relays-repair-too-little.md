# Starved relays behind lossy links sometimes repair too little

**This is open.** In `scenarios/failing/starved-relays-and-lossy-links.toml`, two relays have 2.5% of a core each, and six receivers lose 40%. Much must expire. On some seeds, thousands more expire than the relays' time explains.
Its sweep had only four seeds, which hid that until a change in the pulses' size dealt them anew.

| build | seeds that lose owed batches | batches expired, on average |
| --- | --- | --- |
| cfb5f464 | 1 of 24 | 17,700 |
| a build from before 8c5881e6 | 0 of 16 | 17,500 |
| two builds from just after f18dd130, and later | 3 of 20 each, the same seeds | 19,000 |
| d254077c | 2 of 8 | 19,700 |

So it is not new, and may have grown worse: runs differ by about 2,300, and these are few. Seed 8 lost 8,200 to 10,200 batches with each of these undone: waiting for expired batches (3d270cd0), that only behind busy relays, and the stalls' credit and floor (8c5881e6).

**What a bad seed shows.** The relays had the same processor time as in a good one, and served 15,800 batches against 25,700. Every receiver drew on both relays, and each batch that a relay fetched served 1.6 receivers. In the good seed two receivers drew mostly on one relay and four on the other, and a fetch served 2.0.
Our guess is that receivers which stand at different places make each relay fetch most batches for one or two of them. That is not traced. A mend might have a busy relay serve what it holds before it fetches more.
