# A halted stream showed a live writer

**Found by** a tester (a model) of the mesh, on real processes of 0.5.0.

**How it showed.** With no quorum, the metrics had the source `live`, so `NoWriter` never fired. `status` named it again once a keeper without a seat was back.

**Cause.** A source was live whenever it had an epoch.

**Fix.** It is live only while it would take a batch, by the function that admission uses. Otherwise it is `behind`.

**Tests.** `a_halted_stream_shows_no_writer_though_a_keeper_without_a_seat_is_back`.

**Cost.** A source can now have the state `behind`.
