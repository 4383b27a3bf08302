# Keepers deny that a batch was yours

## The problem

A substation's receiver is off for longer than the log keeps its batches. All that were sent meanwhile were for other substations. When it came back, its subscriber still got an `expired` gap, which tells an operator that a command was lost ([the bug](bugs/addresses-gap-for-anothers-expired-batch.md)).
Nobody could say better, as a batch's addressees expired with it.

Whatever answers this may err on one side only. A needless gap is a false alarm. A wrong `passed` loses a command in silence.

## Options

Only the last was built.

| who knows, and what | why or why not |
| --- | --- |
| The writer, in memory: each badge's last number | The smallest change. But every failover and restart forgets it, and a receiver that was off for hours has often sat through one. |
| The ledger: each badge's last *expired* number, [as first sketched](inherent-rows-applications.md#expired-batches) | The ledger's base is summed when a batch is *due*, after 35 s. It *expires* up to hours later, wherever `keep_s` or a disk's room puts the mark. By then the base has later numbers, and the one that is wanted is gone. |
| Each batch names the previous number for its addressees | Exact, and it stores nothing new. But the link that spans the expired stretch is in the receiver's next batch, which may be anywhere in the log, and the gap must be given before that is read. |
| A snapshot of the table for each step of expiry | A full disk moves the mark to any segment's end, and keepers' segments differ. |
| **Keepers hold runs that cover each badge's numbers, and sign on request** | It does not care where the mark is. Forgetting can only widen a run, so every loss of knowledge is safe by construction. |

## The rule

1. A keeper's ledger has an *address index*. For each badge, each large set and everyone, it holds runs that cover every committed number which was addressed to that.
2. A number of which the index knows nothing counts as everyone's. That is one line, and it covers checkpoints of 0.6.0, a base from a peer at format 6, the damaged flights of a salvage, the voids of a restart, and a set that the keeper's topology cannot read.
3. Heads say whether any batch was ever addressed. If none was, a gap waits for nothing, as before.
4. Otherwise a subscription that comes to expired batches asks on every uplink. A keeper signs a *denial*: "no batch in these runs was for this badge". It speaks only of committed numbers, so it needs no nonce and no quorum, and a replay is still true.
5. After four tries, 2 s on a short way, the subscription gets its gap. On such a way that is within the 3 s for which keepers serve what has just expired. It then does not wait again for half the retention time.

The keepers answer, and not the writer, so a promise does not grow, and a failover over narrow links is no slower.

## Where it is not exact

- The index keeps 8,192 holes between runs, about 64 KB in each checkpoint. It first fills those before an expired run, which changes a gap's extent but not whether there is one. Then it fills the narrowest.
  A needless gap then needs a receiver whose whole expired stretch lies between two of its own commands that are close together. With 900 busy substations and an hour's log, that is a stretch of under about six minutes.
- It keeps 256 sets of over 32 addressees. The idlest one's numbers become everyone's.
- A liar that is the only uplink, or the way that all four tries take, can withhold the denial.
- If the writer's memory is put back with the keepers', and none notices, both histories have one [branch](#two-histories). A position from the lost one can then still pass.

## Two histories

The first version passed expired batches without checking the position's history, as that had expired too. I had noted this and let it go. A second reader (a model) showed what it meant. A consumer stops at 100. All disks go back to 50, nobody in reach remembers more, and the new 60 is its own. If the new 100 to 200 are others' and expire, it hears nothing, where 0.6.0 gave a gap.

| option | why or why not |
| --- | --- |
| Keep every flight's history for good. | It takes 8 B a flight, or 200 MB a day. |
| Add an `unvouched` notice to every such pass. | It is the old false alarm under another name. |
| Pass only if nothing was for the receiver since the last doubtful opening. | Every power cut is one, and so is the log's start. |
| **A history's top 24 bits name the writer's run and epoch.** | Built, from format 7. The index keeps the last 256 such *branches*, and a denial gives the one before the question's first number. |

A position with a history passes only if its branch is that one, and otherwise gets the gap. This also covers batches that a running receiver saw itself, which 0.6.0 passed unchecked. Two histories of one branch differ in 40 bits, and two branches are alike once in 2^24.

## Wrong turns

My first sketch sent the answer back along a list of links in the question, so that relays kept no state. A liar could then have had honest relays push any number of denials down a narrow line. Relays now pass on only an answer that they have asked for, once.

A denial first ended where the question did. At the edge of a busy log more has expired by the time that it arrives, so the subscription would have asked for ever, and never reached a kept batch. It now reaches to the receiver's next batch, and a gap that begins there runs on to the present mark.

## Tests

`sim/tests/mesh/addresses.rs` has a receiver that was off, the loss of both sources and of every keeper's disk in turn, a large group that changes, and an uplink that swaps badges. `log/src/address_index.rs` checks the index against the truth for random logs with skipped flights, within its room and beyond.

Longer checkpoints moved the log's random faults, and seed 232 of `no_promise_breaks_with_failover_0` then failed, by a fault of its judge. A standby had won promises on a log that ended within a change of seats, and was cut off before it could send its opening.
The keepers copied the end of that change from each other, and the judge left the sources with a bare quorum of the new seats. The opening then arrived, and rightly needed both lists. In just that case the judge now picks a bare quorum again, and demands a commit from that.
