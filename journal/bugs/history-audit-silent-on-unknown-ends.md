# `audit` says nothing where it cannot know the log's end

Found by a tester (a model) of the connectors' fixes, on real processes.

**How it showed.** A monitor that was cut off exported as if nothing had been sent. After a restart of the log, the old era's unrecorded last batches were not listed.

**Cause.** Each era was taken to end at the last number that the monitor knew.

**Fix.** An export gives each such open end, unless the writer or most keepers are heard in that era now. At first any source or keeper would do, and a tester (a model) of the record showed that a standby's word hid an outage.

**Cost.** Every export across a restart of the log says so, even if nothing is lacking. For the 8 s until nodes count as unheard, a cut-off monitor still says nothing.

**Test.** `an_export_says_where_an_era_may_have_gone_on_unheard`.

Sources and keepers also tell the monitor where the log was restarted, so an export lists the old era's numbers up to there. The end stays open, as the restart may have given later batches up.
The tests are `the_unrecorded_last_batches_before_a_restart_…` and `an_export_does_not_take_a_standbys_word_…`.
