# A batch names its addressees by badges

## The problem

Addressees travelled as node ids. Ids are counted, so each side of a fork gives the next one to another substation, as does a version that was signed and then abandoned. A merge then gives both a third.
On real processes one substation delivered another's command, and a consumer passed over its own.

## Options

Only the last was built. The others were rejected on paper.

| a batch carries | why or why not |
| --- | --- |
| Its source's topology version | A receiver could tell nothing until it held that version, which across a fork may be never. |
| Hashes of names | A name can pass to another substation, and a renamed one would lose its commands. |
| Present keys | A replaced machine has a new key, and must get what it missed. |
| Ids that come from names, for all nodes | A group of 900 would take 5 KB in every batch, and sets that fit today would not. |
| **Ids, and the badges of the highest 32** | A badge is the first 8 bytes of a receiver's first key. Two operators cannot give it to two machines, and the topology records it only once the key changes. |

A badge passes from version to version by name, and failing that by key. So a replaced machine keeps it, and so does a renamed substation. No badge is given out twice. A receiver that a merge leaves out is remembered, as the runbook may have it added in the next version.
The first design, 9f4d571d, went by key first. A tester (a model) showed that a spare which took a substation's place then delivered its own old commands, and passed over the substation's.

## Sets of over 32

Topologies disagree about the latest ids, which are the highest, so those are listed. Of the rest a batch has the sum of the badges. A receiver that gets the same sum is sure.
Topologies keep the badges of ids that have gone, so deletions and renamings leave the sum as it was. If a receiver lacks one of those ids, it goes by its id, unless a merge or a rival version has put that in doubt. If the sums differ and nothing explains it, or its id is in doubt, it gives an `ambiguous` gap.
Batches of format 5 have no badges, but a sum over the names and 4 B of each of the highest 32, and follow the same rule. At first they had no sum. An abandoned version that lingered as a rival then turned every later command for its new nodes into a gap.

What is left: a receiver can misjudge a batch from a fork that it has not yet heard of, if a source of 0.5.0 sent it, or the receiver lacks an id in the sum. That also takes over 32 addressees added since the fork.

## Sources and keepers

A log knows its seats by ids, on disk and in signed charters. Changing all those to badges would have changed every stored format. A stream has few such nodes, so from format 6 those added after the first version get ids from their names, at 2^31 and above.
No merge then has to change one. A version lists the named ids that were deleted, so none is used twice.
