# A link that loses and damages packets is reported only as corrupting

**Open.** No fix has been tried. `a_link_that_loses_much_and_damages_a_little_is_reported_for_both` in `sim/tests/mesh/monitoring.rs` shows it, as an expected failure.

**How it shows.** `checker/run --seeds 742403 --turns --loss 0.02 --flipped 0.005` breaks `conditions_reported`, which asks for both reports. The link is reported, as `corrupting`.

**Cause.** `Finding::faults` in `protocol/src/mesh/report.rs` leaves `lossy` out for a link that is `corrupting`, as in df1fb0e.
