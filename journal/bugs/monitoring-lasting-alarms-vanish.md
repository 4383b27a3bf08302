# Lasting alarms vanish after ten minutes

Found by a tester (a model) of the core, on real processes of 0.5.0.

**How it showed.** `falling_behind`, `unserved` and `not_connected` left the monitor's status while their cause lasted, so their alert resolved.

**Cause.** They were raised once for each spell, and a monitor shows an alarm for 600 s.

**Fix.** They are raised again every 300 s, as the others are.

**Cost.** An event every five minutes.

**Test.** `alarms_stay_on_show_for_as_long_as_a_receiver_is_cut_off`.

## The rest

I looked only at the alarms that lanes raise directly. A tester (a model) of the fix found that `log_diverged`, `consumers_unsaved`, `cannot_listen` and `key_not_listed` are raised once too.
Going through every place that raises an alarm showed two more, both `disk`: a damaged file, and a disk that failed the node's only write.

**Fix.** The runtime has one table of alarms, `node/src/alarms.rs`. None can be raised without a test of whether its cause lasts, and the table raises it again while that holds. That replaced two timers.
A source whose log is lost says so at each beat. The mesh lane reads a damaged file again, and tries a failed disk again, every five minutes.

**Not chosen.** Showing an alarm until its node clears it. A forgotten clearing would stand for good, and monitors of 0.5.0 would not know the word.

**Cost.** One small write every five minutes on a disk that fails. `Handle::alarm` takes a static kind.

**Tests.** `log_diverged_stays_on_show_for_as_long_as_the_log_is_lost` was an expected failure. `disk_alarms_stay_on_show_until_a_damaged_file_is_gone_and_a_full_disk_has_room` and `an_alarm_is_told_every_five_minutes_until_its_cause_ends` are new.

**Two holes in that,** found by a tester (a model) on real processes. `consumers_unsaved` repeated on a mended disk until the next reply, so each reply that fails now raises it instead.
`disk` repeated for a damaged file that had been deleted, seemingly as the node still had it open. The file is now looked for before it is read.
Their tests are `a_reply_that_could_not_be_saved…` and `a_damaged_file_that_is_deleted…`. Each fails with its mend taken out, as do the two new tests above with the repeats turned off.
