# A stopped clock made an old command look young

**How it showed.** A keeper's machine was paused with its clock for 7 s, and the source restarted meanwhile. A command that was 6 s old and valid for 2 s then arrived
with an age of 0.2 ms. In another run a source stopped while all its keepers restarted, and a receiver that started later gave ages 1.7 s too low.

**Cause.** An age is the greater of two bounds, by the current ties and by those just before the batch, so that one stopped clock cannot lower both. But ties by
a keeper's clock, which stands in for an ended run's, went into the same list as the writer's own. When the keeper had lost time they sorted before the batch, and
pushed the true ones out. Both bounds then rested on the stopped clock. The same ties could make a dead source look live.

A source finds its own stops by comparing two stamps of one keeper's run. With no run in common it found none, and said so. It also polled only for a
receiver's nonce, so a stop before the first nonce went unseen. That twin was found by reading.

**Fix.** Stand-ins' ties are kept apart, and are only ever the current ones. A stand-in whose clock has provably lost time against the receiver's is dropped. Liveness uses both bounds.
A source polls when it starts to write, when a keeper's link comes up, and every 10 s. It takes every keeper's stamp, and not only the first majority's. A time that no
run spans is listed as a stop of unbounded length, which receivers of every release with format 3 turn into an unknown age.

**Cost.** If all of a stream's keepers restart together, a receiver that starts later has no age for the batches from before. Receivers that kept running do. Three small messages in 10 s.

**A first poll that nobody answers** left the clock unwatched for up to 10 s, while batches were taken, and a stop there made ages too low. A source now counts from the start of its first epoch,
so that time is listed as unwatched. Before its epoch it takes no batch, since a `Publish` call opens only once a majority has confirmed the writer.

**A poll on its way.** A stop is listed as before the start of the poll that found it, but may lie between that start and the keeper's reading. A batch from in between was 0.39 s too young
at a receiver that started later. A listed stop now covers what is dated up to a round trip and 0.5 s after it. A first stamp that comes only after the epoch has begun is listed as unwatched.
So that a plain restart loses no age by that, a source with no answer yet polls whenever a keeper speaks to its writer, which is some round trips before its epoch.

**What is published during a stop** was the breach of `true_age` that the outside check saw on the fixed build. After a stop of 2.6 s, 37 batches were 1.0 s too young, for as long as they were kept.
A publisher that runs on dates its offers by the source's clock as it was before. They are read just after the stop, beside nonces that waited too, so both bounds came from after it.
Now ties from just after a stop are not "earlier" for that same round trip and 0.5 s. By then the source has counted `clock_stops`, on which it ends every call at its next dated offer. The publisher dates it again in a new one.

A relay could also deliver a head from before a stop after one that listed it, which replaced the list. Only the head of the latest tie counts now. That was found by reading.

**Many stops.** A head lists four, and adds earlier ones to the first. Once that one lay after a receiver's first tie, the receiver counted none of them. With real processes, a source that stopped every 7 s and
receivers that restarted, ages were up to 10 s too low. The outside check excused that, as another stop was always near. A receiver now keeps what it was told of the time before its first tie.

**A keeper's first stamp** was taken to watch from the start of its poll. One that was read after a stop hid it, if the other keepers restarted before the next poll: ages were 0.33 s too low.
And if a near keeper restarted and answered twice before the far ones had answered once, the time between counted as unwatched. That ended publishers' calls, and cost later receivers their ages.
A run now watches from its first answer, which brings another poll. A gap between runs is listed for as long as it is open, and becomes final only once a poll's time has passed.

**A hole in that.** A gap also became final at once if a run had to be forgotten, as one has to at every restart from the eighth on. Each then counted as a stop, and a later receiver had an age for none of 150 commands.
Doing so only if the gap lay before that run still left a false stop in 7 of 1,200 runs, all with two keepers that restarted many times a second and the third 0.2 s away.
Now a run is forgotten only once its keeper has a later one and no gap before it is open, so no gap has to be closed early.

**Cost of those.** After a stop of its source, half a second of commands looks older by the stop's length, and publishers reconnect once. They also do so when all keepers have restarted.

**What failed.** A window of 2.5 s at receivers alone, for the time that a publisher may go by old readings. Ages were then loose for longer than the 2 s that the tests allow, and it still missed offers that TCP sends again seconds later.
Refusing offers that lie in the source's future misses those from the start of the stop.

**Short stops.** A source cannot find a stop that is shorter than 0.1 s plus the round trip to its keepers, since a poll that is slow one way looks the same. Each poll was compared only with the last, so any number of them added up unseen.
We had taken that to mean that no fix was possible. But an age needs only a bound, and there is one: the most that a keeper's clock is ahead now, less the least that it has been (`heads/offset.rs`).

- Each fresh head gives that bound, as a stop before `Time::NEVER`, which df1fb0e's receivers pass over. So it works under format 3. A receiver adds it where it has no earlier tie.
- It is the greatest of a majority's, since one keeper may stop together with the source. A keeper's new run takes over the others' bound, and its own stop cancels nothing.
- It shrinks by 1 ms a second, which receivers add to every age anyway. Short stops that provably add up to 0.1 s are listed as one. So is a bound that restarts have taken past twice a poll's time.
- A publisher goes by a reading from before such a stop for up to 2 s. So the earlier ties are now those from 2 s before the batch, or the first after a known stop.

At first a new run took the tightest of the others' bounds. That was the one of a keeper that had stopped with the source, and after a rolling restart an age was 51 ms too low.

**It made new commands stale,** which a tester found on real processes. A new run took over the others' whole bound and added its own round trip, so nine restarts of keepers 40 ms away left ages 0.4 to 0.7 s too high.
And a keeper that had been away brought 0.1% of its absence back as doubt: 0.9 s after 900 s, and a false stop after an hour. A new run now takes the bound over without the others' round trip.
Drift over a time that others watched is no doubt, and a keeper that returns takes their word as a new run does.

**Cost of that.** Every age is about 2 ms higher, and a slow spell of nonces shows in ages for 2 s longer. Batches from before a receiver's or a source's first 2 s are over look older by the round trip to a majority of the keepers.
A fresh head is about 15 bytes longer.

**That made ages too low again** (92f27c5), which a tester found on real processes: by 0.28 to 0.34 s at a receiver that started, after 16 stops of 50 ms and 52 restarts in turn, with 0 to 300 ms of jitter each way to the keepers.
A new run took over the bound less the others' *latest* round trip, so a stop behind slower answers was dropped at each restart. That had no limit: in virtual time 12, 48 and 192 stops left ages 0.28, 1.6 and 6.7 s too low.
Now only a keeper's *quickest* round trip is taken off, and jitter stays in. The tester's case then had no age too low in 3 runs. By reading, a stop can still hide as far as a poll's way out is quicker than in that round trip while its way back is slower.
Random jitter alone did not show the bug in virtual time, where slow first answers left ages too high. The test slows the keepers that run on.

**Cost of that.** Each restart adds jitter to a later receiver's ages. In the tester's case its oldest batches were 7 to 9 s too high, and publishers reconnected four times in one run. In virtual time, nine restarts with 5, 20 and 100 ms of jitter
left a new command about 16, 45 and 300 ms too high, where it had been 15, 30 and 110. Nine with real keepers 40 ms away and 2 ms of jitter left 0.13 s at most.

**A long halt,** found by a tester on real processes. A source listed a stop for twice the retention time, and a receiver kept its ties for as long. But a batch's retention starts at its commit. One that waited 95 s for
its keepers, across a stop of 20 s, was 20 s too young and passed for fresh. A source now lists its stops for good, and a receiver keeps the loosest tie that it has let go.
The cost is that after five stops in one run, the oldest of the four that are listed holds all earlier ones, however old.

**A keeper that stopped as well,** found by reading. If the only keeper that ran on stopped for 3 s and the source for 2, between two polls, the source's stop went unseen. A keeper that has provably lost 0.1 s now counts as restarted.

**A receiver's stop while the whole log restarted,** found by a tester on real processes. A receiver finds its own stop by holding a head against the last tie, through the writer's clock or a keeper's. With a new epoch and new runs
there was nothing to compare, and batches that waited for a slow reader stayed too young by the stop's 1.5 s. Such a head now counts as a stop of unknown length: earlier ties lapse, waiting batches lose their ages, and lent ones are recalled.
That costs a slow reader its waiting commands whenever a source and most of its keepers restart together, and below format 3 at every change of writer.

**A receiver's stop before an outage, which is open.** While no fresh head comes at all, waiting batches keep their ages, and a stop is found only when heads return (`or_of_one_from_which_it_wakes_cut_off`).
The outside check saw it as run 927006: a receiver stopped for 1.05 s, and all keepers went down 0.2 s after it resumed. Its last tie was from before the stop, so ages were 0.23 s too low.
The record fits ages that were worked out before that tie lapsed, and waited in the feed or the client until 2.6 s after the resume: two readers at that receiver had their last ages at the same moment, 51 batches apart.
A tester then showed it 3 times of 3 with a cut, and with an embedded receiver: after a stop of 30 s, commands that were 33 to 45 s old passed for 3 to 15. The reader is told `behind` within 2 s, and `silent` within 3.5.

191d710 cured it, and was undone. Feeds and both clients gave no ages while no tie was current, after a wait of 1 s for one. The tester's case then had none of 150 too young, where it had had 53 to 74.
But a cut looks the same with a stop and without. One of 2.5 s, with no stop, made a slow reader's whole backlog stale, and `subscribe` left out 861 of 1,000 commands that were valid for an hour. That is the worse bug.

Holding such commands until a tie returns would lose none, and was not built. Streams share one queue in a feed and in each client, so one stream's outage would hold up the others until their batches expired.
And a subscriber does not try its next receiver while it holds anything. A cure needs a queue for each stream in all three, and a failover that drops what is held.
Recalling unread batches at each lapse would not do: the receiver has let go of them, so a reader would lose what it held for as long as the cut lasts.

**Stops in turn.** Stops of the source and of its only keeper cancelled each other if no poll lay between them, and without a majority polls were 10 s apart. Unequal ones did so in part: 1 s and 3 s were listed as 2.
A source now polls when a keeper's link goes down, and again as soon as a poll has ended without a majority. That costs two small messages a second to each keeper, while the log is halted anyway.

**Short stops of a receiver added up,** which a tester found on real processes. Each head was held only against the last tie, and only a loss of over 0.1 s was mended. Current ties make up for that, but not across a stop of the source:
after one of 3 s and 25 of 80 ms at the receiver, an age was 1.9 s too low. A head is now held against every tie that is kept, any provable loss is mended, and readers are told once the sum passes 0.1 s.
A keeper's head is held against that keeper's earlier stamp. Going by the writer's clock there took the writer's own earlier stops for the receiver's, and left ages 4 s too high.
Mending by only what is proved left them 23 ms too low after 25 stops, so the allowance for drift is added. The cost is a short `behind`, and a recall of unread batches, for each 0.1 s that is lost.

**An offer that was dated by an old reading,** found by reading. Receivers count a short stop for what is dated up to 2 s after it, but a publisher whose replies were held up went by its last reading for longer.
Both clients now date nothing more than 2 s past a reading. If that would cost over 0.1 s, the offer waits, and an empty request brings a new reading. Dating it early alone would have made
every command stale that follows a stall of its own program. The cost is a round trip after such a stall, or up to 0.5 s with a source of an earlier release.

**Left.** A stop of the source is still hidden by one of its only keeper at the same time, or within the half second from one poll to the next (`nor_one_that_stopped_together_with_the_source`). If they stop together, every clock that spans
that time has stopped, so each node gets the same inputs as in a run with no stop. Only giving no age whenever a single keeper has watched would be right in both, and
`ages_stay_tight_for_a_late_receiver_while_any_keeper_has_kept_running` demands one there. The same would then hold of two keepers that stop with the source.
In 800 runs of 25 random stops, restarts and cuts, before these last fixes, three had an age too low, by 35 ms at most.

Four more stops go unseen. The manual gave them as limits of the design, and tests now show them. The first three tests are in `order/tests/delivery/hidden_stops.rs`, and the last is in the Python client's `test_clocks.py`.

| stop | how it shows | why it stays | expected failure |
| --- | --- | --- | --- |
| of a source with every keeper that runs | A receiver that starts later leaves the whole stop out, from 0.3 to 10 s. One keeper that runs on is enough to find it, even of three | No clock that the receiver hears spans it | `and_if_the_other_keeper_is_dead_and_the_receiver_starts_later` |
| of a source with the receiver | Stops of 0.3 and 0.8 s were left out in 20 runs of 20, ones of 2 s in 2 of 10, and ones of 10 s in none | A receiver counts a listed stop only from before its first tie, and leaves later ones to its own clock | `a_stop_of_the_source_with_the_receiver_counts` |
| of a receiver, whose relay delays heads by as long from then on | Batches that wait for a reader are not told of a stop of 0.4 s, and keep their ages | No head comes before it can have been signed, so it looks like a slower way | `batches_that_wait_are_told_of_a_stop_of_the_receiver_that_a_relay_hides_behind_a_delay` |
| of a publisher's machine, while batches wait in it | After a stop of 2 s, a batch of 2.25 s had an age of 0.35 s | Only the publisher's own clock times that wait | `test_even_if_its_machine_stops_meanwhile` |

Ages are also still too high after many restarts of keepers under jitter (`nor_more_in_all_than_one_answer_can_have`), since a stop could hide in it at each. A new run had only two or three answers to take the quickest from.
While one is young and answers jitter, the source now polls every 50 ms, which is 40 polls for each restart. After 52 restarts with 20, 100 and 300 ms of jitter, a command from before the last 16 was up to
0.27, 1.6 and 1.9 s too high in virtual time, and is now 0.06, 0.3 and 0.7 s (8 seeds each). Taking off the rest is what made ages too low above. The tester's case on real processes was not run again.

Sources and receivers of earlier releases lack these fixes, and below format 3 only the earlier ties count.

**Wrong guesses.** Never letting a stand-in's tie be tighter than the last would have kept one slow nonce in every later age. A poll every 2 s broke the test of a sparse stream's cost.

**Tests.** `order/tests/delivery/stopped_clocks.rs`. All but the test of tight ages across restarts fail without the fix.
Also `rankcast/tests/cli/ages.rs`, `sim/tests/mesh/ages.rs`, and the unit test in `receiver/clock.rs`.

## A source's first commands had no age

**How it showed.** `two_commands_publish_at_once` failed in 17 of 400 runs on a busy machine. Commands from a mesh's first second were left out as stale, though they were valid for an hour.

**Cause.** Keepers begin to count in turn, and a source could have its epoch before most had answered a poll. A head that only the later ones answered then listed an unwatched time.

**Fix.** A source signs no plan, and so takes no batch, until a majority of its keepers have answered a poll. Every later head shares a keeper with those.

**A wrong guess.** Waiting for one keeper's answer left the failures at 17 of 400.

**Cost.** A source that starts may wait for one more beat and round trip to its keepers.

**Test.** `even_if_it_has_its_epoch_before_any_answer_to_its_polls` in `sim/tests/mesh/ages.rs`.

## Closed

[One stream clock](../stream-clock.md) replaces all of this, and says which stops no design can count.
