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
