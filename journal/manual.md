# A manual that a stranger can learn from

## The problem

The manual of 0.6.0 had been shortened by dropping subjects and examples. A review found that its glossary had nine words, that "order", "room", "spare" and "history" each had several meanings, and that the real design manual was the journal's sections headed "As built".

A model that had not read the code then read the manual, and followed the tutorial and the command line's examples on real processes. Later it followed five runbooks and the API's Python examples. Every command worked. The trouble was all in understanding:

- No page showed the parts at work before it used their names. "Rank" was defined, but nothing said why three false packets spoil all 44 and can still be corrected.
- Rules were chains of conditions with no actor, such as "One that has lost its seat and been silent for 10 s is done without".
- The tutorial's first `publish` warns that it cannot reach the source, and the page did not say so.
- After `log restart`, the next batch had the number 603,323,195,209,939. The runbook had not prepared the reader.
- Two facts were wrong. A new topology has format 7, where the page said 6. The help of `init` lacked the columns `rate` and `batch_bytes`.

## What we chose

**One sense for each term.** We could have renamed `order`, `spares` and `history` in the topology file and the API, but released programs use them. We could have kept the glossary's table of words with several uses, but a reader meets the word on another page. So the manual uses two-word terms: restart order, spare keeper and spare packet, batch history and history hash. "Room" is now only capacity, and disks have "space". The check `disk room` of `doctor` and the alarm `keeper_merging` keep their names, as scripts may match them.

**An example where a rule is hard.** We added them for a batch's way with a liar, an age, a resumed job, a denial, a change of readers, an era, a proof, a second liar, an expiry beside a dead keeper and the gateway's doubt. That made the manual about a tenth longer, which we accept.

**The sections "As built" were not moved whole.** They had 19,000 words, all of 0.5.0. Flow control and repair have been replaced since, and most of the other constants already stand in the code with their reasons. A copy in `docs/` would have made the manual half as long again, and gone stale with the next change. So only what an operator or a client's author can see was moved, after a check against the code: a keeper's faults of the disk, how receipts and reports travel, when a source plans again, and what a new version does to links. We did not delete the sections either, since later entries argue against those designs. Each is now headed "The design in 0.5.0", and says where today's rules are.

**The changelog** keeps each release's steps and breaks, since a stopped mesh can upgrade from any release. Its lists of fixed bugs went, and git has them. It fell from 10,700 words to 4,400.

## A second reader

Another model that had not read the code followed the later pages with a release build. It ran the tutorial, `plan`, `import`, `doctor`, `why`, the console, the examples of receipts, and the runbooks for a dead disk, a takeover, a halted log and a named relay. Every one of those commands worked.

| what it found | what we did |
|---|---|
| The example of `plan` said 50.35 times, where the command printed 60.50. | It is the real output again. |
| The page said that a source admits 1.2 times the declared rate for good. Since nodes declare their cores, it can be twice. | The table follows `admission.rs`. |
| The example of `why` had a substation called `ridge`, which is a relay on every other page. | It is a real run, with the tutorial's relays. |
| "Named", "lies", "starved", "notice" and "copies" each had a second meaning in the later pages. | Each keeps the glossary's. |
| The glossary lacked line, hop, detour, parity, signed copy, decline, stalled, reader, evidence, entry links and the lab's words. | It has them. |
| Nobody could follow dormant feeds, the spreading of children or a shaper's test from the rules alone. | The first has an example, and the others say who does what. |

`trace` marks a receiver that was no addressee with "(passes it)", and counts it in "received by 1 of 2". That puzzled the reader, but stays, as scripts may match it.

## Where the code and its libraries disagreed

The same review listed eight such places.

| place | today |
|---|---|
| `quinn-proto` was given times that went backwards. | Mended with the new link layer: every time goes through `Link::instant`, which never goes back. The version is now pinned. |
| An interrogation of address 65535 was answered under that address. | Mended: each station answers under its own. |
| `flock` on a read-only descriptor would fail on NFS. | That code went with shared output files. |
| A message said that formats 4 and 5 run. | Mended. |
| A window rests on a private constant of `h2`. | The comment names it, and a test covers the case. A pin would hold back that library's security fixes. |
| `blake3` is used through an unstable module. | It is pinned and tested. |
| `aegis` is tuned for the machine that builds it. | Still so. Binaries stay portable. |
| VMClock costs a `pread` for each batch of datagrams. | Still so. Mapping the page would save that, but no machine of ours has the device, so we could neither measure the gain nor test a check that guards against reused nonces. |
