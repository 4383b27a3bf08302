# Restored disks and restored memory

## The problem

A number gets two contents if most keepers' disks go back to a backup out of every witness's reach, or if a keeper's memory goes back unseen. [We had called both inherent](what-no-log-can-know.md), because a power cut or a pause looks the same. That is so only while such a fault must cost nothing. So we built the rules that make it pay, and measured the price.

A rule was to become the default unless an ordinary power cut or pause would then need an operator, or show a loss that did not happen.

## The rules

| rule | what it does |
| --- | --- |
| halt | A source that has not written, and finds no quorum of seated runs, stops until an order. |
| jump | It goes on instead, at a number that is 2^28 to 2^36 higher, picked at random. |
| jump in every epoch | Every source does so that did not write the epoch before. |
| pause is restart | A keeper that was paused for longer than a lease takes a new run. |
| copies | A keeper whose last segment is not the file that it wrote counts as having lost its disk. |

The first four are in commit b405b950, with `prices.rs`, which gave these figures in the log's simulation. The next commit removes them. Each ordinary fault ran on 40 seeds with three keepers. Each restore is one fixed run. The copies rule was on throughout.

| ordinary fault | copies alone | halt | jump | jump in every epoch | pause is restart |
| --- | --- | --- | --- | --- | --- |
| All lose power. | goes on | **40 halt** | **40 show a gap** | **40 show a gap** | goes on |
| The source restarts. | goes on | goes on | goes on | **40 show a gap** | goes on |
| A standby takes over. | goes on | goes on | goes on | **40 show a gap** | goes on |
| A keeper pauses for 0.1 to 5 s. | goes on | goes on | goes on | goes on | goes on |
| It does so within 5 s of another's death. | goes on | goes on | goes on | goes on | **15 halt** |

| restore | copies alone | halt | jump | jump in every epoch | pause is restart |
| --- | --- | --- | --- | --- | --- |
| Two keepers' files, from a backup | closed | closed | closed | closed | closed |
| Two keepers' disks, from a snapshot | open | closed | closed | closed | open |
| A keeper's memory, with its clock set right | open | open | open | closed | closed |
| A keeper's memory, while the others froze | open | open | open | closed | open |
| The memory of the whole site | open | open | open | open | open |

No rule closes the last row, as the same writer goes on in the same epoch, and nobody sees anything. Only the hypervisor can tell. "Closed" means that no number is used twice. The restored-away batches are lost under every rule.

## Could a jump be no gap?

A jump would cost nothing if a subscriber could verify that the skipped numbers are empty. It has its own position, and the source's signed word on where the log ended and with what history.

We ran a power cut and a restore that loses one acknowledged batch. Both jumps begin at number 301, with the history `c2b328de72a3d2d5`. A subscriber that had not yet got the lost batch is at just that position in both runs. So what it would verify is the very thing in doubt. The source would sign that nothing was skipped, where something was. Only a subscriber that did get the batch can tell, and that one is told today.

A silent jump would still keep each number to one content. But a program can check delivery without gaps only by the numbers, and to it up to 2^36 of them would vanish at each power cut. An era would also hold only some 500 jumps. Numbers from the wall clock would last longer, but a restored machine's clock may have gone back too. We did not build the silent form.

## What we chose

The four rules lose, and **the copies rule is the default.** We had assumed that a restored disk holds the same as one that lost power. Its bytes do, but a backup program makes new files, and no program can set the time at which a file was made.

- A sync tells the keeper when the file was made. The segment's second group notes that, and goes out even on an idle stream. A start compares the note with the file. Until that group is written, [the previous file stands in](bugs/log-copy-of-a-new-segment-goes-unseen.md).
- A copy counts as a lost disk, like one from another key or address. So no new state, message or rule of quorums is needed, and the verdict outlasts a restart.
- Only ext4, XFS and tmpfs are trusted. A file system that gave another time after a crash would make a power cut need an operator. We recall that Btrfs has not always logged that time, and did not check. We could not cut a real machine's power either.

| option | why not |
| --- | --- |
| the inode's number | ext4 gives a new file the number of one that has just been removed. |
| one marker file for the folder | `rsync` leaves it alone, as it never changes, and replaces only the last segment. |
| letting `takeover` overrule it | An operator runs that by habit when publishing has stopped. |

**Cost.** One more sync for each segment of an idle stream, and a byte in each group. Most keepers' folders can no longer be copied to other disks while all are stopped: that takes an order. The manual already said to move keepers one at a time.

**What stays open.** A snapshot of a whole disk or machine, a restore that writes over the same files, a backup of hard links, other file systems, and segments that release 0.6.0 wrote. Restored memory stays as it was. Their expected failures are unchanged.

**Tests.** `keepers_that_are_restored_across_a_split_from_copies_…` and `a_site_that_is_restored_from_copies_…` in the log's simulation, and `nor_does_a_whole_site_that_is_restored_from_copies_…` on real processes.
