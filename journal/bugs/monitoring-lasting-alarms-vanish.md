# Lasting alarms vanish after ten minutes

Found by a tester (a model) of the core, on real processes of 0.5.0.

**How it showed.** `falling_behind`, `unserved` and `not_connected` left the monitor's status while their cause lasted, so their alert resolved.

**Cause.** They were raised once for each spell, and a monitor shows an alarm for 600 s.

**Fix.** They are raised again every 300 s, as the others are.

**Cost.** An event every five minutes.

**Test.** `alarms_stay_on_show_for_as_long_as_a_receiver_is_cut_off`.

**Open.** I looked only at the alarms that lanes raise directly. A tester (a model) of the fix found that `log_diverged`, `consumers_unsaved`, `cannot_listen` and `key_not_listed` are raised once too.
