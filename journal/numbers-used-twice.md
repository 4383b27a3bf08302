# One position, one content

**The problem.** A position is a deployment, a stream's name and a number. In 0.3.0 a stream that was deleted and added again began at 1, and a
subscriber that resumed skipped its first 184 batches with no notice. Looking for the same kind, tests found three more ways to a second content:
keepers' disks all put back within one epoch, a topology signed anew over empty keepers, and a source whose memory is restored.

## A name that is given again

| option | why not |
| --- | --- |
| Put the log's identity in the position | Programs store and build the three fields that the manual gives, so the old form must stay good, and the hole with it. |
| Refuse a used name, or ask for an `era` | A list of names starts empty, so it misses what 0.3.0 deleted. And it leaves operators a step that the compiler can take. |
| Give a new stream the era of the version's number | It needs no record, and covers what 0.3.0 deleted. But from version 512 on, numbers pass 2^53, and JSON readers round them. |
| **Record the first era that no deleted stream reached** | Chosen for format 3. Earlier formats have no room for it, and use the version's number. |

None was measured, as they differ in what they cover and not in cost. A new stream's `oldest` must not begin with a gap for numbers that it never had,
while a log restarted from no disks must. Keepers cannot tell the two apart, so the topology also records a stream's first era.

The file's `era` became a floor. Otherwise the compiler would have to edit `topology.toml`, which many operators generate.

The test renames a stream and renames it back, and showed that a running source never planned for its new stream.

## Disks and memory that go back

Keepers cannot know that all their disks are old. Skipping to a new era whenever a majority restarts would be safe, but would send every subscriber a gap
after each power cut. So others must remember. 0.3.0 had only the epoch of a relay's plan, which says nothing within an epoch.

A source now notes the highest used number on its own disk, off the commit path. A fixed period would miss a short spell before a stop, and a write for each
flight would wear a small disk, so a token bucket allows 64 at once and then one a second.

Relays already greeted a source with its last heartbeat. My first version took that from the flood, which drops a heartbeat older than the source's own
newest. With keepers nearer than relays that can happen, and in a test with paused relays the alarm never came. So heartbeats of other epochs are
now read before the flood's filter. Those of the source's own epoch must not be, or a relay could halt a stream by replaying one.
That test still failed once. By reading, a new heartbeat can reach the relays through a keeper, and replace the old one before they show it. They now keep the furthest too.

A restored source took a keeper's report of entry 200 for an acknowledgement of its own new entry 101. A hash chain over entries would rule that out,
but changes the stored format. Instead the writer gives up its epoch when a keeper's tip, or its echo of the writer's clock, is ahead of the writer.

That was not enough: see [numbers used twice](bugs/15-numbers-used-twice.md) and [restored memory](bugs/16-restored-memory.md), which added the hash chain after all.

## The design in 0.5.0: witnesses

For today's rules, see [the log](../docs/log.md#disks-that-go-back-in-time).

Keepers cannot tell that **all their disks were put back to earlier copies**, or that all were lost. A source can. It stops with `log_diverged`, until
an order restarts the log, if the keepers' log ends below a number that any of these has seen:

| witness | knows |
| --- | --- |
| the source, while it runs | all that it has committed |
| `data/high-water-STREAM` at each source and standby | the same, or for a standby the heartbeats that it has heard. It is saved as soon as commits pause, or each second on a busy stream. Only an epoch's first batch waits for it, and for 1 s at most |
| relays and keepers that have kept running | the furthest heartbeat and the last plan, which they show to a source as its link comes up. Heartbeats under a source's former key count. So do those under one that was revoked since the last order, but only after a keeper has restarted, and before the source's first batch. |

Receivers show heartbeats too, and relays pass on what they are shown. If most keepers have restarted, a source that starts waits for that word, for 3 s at most:
until its own relays are up, and then for three declared round trips from them to the furthest node. If the keepers have a log and no heartbeat comes, it waits the whole 3 s.
A witness that comes later stops it then, even if it has used the numbers again. That fails if it has opened another epoch meanwhile,
or if the lost writer had the same epoch and a later wall clock.

Restore a source's folder from a backup only together with `rankcast log restart`, and give a deployment that you make anew a new `deployment` id.

A source that can reach no witness uses numbers again, and [subscribers are told](../docs/delivery.md).

## The design in 0.5.0: restored memory

For today's rules, see [the log](../docs/log.md#memory-that-goes-back-in-time).

A virtual machine may be put back to a snapshot of its memory. [Links](../docs/links.md) say why that is best avoided.

- **A source** may then give an entry's place to another. Keepers take an entry only after the history that it names, and a source counts only copies of its own history.
  It takes up again the requests that it held at the snapshot, even one that it has since called not sent. It claims a new epoch when it sees another. A keeper that took the losing entries drops them, and takes a new run.
- **A keeper** is told by the others how far its clock had got. If its own is behind, by more than their round trip and a thousandth of the time since they last heard it,
  it takes a new run, as at a start. So does a machine that was merely frozen, which looks the same. A paused process does not, since its clock runs on.
  Marks carry that word, so a source counts a keeper's report of an entry only once it has echoed a mark that left at most 0.2 s and their declared round trip before that report came.

After a stop of under 0.8 s, less a round trip, the sources vouch for its old run, so it can do without a seated peer that has just died. Every source must answer, and none may have started, stood still or been paused for a second meanwhile.

A keeper whose clock is also set right, as after hibernation, is found out only if a node that it reaches had heard from it after the snapshot.
So is one if the clocks of all those nodes have stood still since the snapshot. Otherwise nothing tells it from one that was paused, and it counts as it is.
