# Two ways in which a full machine makes more work for itself

They showed when the rebuilt data path, dormant feeds and plans that travel as changes first ran together on an idle machine, at fae8b0f4.
Each had been measured alone, on a few cores of a busy host. [The manual](../docs/performance.md#a-whole-mesh) has the commands.

## Dormant feeds wake for lateness that they cannot mend

| the small mesh, batches a second | cores in use | sent by dormant feeds | p99.9 |
| --- | --- | --- | --- |
| 12,000, three runs | 58 to 67% | 6 to 7 MB | 27 to 31 ms |
| 15,000, one run | 85% | 3 GB | 0.5 s |
| 13,500, four runs | 94% | 21 to 22 GB | 8.4 to 8.9 s |

A node that waits for a processor looks like a slow relay, so its children call their dormant feeds. We infer that their work then keeps the machine full, since 0.3.0 held 13,500 with dearer batches.
We did not run without them to prove it. Nor do we know why 15,000 did better than 13,500: at 13,500 even a keeper's batch cost twice as much, so the host may have been slower then.
The same collapse showed at 12,000 while eight cores did other work.

[Amplifiers](amplifiers.md) has the proof, the cure, and three more causes.

## Every node rebuilds every plan

The whole grid on one machine, at 60 batches a second, lost links 5,953 times. 95% of a 4 s profile was in nodes' first workers. The largest entries were copies, new pages and allocation (19% together),
`Plan::changed_by` (4%) and decoding (4%). No coding kernel was among the first 25. A change is small on the wire, but each of 1,085 processes still rebuilds the whole plan to check its signature,
and dormant feeds made plans half as large again. That starves links, and their loss brings the next plan.

That was only part of the cause: see [plan storms](plan-storms.md).
