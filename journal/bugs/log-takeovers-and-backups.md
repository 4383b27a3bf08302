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

**Tried, and undone** (6e3f96c, f481a77 and c398711). A source remembered whose the latest epoch was, from its own run, a heartbeat or a plan, and kept that in its note. If that epoch was above the keepers' fence, its source was the active one.
That cured the expected failure, and three forms of the case on real processes. A tester then found three more, none of which lost a batch:

| after the keepers' disks are lost or restored, and an order | before | with it |
| --- | --- | --- |
| The writer's disk went back too, or it runs an earlier release | the fenced source writes | each stands by for the other until a takeover, 3 times of 3 |
| The first source was down when it was fenced | it writes | it writes if it starts first, 2 times of 3 |
| The standby was down when the first source took the stream back | the right source writes | the fenced standby writes, 3 times of 3 |

So it traded one wrong writer for another, and added a halt. Sources never compare their notes, and after an order the first claim wins. A cure needs a message between them, and a wait for every source at an order, or a takeover in its place.
Letting the higher count of takeovers win is none: a standby that had been off for long could seize a stream that had been restarted from empty disks.

**Open.** `rankcast takeover` puts it right. `a_takeover_outlasts_an_order_on_backups_from_before_it` is the expected failure.

**Mended** by [charters](../charters.md): an order names the writer, and the expected failure is a plain test.
