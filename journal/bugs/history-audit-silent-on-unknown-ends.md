# `audit` says nothing where it cannot know the log's end

Found by a tester (a model) of the connectors' fixes, on real processes.

**How it showed.** A monitor that was cut off exported as if nothing had been sent. After a restart of the log, the old era's unrecorded last batches were not listed.

**Cause.** Each era was taken to end at the last number that the monitor knew.

**Fix.** An export gives each such open end, unless a source or keeper is heard in that era now.

**Cost.** Every export across a restart of the log says so, even if nothing is lacking. For the 8 s until nodes count as unheard, a cut-off monitor still says nothing.

**Test.** `an_export_says_where_an_era_may_have_gone_on_unheard`.

The tester's script for the old era still fails, as it wants the numbers themselves. The notice of the restart might give them, and the monitor does not record that yet.
