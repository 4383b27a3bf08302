# A power cut just as most keepers move

A log that was last written at another address [may be a copy](bugs/log-keepers-rebuilt-from-backups.md), and counts as lost. A running keeper saved a new topology first, and tagged its log anew with the next sync.
A power cut between the two, at most keepers, halted the stream until an order. Only the last of these was built:

| way | why not, or why |
| --- | --- |
| tag the log first, and then save | a slow log would hold up a version that revokes a key, and the log would need both tags meanwhile |
| accept any address in `known-links` | a keeper that is moved while stopped has those too, and so has a copy of its folder |
| keep a list of former addresses in the folder | a backup of `data/` from before the move would pass for ever |
| **an empty file `data/moved-FROM-TO`,** written before the topology | only a running node writes it, and it vouches only at `TO`. The keeper removes it once the log has the new tag |

It costs two syncs at a move. A backup that is taken within that moment passes at the new address, as one from a moment later always has.

The expected failure now passes. The log's simulation leaves the note as the node does, by the same `Move::between`. No real power cut was aimed at that moment.
