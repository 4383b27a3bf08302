# Subscribers waited for batches that every keeper in reach had let go

**Found by** a tester (a model) of the record of requests, on real processes.

**How it showed.** A log was at `keep_mb`. Two links between keepers were down, or a keeper died with the only source. A subscriber from `oldest` got nothing, and then lost batches that were acknowledged while it waited.

**Cause.** Each keeper makes room by itself, and expiry needs everybody's word or a writer to take a seat away.

**Fix.** Each keeper says from which number it or a peer that it does not miss can serve. If a majority is heard, heads list all below the lowest of those as [`away`](log-lone-holder-is-away.md). That gives nothing up, so it needs less than expiry does.

**Tests.** `subscribers_are_told_what_no_keeper_in_reach_has_room_for_…`, and its control `subscribers_get_no_notice_for_what_a_keeper_holds_that_only_the_writer_hears`.

**Cost.** None while expiry works. Such a subscriber still waits the 10 s in which a keeper may only be restarting. Receivers of 0.5.0 wait as before.
