# A long cut below a liar costs batches that df1fb0e delivered

Found by the `long` campaign, in seed 1370034, and shown only in the simulator. **It is open, and no fix was tried.**

**How it shows.** A region's trunk has 19.2 Mbit/s, takes 122 ms and loses 1.6%. It starts at a liar, and quarantine is off. The region is cut off for 60 s.
Beyond what expired meanwhile, 419 to 610 deliveries that had room are lost, with notices, in four seeds of four. df1fb0e loses none in those seeds. The drawn scenario fails on 1809b68 too.

| the drawn scenario, cut down to that one fault, and | deliveries lost |
| --- | --- |
| no other change | 285 |
| no loss on the trunk | 0 |
| the liar spoils a twentieth, or begins after the cut | 0 |
| the two receivers that have a second uplink lose their links to the region | 0 |

With all its faults, it also holds with quarantine on, or with no liar.

**Cause.** Not traced. The last row suggests that those two receivers keep the live feed on the trunk, so that coded repairs get what is left. What takes more of that than on df1fb0e is not known.
The first guess was the relay that must decode, but none must with quarantine off. A slow reader in the drawn scenario plays no part.

**Test.** `scenarios/failing/long-cut-below-a-liar-on-a-lossy-trunk.toml`.
