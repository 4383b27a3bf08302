# Below a convicted liar, nobody mixes its packets

All figures are from the simulator, by `rankcast lab sim FILE`, against release 0.4.0.

## The problem

A relay is convicted by repeating its mix, and that takes its inputs. Below a liar those are spoiled, so only the two relays know them. If the first keeps them from auditors, the second can add
errors of its own. Format 4 had the liar's child decode, which needs rank n. A child with half of each batch went on mixing, and was never named.

## Why a mix cannot be checked without its inputs

Others see the mixes that the suspect S sent, and the hashes of inputs that only S and its parent P hold. Suppose that S added an error. If it sent no more mixes than it cites inputs, some other inputs give exactly those
mixes under an honest step. A run in which P sent those, and S was honest, differs only in hashes whose preimages nobody shows. So nobody can name S in one run and spare it in the other.
S chooses how many inputs it cites, so sending more mixes does not help ([bug 51](bugs/51-lasting-cover-and-lies-in-a-store.md)). The same holds if S is the auditors' only way to P and drops their requests.

So S must not mix.

## Options

| option | what decided it |
| --- | --- |
| Decode everywhere, and delete inquiries | A prototype kept all 118 scenarios, and lost two cases that 0.4.0 names: a second liar at half rank, and one that lies only before the new plan. Both are scenarios now. Inquiries stay |
| Copy with the parent's own root and indices | Adds no byte. But it allows one feed only, and leaves holes in an emission, where frames, top-ups and a stored part's root all assume none. A part that fails its root accuses its honest sender. Not built |
| Copy the first packets, and mix the spares | A liar then lies in the spares, and drops enough for them to be used. Not built |
| Copy, under a new root over the parents' leaves | Chosen. To all other code it is a mix with coefficients of 0 and 1 |

A copier's statement ends with its parents' openings. Admissibility rebuilds the root from them, so the next node convicts a changed packet with no audit, no batch and nobody's help.
A stage that should decode and fails copies too. Before, it could pass on k - 1 mixes under cover, which is all that a narrow link needs.

**Mixed meshes.** 0.4.0 reads no statement that has bytes after its generations, and convicts whoever cites one. A tagged ending that decoded to its default would have been read by new relays
alone, so a liar could have had an honest one convicted by an old node. The ending therefore cannot be empty, and is refused below format 5. It must also be in its shortest form, or padding could put a
statement beyond the size of any proof.

## What copying costs, and when plans refuse it

Copies lose coding gain, bring no new spares, and put about 1.1 KB for each generation and copier into the trail. So the planner sends one generation's coefficients through the plan, once mixed and once copied,
with each link losing a standard deviation more than its mean. If a receiver gets less rank, the last copier above it mixes instead, and the trial is repeated. The statements may take the 5% of a capped link
that inquiries would have had. Where that is too little, the stream is laid out again with room for them.

The butterfly needs no exception. Its middle holds both halves, so it decodes and mixes afresh, although no single receiver's flow brings it rank n.

Two wrong guesses in that trial were caught by the tests' own judge, which mixes real coefficients:

- It lost the first packets of a slice, as the worst case. For a slice that repeats, that is the best. A plan passed that gave a receiver 34 of 44 behind a link that loses 30%. Repeats now count for nothing.
- It let mixing stages keep their spares, where real ones stop reading at their need. A plan passed with 42 of 44.

Of 540 plans around liars in random narrow meshes, 4 still had a stage mix a convicted liar's packets.

| `honest-copiers-on-lossy-links`, for 100 s | repaired of 3,000 | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 1% loss, mixing | 0 | 84 | 100 |
| 1% loss, copying | 0 | 87 | 148 |
| 5% loss and 16 Mbit/s, mixing | 0 | 77 | 93 |
| 5% loss and 16 Mbit/s, copying | 0 | 91 | 189 |

A copier waits for its spares, which is the likely cause of that tail. The clean path has no new byte, hash or wait.

A copier that lies signs what is not admissible, so the next relay drops its packets until the new plan. In `colluders-in-a-row-on-narrow-links` 8 of 360 batches then came by repair, and the latest after 3.6 s, where 0.4.0
corrected them all and named one liar of three.

## What each change gains by itself

| change | scenario | 0.4.0 | now |
| --- | --- | --- | --- |
| copying | `second-liar-under-cover-with-half-the-rank` | never named | named after 0.10 s, and in time on 16 seeds of 16 |
| copying | `colluders-in-a-row-on-narrow-links` | 1 of 3 named | all, within 0.41 s, and in time on 16 seeds of 16 |
| decoding false bytes | `false-bytes-to-relays` | 2,000 of 2,000 by repair, p50 200 ms | 22 by repair, p50 12 ms |
| the window | `late-second-liar-below-a-narrow-trunk` | never named | named after 1.5 s, and in time on 16 seeds of 16 |

## Decoding false bytes

A relay may not mix bytes that its parent has not signed, or it would be convicted for them. So it dropped them, and a liar that no plan could avoid turned its whole feed into repairs. The plan now has the far end of
such a link decode. It keeps false packets apart, and uses them only for the rank that signed ones lack. The batch's hash decides. A relay with less than rank n still drops them.

## A window for inquiries

Three auditors asked a liar for roughly 200 KB a second, over a trunk with about 115 to spare. The liar answered everything, the answers queued, and each came after its auditor had stopped waiting. Holding answers to 5% of
the link had been tried, and made namings late on links with room. A relay now passes a request over a capped link only while fewer are open than its reserve brings in a second. That is as quick as the link allows, and cannot queue.
Auditors count an unanswered request against their extra turns. A flat second for each took those turns away on wide links too, so it is counted by its size.

## The lab's eased liar

The lab's liar had been [eased](bugs/lab-liar-hid-its-packets.md), from giving up its last 64 lies to a second of them. The harder form is a liar that hides its packets, and the hardest gives up none.
`second-liar-at-the-full-rate-hidden` is that, and holds on 8 seeds of 8. With quarantine off the argument above applied, and it failed on 7 of 8. That is `second-liar-hidden-and-unquarantined`, [since mended](bugs/naming-second-liar-with-quarantine-off.md).

## What stays impossible

- **A colluder below a decoder that feigns failure** can lie among its k - 1 copies, if its own feed is narrower than that. It takes three relays.
- **Lies that nobody decodes.** Any k - 1 packets fit some batch, so their holder sees no error without the true one. Fetching true batches on the chance of a lie would take the very links that are too narrow for them.
  To catch a run of 20 lies 99 times in 100, it would have to check 21% of all generations. No such lie is ever delivered. That missed [a cheaper way](bugs/naming-lies-that-nobody-decodes.md).
- **A deadline without processor time, or with a far monitor.** An audit is work, which a host can put off for any time. A proof must cross the links to a monitor, which can be more than 5 s away.
  That crossing [has been cut](bugs/naming-proof-crosses-long-links-slowly.md) by a round trip on each link.

## Three listed bugs get expected failures

None is mended.

| bug | what the test showed | why it stays |
| --- | --- | --- |
| A far monitor names late | Over links of 150 ms, a proof for a batch of 3 KB is in time across 28. One for 48 KB is in time across 8, and late across 12 | Each relay takes and checks the whole proof before it passes it on |
| Lies end at a relay that stands by | 20 lies are named on 8 seeds of 8 at 50 batches a second, and on none at 1,000 or 2,000 | A standby [decodes only samples](parked-flights.md), and such lies spoil nothing |
| A brief second liar reaches one of 42 receivers | With 20 lies in one burst, the first receiver tried named it, and the second did not | Each audit wins [the draw](sharing-inquiries.md) about one time in ten. Without the draw, every receiver inquires at a first lie |
