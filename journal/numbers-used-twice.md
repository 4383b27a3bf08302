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
