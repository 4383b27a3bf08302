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

**Open.** No fix was built. A source could stand by when its note shows more takeovers than the keepers know of, but then any witness, and so whoever holds a former key, could keep an order from ending a halt.
`rankcast takeover` puts it right. `a_takeover_outlasts_an_order_on_backups_from_before_it` is the expected failure.
