# A source or a keeper that was restored with its memory gave one number two contents

## The source

**How it showed.** A source was put back to a snapshot from before its last commit, and numbered another batch before its links were back. It then took the keepers' old entry for its new one.

**Cause.** An entry was known by its epoch and index alone. The writer noticed only a keeper that was further on than itself, or an echo from its own future.

**Fix.** Checking the tip's content at the writer is not enough. Keepers would put the new entries on top of the old ones, and a keeper that lagged would take the new entry, hear that its position
is committed, and serve it. No handshake can prevent that, as the snapshot may be taken just after it. So entries form a hash chain. Each ends with the history before and after it, and reports, marks and
gossip say which history they mean. Only one history can reach a majority. A keeper that finds another one committed drops its own uncommitted entries, and merges again.

All of this follows what older releases read, so it needs no new format. It protects a stream once its source and keepers are upgraded.

## The keeper

**How it showed.** Two keepers committed a batch. One died, and the other was put back to a snapshot. It went on counting, and with the third let a standby replace the batch.

**Cause.** A keeper merged only when its process started.

**Fix.** Members tell each other what each keeper's clock must show by now: its last reading, plus the time since, less a thousandth. Delay only lowers that, so no threshold is needed.
A claim and a mark carry it, and a source passes on what other keepers told it. A keeper whose clock is behind merges again. So does one that does not remember running at a time when another heard it.

| option | why not |
| --- | --- |
| merge after each reconnection or pause | It halts a stream with one keeper dead whenever another's link flaps. |
| let the live writer alone vouch for the keeper | The keeper may have forgotten its promise to a standby, of which that writer knows nothing. |
| compare tips with what the keeper said before | The survivors may never have heard of the lost batch, as in the case above. |

**What no fix can reach.** If the clock is set right too, and no survivor heard the keeper after the snapshot, every node sees exactly what it would see after a pause.
The same holds if the survivors' clocks have all stood still since the snapshot: they and the keeper are then just as they were at that moment. To stay out there, a keeper would have to merge after every cut, which halts a stream that has one dead.
Both are expected failures in `vouching.rs`. A relay that saw the lost epoch stops the source, and a subscriber that took a lost batch is told by its history (bug 15).

## What the keeper's fix broke

**How it showed.** A frozen machine's clock is behind too, so its keeper merged with both peers. With one of them dead or paused, publishing halted.

**Fix.** The sources stand in for that peer (`keeper/doubt.rs`). A majority confirmed the writer at some time, so no later epoch had been won by then. Every other source remembers back to that time,
and has claimed no later one. So the keeper has forgotten no promise that anybody can use, and no entry beyond the writer's last. It takes that entry and the commit mark, and counts.
A source whose keepers' clocks leap ahead of its own may have been restored too, and remembers only from then.

**Three holes in that**, each of which gave a number two contents after a standby's takeover. Operators could take the dead standby out of the topology, and the old writer's word was then enough.
A keeper now asks every source that it has known since a mark last found it counting. And a standby that was restored too, to before a restart of every keeper, had no clock left to compare, and claimed
to remember all. A source now remembers only from when it first heard of one of the keepers' present incarnations.
One whose clock was set right after its restore saw no leap either. That looks like a pause, so a source also remembers only from the end of its last pause of over a second.
`a_keeper_that_is_put_back_while_sources_forget_too_breaks_no_promise` in `chaos.rs` failed on 10 seeds of 200 without these, and on none of 946 with them.

A sighting that shows the keeper to have run after its snapshot rules the sources' word out, and so does a later epoch that any relay has shown a source.

**Three more,** found by reading, and then shown by tests. The keeper asked neither a second copy of a source, nor a standby that was added after its snapshot.
And if the writer and the third keeper froze through the takeover, the writer seemed to have been confirmed just now, so a standby that had lost its disk remembered far enough back.

No list of sources to ask can be complete. Take keepers a, b and c. In one run a dies and b freezes. In another a new source commits with a and b, out of all others' hearing, then it and a die,
and b is put back. The survivors are in the same state after both. So either b stays out after the freeze, or the second run must take longer than the freeze did.

**Fix.** Make it take longer. For 1.2 s after a mark, a keeper sends no promise until enough peers have the claim that any majority holds one. The writer vouches only if it heard of the keeper's doubt
within 1 s of sending the last mark that the keeper remembers. The other 0.2 s is what the writer's own clock can lose unseen. A source also tells the highest epoch that any keeper ever reported,
and must remember 0.2 s further back.

| option | why not |
| --- | --- |
| no vouching at all | The few milliseconds for which a backup or a live migration stops a machine would halt a stream that has a keeper dead. |
| a longer lease | With a keeper dead, each restart of a source waits for it, and requests fail after 2 s. |
| two keepers agree to disregard a third that is away, until both hear it again | It allows any freeze. But if one of the two then dies, the third's return no longer ends the halt, so mere cuts would halt a majority. |

None was built, as they differ in what they cover.

Nor can the live writer or a relay vouch for a longer freeze. In both runs they last heard b at the snapshot, and hear it next with the same clock and state. The second run is a lost site: the writer and one keeper are out of reach, and
a new source goes on with the other two. So a freeze is safe to forgive only if it is shorter than that takeover must wait. A pact between b and c does not help when a dies as b freezes, as in the expected failure
`a_keeper_that_froze_for_long_just_as_another_died_counts_again`. df1fb0e went on in the first run because it gave a number two contents in the second.

## An entry that came before any mark

**How it showed.** A keeper that had helped a standby take over was restored, and the old writer's next entry reached it first. Entries carry no sighting, so it stored that one and was counted.
The third keeper then served a second content for the number.

**Fix.** A writer counts a keeper for an entry only once it has echoed a mark that left at most two beats before that entry. Normally it has, however long the link, since both take the same way.
A sighting in each entry would give each keeper its own pieces to encode, and a mark after each would add a round trip to every commit.

**A hole in that,** found by reading. An entry that left just after the snapshot, and was on its way through the takeover and the restore, still counted. The 0.2 s and a round trip now run back from when the keeper's report came.
A later report counts once a later mark is echoed, so a slow link only costs time. What is left needs the takeover and the restore to fit in that span, or in one mark's time on its way.

## A claim that left before the sighting came

**How it showed.** In 3 random runs of 360, a source that had just started won its epoch with a restored keeper and one that lagged. Its own note then stopped it with `log_diverged`.

**Cause.** A report that goes as a frame has no sightings. If that was the first from the third keeper, the source had its majority and claimed at once, with no word for the restored one.

**Fix.** Such a report is dropped unless its keeper has been heard in the last second. A full one follows within a beat.

**Tests.** `a_restored_keeper_does_not_vote_for_a_new_source_whose_first_word_from_the_third_is_a_frame`, and `a_keeper_that_is_put_back_while_its_peers_are_dead_breaks_no_promise` in `chaos.rs`.

## Cost

With one of three keepers dead, a freeze of another's virtual machine halts the stream if it lasts over about 0.8 s, if the writer restarts or freezes with it, if a source is paused for over a second meanwhile, or if a standby is dead too. Those cannot be told from a loss.
With one of three dead, a takeover from a running writer or a quick restart waits up to 1.2 s. With all running it waits for one message between keepers.
A commit waits for the next mark if the last two were lost, or if a link is over 0.1 s slower than declared. Opening an epoch sends one more mark, and a report has one more byte.
An entry takes about 25 more bytes on disk. A mark takes about 40 more, and a report 10, or up to 150 when it goes as a message.

## Tests

In `log/tests/sim/restoring.rs`: `a_source_restored_to_a_recent_snapshot_uses_no_number_twice`, `what_a_restored_source_gave_a_keeper_that_lagged_replaces_nothing`,
`a_keeper_restored_with_its_memory_does_not_vote_before_it_has_caught_up` and `a_restored_keeper_does_not_vote_for_a_writer_that_it_had_helped_to_replace`.

The tests from `a_restored_keeper_is_not_counted_for_an_entry_that_reaches_it_before_any_mark` to the end of that file and those in `vouching.rs` cover the later fixes.
The test of freezes with a minority dead had two of 1.5 and 7 s, which cannot be told from the second copy's takeover. They are now an expected failure, and another test demands an alarm and that nothing is lost.
`pauses_cuts_and_drift_halt_no_stream_that_has_a_keeper_dead` in `chaos.rs` looks for keepers that merge without cause.

`a_machine_that_is_put_back_to_a_snapshot_breaks_no_promise` in `chaos.rs` restores one in the middle of random faults, and passes on 1,500 seeds. It guards the new rules only: 300 seeds did not find the old bugs.

The change shifted the random draws of `links_that_lose_every_frame_get_messages_until_they_mend`, which then failed, as it did before on 2 seeds of 8. A keeper that commits could do without
was sent frames in vain until the next beat. While frames are on probation it is now asked at once, and 24 seeds of 24 pass.
