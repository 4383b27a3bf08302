# Who inquires into a suspect

**Problem.** Below a liar every relay is a suspect, and every receiver fetched a generation's packets for every suspect on its path, by two or three routes. That came just as the
mesh had proofs and plans to carry, and went on for good with `quarantine` off.

| option | |
| --- | --- |
| Audit only a share of a known liar's errors | At one in four, a second liar's 20 scattered lies are missed once in 300 times. With quarantine, audits were 2 to 3% of a receiver's time. Not built. |
| The holder answers only a few requests for each statement | Hostile receivers could use those up. |
| A few of all receivers below a suspect inquire | A suspect can sign another statement for one link, and lie only there. |
| **A few of the receivers behind each of its links** | Each receiver still checks its own uplink, which is most of what is left. |

Those who are not drawn inquire once a turn is 2 s overdue, so the 5 s do not rest on a draw while errors last. What is given up: before the new plan, a second liar whose child
passes its lies on to only a few of many receivers may go unnamed, if it stops with that plan.

`lab sim --sources 1 --relays 53 --receivers 300 --rate 20 --size 8000 --duration 3 --loss 0.01 --liars 1 --liar-rank 4 --taint 0.4`:

| inquiries | before | after |
| --- | --- | --- |
| with quarantine | 777 | 403 |
| without | 8,771 | 5,840 |

We had hoped for more. Paths there have about three suspects. The time to name, 3 ms, and the number of audits are the same.
A relay also asked every neighbour that offered a proof for it at once. It now asks one in 20 ms. That was not timed by itself.

## The burst after the first lie

A tenth of the grid at 200 batches a second, on 12 cores, has a p99 of 27 ms. In the second of the first lie it was still 91, 123 and 94 ms. Spreading requests over a third of the
time that relays hold emissions made it 77, 54 and 69 ms, in turns with those runs. So a burst remains: every receiver behind the liar also makes, saves and sends on a proof.

## What a lasting liar costs

**Question.** On [the whole grid](whole-grid-on-hosts.md), nine in ten corrected batches were audited, though their liar had been named. The aim was to cut that if it costs over 5%. **It does with `quarantine` off, and is not cut.**

`scripts/regions.py --size 2 1 --rate 40` has 6 relays and 33 receivers. It ran on four cores of a busy machine, which could not carry 100 a second. These are seconds of processor time in 10 s, for three runs each, in turns.

| | relays | receivers' audit threads | their other threads | audits in a run | inquiries |
| --- | --- | --- | --- | --- | --- |
| no liar | 4.2, 3.3, 3.2 | 0.19, 0.16, 0.14 | 7.7, 6.6, 6.5 | 1,100 | 0 |
| a liar, with quarantine, the default | 4.7, 3.4, 3.4 | 0.40, 0.29, 0.28 | 8.2, 6.4, 6.4 | 2,400 | 29 to 53 |
| without, as the script has it | 7.8, 8.3\*, 6.5 | 2.75, 1.85\*, 2.36 | 10.0, 9.5\*, 8.5 | 8,000 | 4,880 |
| the same, and a lost draw uses up the turn (bf614bd3) | 7.9, 6.6, 6.3 | 2.80, 2.35, 2.29 | 10.1, 8.6, 8.3 | 8,000 | 4,790 |

\* This run fell 3.6 s behind, and its counts are left out.

So with quarantine off, the liar nearly doubles the relays' time, and adds over 60% to the receivers'. That includes correcting its errors, which was not timed apart. With quarantine, audit threads add 4.4 to 4.8% to the others, and 2.2 to 2.5% with no liar.

- **Wrong guess:** that the repeated draw brings the inquiries. Using up the turn spared under 3% of them and no time, and lowers the odds against a second liar, so it was reverted. The whole grid has more suspects on a path, and was not tried.
- A receiver inquires into its own uplink without a draw, since an uplink can sign another statement for each link. At these rates a suspect has more turns than errors, so six audits in ten fetch a whole generation. Fewer turns would let more brief lies pass.
- A short profile of the audit threads had no function above 3%.
- **[Built later](first-lie.md):** a receiver that holds an uplink's whole emission could invert its step, where that used just n inputs. It would then need only the parent's leaves, and not its packets. That needs a new request.

**Since 0.5.0.** Every receiver inquires again, as the draw [let liars go unnamed](bugs/mesh-second-liar-escapes-the-draw.md).
