# One stream clock

This replaces the inference of stops in [ages.md](ages.md) and `bugs/18-stopped-clocks-make-commands-young.md`. Its code is last in aac82bb.

## The problem

Each writer had a clock of its own. Receivers kept a history of ties for each, keepers' clocks stood in for dead ones, and the source listed its own stops.
That took 761 lines in three files, and a tester found a hole in most rounds of it. Three kinds of stop still made commands look young, and restarts under jitter made them
look seconds old. Then an ordinary step turned out to lose commands: a version that gave the source and a receiver new keys left 4 to 59 of 4,700 without an age, in every run.
The new receiver lane had never tied the old writer's clock, and nothing else held it.

## The design

A stop only makes a clock late, so the highest of several is right if any one ran. The rules are at the top of `order/src/heads/clock.rs`.
Each part was added for a case that failed without it. Figures are from the virtual time of `order/tests/delivery`, unless they say otherwise.

| part | without it | with it |
| --- | --- | --- |
| One clock across epochs | the rotation above | none of 4,620 left out, on real processes |
| A new writer starts from the upper bound | by argument: each hand-over loses a one-way delay, so ages fall too low with no stop at all | none too low in 200 runs of 20 boots, with 60 ms of jitter |
| The writer is raised only to a lower bound | 0.4.0: up to 0.7 s too high after 52 restarts with 300 ms of jitter | under 0.3 s, which is one answer's jitter |
| Nodes remember it until their next boot | short stops among restarts left ages 22 and 206 ms too low, and a restart of the whole log left none | none too low in 800 random runs |
| Keepers hand on since when they have watched | 17 of 600 random runs with boots had an age too low, by up to 7.6 s | 4 of the same 600, and 8 of 1,200 |
| It takes two machines to vouch for a time | those 8 | 5 of 1,200 |
| A machine that has stood still vouches for nothing before | stops of the source and its only keeper, one after the other, left ages too low | they are unknown |
| Only a poll of 10 ms or less hands the watch on | short stops among boots on slow links left ages 111 and 287 ms too low | they are unknown. With the row above, 3 of 1,200: see "What stays" |
| Ages at hand-over, in feeds and the client | a batch that waited kept its age through a stop that a relay, a cut or a slow line hid | those three expected failures pass |
| A stamp goes by readings from before the call | 0.35 s for a batch of 2.25 s, after its publisher's stop | right |
| A command waits for a tie | 191d710 gave no age at once, and a cut of 2.5 s cost a slow reader 861 of 1,000 | it is fresh when ties return |
| Ties by a second connection | on a line too slow for a burst, ties lapsed on their way, and batches had no age | each has its age |
| One round of heads in 0.4.0's last epoch | 10 of 12 upgrades under load lost 1 to 17 commands, on real processes | 0 of 12 |

## What it costs

| | 0.4.0 | now |
| --- | --- | --- |
| Age above the truth, with keepers 1, 10 and 40 ms from the source | 8.6, 8.7, 8.7 ms | 10.4, 28.7, 88.7 ms |
| Idle messages in 600 s, on a ring of 8 relays | 32,904 | 33,032 |
| Their bytes | 2.95 MB | 3.55 MB |
| Of those, sent by one receiver, and by one relay that passes only heartbeats | 13,200 and 122,832 | the same |

Polls and heads carry tagged fields, which is where the bytes go. The watch has since added one more. A new epoch takes its first request one round trip to the keepers later. A keeper writes about 100 bytes every 10 s, and never syncs them.

**The round trip in every age** is the real price. A stop of the source that is shorter than that looks just like a poll that was slow one way, so a bound has to allow for it.
0.4.0 avoided it at receivers that kept running, by their earlier ties. We worked out a small form of that, a running maximum of the writer's own readings, and did not build it:
it is too low when source and receiver stop together, which was one of the bugs to mend.

## Choices

**Naming the clock.** A flight of format 4 has no room for an id, but it has an epoch. So a clock is named by the epoch that started it, and a head gives the range of epochs that it covers.
That serves both formats. One keeper that missed a new clock could still lead a later writer to revive the old one, across epochs that were not on it.
Asking the log for the last flight's epoch would rule that out, and tie the clock to the claim. A random origin makes it harmless in one line: the stray stamps lie years away.

**Receivers of 0.4.0** take the stream clock for a keeper that never restarts. With their clock code put in the place of ours, no test of stops gave an age too low.
After a stop of 90 s, their ages were up to 0.35 s too high for a while. That was run before the watch was added, which uses 0.4.0's own mark for an unwatched time.

**Carrying doubt.** A keeper that learns the clock anew cannot vouch for a short stop before that. 0.4.0 passed the doubt on, which is why its ages grew with every restart.
Any rule has to err on one side here: a run with a short stop before each restart, and one with no stop whose polls grow slower one way, bring the same messages.
Remembering the clock through a restart avoids the choice. After boots on slow links we give no age, which costs only a receiver that starts later, and only commands from before.

**How long to wait for a tie.** For as long as the command is valid, since handing it over with no age loses it. While the log is halted or out of reach, waiting costs nothing more.
If the log goes on and nonces get no answer, the batches behind would expire, so the wait then ends. Streams share one queue, and one that waits is passed over.

## Wrong guesses

- *A keeper's bounds can simply be replaced by a new epoch's.* A writer that stops between reading the clock and telling it would then erase the stop from every keeper. Found by reading.
- *A restart of the source with all keepers may forget the clock.* That is what an upgrade is, and a flight is nearly always on its way.
- *Stored flights of 0.4.0 may have no age.* For the same reason. The test of the upgrade failed only now and then, which hid that most upgrades under load lost commands.
- *A source that runs on is witness enough.* It cannot see its own stop, and 0.4.0 knew that. Twenty random runs had passed, and 600 showed it. The same then held of a lone keeper.
- *A tie can travel with the batches.* Not behind 2 MB on a slow line.

## Upper bounds that fell

[Stamps that keepers hold](held-stamps.md) have since replaced the first three parts here, and count the short stops under "What stays".

Two stops that 0.4.0 counted were lost, and had one cause. A slow exchange leaves a wide bound, a stop hides within it, and a quicker exchange then lowers the upper bound.
A quicker way with no stop brings the same messages. So what was stamped before must keep the higher bound, and only later stamps may have the lower.

| part | without it |
| --- | --- |
| A new writer whose polls grow quicker moves up to the keepers' upper bounds, no further than its heads have allowed | a stop of 400 ms within a first poll of 450 ms was lost |
| What only made up for a proven stop does not use up that room | an age was 437 ms too low |
| A keeper whose upper bound falls by 0.1 s gives up its watch, and a keeper's head counts a wide bound twice | by argument: the same after boots of keepers, and ties that the writer outruns |
| A receiver that sees the clock lose time across a change of signer distrusts all stamps that the old writer can have reached | 884 ms too low: the stamp lay ahead of the clock, and so above the floor |
| A tie that is tighter than all before is a *slip*, which earlier stamps add to their ages (`wire/src/slips.rs`) | by argument: a relay that is slow from the receiver's start hides any stop of the whole log |

Later batches pay nothing: the new tests find them within 20 ms of the truth. Earlier ones keep the excess that a prompt reader saw. While the source is silent, keepers over 50 ms from it add one more round trip to ages.

What lost:

- *Unknown ages after a fall.* A slow first poll or nonce is ordinary, so that would cost fresh commands.
- *Slips in heads.* Putting the clock forward records the same, with no new field and no list to merge.
- *One tie for each slip, with its own floor.* It was built first, but clients take the tightest tie and know no floors. They now get stamps and ties with the slips added, and need no change.
- *The guess that the relay hid the keepers' stop.* A slip alone did not mend that test. The floor was too low.

800 new random runs had no age too low.

## What stays

Two runs that give every node the same inputs, at the same readings of its own clock, must give the same ages. So no design counts these, but for the second entry:

- **A stop of every clock that spans the time.** That is the source with all keepers that remember the clock, unless the receiver ran through it and asked. `hidden_stops.rs` shows it.
  In one of the 3 runs above, the test's perfect log let a writer commit with no keeper in reach, which a real one cannot.
  Two were 13 and 20 ms too low. One is the allowance for drift used up, and in the other a slow nonce hid a loss down to the 0.1 s that a receiver lets pass.
- **A stop of under 0.1 s that hides in slow polls,** if later polls are quicker, and one of under 10 ms that hides in slow nonces. Several can add up, if the delay falls in steps that small.
  These are choices, not limits: below them, drift and jitter would keep putting the clock forward. No test shows them.
- **A stop of the reader, between the check and the act.** Ties bound it to 2 s.
- **A stop of a publisher before it has heard the stream clock,** or heard the one that replaces it. Only its own clock times that wait.
- **Input from before `publish` started.** The kernel keeps no time for each byte. A command that has lain in a socket for an hour, and one that a parent wrote just after it started
  `publish`, leave the same state. Taking both for stale would lose the second, which is how inetd and Node.js start a child. A named pipe notes only its last write, which now dates what it holds.
  A terminal dates it from its opening. All these times are on the wall clock, and a step back leaves the times of a younger pipe.

## A stop of all keepers between two polls

All keepers stop for 0.9 s, while the source stamps a batch and then boots. If no nonce made it poll meanwhile, that batch's age is 0.9 s too low. It showed when receivers' nonces changed their
phase, and needs no running receiver, so it is older than that change. In another run nobody stops, and the source boots 0.9 s sooner: every clock and every poll is the same.
Only the stored stamp differs, which lies ahead of the keepers' clock. So keepers now take each stored stamp as a lower bound, as they do a poll. One that is 0.1 s behind it knows that it stood still.
Nothing can count a stop that begins after the last stamp, and ends after the boot: no clock spans it.
A poll with each stamp, at most every 0.1 s, was tried. It did not mend that test, and broke two others.

## The design in 0.5.0: states, stamps and ties

For today's rules, see [ages](../docs/delivery.md#states-and-ages), and [`order/src/heads/clock.rs`](../crates/order/src/heads/clock.rs).

| state | meaning |
| --- | --- |
| live | the source is heard, and the subscription is current |
| behind | it lacks a batch that has been known of for 1 s, its next batch has waited 1 s to be read, or it has not caught up since it began, since a silence, since a stop of the receiver's clock, or since a batch came with no current tie. Or nothing that the source provably signed within a tie's life, normally 2 s, has arrived |
| silent | nothing that the source provably signed in the last 3.5 s has arrived. Keepers may still supply batches |

A batch's **age** is an upper bound on the time since it was [published](../docs/api.md). One with a `valid_for` is **stale** when its age
is above that, or unknown. A relay that delays or replays can make a batch look older, never younger, and cannot make a dead source look live.

| part | how it works |
| --- | --- |
| stream clock | The writer advances it by its own clock, and raises it to what its keepers show, which counts as `clock_stops`. It outlasts takeovers, new keys and restarts, unless every source's and keeper's machine boots at once. |
| stamp | The publisher's lower bound on that clock, when the batch was handed to it. It is at most what most keepers are known to hold. One that is ahead of the writer makes it ask them first. |
| tie | A fresh head's upper bound on it. A receiver gets one every second, and it lapses 2 s after its nonce was drawn. If the topology's delays to a source and on to its keepers add up to over 360 ms, it lasts 1.1 s plus 1.25 round trips. |
| age | The tie, plus the time since, less the stamp. The client works it out as it returns the batch. |

The bound exceeds the true age by the nonce's way to the source, a round trip from there to the keepers, 0.1% of the age and about 5 ms. Each change of writer adds that
round trip again to earlier batches, and each boot of a keeper up to 20 ms. If a way has been slow from the start and grows quicker, only later batches gain. Nodes count `CLOCK_MONOTONIC_RAW` plus the time suspended, which no time daemon slews. Two machines' rates must be within 0.1%.

A batch that a late tie makes look stale waits for the next, which is sought at once. With no tie, it waits for one: for as long as its `valid_for`, and for 1 s at least. It waits only about 6 s if the stream goes on meanwhile. Then its age is unknown.
So is the age of a batch from an earlier stream clock, or from before the receiver saw the clock lose time. A receiver that starts later also needs the word of two of the log's machines
that have run since the stamp, with no pause or boot. Machines within 5 ms of each other pass that word on.
