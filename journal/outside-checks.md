# What the second checker found

[Promises](../docs/promises.md) describes the runs, and gives today's results. This is what earlier runs found, and what we made of each breach.

## Release 0.7.0

A model that wrote none of the code ran the third judge on 22 real nodes, with 16 Python clients, and ran `checker/run`. The nodes had four Zen 5 cores and the clients two, on a machine with a load of 80 to 250.
The release's product code is f1a5e224. Builds are optimized, without a profile, and those marked "no LTO" carry about a quarter less.

**One loss was found, and is mended. Sound links can still be called `withholding`.** No run delivered wrong bytes or another's batch, skipped in silence, gave a false receipt or named an honest relay.
On f1a5e224, seven runs had 195,067 batches acknowledged and 1,435,291 delivered.

### The load

Runs of 10 s without faults showed what the four cores carry. The rate is the first stream's, and a second has a tenth of it.

| batches | `within_ms` | loss | tried: rate, and median delay | taken as 70% |
| --- | --- | --- | --- | --- |
| 1 B to 48 KB, half of them large | 250 | none | 800 at 0.05 s; 1,000 at 3.9 s | 600 to 700 |
| the same | 50 | 1% | 500 at 0.2 s; 550 at 1.6 s; 800 at 2 s | 330 to 380 |
| the same, no LTO | 50 | 1% | 280 at 0.08 s; 400 at 0.2 s; 600 at 4.6 s | 280 |

Those limits moved with the machine's other work, so a run is at 60 to 80%. With large batches the cores were still 80 to 99% busy, as smaller flights cost more for each batch.
Seven batches in ten are addressed, some to a group whose members change every few seconds. Two to four of the four receivers are `addressed_only`, and faults turn that on and off. `keep_s` and `retention_s` are 35, but for seed 123.

### The promises

The judge has [the rules of the earlier runs](#toward-070), and these. Each but the last was shown to break on a doctored record.

| promise | judged by |
| --- | --- |
| A connected receiver with room gets every acknowledged batch. **A notice of expiry is no excuse.** | each gap, against the faults and each node's processor time |
| After `apply`, batches go by the new groups. | all readers, receipts and the history must fit one version that a batch can have gone by |
| A liar within t is named within 5 s of its 20th lie. | the liar's own record of each lie, and the monitor's events |
| Errors above t are refused and reported, and none within t is refused. | receivers' events |
| A dead link is reported, and no sound one is called corrupting, down or withholding. | all nodes' events |
| A node keeps within `memory_mb`, or else 864 MiB. | each process's peak resident size |
| Entry links include one that a lie crossed, and only a liar's links are suspected. | the same records |

### The runs

Each seed ran once, with 45 to 85 s of load. *Crashes* are kills, pauses, cuts, the death of a whole log, and old or empty disks. *Plots* are one or two relays that omit, drop, delay, spoil repairs or lie about feeds. *Returns* are outages of 28 and 42 s, beside writers' deaths and killed clients.

| build | run | seed | rate | acknowledged | delivered | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| 7bcd90e3, no LTO | liars within and above t, pauses, cuts | 101 | 280 | 16,836 | 113,000 | broke the first draft of the rule on room |
| | returns | 102 | 280 | 17,400 | 116,768 | the same |
| | sealed: crashes, plots | 103 | 280 | 15,338 | 125,484 | two faults of the judge |
| | `checker/run` | 201 | 250 | 18,432 | 128,937 | held |
| | `checker/run --commands` | 202 | 250 | 13,222 | 57,800 | its own consumer was too slow |
| 7bcd90e3 | liars, with no quarantine | 111 | 700 | 42,320 | 319,824 | memory; entry links above t |
| | returns | 112 | 700 | 45,186 | 331,300 | **owed batches were lost;** memory; wrong blame |
| | sealed: crashes, plots | 113 | 380 | 20,919 | 153,395 | held |
| | plots, pauses, cuts | 114 | 380 | 22,894 | 162,351 | held |
| | small batches: receivers away for 28 and 50 s | 121 | 400 | 37,538 | 282,188 | held |
| | liars, receivers' faults | 122 | 700 | 42,176 | 270,638 | wrong blame |
| | crashes, failovers, spares, backups | 123 | 380 | 22,290 | 173,851 | held |
| | `checker/run` | 203 | 500 | 29,818 | 211,862 | held |
| cfc15091, no LTO | overloaded: full batches, liars | 131 | 300 | 17,557 | 104,598 | room; a lag had not ended; wrong blame |
| | overloaded: returns | 132 | 500 | 28,759 | 163,293 | wrong blame |
| | small batches: three receivers away for 39 s, plots | 133 | 200 | 14,292 | 97,289 | held, but the harness failed to make a cut |
| | sealed: crashes, blackouts, plots, new keys | 134 | 280 | 13,591 | 88,783 | room |
| | overloaded: sick disks, takeovers, a restart order | 135 | 500 | 30,132 | 204,694 | wrong blame |
| f1a5e224 | liars within t, with no quarantine | 141 | 600 | 36,086 | 278,437 | memory |
| | returns | 142 | 600 | 39,144 | 294,227 | memory |
| | sealed: crashes, a plot, new keys | 143 | 330 | 15,217 | 127,808 | held |
| | small batches: three receivers away for 39 s, failovers | 144 | 200 | 14,014 | 101,027 | held |
| | overloaded on purpose, and beside CI: full batches | 146 | 600 | 28,844 | 162,724 | room |
| | beside CI: crashes, liars within and above t | 151 | 500 | 25,955 | 221,075 | held |
| | `checker/run` | 204 | 500 | 35,807 | 249,993 | held |

In the third judge's runs, the monitor named each liar that signed errors within t at most 0.22 s after its first lie. Those above t brought refusals. Most were named within 1.4 s, but one took 14 s and one was never named, which the promise allows.

### What was found

**A subscriber stood still for 8 s after a short cut, and lost what expired meanwhile.** In seed 112, a timely subscriber at the edge of expiry met a cut of 1.6 s. It then got a gap over about 4,000 numbers, which its receiver had just fetched for another subscriber. Only the new rule on room saw it.
Our guess, that it waited for batches which it had asked for, was wrong, and seven small meshes and nine simulated ones built on that guess showed nothing. It had asked for a denial while it had no uplink, and [waited 8 s to ask again](bugs/a-denial-waits-8-s-after-a-cut.md). 93ba176a mends it.

**Sound links are called `withholding`. This is open,** and cost no batch. We saw it in three settings:

- Below a link that loses 45% and jitters by 400 ms, after the mend for that: in 1 of 7 runs on idle cores, and 1 of 8 on starved ones. Seven runs before the mend did not show it.
- On full cores, in five of the runs above and two overloaded ones without faults. None of f1a5e224's six runs showed it, but they are too few to say that it is mended.
- Where three links take turns into one relay, and the relays of two of them omit and then restart. The third link was blamed 1.4 s later, in two trials of three, on f1a5e224 and just before it.

**Receivers that declare 112 MB reached 113 to 125,** at 600 to 700 batches a second. Where we sampled it, 76 MB was their own, and 37 MB was pages of the program's file and libraries, which all nodes share. They had up to five clients, whose connections the figure leaves out, so this may be no breach. Relays took up to 128 of 280 MB, and sources 217 of 400, even when overloaded. With no `memory_mb`, the most was 783 MB.

**The rule on room broke in three more runs, and we found no fault of the product in them.** It sets one reader's batches against its receiver's whole room, while up to five readers fetch there at different positions. In all three the cores were 88 to 100% busy. In 146 no receiver's foremost consumer was flagged. In 134 it was a reader that had been killed, and began again at `oldest`. In 131 a foremost consumer was flagged too, on a build without LTO, and we did not trace that. The verdicts stand. Counting the others' batches would have hidden the loss in 112, so the rule stays as it is.

**In 202 the checker's consumer was 5 s behind** when its receiver was paused, and had waited for events 3% of the time. `recoverable` does not count that consumer's own work, so it broke, and so did `confirmed_at_last`.

### The mends, attacked on real processes

| mend | attack | before | after |
| --- | --- | --- | --- |
| a denial after a cut | Subscribe at an expired number during a cut of 1.6 or 4.5 s. | 7.0 to 7.6 s from the heal to the first event | 0.03 to 0.15 s |
| a deleted consumer | Close consumers whose receiver is dead or paused, and delete them as it returns. | 21 of 61 came back | 0 of 80, three times |
| a false `unvouched` | Resume at every position among expired batches of three writers' runs. | 1 | none, twice |
| pings to a starved relay | It runs a tenth of the time, and its receivers' links lose 40%. | 1,291 datagrams a second from each | 190 |
| a shaper's fade | 64 kbit/s for 45 s, on trunks of 20 to 400 ms. | 41 to 59 batches expired, none of them owed | 9 to 37, none owed |
| blame below a relay that omits | Three honest relays lie between it and the receivers. | two sound links were blamed too | only its own, three times |
| blame where inputs take turns | See above. | the last link was not blamed | the same, so this shows nothing |

### Rules that were eased

| rule | change | the manual |
| --- | --- | --- |
| room | Its first draft gave each receiver a whole core, and owed batches to a reader that slept. Seeds 101 and 102 lack the processor times to be judged again. | "2,000 batches a second for each core that it can get"; a slow reader "is owed only what it asks for a reaction time before expiry" |
| the history has every batch | It spares those that had expired when the only monitor's disk was emptied, as in 103. | "Batches that expire while no monitor can ask have no record." |
| entry links | A wrong set is only noted while a liar exceeds t. In 111, two colluders made one point at their honest parent's links. | "For errors within t, they get a set of links…" |

The other fault in 103 was that the harness stopped a keeper to copy its disk, and did not record that.

### Not covered

We did not try over 700 batches a second under faults, several machines, real power cuts, disturbed clocks, full disks, forks, mixed releases, or the profile-guided build. Nor did we try the gateway, the C library, an embedded receiver, or plain gRPC clients. Narrow and long links came only in the attacks.
Receipts for expired batches were often still `lacking`, and some ages were over 0.5 s too high on full cores. The judge only notes both, and we did not trace them.

## Toward 0.7.0: `addressed_only` receivers, under load

A model that wrote none of the code ran the third judge on 15 real processes, with 1% loss. It had four cores of a machine with a load of 170 to 300.
Without faults, those cores carried the nodes and 13 Python clients at 700 batches a second with a median delay of 27 ms. At 1,000 the median was 1.7 s. So the runs offer 400 to 700, and half to three quarters of the batches have 49,152 B.
During faults the worst thread waited for a core for 30 to 67% of the time. Builds marked "near" were taken from a working copy.

Three of the four receivers are `addressed_only`: two with two uplinks, and one with one. Sources have four threads, so that another thread can encode their flights. Keepers' links declare 10 Gbit/s, so that entries go as frames.
The promises are those of [the table below](#toward-070), and these:

| promise | judged by |
| --- | --- |
| A receiver gets each of its own batches or a notice, in order, and no other's. | every batch, pass and gap, against the addressees |
| After `apply`, batches go by the new groups. | a group whose members change every few seconds. All readers, receipts and the history must fit one version that the batch can have gone by. |
| No receipt comes from a receiver that is cut off. | the times of cuts and of waits |
| A liar is named within 5 s of its 20th lie, and errors above t are reported. | the liar's own record of each lie, and nodes' events |
| Memory is bounded. | each process's peak resident size |
| A consumer resumes between what it flushed and what it acknowledged, and a deleted one is new. | 100 consumers of one receiver, which is killed about once a second |

| build | run | seed | rate | acknowledged | delivered | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| near 0ec7751d | changes of groups and of `addressed_only`, writers' deaths, receivers' restarts and cuts, killed clients | 9101 | 700 | 33,806 | 126,469 | held, but see *ranges* below |
| | *long cut*: sealed, short, a group of 42, crashes, changes of groups, and a cut of 47 s | 9102 | 600 | 30,019 | 145,363 | **4 owed batches were lost, with a notice** |
| 3480d446 | long cut | 9102 | 400 | 18,694 | 96,557 | the same stalls, and no loss |
| | a sole uplink lies within t, with `memory_mb` | 9104 | 700 | 31,483 | 110,458 | held |
| | the same above t | 9106 | 700 | 16,798 | 66,484 | held |
| | ordinary receivers, with `memory_mb`: crashes, failovers, liars within t and above | 9107 | 500 | 21,596 | 63,609 | held |
| | plain gRPC and commands, on 23 nodes: crashes, snapshots, takeovers, liars | 9108 | 600 | 26,285 | 321,681 | held |
| | *plots*: both of a receiver's relays omit or forge together, as groups change | 9109 | 500 | 24,999 | 105,374 | **a lag did not end** |
| near fa37c37f | long cut | 9102 | 600 | 33,161 | 136,007 | **a lag did not end** |
| | relays omit, drop, replay and exceed t, with failovers, restarts and changes of groups | 9105 | 500 | 25,247 | 103,848 | held |
| near 5d8b208f | long cut | 9102 | 600 | 29,981 | 165,532 | held |
| | *sleeper*: a consumer stops for 62 s, short | 1 | 500 | 14,997 | 20,552 | **a lag did not end** |
| near 96eb6eb0 | sleeper | 1 | 500 | 14,998 | 28,025 | held |
| | plots, beside that run on the same cores | 9109 | 500 | 22,097 | 86,801 | held, up to 38 s late |
| | plots | 9110 | 350 | 15,748 | 70,314 | held |
| 7962aaf3 | sealed, a group of 42: crashes, receivers' restarts, killed clients, relays that omit or spoil repairs | 9111 | 600 | 20,182 | 104,458 | held |
| | sleeper | 1 | 500 | 14,998 | 34,219 | held |

No run delivered wrong bytes or another's batch, skipped in silence, gave a false receipt or named an honest relay. A liar within t was named at most 0.44 s after its first lie, in five trials, and each of three liars above t brought `refused` events.
No node took over 649 MB. With `memory_mb`, relays took up to 124 of 280 MB, receivers 105 of 112, and sources 189 of 400.

Two bugs were found, both in [an `addressed_only` receiver's accounts](own-accounts.md). Both needed a subscriber that was thousands of its own batches behind, which no earlier test had.

**A subscriber that was catching up stood still for 3 to 6 s at a time.** The accounts had forgotten the history that a held batch gave, and that batch never came again. The subscriber lost four batches that were acknowledged 5 s before its receiver was back. fa37c37f mends it.
The applications' judge let that loss pass, as it faults only gaps that come before `keep_s`. We found it by reading the times of the gaps. The lag in the first run of plots looks like the same bug, but we did not trace it.

**With that mended, it crawled at 28 runs of others' batches a second.** In an expired stretch, it asked one question for each run between two held batches, and a relay passes on 26 questions a second. Our first guess, that the accounts forgot each answer at once, was wrong. The rate gave the cause away. 96eb6eb0 asks about the whole stretch, and the sleeper then catches up in 2 s.

**The receiver with 100 consumers** was killed 240 times in four runs, and 85 of those kills left two shelf files. None of 34,000 starts was before a flushed position or beyond an acknowledged one, and no receipt was false.

**A closed subscriber could undo a deletion,** which is [now mended](bugs/consumers-closed-subscriber-undoes-a-deletion.md). One of 3,106 deletions in those runs did not hold: the consumer's next run began at its old position. More deletions at random did not show it again. Deleting each consumer right after a run that had met a kill did.
After a flush that failed, 39 of 224 deletions were undone, and after one that succeeded, none of 1,068. The Python subscriber had left its `with`, but its process lived on. So it seems that the library still sends the acknowledgement, which makes the name anew. We did not trace it further. The position was one that the consumer had acknowledged.

**Two rules were changed after they had broken,** and the earlier records were judged again.

- *Ranges.* Twelve waits for a consumer were never confirmed. It had since left out over 2,047 stretches of stale batches, which is [a documented limit](../docs/receipts.md#limits). The judge now counts those stretches, and only notes such a wait.
- *Groups.* Where a reader never came as far as a batch, two versions of the group could fit equally well, and the judge took the wrong one. It now goes by passes too, and then by the history.

A consumer that resumed at a position within an expired stretch once got a needless `unvouched` notice, which is [mended too](bugs/consumers-false-unvouched-after-a-pass.md). Some ages were over a second too high on the full cores. Narrow lines, real delay, mixed releases and power cuts that drop the page cache were not tried.

## Toward 0.7.0: after the mends to rates, repair and denials

A model that wrote none of the code ran both outside judges, with no rule changed and each seed once. The builds were optimized, without LTO, and the Python client was that of de92253b throughout.
It had six cores of a machine with a load of 120 to 940, and three for 7c92d674. At the higher rates those cores were full, and the worst thread waited for one for 37 to 59% of the time.

The third judge covers the promises in [the next section's table](#toward-070). `checker/run` adds refusals above t, the time of naming, reports on links, alarms, and bounds on memory and disk.
With `--commands` it judges addresses, receipts and replies. The next section also defines *crashes*, *chain*, *mixed*, *short* and the rate.

| build | run | seed | rate | acknowledged | delivered | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| de92253b | 1% loss, short: crashes, snapshots, liars | 8101 | 300 | 17,126 | 185,336 | held |
| | `checker/run --commands --duration 60` | 8102 | 300 | 16,840 | 74,408 | **`confirmed_at_last` broke** |
| | mixed, 1% loss, short: crashes, snapshots, liars | 8103 | 250 | 11,690 | 129,019 | held |
| | applications, short: crashes, failovers, spares, liars, long outages | 8104 | 200 | 13,032 | 121,255 | held |
| | chain, short | 8105 | 60 | 4,876 | 45,062 | held |
| | `checker/run --duration 60` | 8106 | 500 | 32,320 | 228,778 | held |
| | applications, mixed, 1% loss, short: crashes, failovers, snapshots, liars, long outages | 8107 | 150 | 11,081 | 125,573 | **`G6 every_batch` broke** |
| | `checker/run --commands` | 8108 | 100 | 8,417 | 36,411 | held |
| | short: one of two trunks behind a queue of 3 s | 8109 | 100 | 3,800 | 42,498 | held |
| | batches of up to 64 B, 1% loss, short: crashes, snapshots, liars, bad links, as the format goes from 6 to 7 | 8110 | 1,000 | 35,824 | 404,482 | held |
| 7c92d674 | `checker/run --commands --duration 60` | 8111 | 100 | 5,141 | 22,440 | held |
| | mixed, 1% loss, short: crashes, snapshots, liars | 8112 | 80 | 3,770 | 47,146 | held |
| | `checker/run --duration 60` | 8113 | 100 | 7,004 | 50,190 | held |
| | chain, short | 8114 | 40 | 2,670 | 25,676 | held |

No run delivered wrong bytes, skipped in silence, lost a batch that a subscriber was owed, gave an early receipt or named an honest relay. Naming took at most 0.16 s where it was timed.
We read the records of both breaches, and found no fault of the product in either. Their verdicts stand, and neither seed was run again.

**In 8102 the checker's consumer was too slow for its own deadline.** `sub-6` was away for 43 s, and came back about 12,000 batches behind. It read the last command 1.6 s after the 25 s wait for that had ended, so all three kinds of receipt rightly lacked it.
While it caught up, it spent about 5% of its time waiting for events. The rest went in equal parts to its own sleeps, and to calls of `reply`, which took about 1 ms each on the full cores. We did not compare that time with 0.6.0's.

**In 8107 the only monitor was away for longer than the log kept batches.** It was down for 48 s, ran for 1.3 s, and was paused for 52 s. The history lacks 8,316 batches, all at least 39 s old at its return, with `keep_s` = 35.
[The manual](../docs/history.md) says that such batches have no record, and the rule does not know of that. We started that monitor alone afterwards, and `audit` reported every missing range as missing or unknown.
That run also noted 14 failed waits for expired batches, and 9 waits that a restarted receiver still lacked. The judge excuses both in a short run, and we did not trace them.

**Not covered.** We did not try the two open losses, behind long stalls and behind a shaper that flaps. Nor did we try the full load, several machines, real power cuts, disturbed clocks, full disks, restarts of a log or the gateway.
Borrowed room and signed copies over narrow last hops came after de92253b, so only the four slower runs had them, and none of those aimed at them.

## Toward 0.7.0

A model that wrote none of the code recorded what clients sent and got back while real processes failed, and judged each record. It had three cores of a machine with a load of 50 to 300, so rates were low, and some runs starved.
The judge is the third one of earlier releases. Its clients now heed `ended` and `refused`, and its reader of `subscribe` resumes from the printed `position`. Its faked reboots change the boot id, and its disks can go back with no new files, as in a snapshot.
It lost an allowance for ages beside older nodes, and gained the rule `links_blamed_truly`. No rule was eased. All 26 doctored records were caught, though the applications' own rules were not doctored.

| promises | judged by |
| --- | --- |
| exact bytes, one content for a number, and "not sent" | every acknowledgement and delivery, against what was offered |
| order, no silent skip, one number for a request, and where `oldest` and `now` start | readers that are prompt, roam, stall, read slowly, join or come late |
| recoverable, no early expiry, publishing goes on, and every lag ends | gaps, and each reader's last position |
| addresses, sealing, consumers, receipts, replies, headers and the history | the runs of applications |
| ages never too low, `silent`, and `live` | each batch's age, and readers' states |
| a liar is named in time, no honest relay is, and no sound link is blamed for damage | nodes' events. Naming was timed once, at 0.88 s. |
| no node or client fails by itself, and every topology spreads | exit codes, and nodes' folders |

*Crashes* are kills, pauses, cuts one way or both, the death of a whole log, and old or empty disks, about one a second on 23 nodes. The *chain* has three links of three or four times the streams' bytes, with up to 8% loss in bursts, and outages of 10 to 25 s.
A *mixed* mesh is at format 6, with half of its nodes on 0.6.0. "Short" means `keep_s` = 35, so that a late batch is a lost one. The rate is the first stream's, as declared. A seed picks faults, and not the load.
Builds marked "near" were taken from a working copy. The new flow control is in all but the first.

| build | run | seed | rate | acknowledged | delivered | outcome |
| --- | --- | --- | --- | --- | --- | --- |
| near 712e6c19 | crashes, snapshots, liars, clocks | 1 | 40 | 1,581 | 25,887 | held |
| near a11e5324 | mixed, 1% loss: crashes, snapshots, liars | 2 | 40 | 1,729 | 29,556 | held |
| | chain, short | 1 | 20 | 1,205 | 12,542 | held |
| | applications: crashes, failovers, spares, liars | 3 | 40 | 2,387 | 30,767 | held |
| near eab0f75c | 1% loss, short: crashes, snapshots, liars, bad links | 4 | 40 | 1,859 | 26,501 | held |
| | mixed, 1% loss, short: crashes, snapshots, liars | 5 | 40 | 2,292 | 26,890 | held |
| | liars and changes of topology | 6 | 40 | 2,188 | 30,071 | held |
| | crashes, takeovers, backups, needless orders, new keys | 8 | 30 | 1,562 | 30,256 | held |
| | short: one of two trunks at 0.3 Mbit/s; behind a queue of 3 s | 1 | 30 | 1,453; 1,156 | 11,226; 8,514 | held |
| | chain, short | 2 | 20 | 1,560 | 12,709 | **lost 36** |
| | chain, short, mixed | 3 | 20 | 1,508 | 7,953 | **lost 463 at one receiver, and 378 at the other** |
| | applications, 1% loss, with blackouts too | 7 | 40 | 1,003 | 3,425 | **never caught up, and blamed two sound links** |
| f9f7dfe1 | the last two again, less starved | 3; 7 | 20; 40 | 1,569; 1,299 | 15,405; 21,469 | held |
| | 1% loss, short: crashes and snapshots, as the format goes from 6 to 7 | 9 | 40 | 2,340 | 25,568 | held |
| near 77f6c761 | 1% loss, short: crashes, snapshots, liars | 11 | 40 | 1,609 | 25,042 | held |
| | all of a log's disks go back, and an order follows | 1 | 100 | 761 | 906 | readers were refused, rightly |
| 1c92ae63 | 1% loss, short: crashes, snapshots, liars | 12 | 40 | 1,445 | 21,200 | held |

Only the last run, of 33 s of load, has the last fixes to repair, feeds and keepers.
No run delivered wrong bytes, gave a number two contents, skipped in silence, showed an age too low or named an honest relay.

### The breaches

**Starved hosts lose batches on the chain, and so does 0.6.0.** This was [traced later](flow-stalls.md). A receiver was away for 19 s, back for 25 s, and away for 21 s. It fetched about 15 batches a second, where its links had room for about 55, and its oldest expired, with a notice.
We ran that seed three more times on f9f7dfe1, each beside a mesh of 0.6.0 on the same cores. "Kept waiting" is the share of a second for which the worst thread was ready and had no core, as the median over the run.

| readers | kept waiting, new; 0.6.0 | lost, new | lost, 0.6.0 |
| --- | --- | --- | --- |
| all | 66%; 58% | 138 | 69 |
| prompt ones | 76%; 67% | 267 | 57 |
| prompt ones | 17%; 15% | 0 | 0 |

The new code lost more in both starved pairs. Two pairs, with loads that differ by chance, do not show that it is worse, and do not rule it out. The links' emulator starved too, so its share is unknown.
In the simulator both builds lost nothing on that chain, in three seeds and in one with mixed sizes and 60 ms of jitter. The mixed chain broke while other tests had a raised priority on its cores, and held at 28%. We did not run it on 0.6.0 alone.

**The applications' run of seed 7** fell under those tests too. A topology took 13 s to reach a relay, links flapped, and readers were still `silent` a minute after the last fault. Waits failed, and the history lacked 74 batches. We did not trace it further, or starve 0.6.0 as hard.

**That starved relay called two sound links `corrupting`,** each 8 s after it had reconnected. Nothing damaged a datagram. Our guess is that datagrams of the old session outwaited the half second in which failed seals are excused. That code is as in 0.6.0, where we did not see it. It is open, and has no test.

**The refused readers** had taken batches that the restarted log lacks, and had not asked for `all_gaps`. The API promises just that error. The judge counts every error, so its verdict was a breach.

**Ages were often too high,** which is allowed. In the applications' seed 3, 2,664 were over 0.5 s too high and 15 fresh commands were stale. On 0.6.0, with other faults and beside other work, those were 650 and none. We did not compare them on idle cores.

### Not covered

One run of lost majorities and sick disks was void: it had an old binary by mistake, and the harness gave `log restart` 2 s, which was too little. Our wrong guess was that a sleeper's delay shows starvation. It stayed under 0.1 s in the worst runs, so we added the kernel's figure above.
Nothing here tried more than 100 batches a second, several machines, real power cuts, errors above t, colluders, forks, full disks, bounds on memory, the gateway, the C library or an embedded receiver. Clocks were disturbed only before the new flow control.

## Toward 0.6.0

Every tester was a model, on real processes, and saw neither the fixers' notes nor their views. All shared one machine with a load of 60 to 300 on 32 cores, so timings are noisy. Each find repeated, and passed with its trigger left out.

| part | build | minutes | finds | caused by a fix | runs under load and faults |
| --- | --- | --- | --- | --- | --- |
| the core, and the check of a record | 0.5.0 | 50 | 12 | | Three held, at 800 to 2,500 a second, with power cuts and errors above t. Of two with an earlier checker, one flagged an age 0.12 s too low, not traced, and an error of the checker. Both noted ages too high. |
| clients and connectors | 0.5.0 | 46 | 10 | | Five held. One had no verdict, by its harness. In one, a load thread never ended, not traced. |
| the operator's tools | 0.5.0 | 29, half of them lost | 2 | | Eight held. Six were void and one aborted, by the harness. One expired batches after the format was lowered. Backups and upgrades were left out. |
| fixes to receipts and consumers | 30f673e5 | 17 | 10 | 7 | None of three was clean: one crashed on a new event, one timed out waits and had two ages too low, not traced, and one confirmed six stale batches of a 0.5.0 client. |
| fixes to addresses, expiry and tables | 30f673e5 | 16 | 10 | 2 | Two held. |
| fixes to connectors | 30f673e5 | 17 | 10 | 4, and part of a fifth | Two held, with 49,222 commands. So did 200,000 exported batches and 1,501 files. |
| fixes to the log | dafeee09 | 26 | 11 | 2 | Four held. Two with the earlier checker failed, mostly as it wants stale batches confirmed. Six missing receipts were not traced. |
| fixes to keys, upgrades and turns | dafeee09 | 26 | 9 | 6 | Six held, three of them through an upgrade. |
| fixes to ages and catching up | 47b19824 | 23, half of them lost | 8 | 6 | None was made. |

The next testers had cores of their own, on a machine with a load of 30 to 80. The first three were also given what had mended the finds above.

| part | build | minutes | finds | caused by a fix | runs under load and faults |
| --- | --- | --- | --- | --- | --- |
| the core, and the check of a record | f4750211 | 62 | 11 | not counted | Of 11 with the earlier checker, adapted, 9 held. One broke by its harness, and one on waits for batches that small disks had dropped. Of 6 on old batches, 2 failed with one keeper, no source and a revoked key, not traced. 24 on naming and 3 at high rates held. |
| clients and connectors | f4750211 | 67, a third of them lost | 9 | 4 | One each held: a consumer, 48 slow subscribers, 60 masters with 19,666 commands, a file of 1 GiB, and 700,000 exported batches. |
| the operator's tools | f4750211 | 61 | 15 | at least 1 | 30 of operators' steps held, as did 18 upgrades, 70 forks, 77 of renames and 20 of returning receivers. |
| fixes to the log | cb72d3a3 | 30 | 12 | 8 | Six held. |
| fixes to clients and gateways | cb72d3a3 | 29 | 11 | 5 | None was reported. |
| fixes to groups, the history and ages | cb72d3a3 | 29, 12 of them lost | 10 | 6 | None was reported. |
| fixes to repair, and mends of ages and gateways | a1c1b8e4 | 28, half of them lost | 3 | 3 | About 545 simulated scenarios were no worse than before. |
| fixes to naming and alarms | a1c1b8e4 | 25 | 6 | 4 | None of 53 named an honest relay, or delivered wrong bytes. |

That check of a record left out the promises on the full load, the codec, links' timing, access, bounds at sources and receivers, clients, connectors and tools. It saw old batches' ages up to 1.8 s too high.
The clients' fixer then had ten new seeds of that checker break no rule, with one new excuse that nobody else has read: a stale batch may stay `lacking` after a kill. Ages were too high in nearly all.

Five more testers lost much of their time to failures of their model's service. Two of them only read, and ran nothing.

| part | build | minutes | finds | caused by a fix | runs under load and faults |
| --- | --- | --- | --- | --- | --- |
| the core, and the check of a record | 974a9643 | 47 | 2 | not counted | Eight, with hosts as namespaces and power cuts, and 549,000 deliveries. Four held. Four were flagged by the harness or the older checker. |
| clients and connectors | 974a9643 | 41, most of them lost | 4 | not counted | Two held, with 48,148 batches. |
| the operator's tools | 974a9643 | reading only | 0 | | None. |
| fixes to the log and naming | bf168322 or before | reading only | 0 | | None. |
| fixes to clients and gateways | bf168322 or before | about 40 | 5 | not counted | None was reported. |

The last ones had three to five cores each, on a machine with a load of 15 to 140.

| part | build | minutes | finds | caused by a fix | runs under load and faults |
| --- | --- | --- | --- | --- | --- |
| the core, and the check of a record | e31defc5 | 48 | 9 | 3, and 2 new halts | 30, with 2,840 faults, 387,716 acknowledgements and 3.88 million deliveries. 23 held. Four lagged on starved cores, and held when run again. Three showed known issues. Of 155 with damaged disks, 8 showed finds and one a fault of the harness. |
| clients and connectors | e31defc5 | 55 | 15 | 7 | 13 held, with 386 faults, as did 848 kills of subscribers and 960 files. One with plain gRPC failed its verdict after the harness had rewound the keepers' disks. |
| the operator's tools | e31defc5 | 50 | 8 | 1, and 3 in new guards or formats | 41 of operators' steps, with upgrades from 0.4.0 and 0.5.0: 38 held, and three lost batches after most keepers' disks were wiped. Ten more were void. Of 122 forks, five gave an `ambiguous` gap at format 5. |
| fixes to repair and naming | e31defc5 | 54 | 1 | 1 | About 105 of the lab and 14 of its own held, 11 of those mixed with older releases. No honest relay was named. |
| fixes to the log | da8d45fd | 14 | 9 | 4 | Of 109 with damaged disks and orders, 84 held, 14 showed finds, 9 gave an expected `diverged` notice and 2 were refused. One with power cuts held. |
| fixes to clients and gateways | da8d45fd | 25 | 9 | 7 | Twelve held, with 265 faults. One with a gateway of 0.5.0 reversed commands. Three failed by their harness. |
| fixes to the operator's tools | da8d45fd | 16 | 10 | 7 | 13 forks, 8 changes of format and 88 changes of groups in an upgrade held. One of 10 with a large group stalled. |
| mends to the log and merges | e4732ab1 | 14 | 5 | 2 | Of 163 with damaged disks, 148 held. Eight lost a batch before a removed segment, and one lost 137 after two disasters, not traced. Two showed finds, one a known issue, and three a fault of the checker. Of 98 merges, 83 held, 6 gave `ambiguous` gaps, and 9 were void. |
| mends to clients and gateways | e4732ab1 | 16 | 8 | 8 | Four held, with 44 faults, as did 4,131 files. |
| mends to links | e4732ab1 | 20 | 1 | an older one | 3 of 30 meshes lost batches on a trunk of 150 ms that narrowed, against none of 19 on 0.5.0. About 40 with other fades lost nothing. None of 122 simulated scenarios was worse than before. |
| the last mends | 8b278383 | 8 | 4 | 4 | Three held, with 36 renamings, 1,746 commands and 72 files. Eight runs failed as the harness renamed a gateway's own stream. |

That check of a record covered exact bytes, order, recovery, ages, sealing, receipts and replies. It left out the full load, the codec, failover's timing, snapshots, access, links, the C client, connectors, tools and bounds.
No tester has tried the mends of three of those last four finds, which their scripts now pass.
That check of a record ran twice more on 8997223f, with power cuts and damaged disks. With 24,814 acknowledgements and 311,518 deliveries, no rule broke. It noted ages up to 1.9 s too high, unknown ages, and 33 fresh batches that were called stale. Those were not traced.
The log's nemesis passed 11,440 new seeds at 56b343be. Of 7,675 at e4732ab1, seed 7100104 fails. Its trace has both holders' disks emptied within 3 s, and nobody has checked whether that excuses it.
Nobody has tried the embedded receiver, the real systemd units, relays that forge receipts, or a run of hours.

## Toward 0.5.0

An earlier check made about 50 runs on bd1e1086 and f6589a35, and drew 60 scenarios for the simulator. It found no loss or wrong answer, and four halts. This entry has only that summary of it.

### 1688cc2b: the release's product code

The same 16 runs, on the release build, with seeds from 61090801. They used the checker's script. All ran at once on 32 cores, of which the host had just been taking 20 to 35% away. **Ten held, and six broke.** No delivery was wrong or out of order.

| broke | how | the same seed, with only these six running |
| --- | --- | --- |
| tiny batches; a `within_ms` of 250; recycled segments | subscribers were still behind at the end | held, with 2.5 to 3.8 times the deliveries |
| liars | one was named after 6.2 s | held |
| the returning subscriber | 1,017 of 5,715 batches expired, with notices, from a log of 60 s | held |
| `checker/run --commands`, seed 61090802 | subscribers "falsely heard" a source 11 times | broke in the same way |

We take the first five for the listed slowness of starved hosts, which the section below measured. They were not traced, and the second runs were meant to test that cause, and do not cancel the first.

The sixth was the checker's error. A standby had taken over by itself, and its fresh batches were arriving. The rule knew only of takeovers that an operator had ordered.
Where failover is automatic, it now also counts a source's own `takeover` event. Both records then hold, and doctored ones show that silence before that event is still demanded.

### 5dff2250: returning subscribers, overload and handovers

A model that wrote none of it ran the 15 runs of the next section and one more, on 7 cores without link-time optimisation, with seeds from 51090401. **It found no loss or wrong answer, and 14 of the 16 held.**

The new run has a subscriber return 45 s late, of the 60 s that the log keeps, beside a current one whose feed nearly fills a 14 Mbit/s link. 572f9adc lost 769 of 5,750 batches, with notices.
a1534d66 lost none in three runs, and 5dff2250 none in one. Two of those four were sealed and had two failovers. In the three, the current subscriber's slowest batch took 0.49 to 0.65 s, against about 0.04 s on the feed.

Two runs broke. In seed 51090404, with blackouts, subscribers were still behind 20 s after the last fault. The run that should write over segments again carried too little to do so.
Both ran beside two of `checker/run`, which gives each node a session, and Linux shares processors out by session. We repeated those five seeds together on 572f9adc, where three failed to catch up.
In 20 s, the nodes of seed 51090404 there ran for 3.7 s and waited 160 s for a processor. Without `checker/run` beside them, both seeds held on 5dff2250. So we take this for the listed slowness of starved hosts.

On 551771c1, three of four runs held. In seed 51090308 the judge missed the naming of a liar that began as the load ended. Nine batches were still to come, and by its own log it never lied.
The judge now excuses a liar if it told no lie and under 20 batches were left. The same record then held. The checker made that change itself.

After `subscribe` was tidied and the detour's hold was fixed at 4 s, a sealed run and a consumer's both held on 8799292f, with seeds 51090505 and 51090507.

**Not checked:** the other runs after 5dff2250, the full load, an upgrade, real power cuts, forks, spares, the gateway, files, and delays.

### 404997f3: one run of 14 broke, by a race in the recorder

The check of 404997f3 had 13 of 14 runs hold. **One broke:** a sealed stream with random crashes, takeovers, new keys and backups, on seed 46573802. Its records were lost, and three findings are all that we have.
The command line's subscriber got batch 2 at position 1, nine requests were never acknowledged, and the recorder of `publish` failed on a line of output for which it had no request.

One race in the judge that is outside this repository explains all three. Two of its threads start `publish` and `subscribe` together. Each appended its process to one list, and then took the list's last entry.
So the publisher's thread could get the subscriber's process. It then took one line of that output and failed, while its batches went to an input that nobody read.

| what we tried | outcome |
| --- | --- |
| The unchanged function, from two threads on busy cores | the wrong process in 5 of 2,000 starts |
| The same, once each thread keeps its own process | 0 of 2,000 |
| Four unsealed runs on 572f9adc, with 0.3 s put between the two steps | The recorder failed on the same line in all four. Two had exactly the three findings |

We first suspected a `passed` event, which the recorder ignores, and a line that `publish` cut in two. But that run addresses nothing, and its lines are base64. `publish` prints one line for each batch, and the client refuses any event that is out of order.
Without the records this stays an inference. The judge's sealed runs were lost with them and written again, so that seed no longer draws the same faults.

No rule was eased. A run now also breaks if a recorder or a fault's thread fails, if `publish` prints any other line, or if a stream carries nothing.

A model that wrote none of the product then made 15 runs on 572f9adc, which has the same code, without link-time optimisation. They ran four at a time on 7 cores, with seeds from 51090101.

| what ran | held |
| --- | --- |
| `checker/run`, and with `--commands`, which judged 4,392 receipts | 2 of 2 |
| 50 s of random faults: takeovers and blackouts, liars and keys, full and failing disks, clocks, bad links, and edits with restarts of logs | 6 of 6 |
| Sealed streams with new keys. One run turns sealing on and off. In the other, no keeper's file may hold a batch in clear | 2 of 2 |
| A consumer with `--exec` that is stopped or killed, and resumes at any receiver | 1 of 1 |
| A `within_ms` of 150, sealed; of 250, with liars, who were named within 0.83 s; and of 250, with tiny batches and stopped clocks | 3 of 3 |
| Keepers write over expired segments at 400 sealed batches a second, and the whole log dies three times | **0 of 1** |

The last broke no promise, but failed its own condition that a segment be written over. It ran beside `checker/run`. A batch took up to 49 s, the standby and the writer kept taking over from each other, and only 6,345 batches were acknowledged.
Alone on those cores, the same seed acknowledged 28,268, wrote over segments, and held.

### After d152e5c8: cut-through, spares, soft state and hold-offs

A model that wrote none of it had half an hour, on 2 and then 10 cores. It read the main diffs, listed what each redesign promises, and aimed runs at that, with seeds from 2318003.
Most ran on a build from about 5a110c1e, without link-time optimisation. **It found a liar that was never named,** and no loss, wrong bytes, low age or honest relay named.

A relay spoiled 20 generations that only one of 43 receivers saw, two hops down. That receiver restarted 0.3 s later, while it still held its audits and proof off for a crowd that had seen nothing.
The liar went unnamed in 6 of 8 simulated seeds, and in the one run on real processes. A new key at that receiver failed 3 of 8. Before the hold-offs, all 16 held.
659fcb4e is the fix, and 16 of the 16 held on a debug build from just before that commit. Reading found it, and 16 drawn crowds whose victims stayed up did not.

| promise | what ran | held |
| --- | --- | --- |
| Writing over an expired segment loses no acknowledged batch, and brings none back | All keepers, both sources and the relay die three times, and a receiver that was away reads from their disks. Only the first kill falls on a spare: with hung syncs on a real disk, and with failing ones in memory. An expired name also returns with a new segment's bytes | 2 of 2, with 47,718 batches |
| the same | The lab's torn writes, at up to 1,000 a second, with keepers in memory | 1 of 1 |
| A worker that syncs acknowledges nothing early | Two keepers' syncs are slow, fail and hang | 1 of 1 |
| What goes ahead commits a relay to nothing | Ten relays in a line. Two lie, alone or together, and accuse one between them, which dies, pauses or gets a new key | 31 simulated, 2 real |
| A standby has what it gave notice of | Two ways at up to 450 a second, with a liar, a failure and a new key | 31 simulated, 1 real |
| Soft state makes no age too low | Random stops and steps of clocks, once with bad links | 2 of 2 |
| A lie in late or spare packets is named, though batches are let go sooner | Up to half of the packets come up to 300 ms late | 3 simulated |
| Overload and stalls cost only time | 1,200 a second with all nodes on one core, and two pauses | 1 of 1 |
| The earlier promises | Random liars, keys, crashes, bad links and edits, once sealed | 3 of 3 |
| A session that outlives its key, and a mended plan, lose nothing and blame nobody falsely | Only on that debug build: two runs of random faults, four new keys on the line, and the two ways | 4 real, 18 simulated |

The drawn scenarios had a `within_ms` of 20, 50 or 250, and were judged by the lab's own checker, for right answers and not for delay. The allocator was read, and ran in every real node.

**Not checked:** an optimised build after 5a110c1e, `checker/run`, the full load, an upgrade, real power cuts, and the allocator under a sanitiser.
No liar here sends a false preview, and we did not count the flights that went ahead or were parked.

### dd7322a4: forks, sealing and the data path

A model that wrote none of it ran these on 8 cores, with seeds from 2010001. The build was a release build without link-time optimisation.
**It found a loss, an early receipt and a wrong `stale`,** and no wrong bytes or honest relay named.

| | what broke | since |
| --- | --- | --- |
| 1 | On a sealed stream, the far side of a fork gave a receiver a new key, while the near side changed the stream's. That was wrapped for the receiver's previous key, which it never tried. It read nothing until the merge, and after a restart lost 86 of 595 batches, with `keep_s = 0`. An open stream held | fixed in 7c16d6fb |
| 2 | A receiver with no subscriber confirmed a sealed batch whose key it lacked. A subscriber that then came did not get it, and the next wait rightly failed | fixed in 7c16d6fb |
| 3 | A batch with an age of 0.4997 s and a `valid_for` of 0.5 s was stale, at two subscribers in 2010112. By the code, the client keeps the receiver's flag, and gives its own tighter age | fixed in 985c00f5 |

The first two came from reading the code for where two redesigns meet. No random run has a fork, so none could have found them.

| what ran | held | acknowledged, delivered |
| --- | --- | --- |
| The judge that is outside this repository, for 40 or 50 s a run, with 388 random faults. Three runs were sealed, with receivers' and sources' new keys. Two turned sealing on and off and removed receivers, two stopped sources and keepers with their clocks, and four had liars. One had all nodes on one core | 9 of 10 | 47,504, 548,740 |
| 1,000 full sealed batches a second, through restarts of a keeper, a relay and the writer | 1 of 2 | 22,130, 66,702 |
| Two of three keepers' syncs are slow, fail and hang. No acknowledgement may come before its sync | 1 of 1 | 3,584, 10,752 |
| A sealed stream's sources and a keeper get new keys across a fork. Six nodes restart, and the merge comes after the retention time | 1 of 2: breach 1 | 1,698, 5,008 |
| `checker/run`, and with `--commands`, which judged 4,197 receipts | 1 of 2: breach 3 | 9,782, 59,474 |
| Both sides of a split order one era. Both writers stopped when they met, and the merge left that era | 1 of 1 | |
| Both sources and a keeper return with a topology from before sealing. No node's folder may hold a later batch in clear | 1 of 1 | |
| In the simulator: 20 drawn scenarios, half of them sealed, 60 of `--random` and 24 of `lossy-liars` | all | |
| 14 of the seeded fuzzers, at `FUZZ_ROUNDS=8` | all | |

The judge became stricter on ages: only a stop of a receiver's clock excuses one that is too low, where any node's did.
Two runs failed by rules that are older than the product:

- 2010504 put all keepers' disks back. Readers that had taken later batches got the error that the manual promises, and the judge's readers do not go on after it.
- In the first run at 1,000 a second, the publishers knew only one source. Our cores were overloaded, and **the standby took over from a writer that had no fault.** The second run listed both, on a quieter host.

On a slightly earlier debug build, both sides also published in their one era. One number got two contents, as [Limits](../docs/limits.md) says it can. One subscriber got an error, and the other a `diverged` gap.

Muted feeds and keepers' notes of moves landed next. On aa98d544's code, with seeds from 2010601, all 10 runs held, over 19,186 acknowledged batches and 161,106 deliveries.
Four had random faults, four were the scripts above without breaches 1 and 2, and two were `checker/run`. So did 20 more drawn scenarios, and three fuzzers at `FUZZ_ROUNDS=3`. No real keeper moved.

After the fixes, 14 of this check's runs were repeated at 2c40dc51, with seeds from 44274901, and all held.

**Not checked:** any later commit, the full load, runs C to J, real power cuts, an upgrade, a paused publisher's stamps, what a removed receiver can still decrypt, and fuzzing by coverage.
Real liars only add errors, so forged and withheld repairs were tried only in the simulator.

### Import, dial-out, the gateway, C and files

A model that wrote none of these listed the manual's promises, read the code for ways to break them, and tried those on real processes: first on a build from shortly before f90b70eb, and the tests again on 58a69ca0.
**It found two ways to operate a breaker late, and a false confirmation.** It also wrote the fixes, which nobody else has checked. The tests are in `crates/rankcast/tests/hosts`.

| promise | before | after |
| --- | --- | --- |
| no command is late | **broke:** one that lay 5 s in the socket of a paused master's gateway was carried out, and confirmed | refused. It is dated by when the socket was last seen empty |
| the same | **broke:** TCP brought one to the RTU after a cut of 5 s | in doubt, and not carried out. The kernel gives up after 1 s |
| a confirmation is true | **broke:** the RTU refused the second of two masters' commands for an object before it confirmed the first, and each got the other's answer | matched by value, then originator, then age. Equal commands cannot be told apart |
| a station is at one receiver | **broke:** `all` was accepted. By the code, the RTU of whichever answered first would have got the command | refused, with its row |
| none twice, none untrue, through 4 pauses of 5 s, 6 kills, a cut and a takeover, with four masters and 30 full batches a second | held: 338 sent, 315 operated, within 2.6 s | held twice: 333 and 310 within 2.8 s, 331 and 312 within 2.9 s |
| a file is whole or absent: two senders of one odd name, and kills of `receive`, the receiver and the source | held | held |
| `--wait` says why a file is not in place | **broke:** a full disk gave only `no word`. By the code `receive` ended, and would have at each start | the draft goes, the sender is told, and the next file arrives |
| a receiver with no address is followed within 3 s | not run | 0.27 to 0.41 s, and metered 1.25 to 1.84 |
| a listed address behind a one-to-one NAT | the node did not start | 31 of 31 batches, with `nat` in `node.toml` |
| an idle metered receiver moves under 30 MB a day | 18, and 263 with no `metered` | not run |
| tables as spreadsheets save them, and mistakes that change nothing | 5 forms were read, and 6 mistakes named their rows. Windows-1252 is refused, as the manual says | not run |
| `doctor` passes 256 MB | not at the default rate | [204 MB](dial-out.md#doctor) |
| a p99 of 30 ms | [met only with a quiet disk](iec104.md#latency) | the same |

The run of mixed faults passed the broken build. Its masters wait for each answer, so a command seldom lies in a socket when a pause begins. Each breach needed a test aimed at one queue.

The C library, with one batch at a time, 300 of each size, while other work used the disk:

| p50 and p99 in ms, from the call of `rankcast_publish` | committed | delivered | replied to |
| --- | --- | --- | --- |
| 16 B | 5.6, 15.3 | 7.1, 17.8 | 11.3, 23.4 |
| 48,000 B | 5.9, 14.0 | 8.7, 17.7 | 12.2, 25.8 |

Not tried: forged or repeated datagrams at a link that dials out, a metered link's states and ages, a file of 1 GiB, power cuts, and the C library under faults.

### da3cfec3

The check ran on 8 cores, with seeds from 1510001. **It found two false receipts,** and no lost batch, wrong bytes, number with two contents or honest relay named.

| what ran | held | acknowledged, delivered |
| --- | --- | --- |
| The judge that is outside this repository, on a release build, for 60 s a run. Twenty runs had spares, and split the log's nodes, stopped sources near the failover timeout, and brought keepers back as they lost their seats. Ten had tiny batches, for bundles, and fifteen edited the topology, for deltas | 23 of 25 | 445,974, 4,975,138 |
| `checker/run --commands`, which is new, on a debug build. Two runs had lossy links, and three had gaps. They judged 18,363 receipts | 7 of 7 | 19,939, 87,684 |
| `checker/run`, on a debug build | 3 of 3 | 6,456, 49,980 |
| Clients on the ring, through 91 kills and stops of them and their nodes | 1 of 1 | 91,739, 287,531 |
| 22 scripted waits, through fallbacks, a changed group and a lost log, run twice | 19 of 22 | |
| Drawn scenarios in the simulator, from 1510300 | 60 of 60 | |

| what broke | how |
| --- | --- |
| A wait for `all` went by a group as it stood at the wait | A batch went to a group whose only receiver was dead, and a topology then gave the group to another. The wait succeeded, with `taken_by` too, though no consumer had the batch |
| `taken_by` confirmed a batch that the consumer had only passed over | The wait named a receiver that was no addressee. It took no fault |
| Publishing halted for good, in 1510024 | A keeper restarted before a needless `log restart` had opened, which voids the order. The manual says so, and so did the alarm |
| Readers had not caught up 20 s after the faults, in 1510032 | We had overloaded the cores: the host's load average reached 200. We infer starvation |

To trace the last, we ran 1510032 again on quieter cores, where it held. We also repeated 1510034, which had paused for 36 s in that overload. This time it halted on a void order, given within a second of a keeper's death.
A seed does not fix how faults overlap, so neither run shows a cause.

The first two runs of `--commands` failed by the recorder's fault, and are not counted. It ended when a wait raised `Unavailable` while both sources were dead. It now notes that, and the last command must still be confirmed by all.
`--commands` would meet neither false receipt: it edits no topology, and waits only for addressees.

**Not checked:** any later commit, the full load, runs C to J, real power cuts, an upgrade, a hostile client on the ring, and relays that forge or drop only letters.
Dormant feeds and failover were judged for right answers, and not for their delays.

## Release 0.4.0

Two judges ran release builds on 8 cores of a shared host, with every node as its own process. One is `checker/run`. The other, a second outside judge, is not in this repository and shares no code with it.
It also rotates keys, edits topologies, restarts logs, stops clocks, hangs disks and shapes links. Its clients are plain gRPC, the Python client, and `publish` and `subscribe`, which use the Rust client.
One run had an embedded receiver, and one had df1fb0e's commands. Its seeds were new, from 740000. Most runs were in format 4, and 15 in format 3 with half of the nodes on df1fb0e, of which five upgraded on the way.
A doctored record broke each of its rules that we tried, in 25 trials.

| commit | second judge: runs; acknowledged, delivered | `checker/run` | what broke |
| --- | --- | --- | --- |
| 7a962e4 | 93; 336,801, 3,048,581 | `F 740401 740402 201`, `G 740411 740412 2` | 1, 2, 3, 4 |
| 2db2237 | 55; 286,670, 3,325,547 | J's links, seeds 202 and 740421 | 2, 3, 5 |
| b3aec92 | 29; 106,795, 1,251,735 | `--seeds 742401 742402`; J's links, seed 202; the rota | 7 |
| 28c6fe1 | 27; 93,059, 879,465 | `--seeds 743402`, `F 743401`, `G 740411 743411`; the rota | 6, 7 |
| 15160b5 | 4, of under a minute's load | none | nothing |

J needs 16 cores, so its links ran on the nodes' own: `--duration 180 --delay-ms 2 --jitter-ms 10 --loss 0.04 --late 0.1 --repeated 0.05`. The rota is `--seeds 742403 --turns --loss 0.02 --flipped 0.005`.

| | what broke | since |
| --- | --- | --- |
| 1 | With one of three keepers dead, a stop of another's clock halted publishing | 9c7d757. It held from 2db2237 |
| 2 | All disks went back with no witness, three numbers were used again, and the log was restarted. A reader that came back was not told | c40d823. It held from b3aec92 |
| 3 | Without a majority, publishers gave up after 34 s, and not 30 | 59fa943. They took 30.0 s at 28c6fe1 |
| 4 | Rotating a key on a healthy mesh raised `unserved` | 0d780e8. It held from 2db2237 |
| 5 | `recoverable` on J's links, for 1,433 and 37 deliveries. The emulator ran up to 2.5 and 3.4 s late | Seed 202 held once at b3aec92, with the emulator 2.4 s late. Seed 740421 was not run again, so bug 39 is not shown to be gone |
| 6 | Commands that were published as a mesh started came as stale, so `subscribe --max-age 10s` left them out: in 8 of 120 starts, and in none of 120 on df1fb0e | None of 150 at 15160b5. We think that 6115b2a or ce27795 mended it, and did not trace it |
| 7 | `conditions_reported` in the rota: a link that lost and damaged datagrams was reported as `corrupting`, and never as `lossy` | ebe0c6b. The rule held at a11168e |

The rota's first run shared its cores with two others. Its emulator ran 11 s late and 11,501 deliveries were lost. Alone at 28c6fe1 it lost none that was owed.
In G's seed 740411 a monitor logged 3 reports of `withholding` at 7a962e4 and 22 at 28c6fe1, though relays were only starved or paused. No rule judges that.

At 28c6fe1 we also ran 54 of the scripts that first showed the known bugs, and 51 held. One met the sixth breach. One is the known issue of false bytes to a single receiver.
The third, a source's restart with a long retention, had not ended when we stopped it after 130 s.

### Promises that nobody had checked from outside

Each held at 28c6fe1, unless it gives another commit.

| promise | how |
| --- | --- |
| A repeat with other bytes is refused, and `CheckSent` and `--resume` skip only what was committed | Across a restart, a takeover, refills, a restart of the whole log and expiry, with a job that signals kept interrupting |
| A displaced id is refused | 4,250 other ids, at 2db2237 |
| Without a majority, offers are answered in 2 s, and publishers move on in 3 s and give up after 30 s | Two keepers dead or with hung disks. Offers took up to 2.1 s where we read the times, and the judge allows 0.5 s more |
| Only `takeover` changes the writer, and the later of two copies wins | Random restarts, wipes, backups, new keys and eras, while a client kept offering at the standby |
| `status` shows a gap for an hour | Across restarts of the receiver and a wiped monitor, and a new key. The hour passed by a step of the clock |
| A monitor with an empty disk recovers proofs and link reports | With its relays restarting too |
| The API is closed until granted | Ten calls by eleven kinds of client, among them a certificate that a holder had issued |
| Alerts work from a monitor's page alone | A real Prometheus. Nine fired and, where they should, cleared. A mesh that only took orders raised none, and `ErrorsWithoutAName` stayed quiet after a reinstatement. Six more fired at 7a962e4 |

### Where the judge was wrong

It objected to a removed keeper's version and its `key_not_listed`, to a standby's true `unserved`, to a plain connection that got no answer, and to a missing `gap` at a receiver that was not yet live. We mended those.
We left two: it objects to "beyond the head" after all disks have gone back, which is true, and to `corrupting` while two copies of a source share one address.
It forgave every age near any stop of a clock. From 28c6fe1 it forgives only a stop of that reader's receivers or that stream's sources, and by no more than its length.

### Not checked by 15160b5

- The full load, a declared rate of more than 500 a second, runs B to E, H and I, real power cuts, and memory over a long run.
- `NodeOverloaded`, `RelayUnverifiable` and a true `ErrorsWithoutAName`.
- Colluders that cover for each other, a node that is restored with its memory, and a mesh with 0.3.0.
- A gap notice's signature, and the Rust client's `outcome`.

### From 930b11e on

The same judges and the lab ran on 7 cores of a shared host, with seeds from 800000.

| commit | runs | acknowledged, delivered | what broke |
| --- | --- | --- | --- |
| 930b11e | 160, among them A, B, C, H on one machine, and I emulated at 40 a second | 639,428, 5,645,974 | 8, 9; 10 in two later runs |
| a11168e | 47, among them A and H on one machine, of which 45 held. Then the rota, and runs aimed at 9 to 11 | 132,859, 1,261,366 in the 47 | 8, 9, 10, 11 |
| e368ed8 | 11, among them A, of which 9 held. Then runs aimed at 12 | 27,702, 331,891 in the 10 that ended | 9, 12 |

On the first two commits the runs covered exactness, order, recovery, decoding, naming, ages, states, positions, fencing, log restarts, full disks, keys, topology changes, access, alerts, and an upgrade from df1fb0e.
None delivered wrong bytes, or named an honest relay at an honest node. 930b11e's also covered what the list above lacks in alerts, colluders, 0.3.0, notices' signatures and `outcome`.

| | what broke | since |
| --- | --- | --- |
| 8 | A receiver's clock stopped for 1.5 s while the source and all keepers restarted. Waiting batches looked that much too young, in 9 of 9 stops | a38f405. It held in 6 of 6 at e368ed8 |
| 9 | A receiver's clock stopped for 2.7 s, and its link returned 2.9 s after it. Readers were `live` and 5.7 s behind, in 4 of 4 stops, and in none of 4 plain pauses | 76b55b8, [in part](bugs/delivery-live-while-behind-after-a-stop.md). Not run again |
| 10 | A chain of 750 ms one way had four times the capacity needed, and 8% loss on two links, once in bursts of 20. After a cut of 15 s a receiver gained nothing in 25 s. Its relay was then down for 23 s, and 138 batches expired, with notices | Open. Seed 803045 lost batches in 5 of 5 runs, four of them on crowded cores. This judge has no rule for room, which we reckoned by hand |
| 11 | At a retention of 35 s, full disks halted publishing for 27 s, for 31 s if the sources restarted, and for 45 s if all keepers did too | Open. A keeper's restart sets its count back, so "whoever restarts" is too strong |
| 12 | Disks were lost, and another version followed `log restart` before the keepers had the order. They ignored it, and the stream stayed halted: 3 of 3 runs. 930b11e went on | Open at e368ed8. By reading, it came with 548b1b8 |

The rota ran twice at a11168e, and `conditions_reported` held in both. Beside one other run its emulator was 7.9 s late, and `recoverable` broke for 8,006 deliveries. Alone it was 2.9 s late, and every rule held.
Four runs at 930b11e failed on crowded cores, and held when run again. Others failed by the judge's own errors.
In e368ed8's upgrade, `apply` refused format 4 because `topology.signed` was a version behind `history/`. The judge kills slow commands, which may explain it. We did not trace it.

**Not checked:** the full load, runs D to G and J, real power cuts, a gateway's replaced machine, the embedded receiver, and any commit after e368ed8.

### What testers found from 930b11e on

Testers read the changes and aimed real processes at them. Each find repeated, and had a control that passed. Random faults met few of them.
The last column has the commits that answer them, which the judges did not test case by case. The README's [known issues](../docs/limits.md) list what is open.

| what happened | when | answered by |
| --- | --- | --- |
| One number got two acknowledged contents | Keepers were changed on a split's small side, or an old `log restart` was applied to other keepers | 4da9d0a, 40a322d, 548b1b8. Two more ways were found after those |
| | A lost source came back with a new key | d76246b |
| Acknowledged batches were dropped | `log restart` came while keepers still copied | 4da9d0a. One more way was found after it |
| They expired unread | Keepers were away, or their disks hung or failed reads, for 40 s | 133c84c, 17a6f67. Failing reads were found after those |
| They could not be read | A fork, merge or stale version forgot a source's key, or an earlier restart's notice hid them | b36e47d, 4393f2d, 2fe30a0, 8e8e0a8 |
| Publishing halted | A keeper had no peer or returned late, all keepers were restored under a running source, or `apply` let a halting change through | 3b38f1d, 2cf392f, a11168e, da4f4cf. Listing dropped keepers again was then found not to end a halt |
| Ages were too low, or too high | A stop was forgotten in a long halt; keepers restarted in turn, or one was long away | 0e70635, 92f27c5 |
| A subscriber failed, or skipped | A good position was called beyond the head or a fork, a bad one was taken, a name was respelt, or a pipe did not block | 0a65340, 25b2dfe, e368ed8, 9941a83, bec1dd5 |
| Python said `silent` late, or hung at exit | A signal interrupted it, or a generator was still open | 88dc747 |
| An alarm was lost, or a sound link blamed | In format 3, or beside df1fb0e | f568e6d, b14c44d |
| A relay stayed cut off | Its upstream moved while its own receiver was up | aabaeec |
| A takeover took twice as long | Keepers' links had 1 Mbit/s or less, since ff3e516 | none |

### From 49a2cd8 on

The same judges ran on 7 cores of a busy host, with seeds from 920000. None saw wrong bytes.

| commit | runs that held | acknowledged, delivered | what broke |
| --- | --- | --- | --- |
| 49a2cd8 | 44 of 47 | not added up | 920010: an age was too low after many short stops (820861c). 920012 and 920045 were put down to the recorder's own timeout, and not run again |
| 7999dc9 | 46 of 47 | 125,574, 1,097,013 | 925045: 268 expired behind long, lossy links. It held four times on spare cores, and failed on old and new builds with six runs at once |
| 4469caa | 44 of 47 | 128,438, 1,076,446 | 927006: ages were 0.2 s too low for 2.7 s after a receiver's clock had stopped, where the manual allows 2 s. 927011: 22 expired at a prompt reader and 862 at a roaming one, under surges and 35 topologies, on nodes that looked starved. 927021: `ReceiverBehind` came 6 s after the judge's window |

Each of the last three held in one more run, which proves nothing about its cause. They were [traced later](#from-7f91cfb-on).
On 49a2cd8, run F, a shorter J, a replaced gateway, 15,000 small batches a second under faults, and 200 s of overload held too. G named a liar after 5.98 s, which is a known issue.

**Not checked:** the full load, runs C and I, real power cuts, real snapshots of memory, and the two fixes after 4469caa, on which only their own cases were run.

Testers made about 60 finds beside these. Each bug's file in `bugs/` has its own. Nearly half were holes or regressions in the fixes that came after 49a2cd8,
most of them in keepers' tags, in `subscribe`, and in windows for small batches.

### From 7f91cfb on

The same judges ran on 7 cores of a busy host, with seeds from 970000. None saw wrong bytes, a silent skip or an honest relay named.

| commit | runs that held | acknowledged, delivered | what broke |
| --- | --- | --- | --- |
| 7f91cfb | 45 of 47, and 41 further runs | 383,187, 4,389,462 in all 88 | 970008 named no liar, and 970016 one after 9.1 s, both on overloaded cores. Of the further runs, four failed by the harness, and in one a keeper with a hung disk outlasted SIGTERM by 10 s |
| 643e883 | 13 of 16 | not added up | 992100: the judge matched words of an answer that 31faa6d had changed, and 2cf5f46 put them back. 992101: the known halt after a missed order. 992102: two contents after all keepers went back, with both sources on df1fb0e |
| 677f52f | 44 of 47 | 124,157, 1,081,740 | 993045: 100 expired behind a round trip of 1.2 s and 18% loss. It does so on saturated cores with 7f91cfb too, and holds on both with a fifth idle, though 35 s behind. 993016: a reader was not current 22 s after the last fault. We infer starvation, and did not reproduce it. 993046: the judge ended while its publisher still retried |

Of the three on 4469caa, 927006 fits [a stop from which a receiver wakes cut off](bugs/18-stopped-clocks-make-commands-young.md), which is open. 927011 was a starved host: commits took 192 ms before any fault, and the seed loses batches again beside six busy loops.
In 927021 the judge's publisher was idle for 8.7 s of the window.

On 7f91cfb the runs covered every promise but the full load, with embedded receivers and replaced gateways too. **Not checked:** the full load, runs C, F, G and J, real power cuts, snapshots of memory, and several machines.

| in the simulator | commit | held | what broke |
| --- | --- | --- | --- |
| drawn scenarios, from seed 985000 | 7f91cfb | 595 of 600 | Four halts after an order that keepers missed, where df1fb0e went on in the three that we tried. One loss behind a starved relay, as on df1fb0e |
| the same, from 986000 | 677f52f | 399 of 400 | A halt after an order that came while keepers were paused |
| `--random`, `long` and `lossy-liars`, from 996000, 997000 and 998000 | 677f52f | 300, 96 and 200 | nothing |

Testers made about 30 finds beside these, and the bugs' files have all but a few small ones. About half lay in the fixes that came after 7f91cfb. Three of those fixes were worse than their bugs, and were undone:
cutting half a line off a file (15ce404), taking ages from waiting batches (a638c1f), and remembering a takeover at the sources (c0f8bf9). Nobody tried to break 166cab5, and 864e87d had only its own cases run again.

166cab5 then held 46 of 47 runs, with 126,478 acknowledged and 1,109,669 delivered. Seed 995045 lost 305 batches with notices, behind a round trip of 1.2 s and a lossy chain. 7f91cfb loses on that seed too.
It resembles [the long chain](bugs/repair-slow-on-a-long-uneven-chain.md), and was not traced.

### From 1809b68 on

A new tester extended the third judge, on 10 cores of its own, with random meshes, both client libraries and an embedded receiver. Its 23 runs include one for each of its own first four finds.

| commit | first seed | runs that held | acknowledged, delivered | what broke |
| --- | --- | --- | --- | --- |
| 1809b68 | 1100300 | 18 of 23 | 118,999, 620,759 | its five finds |
| 1809b68 | from 1100000 | 61 of 65 random ones | 205,736, 1,535,784 | One of those finds, and two faults of the harness. A monitor died of SIGHUP, probably as the tester's shell ended |
| 9fdf38c | 1200000 | 22 of 23 | 122,013, 602,435 | 1200004: three versions were applied at a monitor that was cut off, so keepers skipped two and missed an order. That halt is known |
| 8dedae4 | 1210000 | 23 of 23 | 124,648, 595,345 | nothing |
| c61b4b8 | 1220000 | 22 of 23 | 132,649, 636,443 | 1220003: [a reader behind a stalled one](bugs/repair-reader-ahead-keeps-the-feed-on.md), whose fix had been undone |

On 1809b68 these checked B1 to B9, D1 to D4, D7, D10 to D25, D27 to D29, D32, D33 and D36, and in part D8, D9, D31 and D35. **Not checked:** B10, B11's forged codewords, D5, D6's timings, D26, D30, D34 and D37.
Other testers' own runs covered resuming and upgrades.

| in the simulator | commit | held | what broke |
| --- | --- | --- | --- |
| drawn scenarios, from seed 1300000 | 9fdf38c | 297 of 300 | Two halts after several orders at one instant, which are known. One topology was rightly refused |
| the same, from 1340000 | c61b4b8 | 299 of 300 | One topology was rightly refused |
| `--random` and `lossy-liars`, from 1350000 and 1360000 | c61b4b8 | 300 and 200 | nothing |
| `long`, from 1370000 | c61b4b8 | 95 of 96 | 1370034: [a long cut below a liar](bugs/repair-long-cut-below-a-liar.md) |

Three testers made 18 finds on 1809b68. Five more attacked the fixes, and about a dozen of their finds were new harm that the fixes had done. Two fixes were undone for that, and part of a third.
Nobody tried to break the last, which paces the files of `--out`.

### From 4bdd7c1 on

A new tester ran the second checker and the third judge.

| commit | first seed | runs that held | acknowledged | what broke |
| --- | --- | --- | --- | --- |
| 4bdd7c1 | 1400000 | 34 of 36 | 98,904 | One gave a number two contents, as no witness was heard within 3 s, which is known. One was the harness's fault |
| 4bdd7c1 | its own random runs | 42 of 45 | | All three were the harness's faults |
| 69e566e | 1460000 | 18 of 18 | 57,167 | nothing. This shorter set lacks the run with no witness |

On 4bdd7c1 it checked B1 to B9, D1 to D4, D7 to D25, D27 to D29, D31 to D33 and D36, and in part B11, D5, D6, D30, D35 and D37. **Not checked:** B10, D26, D34 and gap notices' signatures.

| in the simulator, on 69e566e | held | what broke |
| --- | --- | --- |
| drawn scenarios, from seed 1440000 | 149 of 150 | One topology was rightly refused |
| `--random`, `lossy-liars` and `long`, from 1420000, 1430000 and 1450000 | 200, 100 and 48 | nothing |

Three testers made 18 finds on 4bdd7c1. Four more attacked the fixes, and found ten things that those had made worse. Three changes were undone for that, three flaws were mended, drafts that a kill leaves now stay, and [one loss of throughput stays](bugs/log-narrow-keeper-links-stall.md).

Two tests have failed by chance on overloaded cores, and were not changed: `hosts_merge…` once in 20 runs of `cli`, and `a_fed_receiver_corrects…` with four threads to a core. `lab feed` starts its load after a fixed 1.5 s, which may be the cause.

## Release 0.1.0

Runs A to D held. The others did not.

| run | what broke | since |
| --- | --- | --- |
| E, on links that reorder | `goes_on`: a stream waited 40 s for an empty keeper. `recoverable`: a receiver ended 2,136 batches short | [fixed in the link](disorder.md) |
| G, at a load average of 120 | `falls_silent`: a recorder that read 10 batches a second saw `silent` 4 s late | states overtake batches |
| F, at a load average of 450 | `recoverable`: half the deliveries expired, with notices | a limit |

## A slow reader starved the other subscribers

G had found its slow reader by accident, so we gave every run two, at ten events a second. At 24dc884 and 4cc6ce7, `recoverable` then broke in A (seeds 1 and 4), B and C.
The *other* subscriber at the same receiver got nothing for up to 32 s, until its batches had expired. The same seed held without the slow readers.

A slow reader soon sits at the edge of expiry. The receiver went on wanting hundreds of expired batches for it, since only credit moved it past them, and
relays serve a link's oldest requests first. The existing tests of a stalled subscriber had not caught it. Since 347b816 nobody asks for what has long expired, and those runs hold.

To see that the new rules can fail on real records, we ran 0.1.0 under them. It broke `falls_silent` once and `live_is_current` 279 times.

## The manual asked for too little disk

It asked for `retention_s` + 10 seconds of the declared traffic, 45 here. With no fault at a source, keepers peaked at 42 to 58. The source admits 1.2 times the rate, and a
keeper that returns copies the new log before it drops the old. We corrected the figure to twice that, and not the system. With a source that restarts every 15 s or so, nothing expired in a whole run.

## A mute receiver is not deaf

`falls_silent` took a cut in either direction for one in both, which was nearly true while a link ended within 0.8 s. Since 029f0fd a relay sends for about 2.5 s more to
a receiver that it cannot hear, so that receiver rightly said that it heard the source. The rule's time now starts when nothing can reach the receiver, or 3 s after it went mute.
In return it demands `silent`, where it had accepted `behind`, and it times the reader that naps.

It still objects to some true states. Seeds 111 to 116, 240 s each on quiet machines at 4982689, broke it in three places. In one a paused receiver woke to heartbeats in its socket. In another a
relay came back with a heartbeat of a source that had died 3 s before. We left the rule alone. The third was the system's: if the source died and the receiver was paused just before it would say so,
the client's 3 s came on top, and seed 115 stayed `live` for 6.2 s. Since 9299d1a the client ends `live` by itself.

## Release 0.2.0

At 5ffd9e0, runs A to E and H held. So did 1,500 seeds of the simulator's `--random` and 200 of `--chaos`.

| run | what broke | since |
| --- | --- | --- |
| I, on six machines | `recoverable`: 662 deliveries expired, with notices | 8ce5dcc. A slow reader's prefetch took half of an uplink, and the repair window shrank for delay that was no queue |
| F, on a busy 32-core machine, seeds 1 to 4 | `recoverable` in three seeds, for 13,746 deliveries. `starts` once, and `live_is_current` three times | held on 8ce5dcc and later, but on a quiet machine with the clients on other cores, so we cannot say which change did it |
| G, at a load average of up to 640, twelve seeds | `falls_silent` nine times, and `true_age` three | the checker was starved too: see below |

## Silence, timed from the newest signature

At a load average of 640 the rule could not tell a starved recorder from a late system. Since 2a63e90 it works out the newest signature that can have reached each subscriber,
and recorders measure their own starvation. Its allowance fell from 1 s to 0.25. A review then looked for true breaches that the old rules caught and the new did not.

| what slipped through | repair |
| --- | --- |
| Two measures of one starved second excused two | They excuse at most the time that they cover |
| A reader that hung until its host lost power | The call that never returned is judged too |
| A receiver paused for long still counted as fed | Its uplink gives it up after 3 s, as for a mute one |
| The new stall of both ends killed the sources that a seed leaves alone. In seed 2 nothing expired, even for the receiver that is away for 43 s | It kills the other stream's, and 112 deliveries expire again |
| On bad links, a report of loss passed for news of a dead link | Only `down` counts |

247c808 lacks the client's leases and the ages that pass between writers. In seeds 1 and 2, for 200 s, it broke `falls_silent` 4 and 5 times, and `disk_bounded` in both.

## Runs of the stricter rules

These were on 8ce5dcc and bdcad35, with a 4-core machine for each run, or 8 cores for B, C and I.

| like | runs | held | what broke |
| --- | --- | --- | --- |
| A | 28 | 27 | seed 123: `falls_silent`, by the Python client's 250 ms |
| CI's, B, C | 5, 1, 1 | all | |
| F, with the clients on other cores | 4 | 4 | |
| G, with 20 busy processes for each core | 6 | 1 | `recoverable` in five. Seed 2 also met the 250 ms, and seed 4 broke `expiry_reported` |
| I, emulated | 4 | 3 | seed 14 on 8ce5dcc: a restarted keeper's link was called `corrupting`. It held on bdcad35 |
| 1% of packets damaged | 9 | 9 | |
| a rota | 13 | 11 | on 8ce5dcc, seed 3: `alarms_true`, and seed 8: `entry_links_true`. Neither came back in one more run each |
| H, the second time on E's links | 2 | 1 | `alarms_true`, by the checker's fault |

In the first H, nodes rightly called their files damaged. The checker had put old folders back without syncing them, and then cut the power. It now syncs all but a keeper's log,
and accepts `disk_damaged` only from a keeper whose copied log met a power cut.

The other breaches, apart from G's `recoverable`, were the system's.

| breach | cause | fix |
| --- | --- | --- |
| `falls_silent` | The Python client's wait for renewals took all of the 250 ms by which a state may be late | fb9ddab |
| `expiry_reported` | Batches that had come live, and had not fitted in memory, expired with no event and no alert | 37988bc |
| a sound link called `corrupting` | A restarted neighbour's first frames fail the old session's seal until the handshake ends, which loss can delay | bdcad35 |
| | A starved neighbour went on sealing for the session before | 9d39248 |
| `alarms_true` | A proof was replaced during a start. The listed length cut the new file short, and the node called it damaged | c6666e8 |
| `entry_links_true` | Only the last link was listed if an uplink's statement was lost | f584bf8 |
| | An error that one receiver saw alone was dropped whenever another had been seen twice. Sightings now also go out three times | ace40a5 |

## After those fixes

At 53dc7c1 none of those breaches came back. A held in 12 runs, CI's in 6, a rota in 8, damaged packets in 4, F in 6 and B in 2, and so did D, E, H and I on six machines.

| like | runs | held | what broke |
| --- | --- | --- | --- |
| I, emulated | 5 | 4 | seed 13: `recoverable`, for 435 deliveries |
| C, on 8 cores in place of 32 | 2 | 0 | seed 201: `recoverable`, for 1,021. Seed 12: `decoded_within_t` |
| G, with 20 busy processes for each core | 6 | 0 | only `recoverable`, for 126 to 11,404 |

**I was a bug.** A receiver came back holding some of the expired batches. It waited a second at each hole between them, while batches that it could have fetched
expired too. Since d1e5ad6 it passes all expired holes after one wait.

**C looks like overload, which we have not shown.** The load average was 15 to 16, and a recorder lacked a processor for 9 s. In seed 12, before the first fault, the receiver behind a liar had
repaired 1,147 batches and corrected 1,097. On 32 cores at d1e5ad6 it repaired none, and both seeds held. That changed the machine and the commit at once, and an earlier run on 8 cores had held.

**G is outside the promise,** which needs processor time. We sampled each node's threads. Relays got 2.5 to 3.1% of a core and waited for one 70 to 82% of the time.
On quiet machines they use 4.8 to 10.5%.

## Three breaches at d1e5ad6

J's seed 13, the emulated I above, now held. We changed no rule for the three that broke, and repeated none of them.

| run | what the records show | whose |
| --- | --- | --- |
| I on six machines, seed 13 | `sub-1`, behind liars of ranks 1 and 3, was connected from 110.9 to 125.4 s. From 116 s it delivered 17 to 43 batches in each 2 s, while 131 to 258 were acknowledged. It was then connected for only 13 s of the next 38, and lost 379 | the system's |
| F, seed 201 | `sub-6` came back at 56.5 s, stayed at the edge of expiry for 28 s, and lost 1,246. `sub-1` came back at 88.4 s, got a notice each second and no batch of that stream until 96.6 s, and lost 111 | the system's, unless it lacked processor time, which we did not sample. The load average was 18 |
| J, seed 208 | `core-1` was paused from 101.2 to 108.6 s, and then spoiled 21 generations in 20 ms. Every receiver had delivered them by 106.7 s. It next lied at 123.3 s, and a monitor named it at 123.6 s | probably the rule's, which takes a path for proof that a receiver got the error. The records do not say whether those packets reached one |

The first two seeds had held at 53dc7c1. A seed fixes the faults and not the timing, so one run of each cannot tell chance from a regression.

## The table as it stood for 0.3.0

These were of d1e5ad6, but for C on 8 cores and G, which were of 53dc7c1. The runs that the next section leaves out have not been repeated.

| run | where | seeds; seconds each | declared rate | acknowledged, delivered | seeds that held |
| --- | --- | --- | --- | --- | --- |
| A | 4 cores | 1 to 6, 201 to 206; 90 | 100/s | 125,320, 912,650 | all 12. The slowest naming took 3.4 s |
| A, short | 4 cores | 1 to 6; 25 | 10/s | 2,702, 25,057 | all 6 |
| A, with a rota | 4 cores | 1 to 6, 8, 201; 90 | 100/s | 84,489, 614,696 | all 8 |
| A, with 1% of packets damaged | 4 cores | 1 to 3, 201; 90 | 100/s | 40,976, 297,268 | all 4 |
| B | 8 cores | 10, 201; 90 | 1,000/s | 178,027, 1,245,533 | both |
| C | 32 cores, with disks in memory | 12, 201; 60 | 2,000/s | 274,506, 1,888,505 | both |
| C, at 53dc7c1 | 8 cores, at a load average of 15 to 16 | 12, 201; 60 | 2,000/s | 260,535, 1,784,824 | **neither:** `decoded_within_t` broke in seed 12, and `recoverable` in 201 |
| D | six 4-core machines, with 23 power cuts, three times of all six at once | 8; 360 | 100/s | 38,013, 278,121 | held |
| E | the same with 8 power cuts, 2 to 4 ms of delay, 2% loss, 1% of packets 10 ms late and 1% repeated | 11; 180 | 100/s | 22,479, 161,747 | held |
| F | all 27 nodes on one core, and the clients on three others | 1 to 4, 201, 202; 90 | 100/s | 60,670, 436,835 | **5 of 6:** `recoverable` broke in seed 201 |
| G, at 53dc7c1 | 4 cores, beside 80 busy processes | 1 to 6; 90 | 100/s | 52,521, 349,283 | **none:** `recoverable` broke, and no other rule |
| H | D's machines with 6 power cuts, twice of all six. The busier stream's keepers write directly to disk | 21; 120 | 1,000/s, a quarter of it offered | 30,774, 205,906 | held |
| I | D's machines with no power cut, 2 to 12 ms of delay, 4% loss, 10% of packets 10 ms late and 5% repeated | 13; 180 | 100/s | 20,280, 143,785 | **`recoverable` broke** |
| J | 8 cores, with I's links emulated | 13 to 15, 201 to 209; 180 | 100/s | 244,650, 1,776,719 | **11 of 12:** `named_in_time` broke in seed 208 |

## The rebuilt catching up

The machines were virtual AMD EPYCs (family 26), and slower than those above: C acknowledged 50,000 to 93,000 batches in a seed, against about 130,000.
So we also ran 0.3.0 on them, under today's rules. It breaks `true_age` throughout, since its ages do not run from the call. Each cell is one run, and counts the losses that the rule does not excuse.

| run and seed | 0.3.0 | near 471f3e6 | near f8aaadb | near a4adf25 and 92b2df5 |
| --- | --- | --- | --- | --- |
| J 201, 207, 209, 302 | 5,497, 1,972, no result, 2,114 | 2,257, 1,043, 1,061, 1,068 | 0, 0, 2,813, 1,218 | |
| J, ten other seeds | | 48 in 205, 126 in 208 | | |
| I on six machines, 13, 209, 302 | | 737 in 13 | | 274, 330, 1,189 |
| C 12, 201, 301, 302 | 0 in 201 | 0, 0, 3,625, 0 | | 0, 0, 1,458, 6,033 |
| F 2, 3, 302 | 0, 0, 244 | 0, 770, 14 | | 0, 0, 436 |
| G 2, 4, 6 | 82, 1,479, 11,413 | 0, 0, 291 | | |

The builds were of the working tree, shortly before or after those commits.

**We first suspected the emulator.** Its three workers carry about 100,000 packets a second, and here they ran up to 8 s late, which the rule does not know of.
Six workers lost 0, 0, 7,511 and 1,110 in J's four seeds, so we left it at three. I has no emulator, and it lost batches on machines with processors to spare.

**In I the live feed stayed on.** We read the counters of `sub-1` and its only uplink, a liar, every 2 s. In seed 302, from 167 to 171 s, it was 3,000 batches behind and still took
132 live batches a second. Repairs came at 50 a second, against 150 to 290 while the feed was off or idle. By 169 s the uplink had served about 1,160 answers, and about 460 had come. For 7 s no batch of the
busier stream was delivered, although 570 were repaired. We think that the second request after a spoiled answer waits behind that queue, and have not shown it.

**In C a receiver rode the edge of expiry on an idle machine.** Load and faults end at 60 s. In seed 302, `sub-1` got one batch from 66 to 74 s, and then about 100 a second of the quieter stream
while 300 a second expired. It hit only the two receivers that have a slow second reader. We have not found the cause.

**`true_age` can blame the system for the recorder.** The rule starts from the recorder's note of an offer, and excuses only waits of over 30 ms before the call. Five runs of A and C broke it, for one or two
deliveries each, by up to 11 ms. We left the rule alone, and now record the time of the call too. In A's seed 4 the calls came 7 to 13 ms after the notes, and no age was too low from the call.
In seed 3 one age was 0.4 ms too low even so. A recorder that lost its processor between its clock and the client's would explain that, which we have not shown.
The rule now starts from the time of the call, and can still blame the system for such a wait if it is under 30 ms. It is stricter in three ways. A starved publisher is excused only until its call returned,
and not until the acknowledgement. Offering a request again no longer moves the start of one that was acknowledged. Batches that stay in doubt are judged too.

**G's late namings are not new.** In seed 2 a receiver had the proof at 62.8 s, and a monitor about 10 s later. 0.3.0 took 17.7 s from the 20th generation there.

Run E held near f8aaadb, with 11 power cuts, five of them at once: 21,510 acknowledged and 152,505 delivered.

## Before and after e979ca3

87a55e4 and e979ca3 answer those two findings: a passing `now` reader left the feed on for good, and a slow reader fetched at the pace of expiry. We changed no rule between these runs.

| run | near b25015f | near e979ca3 |
| --- | --- | --- |
| A, six seeds | `true_age` in 1 and 3, by 0.04 and 1.1 ms from the note, and not at all from the call | not run |
| C, four seeds | 4,055 lost in 302 | all held |
| F, eight seeds | `cuts_reported` in 2, and `progress_holds` in 202 | `cuts_reported` in 201 |
| G, eight seeds | 627 lost in 1 and 61 in 3. `named_in_time` in 3 and 4, and `cuts_reported` in 1, 3, 5 and 6 | not run |
| I on six machines | 1,282 lost in 13 | 13, 209 and 302 held |
| J | 6 of 14 lost batches: 309 in 13, 1,227 in 202, 2 in 204, 30 in 205, 76 in 208, 3,963 in 302 | 1,198 in 202, 67 in 205, 1,045 in 302. Seeds 204, 208 and 209 held, and the other eight were not run |

J's emulator ran 1 to 2.6 s late at worst, in seeds that held too. Seeds 202 and 205 have not been tried on real links, which would tell its share.
`progress_holds` broke in three runs of F on earlier builds, where a monitor ended with no word from a receiver. Nothing was changed for it, so it can come back.

## The emulator's share in J

With three workers on the nodes' 8 cores, the emulator carried 80,000 to 120,000 packets a second, and ran 0.1 to 1 s late for most of a run. Two thirds of its time was the kernel's, so another language would have gained little.
Traces from it also showed a fault of ours, [a first window of 1,321 batches](long-paths.md).

| emulator | build | held | broke |
| --- | --- | --- | --- |
| three workers, shared cores | 652bfe9 | 202, 205, 209 | 202 again (1,136 lost), 302 (608) |
| six workers, shared cores | 652bfe9 | 202, 205, 302 | 209 (19) |
| three workers, shared cores | near 7a91969 | 13, 202, 209, 302 | 202 again (636), 302 again (1,759), 205 (2,031), 208 (91, and a naming after 7.5 s) |
| eight cores of its own, which other work disturbed: up to 1.9 s late at times | near 7a91969, and 986b30d | 202, 205, 302; 201, 207, 208, 209, 302 | none |
| the same, undisturbed: at most 0.14 s late | 56ce464 | 13, 202, 205, 208, 302 | none |

So J now gives it those cores (5dd8112). A model that had not written the change agreed that the old run was wrong, and found the new one less strict in one way: nodes no longer meet a shared queue of seconds. Under such a queue they can still lose batches.

## Overload is not a failure to decode

Once a receiver left its feed sooner under overload, `decoded_within_t` broke in C 12 and 302, F 2, and G 2, 4, 5 and 302. It compared all repairs with corrections, though only 1 to 9 receptions had failed where we read the counters.
Our first replacement trusted the receiver's word that it was behind, and a model that checked it showed that a product which dropped spoiled generations would pass. It now takes the kernel's figures too.
That broke C 12 once more, as the idle half second before the load outweighed three with none. Only samples within the load count now (f7b2517), which another model checked, and that record was judged again.

## Release 0.4.0 in short

Its last code, 69e566e, was checked on 6 cores, in one run of this checker and 17 of a third judge, which also rotates keys, edits topologies, restarts logs, stops clocks and hangs disks.
Every rule held in all 18, over 57,167 acknowledged batches. Those runs avoid the known issues, and testers were still finding new ones at the end. [The journal](#from-4bdd7c1-on) has every run.

Not checked on it: the full load, runs C, F, G, I and J, real power cuts, snapshots of memory, an embedded receiver, a replaced gateway, access grants and refusals of bad input.

## The standing runs, before 0.4.0

Each run has 27 nodes: two streams with a standby each and three and five keepers, seven relays, six receivers and two monitors.
`retention_s` is 35, the least allowed, and only the second stream keeps batches for longer. Seeds vary the plan and quarantine.

- **Load.** Two publishers on each stream offer 1 to 49,152 B at random, at 95% of the declared rate on average and up to 180% in spells.
  The second stream has a fifth of the first's rate. One subscriber stalls, two read ten events a second, and others join late.
- **Faults** overlap, with one about every second. Nodes of every role are paused, are killed and come back with an intact, old or empty disk,
  and are cut off one way or both. A source dies with a keeper's disk, a whole log dies at once, and standbys take over. One receiver is away for 28 s, and one for 43 s.
  Sources also die just before three receivers are paused. Only power cuts hit the other stream's sources, so its batches expire as early as they may.
- **Liars** spoil 40% of what they forward. Two, one behind the other, have ranks that sum to t. For 6 s a third, a receiver's only uplink, exceeds t.

Runs are on virtual AMD EPYC machines of shared hosts, whose speeds vary. These are of releases before 0.4.0. Each seed ran once, and every rule held in each.

| run | where | seeds; seconds each | declared rate | acknowledged, delivered |
| --- | --- | --- | --- | --- |
| A | 4 cores | 1 to 4, 501, 502; 90 | 100/s | 60,717, 442,260 |
| C | 8 cores, with disks in memory. They carry about two thirds of what is offered | 12, 201, 301, 302, 501; 60 | 2,000/s | 454,286, 3,125,061 |
| F | all 27 nodes on one core, and the clients on three others | 1 to 4, 201, 202, 301, 302, 501, 502; 90 | 100/s | 97,427, 693,742 |
| G | 4 cores, beside 80 busy processes | 1 to 6, 301, 302; 90 | 100/s | 59,335, 406,947 |
| I | six machines of 8 cores, with 2 to 12 ms of delay, 4% loss, 10% of packets 10 ms late and 5% repeated | 13, 302; 180 | 100/s | 41,270, 294,330 |
| J | 8 cores, with I's links emulated on 8 more | 13, 201, 202, 204, 205, 207 to 209, 302, 401, 402; 180 | 100/s | 228,850, 1,664,416 |

None of these cuts power, takes turns among plans or damages packets. The commands below do, and [the journal](outside-checks.md) has what they found on earlier builds.
[Testing](../docs/testing.md) has the simulator's runs, and larger ones.

## What those runs leave out

In the loss scenarios of [`scenarios/failing/`](../scenarios/failing), repair does not use all the room that the rule counts: deep fades, long lossy trunks, queues of seconds and starved relays.
That makes a complete subscriber late. It loses batches, with a notice, only where the log keeps them for little more than `retention_s`. `rankcast lab sim FILE --keep 600 --seeds 100` runs one as a deployment would.
One loss is left at the default: a subscriber that returns after minutes, beside a current one that must not be late, on a link that the live feed nearly fills.

F and G depend on the host. On one with a load average of 50 to 180, slightly earlier builds lost batches, named a liar after up to 6.6 s, and once paused publishing for 8.7 s. [The journal](starved-nodes.md) has those runs.

The second checker does not try clock steps, key rotations, topology changes, log restarts, or colluders
that cover for each other. [The lab's scenarios](../scenarios) do. Nor does it judge rates and delays, access grants, refusals of bad input or positions,
a notice's signature, two running copies of one source, full disks, or a publisher's 3 s to fail over, for which `goes_on` allows 8 s.

## Repeating those runs

```sh
checker/run                                        # six of run A's seeds, in under three minutes, on 20 free cores
checker/run C                                      # also F, G and J: their standing seeds in turn, on the first 4, 8 or 16 cores that it may use
checker/run J 202 302 --out records                # chosen seeds, and further flags
checker/run I                                      # I's seed and links, emulated on one machine
checker/run --seeds 1 --loss 0.08 --flipped 0.005  # bits flipped as on a real network, where UDP's checksum fails
checker/run --duration 25 --rate 10                # the short run
checker/run --commands                             # addresses, receipts and replies, with automatic failover
checker/run --turns                                # a rota of three plans, which needs a rate of 100 or more
```

It needs Python 3.11, `ip`, and leave to make network namespaces. It builds a binary unless `RANKCAST` names one. It prints a line of JSON for each seed, and keeps the records if a rule broke.
Link conditions need `/dev/net/tun`. `--damaged` flips bits that no checksum finds. They apply to every link, and `emulator_overdue_s` is the most that a lack of processor time added.
Honest nodes are plain `rankcast node` processes, and liars are the lab's. A kill on one machine keeps the page cache, so only power cuts on several machines test syncing.
Torn direct writes are tested by [the log's simulation](../docs/log.md) and
[`power-cuts-direct.toml`](../scenarios/power-cuts-direct.toml), and failing syncs by that simulation.

On several machines, `deploy` takes the link conditions as a description of the network, and imposes none. `host` needs root, and leaves routing rules and a network interface behind.

```sh
checker/run deploy grid --hosts 10.0.0.1 10.0.0.2 10.0.0.3 --duration 360   # for direct writes: --rate 1000 --offered 0.25
# For I: --seed 13 --duration 180 --delay-ms 2 --jitter-ms 10 --loss 0.04 --late 0.1 --repeated 0.05
# On each machine, with a copy of grid, and again after each power cut. Records must be where the cut loses nothing.
checker/run host grid --index 0 --start 1800000000 --work /data/nodes --out /safe/records-0
checker/run judge records-0 records-1 records-2
```

## The checker's allowances

The second checker times silence from the newest signature that can have reached the subscriber. For that and for ages, a recorder has 0.25 s to note an event,
not counting the time that it measurably had no processor, and nothing if it called after the deadline. Other rules allow 0.5 s, and naming, which is
timed at the monitors, none. A lie counts toward the 20 unless no receiver can have got it: it went to a relay over 1 s after that relay's receivers had the batch,
or on a session that had ended while the liar was paused. Each rule has a test that doctors a record to break it.
