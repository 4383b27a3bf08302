# Lies that come late

**The problem.** A relay that held its packets for 0.8 s and lied in 45 generations was never named. `liar-late.toml` is the case.
We took it for one timer, and found five places where a receiver dropped packets unchecked: the flight had lapsed (0.5 s), its header
was stale (1 s), its plan had gone (5 s), the batch was no longer among the newest 128, or the generation had been audited already.
The fourth was the worst. At 2,000 batches a second it is 64 ms, and a delay of 0.1 s hid 896 lies.

The manual called such lies harmless, since they reach no decoder. But the design says that every packet is checked, and a relay that lies
while it is the slower uplink will go on when it is the only one.

**Options.** Only the last was built. The figures for the others are arithmetic, for one stream at full rate.

| option | why not |
| --- | --- |
| Keep batches longer | 96 MB for each second, and the liar waits a little longer |
| Fetch every batch that has late packets | An honest slow uplink would double the load on the quick one |
| Fetch a sample | At 30 a second, 20 lies among true late packets escape three times in four |
| Decode the late packets by themselves | A slice of fewer than k packets does not decode, and the plan gives many such |
| Keep checksums for every batch | Each needs the batch encoded again, on the clean path |
| Keep checksums while an uplink owes packets, and fetch what fails them | chosen |

A liar can finish its feed and then send more, for which no checksums were kept. Those packets are sampled, and from then on every batch
leaves checksums. So it can hide lies only among those that it had already held back when the first such packet came.

A batch that comes by repair while the feed is on also leaves checksums, because an uplink that delays everything looks just so.

**Result.** With delays of 0.1, 0.3, 0.8, 3, 4.5, 12 and 25 s, at 100 and at 2,000 batches a second in the simulator, the relay is named within
0.07 s of letting its first lie go, of which the link takes 0.05 s. Before, it was named in 2 of those 14 runs.

**The checker** started its 5 s when a liar made a lie, so for a delay above that it demanded a name before any lie had left the relay.
It now starts them when the lie is let go.
