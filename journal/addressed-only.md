# A receiver that takes only what is addressed to it

This entry has the design as a whole, and what the log signs for it. Two more have the other parts: [what a parent sends](extracts.md), and [how the receiver keeps its accounts](own-accounts.md). All rest on [signed copies](signed-copies.md) and [denials](denials.md).

## The problem

Every receiver got every batch. On 0.6.0, 20 full batches a second for other substations filled both 2 Mbit/s lines of one substation, and 1 of its own 30 commands was fresh. With `addressed_only = true`, others' batches should cost it under 20 kbit/s, even at 2,000 a second over 900 names.

Picking out its batches is easy. The hard part is the second promise. The receiver must know that it has missed nothing, from the log's signatures alone, with no round trip before a delivery.

## Options

An *own* batch is one whose addressees hold the receiver, or everyone. Only the last option was built, so the other costs are arithmetic.

| how it knows | what others' batches cost it | verdict |
| --- | --- | --- |
| It gets every header. | 1.6 Mbit/s at 2,000 a second | Too much. |
| It asks a keeper before each delivery. | nothing | A round trip for each command, and a signature for each receiver. It is the fallback. |
| Heartbeats hold a Merkle root over each receiver's last number. | 320 B a heartbeat | Every relay must rebuild the table, and one that has restarted cannot. |
| Each batch links back to the last for the same addressees, and heartbeats have a bit for each receiver. | 113 B a second | The first design, in fifteen rules. See below. |
| **Headers and heartbeats count each receiver's own batches.** | 540 B a second | Built. |

### Why not back links

A link is perfect for a batch to one receiver. Every other case needed a mechanism of its own, and three stayed open:

- A batch for everyone has no room for 900 links. A map of who has lately had a batch does not say which batch, so the command would have waited for the next heartbeat.
- A link for a large group may lead to another group's batch, whose entry must then be fetched.
- A heartbeat's bit needs the last number too, and so a Merkle tree whose leaves relays must get.

Links would also have changed every batch's entry, in headers, bundles and attestations.

What I had missed is that the receiver need not be told *which* numbers are its own. It can check each batch that it is given. It only needs to know *how many* there are, and a count takes a few bits where a number takes a few bytes. A count modulo something would be smaller still, but a liar could then omit just that many.

The price is that a short count does not say what to fetch. So a batch that both lines lose takes a round trip to a keeper more than it would with links.

## The rules

1. **Counts** say: "from this number to the end of this flight or extent, this receiver has exactly so many own batches". They also give the log's history at their start.
2. A flight's header has counts for each `addressed_only` receiver that the flight addresses, over the last two to three seconds. So a command proves by itself that none before it is missing, even if a heartbeat or two were lost.
3. One heartbeat a second, and every fresh head, has counts for all of them. Other heartbeats have them for those with news, and a relay passes one only to those. Such a heartbeat follows a batch by 20 to 120 ms.
4. Counts lie within one writer's epoch, and name their receivers by places in a *roster*, whose hash they carry. A new writer or a new roster starts them empty. They count batches as those were signed, so a change of groups is no case at all.
5. If counts are met, the other numbers in their range are others'. Whatever else a signature shows to exist goes to a keeper as a question, and what the denial leaves open is fetched by number. Failovers, cuts, restarts, rosters that differ and counts that are too long all end there.

Rule 5 also left repair as it was. The first design had parents pick the own batches out of a hole, for which a relay would have fetched the whole hole.

A stream with no such receiver signs no counts, and its keepers hold no further list.

## What counts cost

They are runs of receivers with equal counts, in Elias gamma codes. A busy receiver takes about 5 bits, and a group that is listed together hardly more than one receiver. Counts over 8 KB are left out, which takes more than 9,000 busy receivers.

These are kbit/s into an idle substation with a subscriber, on both its lines together. They are simulated, beside 2,000 batches a second for 900 others (`sim/tests/mesh/others_batches.rs`).

| step | with no batch | beside the others' | their cost |
| --- | --- | --- | --- |
| as first built (497b645e): every head has counts over two or three seconds | 16.0 | 52.5 | 36.6 |
| counts over 128 B are not repeated in later heads | 16.0 | 36.8 | 20.8 |
| heartbeats with such counts go once, as reliable messages | 16.0 | 24.8 | 8.8 |
| all heads to such a receiver do | 13.2 | 22.9 | 9.7 |

Those batches had 100 B. With 48,000 B the last row is 13.2 and 22.8.

My arithmetic for the first row had been 15. I did not know that a link sends soft state twice. With long counts that are not repeated, a heartbeat that is lost on all lines costs a denial.

The counts are 540 B where their entropy is 290 B. A Rice code for each place would take about 320 B, but it is worse for few receivers or a large group, so there would be two codes. That would save 3.5 kbit/s, and the target was met without it.

## Exact denials

The [address index](denials.md#where-it-is-not-exact) forgets what lies between a receiver's own batches once it has 8,192 holes. For a gap that is a false alarm. Here the receiver would fetch it all.

| option | why or why not |
| --- | --- |
| Raise the index's bound. | Every checkpoint holds it. |
| Keep a chain of small indexes in memory. | 33 to 115 B for each batch, as each has a map of all badges. |
| Read the segments' checkpoints for each question. | Exact for all that is kept, even after a restart. But it puts disk reads behind questions that any relay can ask. |
| **List a tag for each number, in memory, and scan it.** | Built. It takes 8 B a batch, and 10 MB at most. Tags that collide only leave a number open. |

The list holds the last million batches, which is all that a log keeps by default, up to 1,700 batches a second. It also has each flight's history, so a denial shows a fork as exactly as the next batch would.

A keeper that restarts can list only what its checkpoints still do, which may be just the last 35 s. If it would have to leave more than 64 numbers open by guess, it stays silent until the asker has tried every keeper. With two of three keepers restarted, a receiver then fetches its 60 batches, where it fetched 1,181.
My first three versions of that test passed without the rule, as so small a log was reloaded whole.

**The limit.** If all keepers have restarted since a receiver went away, or the list has overflowed, and the index is full too, the receiver fetches others' batches from that stretch. That is right, and on a narrow line it is slow, until they expire.

## Upkeep on a narrow line

With the feed gone, the largest things on the line were the mesh's own: topologies, plans and proofs. All three grow with the mesh, and all went at the highest priority.

- An `addressed_only` receiver needs none of them to deliver, so its links carry them last. On lines of 64 kbit/s, a new topology with 600 more receivers held a command up for 1.27 s, and now for 0.58 s. A hello no longer brings a second copy while the first is on its way.
- No receiver needs a proof to deliver. With 900 ordinary substations on 2 Mbit/s lines, a relay's death alone gave a p99.9 of 39 ms, and a liar alone 119 ms. I had expected the death to be the trouble. But the proof of the lie went down both of every substation's lines ahead of its commands. On lines under 10 Mbit/s it now goes last, and the run with both faults has 56 ms.

## Results

On real processes, one substation has two lines, and another on fibre is sent 20 batches of 48,000 B a second. The host was busy, and all nodes shared two cores.

| case | 0.6.0 | now |
| --- | --- | --- |
| its command a second, on 2 Mbit/s | 1 of 30 fresh | all 30, in 22 to 50 ms |
| the same on 64 kbit/s | 2.1 s late | all 30, in 120 to 355 ms |
| the first fresh command after a cut of 90 s, on 2 Mbit/s | 63 s | 0.8 s |
| the same on 64 kbit/s, where the 90 commands from the cut must cross first | | 6.4 s |
| a file of 150 KB to the other, on a stream of small commands | 35 s | 0.07 s, and no command is stale |

In the first case we allowed its lines 200 B for each of the others' batches, which is 32 kbit/s with its own commands and all upkeep. That took three steps:

| step | B a batch |
| --- | --- |
| all parts as first built | 281 |
| heads go once | 233 |
| [smaller extracts](extracts.md) | 203 |
| the line's MTU is probed every 10 s, and not every 5 | 188 to 190 |

The last step means that a path which shrinks is found after two minutes, and not one. I also thought of leaving out the heartbeat after a command that the relay has pushed. That would save 27 B more, but a command that is lost on a sole line would then be noticed up to a second later.

### Thousands of substations

These are simulated: 100 commands a second for 2 s, two lines of 2 Mbit/s to each substation, 1% loss, a liar and a relay's death. Each figure is one seed's p99.9 at the worst receiver, in ms. The target was 100 with 9,000.

| receivers, and whom the commands are for | 900 | 3,000 | 9,000 |
| --- | --- | --- | --- |
| `addressed_only`, each for one of them | 42 | | 44 |
| `addressed_only`, all for everyone | 62 | | 79 |
| ordinary, all for everyone | 56 | **320** | **3,667** |
| the same, with 3 s of quiet before the load | | 77 | **251** |

**With ordinary receivers the target is missed.** Each needs the plan before it can take a copy, and the plan takes 39 B for each substation: 354 KB with 9,000, which is 1.4 s of a line. The load begins 0.25 s after the receivers first hear the source, so the first plan is still on its way, and 70% of the commands came by repair. The same would happen to one such receiver whenever its links come up anew. With time for that first plan, 9,000 still have 251 ms. I did not find why. Each new plan's delta, which has 2 KB with 900 substations, still goes ahead of their commands, and is my guess.

The cure is to send a receiver only its own part of the plan, under a Merkle root. That changes how plans are signed and what proofs hold, and is not built. An `addressed_only` receiver delivers with no plan, but is still sent it, and each proof holds one too. With 9,000 that came to 1.7 MB in the background for the worst of them, which matters on a metered line.

## Tests

`sim/tests/mesh/own_counts.rs` publishes at random to single stations, small and large groups and everyone. Meanwhile writers and keepers die, groups and the roster change, and all disks are put back. It checks every count and denial that was signed against the log as a full receiver read it, in the history that each names.

The fuzzers have a second recording, with such receivers, and a relay that garbles and signs all it sends them.
