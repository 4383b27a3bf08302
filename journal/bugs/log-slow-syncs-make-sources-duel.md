# Slow syncs made a restart take many epochs

**Found by** a tester (a model) of the log, as a lead.

**How it showed.** With syncs of about 1 s, a writer's restart halted publishing for 14 to 25 s. In the simulation it took 13 to 20 s with manual failover. With automatic failover the sources deposed each other for 16 to 49 s, through up to 44 epochs.

**Cause.** A claimant called itself unfit if its promises took over a second, so the keepers invited the standby, which then did the same. An opening was given up after 0.5 s and its doublings, whatever the disks were doing.

**Fix.** A claimant is fit while a quorum is at work on its promises. Keepers report slow syncs, and an opening gets four of those more. The same runs now take 7 to 11 s, in one epoch.

**Tests.** `a_writer_that_restarts_on_slow_disks_opens_its_first_epoch_and_is_not_deposed`.

**Cost.** None on quick disks.
