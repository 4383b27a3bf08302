# A link that lost and damaged packets was reported only as corrupting

**How it showed.** `checker/run --seeds 742403 --turns --loss 0.02 --flipped 0.005` broke `conditions_reported`, which asks for both reports.

**Cause.** `Finding::faults` in `protocol/src/mesh/report.rs` left `lossy` out for a link that was `corrupting`, as in df1fb0e.

**Fix.** It gives both.

**Cost.** A link that only damages packets is `lossy` too, once that loses more than it declares. A report has one figure for loss, which plans need whole, so a monitor cannot tell the two apart.

**Test.** `a_link_that_loses_much_and_damages_a_little_is_reported_for_both` in `sim/tests/mesh/monitoring.rs`.
