# Sound frames are the truth, and checkpoints only a cache

## The problem

A keeper finds its flights through a chain of checkpoints. Each fix for damage had added one more way round a broken link, and each left a case: [a second salvage](bugs/log-second-salvage-voids-the-first.md) voided what the first had saved, and [a broken chain among due batches](bugs/log-damaged-checkpoint-drops-earlier-segments.md) lost all before it. A start also gave up whatever lay behind six harmed segments.

So we wrote the promise down as a test. `disasters.rs` gives two orders in a row, each on one survivor with one to three random hits of up to 4 KiB. It finds the intact frames with a reader of its own, and demands every one of them from a peer afterwards.

## What we tried

| design | seeds that fail |
| --- | --- |
| Release 0.6.0 | 49 of 300 |
| Take the fence from beyond the damage, and void no copy | 20 of 300 |
| A prototype that also scans the segments behind a broken chain, and searches ends that look torn | 3 of 1,000 |
| The design below | 0 of 2,000 |

The first build of that design failed seed 1863: a segment without entries lay between the break and the only frame that proved a commit. The scan now begins at that frame.

The prototype's three seeds had two causes.

- **A whole epoch's proof of commit could lie in two frames** (893 and 1055). A keeper that catches up writes many entries in one group. If that group's seal and the next epoch's opening are both hit, nothing shows that those entries are committed. They might be a tail that was overruled.
- **A last segment with a broken chain was replayed, not scanned** (947). One of its entries replaced an earlier one, so the replay failed, and the whole segment was dropped.

## The design

- One scanner, `store/scan.rs`, serves both a start and the walk that finds due batches. It takes every sound entry that a seal or a later entry shows to be committed, and the sum in any sound record by which the log started afresh.
- Each seal lists where up to four earlier epochs ended. That is 1 byte in each group, and about 10 more for each epoch whose entries are still within the retention time. Earlier releases ignore it.
- A start keeps only what the scanner has found, and no segment's bytes. So it needs no limit on harmed segments.
- The walk scans the remaining segments whenever the chain ends early, for whatever reason: damage, a segment that is cut short, or a damaged list of stranded spans. If the file of a salvage is damaged, the start scans every segment.
- Entries are collected by index. The earlier code took them in falling order, so one mended copy of an old entry would have hidden all that lay between.

We rejected a simpler rule for the first cause: believe any sound entry that no sound frame contradicts. If the entry that replaced it is the damaged one, that gives a number a second content.

The ends were at first a field of the seal itself. In a segment of release 0.4.0 other data follows the seal, so its keepers' disks passed for lost. The tests of stored folders showed that.

## A harsher test

A second test makes up to twelve hits, also on copies and lists, and removes files or cuts them short. Its first run failed 6 of 240 seeds. Three were bugs in the new walk, all about a segment in whose middle the log had started afresh. In the other three the keeper had a damaged copy, and an older frame of the same flight that it had written off as uncommitted. That test now owes a flight only if none of its frames was hit. It then failed one of 480, where every frame that showed the last flight of an era to be committed had been destroyed, in four files. The last build passed 1,000 of 1,000, but only because its runs differ: that case remains.

## Cost, and what is left

A keeper with a broken chain reads its older segments once, while it runs, and shows as `copying` meanwhile.

Segments that release 0.6.0 wrote have no ends in their seals. There the first cause remains, until they expire. A flight whose proof of commit is destroyed is given up with a notice, like a damaged one.
