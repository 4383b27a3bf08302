# A link that loses and damages packets is reported only as corrupting

**Open.** No fix has been tried, and it has no expected failure yet.

**How it shows.** `checker/run --seeds 742403 --turns --loss 0.02 --flipped 0.005` breaks `conditions_reported`, which asks for both reports. The link is reported, as `corrupting`.

**Cause.** `Finding::faults` in `protocol/src/mesh/report.rs` leaves `lossy` out for a link that is `corrupting`, as in df1fb0e.
