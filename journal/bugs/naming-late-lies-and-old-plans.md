# Late lies, and lies under an old plan, named nobody

Both were known, and had been passed over as they spoil nothing.

**Cause.** A relay dropped a parcel unread if it was done with the flight. Relays and receivers did so too if they no longer held its plan.

**Fix.** The gate keeps the trail of each such parcel (`carry/src/gate/unread.rs`). A relay audits it against the batch in its store, or decodes its own recent emission for that.
Otherwise, from format 6, the trail is [referred to a source](naming-lies-that-nobody-decodes.md), which now keeps its own last 512 plans, within 2 MiB as signed and three topologies.

**Cost.** Up to 50 audits a second for each link that brings such parcels, and none on an overloaded node. At the 250 µs that budgets allow an audit, that is about 1% of a core. It was not measured.

**What stays.** Beyond 50 a second these audits are samples. Nothing can convict once the batch has expired, or no node has the plan. A trail that comes in time, and whose packets then go unused, is not audited.

**Tests.** `scenarios/late-lies-end-at-a-relay.toml` was an expected failure. `stale-lies-end-at-a-relay.toml` and the two on old plans in `sim/tests/mesh/unread.rs` are new, and fail without the fix.
