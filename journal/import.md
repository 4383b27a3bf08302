# Importing an inventory

## The problem

Nine hundred substations are 21,000 lines of TOML, and what an operator has is two spreadsheets. A first import is easy. The second is the hard one: by then
`topology.toml` holds keys, rates, eras and comments that no table knows.

## Decisions

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| how the file is written | the difference of two drafts, applied to the text | serialising the new draft | that drops comments. The fuzzer demands that the text reads back as what was checked, and that a second import changes no byte |
| who checks | `Draft::compile`, with each node, link and stream traced to its row | checks of the import's own | there is one set of rules. A missing keeper is still blamed on a row |
| the separator | whichever of three gives a row the required headings | counting separators | a title such as `Knoten, Stand Januar;;;` has both |
| `1.000` | refused | going by the separator | a guess is wrong by a factor of 1,000, in silence |
| the order of sources | kept from before | the table's | sorting a sheet would make the standby the first source |
| a new stream's rate | half of the narrowest link, up to 100 | `init`'s 2,000 | that takes 1.2 Gbit/s, and substations have 100 Mbit/s or less, so all would be unserved |

An unclosed quote is the worst slip, as the reader takes all later rows for one cell, and the import would remove their nodes. A cell that holds a whole row is refused.

## A substation that has not started

To its source it looks like one that has died: all its links are down. The source cannot tell by its own memory, since a link counts as up for its first 3 s, and a standby has none.
So relays now say in their reports which links have never been up, and `unserved` and `apply` pass over a receiver of which all say so.
The cost: if every relay of a dead substation restarts, the source no longer raises `unserved` for it. A monitor still shows it as unheard. `apply --all` still waits, as its promise is older.

## Measured

Of 114 spellings of two sample tables, none was misread. One was refused for no good reason, a row with only a remark in a further column, which is now passed over.
In a debug build on a busy machine, `init` took 3.8 s for 900 substations and 113 s for 9,000, and `import` 0.3 s and 4.7 s. The difference is writing and syncing each node's files.

That was quadratic: each folder had its own copy of the topology, 115 MB in all for 900 and 1,187 MB for 3,000. Over 1,000 folders now share one by hard links. Fewer keep their own, since `cp` onto a shared file changes them all.
Each folder also takes six syncs, which 32 threads now share. That alone took 900 from 11.1 s to 0.55, though the disk's other load varied. With both, 9,000 take 4.5 s and 149 MB.
