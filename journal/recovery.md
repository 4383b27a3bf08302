# Recovering from a pause at a high rate

This is the design up to 0.3.0. [Catching up](catching-up.md) has what replaced it.

**The problem.** A receiver that took 4,000 batches a second on one core, and froze for 2 s, was still 2 s behind twelve seconds later. Repair over
QUIC cost it more than the live feed, and a relay ran every link's QUIC on one thread. So whoever had fallen behind could not gain until the load fell.

Runs are on 8 virtual Zen 5 cores that hold the whole mesh, with keepers in memory. Their speed varied by a third from minute to minute.
Current figures are in [Delivery](delivery-figures.md).

## Options

| option | why not |
| --- | --- |
| spool live batches to disk while the gap is repaired | a receiver keeps no traffic on disk, and would need 576 MB/s |
| send old flights again along the plan | everyone pays for one receiver |
| make QUIC cheaper | it stays on one thread of a relay |
| **uncoded frames with spares, on the stream's thread, paced by whoever asks** | chosen |

Only the last was built. It shares its pieces with [the log](log-transport.md). The sender keeps nothing. A request that is late is followed by a reminder, and
a refusal of that means that the frames were lost. The request asks for frames in a byte that older builds read past.

## What failed

| first guess | what happened | now |
| --- | --- | --- |
| turn the feed off only when memory spills | a starved relay queued live frames for 850 ms, and repair got eight batches for each turn of that queue. Six streams of 200 through a relay paused for 2 s: 5.4 to 7.7 s late | off as soon as memory is bound to fill: 2.9 s |
| then: off for any gap of a quarter of a second | where a narrow link was shared with a live receiver, it carried the stream twice, and 5 s took 12 s to make up, not 4 | the trend decides |
| hold frames to 20 ms of queue | under starvation every answer took 60 ms, whatever the window, so it stayed at 8 | 100 ms until repair comes at twice the stream's rate |
| a window and halving on loss are enough | on a link of 120 Mbit/s that the topology called uncapped, the other receiver's p99 rose from 26 to 359 ms, and catching up lost ground | a message's pieces leave back to back, so their spread shows such a path, and it gets QUIC: 27 to 35 ms |
| eight slow messages in a row show it | at 1 Gbit/s some messages arrive in one read: 365 ms, against 34 | the share of slow ones, and no growth until a path has shown itself fast: 26 ms |
| frames only on links with no cap | one stream of 1,500 to eight receivers, on links of 1,800 Mbit/s, was 6.5 s late and had not recovered after 10 s | heavy streams use frames there too, behind the live feed in the pacer: recovered in 4 s |

Relays do not skip to the newest flight. That was not built, since with the feeds off a relay's queue drains by itself. With 64 busy loops beside six
streams of 200 for 3 s, the lag peaked at 5.1 s and was under 0.2 s seven seconds after they had ended. Before, it was 12.4 s, and 7.8 s at the run's end.

## A tenth of the receivers catching up

The others' p99 had risen 2.3 to 2.7 times. On these cores the old code did not show that again (16 to 20 ms, and later 30–56 to 40–49), so the cause is not proven. The likely one is that
all 46 processes share the cores. Catching up used to leave the feed off for three more seconds, and so repaired about 3,950 batches for a gap of 3,000, over QUIC.
It now repairs about 3,010, as frames. When the host itself was busy, runs with and without the fault ranged from 22 to 118 ms, and showed nothing.

## What is left

- **Catching up takes spare time.** At six streams of 250, which fills the machine, a 2 s pause peaked at 4.2 s and fell by only 0.3 s a second.
- **A sole uplink that lies in repairs** is asked for coded ones, which cost about as much as the live feed. With three streams of 2,000 to one core, where the
  machine was also full, the lag after a pause peaked at 2.9 to 7.8 s, and was still 0.9 to 4.7 s when the load ended ten seconds later.
- **The whole rate has not been tried.** The fastest recovery seen is 8,000 a second on one core, in one run on 32 cores, where the receiver peaked at 262 MB. Its store has since been cut by 24 MB.
- **Light streams on tight links, and paths that are narrower than declared,** still use QUIC. Where such a path also carries another receiver's live feed, it may leave too little to gain.

## The design in 0.5.0: what a keeper does about each fault of its disk

For today's rules, see [the log](../docs/log.md#faults-of-a-disk).

A new deployment starts once every keeper has been up. It needs an order if most of its first keepers were replaced or given new keys before that, as they cannot tell that it is new.

To change keepers, list the new ones. Any number may change at once, but a deleted keeper stops at once and cannot vote for the change. So where a quorum needs those that leave, make them `spares` first, and delete them once they have no seats.
`apply` refuses the short way there.

| disk | what the keeper does | [alarm](../docs/alerts.md) |
| --- | --- | --- |
| torn last write, or damage that leaves nothing after it and so looks the same | drops it | `disk_torn` |
| damaged or missing entries | withholds them, and fetches new copies when it finds them | `disk_damaged` |
| a damaged last flight that no peer has, and that is not known to be committed | drops it after 3 s, once enough of its peers answer, and takes a new disk id | `disk_damaged` |
| damaged checkpoint | copies the whole log again | `disk_damaged` |
| empty | copies the log | `disk_refilled` |
| last written under a key that its folder lacks, or at another address, unless the keeper was running when that version came. | keeps the entries, and counts the disk as lost until it is seated again. So it takes an order to rebuild most keepers from backups, or to move most while they are stopped | `disk_refilled` |
| full, or failing writes or syncs | stays out, serves what it has, and tries again each second in a new segment. It frees what has expired, except its last segment and the checkpoints that a start needs | `disk_failed` |
| a write that has not returned for 5 s | stays out until it returns | `disk_failed` |
| fails to read even what it wrote last, or has answered no read for 5 s | goes on storing. While most keepers' disks are so, nothing expires, and the logs grow | `disk_failed` |
| refuses to read an entry | tries again ten times a second, and fetches a new copy. While most keepers lack it so, nothing expires and `log restart` waits. `log expire` gives it up | `disk_failed` |
| another deployment's, or a newer format | stays out and changes nothing | `disk_unusable` |

Damage is found when an entry is read. Nothing reads the log in the background.
