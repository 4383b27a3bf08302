# A second reading of what the log cannot avoid

Four losses and wrong answers of the log are called inherent, and two are called trade-offs. A second reader (a model), who wrote none of the code, tried to find a rule that closes each. These are arguments, and no rule here was built. They leave out what [the first attempt](what-no-log-can-know.md) and [the measured rules](restored-disks-and-memory.md) already cover.

**All six stand.** Three rules would narrow a row without closing it, and are marked so.

## Both sides of a split give an order, and pick the same numbers

| rule | why it fails |
| --- | --- |
| Give each of a stream's sources its own part of the era. | Two sides never share a running writer, so this is exact while both keep an old source. But a side that has lost its site adds a new source, and both sides may add one. |
| Give each node of the deployment its own part, and use that of the lowest id which the side hears. | It is exact if each side keeps any old node. But 30,000 parts leave 2^29 numbers each, which last three days at 2,000 batches a second. A node can also be heard by one side and then by the other, before either order has reached it. |
| Give each operator's key its own part. | One key can be at both desks. |
| Take numbers from the wall clock. | The two sides write at the same time. |
| Use numbers of 128 bits. | It makes the chance negligible, and breaks every client and stored position. A position already carries the hash of its history, so a subscriber that meets both contents is told. |

## An order gives up what a cut-off site still acknowledges

| rule | why it fails |
| --- | --- |
| A writer acknowledges only under a lease from the far side, and an order waits for the lease to end. | Every cut then halts the region that has the log, though nobody gives an order. It also saves nothing that was acknowledged between the cut and the lease's end. |
| The notice says "not known yet", and subscribers wait at the old era's end. | If the site is destroyed they wait for ever, and the order has achieved nothing. |
| Deliver the old side's batches when the sides meet. | They would come after the commands that replaced them. |
| **Narrows it:** the old keepers set those batches aside in a file, for an operator to read. | No subscriber gets them, so the promise is the same. It needs a new kind of file and a command. Today the keepers name the numbers in `log_cut`, and publishers still have the commands. |

## An order gives up what was on lost disks

| rule | why it fails |
| --- | --- |
| **Narrows it:** the order also gathers batches from the stores of relays and receivers. | Those are in memory, and lack a batch that was acknowledged just before its site was lost. The order would also have to prove that a gathered batch was committed, and then wait for 900 nodes or give some up. |
| Acknowledge only once a relay has the batch on disk too. | That relay is one more keeper, and can be lost with the rest. Five keepers on more sites give the same today. |
| Publishers keep what was acknowledged, and send it again. | Receivers that had it would act twice. `--resend` offers that as a choice. |

## The only keeper that holds a due batch is away

| rule | why it fails |
| --- | --- |
| The subscriber waits, and the other keepers hold all later batches for it. | They have no room, which is why they let this batch go. They would have to refuse new ones. |
| The subscriber waits, and its receiver stores the later batches meanwhile. | It loses nothing until that store is full, and then faces the same choice. Until then a batch from past `retention_s` holds up every fresh command. |
| The subscriber goes on, and gets the batch when the keeper is back. | That breaks the order. It can already ask for those numbers again then, and gets them. |
| A batch expires as soon as a majority has let it go. | The row goes by definition, and strictly more batches are lost. |

## Most keepers' disks go back to a snapshot

| rule | why it fails |
| --- | --- |
| Halt if the last write is long ago. | A long power cut looks the same, and a fresh snapshot passes. |
| Halt if a segment's change time is later than its last write. It would catch a restore over the same files. | `chown`, `chmod` and a backup by hard links set that time too, so each would need an order. |
| **Narrows it:** note the serial number of the disk. A cloud restores a snapshot to a new volume. | A rollback in place keeps the number. Device mappers and containers hide it, and a storage migration changes it under a sound log. We could not test any of those here. |
| Skip numbers only if no relay has run throughout. | A power cut of the whole grid then shows a gap that is no loss. |
| Have witnesses save their mark before a batch is acknowledged. | They are then keepers, and each commit waits for them. |

## A keeper's memory goes back

| rule | why it fails |
| --- | --- |
| The keeper reads its last frame from disk before it votes. | A snapshot of a machine takes the disk back too. |
| It draws a fresh random number for each vote, and its peers chain those. | Only a peer that heard the later votes can object, and in this row that one is dead or froze too. |
| It compares the processor's counter with the wall clock. | A restore and a pause move both alike. |

## What was seen on real processes

The rule that copied files count as a lost disk had not met a real file system's recovery. We ran a deployment on ext4 and on XFS, each in an image, and copied the image while it was mounted and the nodes were stopped by a signal. Mounting that copy replays the file system's journal, as after a power cut.

No keeper took its files for copies after that. Nor did one after a kill, a remount, `mv`, `chown`, `touch`, a backup by hard links, an upgrade from 0.6.0, or a step back to it. Keepers that were copied one at a time went on, and outlasted a restart of all. With all three copied, the log halted, still served its 60 batches, and kept them through the order.
