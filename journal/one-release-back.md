# Nodes run one release back

## The problem

0.6.0 ran topology formats 4, 5 and 6, beside nodes and clients of 0.4.0 and 0.5.0. That took 86 comparisons of formats in 58 files, a second clock and a second planner.
Fourteen of the 53 claims under "Known issues" could only happen at an old format or beside an old node. Each mend for one of them was code that no new deployment would ever run.

## Options

| option | why or why not |
| --- | --- |
| Mend each | The old side cannot be changed. A batch of 0.5.0 signs only ids, and its clients wait by name. |
| Keep the old formats, and warn | A warning is no fix, and each new mechanism would need a form for three formats. |
| **Run formats 6 and 7 only** | Built. It removed about 1,560 lines and added 400, in 117 files, tests included. |

Format 7 was committed empty, before any other work, so that every new message has one gate.

## What stays

Every reader of stored data: topologies of formats 1 to 5, their proofs, the first log format, bare and tagged addressees, and short histories in positions.
A version's ancestors are named by the hash of their encoding. So a field that nobody sets any more (`is_lowered`) must still be read and written back, and a new one must take no byte at its default.

## What I had wrong

- I thought that the format shut 0.5.0 out. A source of that release which had missed a hand-copied version still committed a batch. Keepers now refuse its claims too.
- I signed the stored folders of 0.4.0 and 0.5.0 anew at other addresses, as the tests did for earlier ones. Their keepers note their addresses on disk, and rightly refused to vote. Those tests now keep the addresses.
- A deployment at format 4 whose `retention_s` is too long for a keeper's memory is refused when it is signed anew. The message says to use `keep_s`.
