# Nothing came through a standby, or through a keeper with a bad disk

**How it showed.** A receiver whose relay could reach only a standby raised `not_connected` and lost batches. One that could reach only an empty keeper heard of every batch, and got none.

**Cause.** A standby fetched repairs from its keepers, but passed on no heartbeat and refused every nonce, so nobody knew to ask it. A keeper did the reverse: it passed on
heads, and answered repairs from its own disk alone.

**Fix.** A source that is not writing passes on heartbeats, with its true distance from the keepers, and sends nonces on to them. A keeper fetches from the sources and the other keepers whatever
its disk lacks, or has not given while no read has ended for a second. Neither passes on what another of the stream's nodes asks, since those have links of their own, so no request circles.

**Cost.** Standbys carry heartbeats. A keeper that lacks a batch now uses its link from the source for it, where it used to refuse.

**Tests.** `order/tests/delivery/ways_in.rs`, with empty and hung disks and with the writer dead, `scenarios/standby-is-the-only-way-in.toml` and `scenarios/empty-keeper-is-the-only-way-in.toml`. All fail without the fix.
