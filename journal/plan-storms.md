# Plan storms, and what else a full machine does to itself

**Problem.** The whole grid on one machine had a median of 13 s at 18 batches a second, and [a profile](past-the-limit.md) blamed plans.

The runs below are `lab run --sources 6 --relays 40 --receivers 225 --loss 0.01 --liars 1 --liar-rank 4 --taint 0.4 --rate 3` on 8 cores of a host that was busy with builds.
A wake-up cost 130 to 360 µs there, against 100 in earlier entries. A patched build counted each thread's processor time by kind of input. Each figure is one run.

## What the counts showed

The mesh was full before the first batch. Nodes that had waited 3.7 s for a core at their start reported both uplinks down, and so did those uplinks.
That brought 18,700 copies of reports in a second, and then 19,000 of plans, which took 2.5 of the 8 cores. With those gone, ties still filled the machine:
relays took 12,000 requests a second for 1,350 nonces. Nonces that left together came too far apart to share a digest, and late ones tried other ways.

So plans were the trigger and a third of the load at their worst. They were not the whole cause.

| change | by itself |
| --- | --- |
| Plans are signed as tables (37b819cd) | A change cost a receiver 55 to 110 µs where it had cost 130 to 250. The mesh still collapsed, and sources sent more plans. |
| The start's grace leaves out the node's own absence, and lasts while neighbours still appear | The storm of reports and plans before the load was gone, and the load began after 5 s, not 7 or 8. The next two rows were in that build too. |
| A worker measures its own *lag*. Pulses, detours and the gathering of nonces wait accordingly | With it off and on: 18 and 0 lost sessions, 10,000 to 12,000 and 6,000 to 7,000 requests a second, medians of 8.6 and 5.6 s. |
| Plans are spaced out beyond eight faults that share no node | In a unit test's storm, 2 to 4 plans in 8 s, where the budget allows 24. Not timed on processes. |

**It still falls behind.** Before, it had medians of 10 s under 4 s of load, and 26 s under 10. Now it is 5.6 s under 6. Idle, this mesh takes about 5 of its 8 cores,
and the load needs about 4 more. Lanes have under half of a relay's time: the rest is 15,000 to 35,000 sends a second and their wake-ups, two fifths of QUIC's being bare acknowledgements.
The monitor's history adds 1,800 messages a second at the relays of a mesh half that size. Once behind, receivers leave the feed for repair, which costs more.

One run of the whole grid got about 9 cores, and was stopped after 52 s. In 17 s of it, relays and receivers lost 18 sessions. A second, with about 19 cores free, had not finished after 55 s. It has not run on 32 free cores, and we expect a miss there too.

## The form of a plan

| option | why, or why not |
| --- | --- |
| A hash tree, of which a receiver gets its own way | A flight that goes round failures may cite nearly any stage. Either every voucher carries parts of the plan, or a liar could cite a stage that its victim lacks and withhold it. Not built. |
| Stages whole, and a tree over receivers | It still grows with the relays. We reckoned a gain of three or four times. Not built. |
| **The signed bytes are an index** | A node applies the delta to bytes, hashes them, and decodes only the stages that it meets. Proofs and audits are as they were, and older plans are indexed as they are read. |

| nodes | bytes | a receiver takes a change, on warm caches |
| --- | --- | --- |
| 106 | 2,829 | 46 µs |
| 1,060 | 32,366 | 66 µs |
| 10,600 | 344,770 | 184 µs |

The floor is the signature's check, about 45 µs. So work still grows, by 13 ns a node, and memory by 32 B a node for each plan. Pages with hashes of their own would end the first, and gain little below 10,000 nodes.

The simulator's 44 GB at ten times the grid went with it. By the code, each node had decoded its own copy of the plan to scale it for narrow flights.
On 8 shared cores, with commands of 200 B: eight deaths took 9.6 GB and 126 s (531 s of processor time), and the slowest batch 67 ms. With `confirm = true` and no death, all 9,000 had confirmed within 99 ms at the p99.

## The planner

A plan around a dead relay at ten times the grid took 113 to 177 ms on that host, and then 66 to 84, with the same plans by hash. The changes were timed together: receivers next to a trunk need no search,
edges lie in flat arrays, and trees skip the steps that merge flows. Around a liar it was 145 to 233 ms and then 92 to 128. The difference was a trial with real coefficients, which is now left out where no stage could copy. That was not timed.

The target of 30 ms is missed, and no part is over 6%. Rerouting only the orphans would keep assembly and detours, which we reckon at over 30 ms alone.
Promoting dormant feeds would take a few ms, but costs a second plan for each fault, to end detours that already hold their bound.

## The second of the first lie

With 8 relays and 22 receivers at 200 batches a second, the cores were two thirds busy. The first second had a p99 of 49 and 58 ms with no liar, and 104 and 183 ms with one.
Nothing stalled: for 0.6 s the cores were over 88% busy. Audits took 85 ms of processor time, inquiries brought relays about 700 messages, and plans took 40 ms. Page faults were 4% against 2% later.

We tried using an inquiry's second route only if the first is slow (248defdf). In turns, that second's p99 was 245, 236 and 201 ms before all of this entry's changes, 200, 333 and 327 after, and 99, 40 and 83 with no liar.
So it gained nothing that we could see, and the 50 ms are missed. It was reverted.
Every receiver behind the liar still makes and saves its own proof.

## A receiver's new key

| on the simulated grid | its slowest batch |
| --- | --- |
| before | 238 and 240 ms |
| fresh lanes are handed the former topology (a0d35879) | 160 and 121 ms |
| its lanes go on, which also ends the need to keep replies outside them | 157, 119, 136 and 113 ms |
| **and its links connect again at once** | 58, 38 and 56 ms |

We had blamed the 110 ms that were left on subscribing again, and were wrong. The first handshake raced the new key, and the second waited for a knock.
A relay's new key cost 26 and 30 ms on two seeds, and 237 ms on a third, as before. We suppose that someone hangs on it alone there.

## Wrong turns

- The patched build first wrote its counts to one file. A receiver at low priority held that file's lock, relays stood still for 3 s, and we hunted 758 lost sessions that were our own. The counts before the table of changes come from that build, and may be too high for it. Its latencies at this size are left out.
- Letting only a receiver's own word about its uplink hurry a plan made `uplink-withholds-while-behind` repair 917 batches, where 900 are allowed, and put `unserved` off by 2 s. It was dropped.
- Faults were at first forgotten 3 s after they began. In a storm that came round every 2.95 s the count then fell to nothing, so now a fault counts while it recurs.
