# Takeovers and restored keepers

Both were found by a tester, on real processes.

## A halt that no order ended

**How it showed.** After two takeovers the keepers were backed up. All disks were then lost, and the log restarted. Later the backups were restored, and through three orders no epoch opened, until the source restarted.

**Cause.** A source claimed the successor of the keepers' fence or of its own last claim, whichever was higher. Its own had the later era and no takeovers, and keepers refuse a claim with fewer takeovers than they know of.

**Fix.** A claim has the higher count of the two. It costs nothing.

**Test.** `an_order_restarts_a_backup_that_knows_of_more_takeovers_than_the_source` in `log/tests/sim/restoring.rs`.

## A takeover that is forgotten

**How it showed.** Keepers were restored from before a takeover. After the order the fenced source was the writer again, and the other a standby. Nothing was lost or numbered twice.

**Cause.** Only keepers record which source is active. A source's note has the latest epoch that it knows of, and not whose that was.

**Fix.** A source remembers whose the latest epoch was, from its own run, a heartbeat or a plan, and its note holds that. If that epoch is above the keepers' fence, its source is the active one.
So the fenced source stands by, and the other claims. Any claim then goes beyond that epoch, which gives the keepers the last word again.

Comparing counts of takeovers was the first idea. A standby that had been off for long could then seize a stream that had been restarted from empty disks.
It was also feared that the holder of a former key could keep an order from ending a halt. Only a source that the topology still lists counts, never under a revoked key, and `rankcast takeover` overrules it.

**Cost.** A few bytes in the note. If the forgotten writer is dead or of an earlier release, the stream needs a takeover as well as the order, and the standby raises no `log_diverged` until then.

**A halt that this brought,** found by a tester on real processes. The writer's disk went back with the keepers', or it was of an earlier release. It went by the keepers and the fenced source by its note, so each stood by for the other, with no alarm.
The source that remembers now raises `cannot_commit`, which asks for a takeover, and so do its refusals. The halt is the expected failure `or_better_the_order_is_enough`.
Ending it needs a new message from one source to the other, which was not built. Letting the fenced source write after a wait would bring the first bug back whenever the other starts late.

**What no fix can reach.** If every note went back too and no node has a heartbeat, nothing records the takeover. If only the other source knows, the fenced one writes until that starts, and for good if the order has come by then: the expected failure `a_source_that_never_heard_of_a_forgotten_takeover_stays_fenced_though_it_starts_first`.

**Tests.** `a_takeover_outlasts_an_order_on_backups_from_before_it` and the rest after it in `log/tests/sim/restoring.rs`.
