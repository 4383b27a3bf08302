# A large group is named by a hash

## The problem

A batch listed the badges of its 32 latest addressees, and had a sum over the rest. A receiver that had never heard of an id in that sum went by its own id. So after a fork that added over 33 to a group, a substation on the other side ran the group's command ([the bug](bugs/addresses-large-addition-beyond-a-fork.md)).
The sum also cost every batch time in proportion to its group. With 4,500 members a source took about 660 µs for 230, and a receiver outside the group 610 for 48.

## Options

| option | result |
| --- | --- |
| List every badge, and refuse larger groups | One line, and exact. But only about 285 fit, and a shed can address half the grid. Rejected: no group that 0.6.0 takes may be refused. |
| Wait for the source's topology | Built in 95dffe9d, and undone. A rival version may never be held, and the stream then stops. |
| Hashes of prefixes of the ids, at doubling distances | Not built. It needs no fetch and is never wrong, but a receiver that merely lags by a large import could only give `ambiguous` gaps. |
| Put the set in the log, as an entry | Not built. It would expire before the batches that name it, or take numbers that subscribers see. |
| **The ids, and a hash of their badges** | Built, from format 7. |

## The rule

A receiver takes a batch for a large set only if it has seen badges that give the batch's hash. It never goes by an id.

- **No set is stored or pushed.** The topology is the set, sent once: any node whose version is the source's, or was made from it, reads the ids back into badges. Topologies already kept the badges of deleted ids. A merge now also keeps each side's reading of the disputed ones (`Identities::sides`, for the last 16 sides).
- **Any other node fetches it.** Relays answer if they can, and otherwise ask their neighbours. The hash vouches for the answer.
- **A request carries the signed header.** My first sketch sent only the addressees. A liar could then have filled every link's budget with searches for sets that do not exist, until honest receivers gave up.
- **It waits as for a missing batch** while the source is unheard. While the source is heard it waits half the retention time, and then gives an `ambiguous` gap. That is left for a version that was in force at the source and was then overwritten by hand, with no merge.
- The writer remembers what names stood for, and a receiver remembers each set's verdict.

## Where listing ends

The first plan was to list badges while they fit, and to hash only larger sets. With the fetch built, that buys little and costs much: a command of 100 B for 280 substations would take 2.3 KB on every link and keeper's disk, where the hash takes 16 B beside the ids. So format 7 lists 32, which is what a keeper's 700 B a batch allowed for.

Format 6 has no fetch, as 0.6.0 must read its batches. There the writer lists as many as fit, which moves the bug from 34 additions to about 290, and the room that `doctor` asks for counts them.

## Tests

`wire/tests/addressees.rs` draws forks and merges, and checks that no answer is wrong and that a version can read any ancestor's set. `receivers_beyond_a_fork_fetch_a_large_group_…` in `sim/tests/mesh/addresses.rs` fetches over two relays, for lone, bundled and sealed batches.
