# What to audit, and when to name without a proof

## Which errors get the budget

One audit costs a few hundred microseconds, and a lasting liar can spoil 4,800 generations a second. The first plan was to
test whether known liars explain each error, and audit the rest. That test needs the trail parsed and the transfer matrices,
which is most of an audit, and a liar near the source explains nearly any error.

The decoder gives the error's rank for nothing. A second liar either has another rank, or sometimes overlaps with the first and
gives the sum. So jobs are classed by stream and rank, classes take turns, and a class loses its priority after two audits that
find nothing new. In the test for this, one job among 5,000 of a known liar's is audited in the same tick that it arrives.

The replay carries only coefficient rows through the trail. Packets are made and hashed just for the statements that the walk visits.

## Holding packets for second liars

The design had a notice that pins one flight along the path, while suspects take turns over it. With hundreds of receivers each
pinning a different flight, the pins would push each other out. Instead a relay holds everything for up to 1 s, the notice only
widens that window from 4 to 48 MB, and the auditor asks at once, about the newest flight. We did not build the pins.

At first a cleared suspect always waited a second for its next turn. That could skip a second liar's only appearance, so an
unexplained error now ignores turns.

The 10,000-seed simulation found one real bug here, at about seed 3,600. A late answer about one generation was applied to a newer
inquiry into another generation of the same statement, and indexed out of range. Inquiries now have numbers.

## Entry links

Testing single links misses a liar that spreads one error over several, so each relay's links are tested together, and split
only when one does as well as all. Vectors are projected onto 64 dimensions, which fits one SIMD block and can only add suspects.
A relay that is a cut always explains the error, so one receiver's set is the whole chain. Intersecting across receivers removes
most of it. The design also meant to use receivers that saw no error. They would have to report every clean generation, and a liar with
chosen victims would be cleared by them, so we left that out.

## No statement

This is how releases up to 0.3.0 worked. [It named an honest relay, and is gone](naming-without-odds.md).

Wrong packets with no voucher do not show that the uplink lied: an honest relay passes on a liar's errors, and its voucher can be
lost. Counting alone is not safe either, since a path that drops only the larger frames loses every voucher. So the receiver asks
for the voucher over the reliable channel, and only a run of eight failures names the uplink.

Our first version distrusted the uplink at the first failure. The receiver then held back its unvouched packets, no more audits
came, and the liar was never named: 29 of 1,000 random seeds showed it. An uplink is now distrusted only when it is named.

Eight flights then proved too many: seed 5,208 put 21 generations into fewer. Lowering the count for everyone would risk honest
relays during a lasting attack, which offers thousands of chances. But an honest uplink sends wrong packets only if a liar is
upstream, and that liar cannot know which vouchers will be lost, so it is convicted almost at once. Hence the short run, which
counts only while no such liar is known.

We had also assumed that vouchers are lost independently, and that three quarters of a generation's packets show a healthy link.
Overload breaks both. A full socket buffer drops 44 frames at a time, which can take a flight's voucher and leave its later generations
whole, and requests time out for the same reason. We never saw that name an honest relay: a suspected case turned out to be false
repairs, and the old rule passes `honest-bursts-behind-a-liar.toml`. But the odds were no longer ours to state, so a flight now counts only
if all of it came with no three packets in a row lost. Shards lie at most three packets apart, so a burst that takes a voucher fails that
test. The price is that a liar can escape by dropping runs too. It then looks exactly like an honest relay on a bad link.

## Forged ancestors

A relay cannot afford a signature check for every statement of a trail, so it checks only the parent's, and both when two claim
one slot. Dropping the later of two conflicting trails would let a forger suppress honest input by being first. Instead the
forgery and all that rests on it become void, whichever came first, and the relay gets a proof against whoever signed for it.

## The design in 0.5.0: statements, audits and inquiries

For today's rules, see [naming](../docs/naming.md#how-it-works), and [`evidence/src`](../crates/evidence/src).

**Statements.** Each stage signs one statement for each emission: the flight header's hash, the stage, and the hashes of
the parents' statements. For each generation it adds a bitmap of the packets used from each feed, and a Merkle root over the
packets made. The mixing coefficients are BLAKE3 output, seeded by the header, the stage and those inputs, so anyone can
repeat the step. From format 5, a stage whose children each take the whole rank from it *stirs*: its spares are random combinations of all
its inputs, and each other packet is one input plus a random combination of the spares. That takes a quarter of the products. Leaves are keyed BLAKE3, or BLAKE2b-256 in a saved proof of format 1. A root binds each packet's
place and length.

**Vouchers.** With its packets, a child gets the statement, all its ancestors (the *trail*) and the leaves of its slice.
No packet enters a mixer or a decoder until all of its voucher has come, so a relay that sends none has only withheld.
A relay checks the parent's signature, that the trail is whole and fits the plan, and each packet against the root.
It cannot tell whether a packet is polluted. Receivers read vouchers and hash packets only to audit, or once an uplink has sent false bytes.

**Admissibility.** A statement is admissible if it and its parents are about the same flight, its edges are in that flight's
plan, its indices and counts are in range, it lists no parent in vain, its parents' signatures hold, and any copies are faithful.

**Audits.** Given the true batch, a receiver walks back from a wrong packet through the statements whose roots differ from
their replay. It stops at one that is not admissible, or that differs while all its parents match. That one is a lie.
If the voucher is not valid, or does not vouch for the packet, the uplink has sent false bytes. So every error in a decoder leads to a name.
Up to 32 generations of a stream that failed to decode are kept until their repair comes, however long that takes.

**Late packets** are checked however late they come, and reach no decoder. A receiver holds a batch for a second, or among the newest 128.
If an uplink still owes packets then, it keeps a secret linear checksum of each of the source's packets, for the retention time: about 12 MB for a stream at full rate.
When late packets fail them, or there are none, it fetches the batch again by repair and audits them: 8 batches at once and 2 a second, for each uplink and each of the two causes.
After packets for which it had no checksums, it keeps them for every batch until the retention time has passed.

**Receivers that are behind** may [go without the live feed](../docs/delivery.md). A relay that has no child left to feed decodes what it would have sent.
If that holds an error, it sends it to those children after all: four emissions at once, and then one every 2 s. So they audit it as usual.

**Errors that end at a relay,** because it corrects them for its store or for its children, are audited there, from the trail, which names the first liar on each path.
That takes at most 5% of a core for each stream and rank of error.

**Below a liar that plans cannot avoid,** nobody mixes its packets, so no second liar can hide among its errors. That needs `quarantine`.

- A stage that gets rank n *decodes*, and mixes the true batch as the source does. Its statement cites no inputs, and is judged against the batch alone.
  It counts the errors in `corrected_by_relay`. Those above t are `refused` there, and receivers find the batch `short`.
- A stage that gets less *copies*. Its statement carries its parents' leaves, and its root must be over those, so any change convicts it at the next node.
  That adds 32 B for each packet to the trail. Copies bring no new spares, so losses add up until a stage decodes.
- A stage that should decode and cannot copies fewer than k packets. More would not be admissible.
- Where copies would cost a receiver rank or overfill a link, the plan lets the stage mix, and leaves it to inquiries.

A relay that gets rank n over a suspected link decodes too. It may not pass false bytes on, but it corrects errors within t in them.

**Inquiries** find a second liar wherever a liar's packets are mixed, as before the new plan. Downstream of a liar, every statement differs. So the auditor tells the path that the stream is dirty,
[computes or fetches](first-lie.md) what a suspect's parents really sent, and repeats that one step.

- It asks over two disjoint routes around the suspect, and through it if one of those has failed, or if there is only one and it has no cap. Routes turn away from links that have brought no answer.
- A relay holds its emissions for 1 s, in 4 MB for each stream. While the stream is dirty it holds them for 1 s plus the round trip to the farthest receiver, going round any one
  neighbour. That takes 48 MB plus 2n packets for each batch of the declared rate in that round trip: 25 MB for each 100 ms at full rate. `rankcast doctor` counts it.
- For each generation, about four of the receivers behind each of a suspect's links are drawn in secret to inquire. The others do so every 2 to 4 s while errors last.
  Where a stream has more than four receivers, each request waits for a secret time: up to a third of that for which relays hold emissions.
- At those that are drawn, a suspect has about one turn a second, at secret times. While answers take under 5% of capped links, it has about two for each rank of error, and can save up four.
- A capped link owes no more answers at once than its reserve brings in a second.

**Entry links.** An error's locations lie in the span of the transfer matrix from where it entered. The auditor tests each
relay's links together, because a liar spreads one error over all of them. Receivers that saw the same error values
share a fingerprint, and a monitor keeps only the relays that they all suspect. What one receiver saw alone counts if those do not explain it.

**Budget.** Audits run on a thread of their own, on 1% of a core plus 8 to 24 µs for each job, by its size, with 0.1 s saved up. Errors are
classed by stream and rank, and classes take turns. A class that known liars explain cannot touch the last 60% of the savings.

## Further attacks considered

| attack | why it fails |
| --- | --- |
| Forge the error that a parent could have made | The parent's root matches its replay, and the forger's does not |
| Lie, then fall silent or die | The evidence came with the packets |
| Lie only in spare or late packets, or to one victim | Receivers check every packet, and each link's statement is signed |
| Hold lies back among true packets, until the receiver has let go of the batch | Checksums pick them out, and the batch is fetched again |
| Lie among a convicted liar's errors, with its help or by dropping auditors' requests | Relays below it must decode or copy |
| Hide behind a malformed statement | Signing one is an offence. The next relay or receiver has the proof at once |
| Send no statement, or part of one | The packets are never used. The link is reported as withholding, and planned around |
| Send garbage for a statement, another emission's, one for other generations, or an incomplete or self-contradicting trail | It is sealed, and no honest relay sends it. That is false bytes |
| Slow the repair that an audit needs, or flood the receiver until it sheds the flight | The audit outlives the flight |
| Cite a forged parent | The parent's signature fails, so the statement is not admissible, even downstream of another liar. Where a forgery meets the real statement, a relay convicts the forger and drops what rests on it |
| Feed an honest relay different statements or polluted packets | It signs for what it got, and its step replays exactly |
| Set two honest emissions against each other, as after a restart | Signing twice is no offence. Frames carry their emission's serial, so packets are never held against another's statement |
| Judge an old statement under a new plan or key | The statement binds the header, which binds the plan, which binds the topology. A relay signs nothing under a plan that lists another key for it |
| Seal false bytes with the old key, under a plan that lists the new | The link goes down before the node takes the new topology, and its frames are dropped |
| Forge a topology with a stolen operator's key | The proof convicts only the key that signed the lie, whatever name the forgery gives it |
| Judge it by a later release's rules | The topology, which the statement binds, names the format |
| Pad a trail | It may hold only ancestors along the plan's edges. A slot has at most two variants for each of its signer's links, all with true signatures |
| Fill memory with vouchers, plans or lists of empty items | A stream's waiting audits hold 16 MiB at most, the auditor's queue 16 MiB, and a link's plans for an unknown topology 512 KiB. No message decodes to over 24 MiB of items |
| Label a spoiled repair as a part | One that decodes alone is false bytes, since an honest relay would have sent the batch. So is a spoiled one that its trail does not sign for. Otherwise the trail is audited |
| Flood false proofs or requests | Each link has a quota. A false proof costs a few signature checks and at most one mix |
| Starve repairs with requests or answers | A relay passes back one answer to each request that it has passed on, no larger than was asked for. Beyond a burst of 1 MB, they get 5% of a capped link. While repairs queue, a neighbour that sends more gets no requests |
| Answer a fetch falsely | The roots vouch for every fetched packet, and a request takes one answer |
| Accuse by word | A monitor names only on a proof. An accuser can make only its own inbound links suspected, and itself with them. Plans still use such a link where there is no other |

## Times to name, entry links and costs

Real runs were on a 32-core AMD EPYC (Zen 5) that was busy with other work, with 1% loss on every link, and release 0.2.0.

**Time to name,** from the liar's first spoiled generation, with real processes. Each is one run of
`rankcast lab run scenarios/NAME.toml`. The promise is 5 s from the 20th.

| scenario | the liar | seconds |
| --- | --- | --- |
| `liar-twenty-then-dies` | spoils 20 generations and is killed | 0.02 |
| `liar-rare-bit` | flips a bit every 2 s | 0.02 |
| `liar-coefficients` | alters only coefficients | 0.01 |
| `liar-one-victim`, `liar-spares` | lies to one receiver; only in its spare packets | 0.01, 0.02 |
| `liar-false-bytes` | signs true roots | 0.02 |
| `liar-malformed` | signs inadmissible statements | 0.003 |
| `liar-forgery`, `liar-replay` | sends another codeword; an old batch | 0.01, 0.08 |
| `liar-unlimited` | replaces every packet. No batch took over 0.19 s | 0.01 |
| `liar-second-downstream` | the second of two, behind an honest relay | 0.10 |
| `liar-colluders-quarantined` | the second of two that are adjacent | 0.08 |

**Honest relays** are tried by [the long runs](../docs/testing.md).

**Entry links,** in the simulator, with one liar of rank 1 to 4
(`lab sim --sources 1 --relays R --receivers N --rate 20 --size 2000 --duration 3 --loss 0.01 --liars 1 --plan P --seed S`):

| relays, receivers, plan | seeds | included a true link | links in the set: median, most | of those, not the liar's: median, most |
| --- | --- | --- | --- | --- |
| 12, 24, lean | 100 | 100 | 6, 13 | 0, 8 |
| 12, 24, n-1 | 100 | 100 | 7, 15 | 0, 4 |
| 160, 300, n-1 | 40 | 40 | 7, 15 | 0, 0 |

**Cost.**

| what | figure | how |
| --- | --- | --- |
| evidence's share of the frames' bytes, 160 relays | 3.8% with flights of 7.4; 8.4% with flights of 1 | `lab sim --sources 1 --relays 160 --receivers 300 --loss 0.01 --plan n-1 --json`, with `--rate 2667 --duration 0.15` and `--rate 20 --duration 1`: `evidence_bytes_sent` over that plus `packet_bytes_sent` |
| what audits add to a receiver's CPU time, with 40% tainted at rank 4 | 9.0 to 9.5% for one source at 2,000 a second; 7.5 to 9.3% for six at 300; 3.8 to 4.2% for two at 2,000, of which the liar carries only one | `scripts/audit-cpu.sh 1 2000`, `6 300` and `2 2000`. Receiving the vouchers is not included |
| evidence's share of an honest relay's CPU time | about a fifth, with two children and flights of 16: 16% for leaves and 4% for signatures. Mixing takes 9% | [`perf record` on a relay](relay-cost.md#where-the-time-goes-now) |
