# Repair of small batches crawls on a capped link

Found by a tester, on real processes.

**How it showed.** A stream sent 95 commands of 100 B a second, and left `batch_bytes` at 48,000. A substation's link was truly declared, at 2 Mbit/s and 100 ms, which is too little for the live feed.
With no fault, 3,051 of 9,500 batches expired while the link was under 15% used.

**Cause.** A link's capacity was counted in batches of the declared size, which is 5 a second there. So its window never passed 11, whatever the answers weighed.

**Fix.** It is counted in the mean size of recent answers, with 500 B for headers, where that is less than declared.

**A hole in the fix.** A tester sent a job of 300 full batches among the small ones, during a cut. All were asked for at once, and queued for longer than the retention time, so 779 and 1,365 commands
that came 4 s or more after the job expired, where none had before. A window now holds no more full batches than the link carries in a round trip and a quarter of the retention time.

**Cost.** When large batches follow a run of small ones, they may queue for that quarter. Nothing changes on the wire.

**A hole in that.** On a link of 1 Mbit/s and 300 ms the bound was 32 batches a round trip, and another tester lost 1,705 of 7,125 in plain use. So it is never less than the stream brings in two declared round trips
(`small_batches_keep_up_though_a_round_trip_holds_more_than_could_queue_if_they_were_full`). On such a link a job of full batches then queues for longer than that quarter: that tester lost 2,587 later commands so, and 3,953 without the floor. No window suits both, since a request does not say how large its answer will be.
The expected failure is `a_job_of_full_batches_costs_no_later_ones_on_a_very_narrow_and_long_link`.

**Tests.** `repair_keeps_up_with_batches_that_are_far_smaller_than_declared` and `a_job_of_full_batches_among_small_ones_costs_none_of_those_that_come_after_it`.

**Since 0.5.0.** At the default `keep_s` those later commands are late, and none is lost. See [complete or timely](../complete-or-timely.md).

Later fixes and attempts are in [repair leaves room unused](repair-leaves-room-unused.md).
