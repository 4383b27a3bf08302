# After disks went back in time, numbers were used twice and subscribers were not told

**How it showed.** The source's and the keepers' disks were put back together, and a relay that knew better was heard 2 s late. By then "new" had been acknowledged as 2,
and a subscriber that had taken "old" as 2 skipped it with no notice. And with every keeper's disk lost within a second of a log restart, a source with its own disk did the same.

**Causes.** The source did not wait for its witnesses. Its own note lags by up to a second, and held a number but no epoch, so just after a restart of the log it said nothing of the new era.
And a position was only a number, so a subscriber could not tell two histories apart.

**Fix.**

- The note holds the epoch too, and an epoch's first batch waits until it is saved, for 1 s at most.
- If most keepers have heard no writer since they started, a source that starts waits until its relays' links are up, for 3 s at most. This only narrows the race, since no dead relay may halt a stream.
- Each flight has a history: a hash of its batches' entries and of the history before. From format 4 its header gives both, a writer's heartbeat gives the latest, and a position holds the last one seen.
  A subscription fails when the stream does not follow its history, or when a writer's fresh head lacks what had been acknowledged before it was asked for.

| option for telling subscribers | why not |
| --- | --- |
| the epoch in each position | Keepers that are put back grant the same epochs again. |
| the last batch's own hash | Commands repeat, so two histories can agree on one batch. And it cannot be checked once that batch has expired. |
| a new era after every cold start | Every power cut would send every subscriber a gap, and a second restore would repeat the era. |

None was measured, as they differ in what they cover.

**A hole in that.** Fewer numbers were used again than had been lost, the source then heard a witness and stopped, and operators restarted the log. A subscriber beyond the log's end got only the notice
of void numbers, and skipped 187 acknowledged batches. A gap dropped its history, and the log had none at its number. Failing every position inside a void would end all subscriptions whenever a log is lost or merely put back.
So the question is whether the log's end leads up to the subscriber's history. A history's high bits are now its flight's time on the wall clock, or the time before if that is later. One with a later time cannot lead up to
one with an earlier. That needs no new field in positions, clients or headers, where a receiver's list of past histories would have been bounded, and lost at its restart.
At first it also judged a lost batch that a receiver still held among the void numbers, which failed two sound subscriptions in a run on real processes.

**Another.** Only a batch gave a position its history. One from `now` or `oldest`, or just after a gap, had none, and skipped numbers that were used again with no notice.
Now every head has the history, a keeper's too, since `now` may be asked while the source is dead. `now` takes that of its fresh head. Nobody has the history at an expiry mark,
so such a position takes only the time of a head's: a history with a hash of 0, which the log's may not be later than. Void numbers leave the same of the subscriber's own.
Learning it from the next heartbeat would have changed no message, but a position is saved at its `begin`, and may be the last thing saved for days.

**A third,** found by reading. A wall clock that went back with the disks, or had once been far ahead, hid both. So a history also counts branches, in 8 bits. A writer begins one unless every keeper
in its majority has been sent a flight since it started, as only there can a log have been put back. A log that ends on a later branch cannot lead up to a position in its void.
A position after expired numbers now has the whole history if nothing follows them. The time has 34 bits and the hash 22, where it had 28.

At first a branch was a random tag (3c653f9), and the log had to end on the subscriber's or the one before. That told nearly every fork. But a tester restored a backup from before two power cuts, and sound subscriptions failed.
A position cannot list all its ancestors, so either that or a missed fork remains. The count misses one only if the wall clock went back and the lost batches began as many branches as the fork did:
the expected failure `nor_does_it_though_the_wall_clock_went_back_and_the_lost_batches_followed_a_power_cut`.
A tester found that the count can still feign a fork: an older backup is restored and restarted, and then a newer one from two power cuts later. Its end is on a later branch than the subscriber's batch of the era between,
just as after a real fork with the clock put back. Not comparing across eras would hide such forks, so it stays: the expected failure `nor_if_an_older_backup_was_restored_before_a_newer_one`.
A position at an expiry mark with later batches, saved before it took any, at first had only a time, since a tag there may rightly differ from the head's. A count there can only be lower, so it now has the head's branch too
(`a_position_between_expired_batches_and_the_next_is_told_though_the_wall_clock_went_back`, found by reading). It is left with the same blind spot as any other position.

No position of a fixed size closes that. Take a log that ends at 2 after a cold start, and a subscriber at 9, some cold starts later. Either its 2 is the log's, or the log was put back to 1 and wrote another.
The log is the same in both, and with the wall clock put back so is the order of times. So the position must say which 2 it took, and the log may end at any of its earlier branches.
Keeping the tags of the last few would move the limit, and not remove it. Failing whenever it cannot be told is the tag's rule, which ended sound subscriptions.

**A witness further on,** found by a tester on real processes. The source's own relay had restarted, and heard the new source first. It then dropped the witness's heartbeat as out of date, so the source never learnt of it.
A relay now passes on an earlier heartbeat that reaches further than any that it has (`so_does_a_witness_further_on_that_is_heard_after_the_source`). That was not enough: see the end of this file.

**Cost.** A byte in each promise. 17 bytes in each header, 12 in each head, and 9 in a keeper's answer to a poll. A gap has a new field. One sync of the source's disk before an epoch's first batch. A cold start takes up to a round trip and 20 ms longer, or 3 s if one of the source's relays is dead.

**What no fix can reach.** A source with no witness in reach still gives a number a second content. It cannot be told from one whose deployment has just had a power cut, and whose relay is dead.

Likewise an order can restart the log twice: if one keeper missed it, another's disk is put back to before it, and the third is dead, the two have exactly the disks that the order was meant for.
Any witness stops that (`a_source_keeps_an_order_from_restarting_the_log_twice`). So does the keeper's own topology, if only its log was put back: a bare majority now takes only an order
that reached it while it ran (`an_order_restarts_the_log_once_though_no_witness_is_left`). The cost is a second order if one of them restarts before the first is carried out.
If its topology went back too, the same nodes get the same order on the same disks, so only a change to the order could help. It would have to name the keepers' present runs, which needs a monitor that hears them
in the midst of a disaster, or lapse by a wall clock, which a restore may put back. Neither was built. That is the expected failure `even_if_the_keepers_topology_was_put_back_too`. Subscribers are told by their histories.

**Tests.** `sim/tests/mesh/put_back.rs`, and `a_source_notices_the_loss_of_every_keepers_disk_however_soon_after_a_restart_of_the_log` in `log/tests/sim/restoring.rs`.

**A late witness, again.** A tester reran the case that 4469caa was for, and it still failed, 2 times of 2. There were three causes.

| cause | fix | test |
| --- | --- | --- |
| The source waited only for its own relays, which had restarted and knew nothing. | It waits for three declared round trips from them to the furthest node. If the keepers have a log and no heartbeat has come, it waits the whole 3 s. | `even_if_a_batch_is_offered_before_that`, `or_if_every_disk_is_empty_and_the_witness_is_far_away` |
| Once the source had used as many numbers as were lost, a relay dropped the witness's heartbeat as no further than its own. | A relay passes on an overtaken heartbeat of another epoch, or from before the first that it heard in this one. It does so once, and for 20 a second at most. | `a_witness_that_comes_too_late_stops_the_source_however_many_numbers_it_has_used` |
| Restored keepers grant the lost writer's epoch again, and the source took every heartbeat of its epoch for its own. Found by reading. | One with a serial below its first is another's. | the same |

Comparing histories at the relay was the first idea. It tells only heartbeats with equal numbers apart, and the source has usually gone further. The source knows where its epoch began, so it judges.
A lying relay gains nothing: it could always show the source any old heartbeat, and a sound log covers them all. It can end the long wait early, or use up a neighbour's 20 a second.

At first the writer waited 3 s whenever it had been shown no heartbeat. Two tests of expiry then failed, which restart the log's nodes every 1.4 and 2.5 s with no mesh around them. The wait is now asked for by the source that has a mesh.
The same would befall a real one if every relay and receiver restarted with it that often. Empty keepers get only the short wait, or every new deployment would start 3 s late.

The cost is that wait at a cold start: 0.84 s with receivers 140 ms beyond the source's relay, and 3 s after a power cut of the whole mesh or with a revoked key. No message changed, and relays of earlier releases drop such heartbeats as before.

Two late witnesses still stop no source, though subscribers are told. One comes after the source has opened yet another epoch (`even_if_the_source_has_restarted_since`): its log then covers the heartbeat's epoch and number,
and keepers hand on only their last history. The other has the source's own epoch and a later serial (`or_has_the_lost_writers_epoch_and_an_earlier_wall_clock`), just as the source's own heartbeats have once its memory is restored, and that must not halt it.

**Since 0.5.0.** A history no longer holds a time or a branch, and a subscriber is told where nothing can be compared. See [histories are only hashes](../histories-are-hashes.md).
