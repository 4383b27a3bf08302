# A long cut below a liar cost batches that df1fb0e delivered

Found by the `long` campaign, in seed 1370034, and shown only in the simulator.

**How it showed.** A region's trunk has 19.2 Mbit/s, takes 122 ms and loses 1.6%. It starts at a liar, and quarantine is off. The region is cut off for 60 s.
Beyond what expired meanwhile, 419 to 610 deliveries that had room were lost, with notices, in four seeds of four. df1fb0e lost none in those seeds.

**Cause.** Counted by topic, answers to auditors took 600 kB/s of the trunk, which is a quarter of it and half of what the feed left. They go ahead of repairs, which got
about 10 batches a second across, of a stream of 13.3. Seven receivers inquire into the relay below the liar, and each inquiry fetches 64 kB from the liar. Two limits should have held that to 5%:

- Each auditor keeps its extra turns within 5% of the narrowest link, but knows nothing of the other six. [Those turns](49-second-liar-goes-unnamed.md) are what is new: a receiver made 149 inquiries, and 48 on df1fb0e.
- A relay [sends](30-junk-answers-starve-repair.md) no more than 5% on a capped link. Here the sender is the liar, and it answers every request.

**Wrong guesses.** The relay that must decode, but none must with quarantine off. Then that the two receivers with a second uplink keep the feed on the trunk, since nothing was lost without them. But the feed stays on in df1fb0e too.
Then the link's congestion window and its copies of packets. Copies took under 10 kB/s.

**Fix,** in `evidence/src/fetch/witness.rs`. A relay also counts the answers that come in over a capped link, against the same 5%, and passes no request over it while that is spent.

| seed 1370034 | df1fb0e | before | after |
| --- | --- | --- | --- |
| deliveries lost that had room | 0 | 419 | 0 |
| MB sent down the trunk | 168 | 195 | 160 |
| times that a receiver listed the honest relay as `unverifiable` | 0 | 0 | 20 |

**What the fix broke,** as a tester found on real processes. On links with room, a second liar was named up to 13 s after its 20th lie, against 3 s before.
Incoming answers now count only while that relay's repairs for the stream queue: `scenarios/second-liar-below-capped-links.toml`. The table above, and the cost below, are from before that.

**Not chosen.** Making the lab's liar keep to the share, which a real one need not. Fewer turns for each auditor, which more receivers would use up again.

**Cost.** No format changes. Below a liar and a capped link, inquiries now get only the share that they got below an honest relay: here 705 requests were dropped. So a second liar there is checked less often,
and an honest relay there can be listed as `unverifiable`, which raises `RelayUnverifiable`.

**Left.** A liar can still fill its own link with what nobody asked for, as it can drop repairs.

**Test.** `scenarios/long-cut-below-a-liar-on-a-lossy-trunk.toml`, in four seeds. The same runs showed [sound links reported as `withholding`](monitoring-withholding-after-a-cut.md), for another reason.
