# No repair after a restart of the log

**How it showed.** After `log restart`, in about half of all runs, a receiver that then missed a batch got nothing more until
the retention time had passed. 0.3.0 did not do that.

**Cause.** A receiver skipped void numbers when it decided what to want, but never took back what it wanted already. It comes
to want them in two ways: a batch of the new era arrives before the heartbeat with the void, or it was fetching a gap that the
restart then gave up. A subscription may wait for only so many batches, and those requests took all of that room. Everyone
refused them, and a node's own wants outlive refusals, so only the expiry mark ended them.

**Fix.** At each tick the receiver forgets every want inside a void, whoever made it: a subscription, a failed reception or an
audit. Relays need nothing. They refuse numbers that they know to be void, and a request that they took on earlier ends with
the log's refusal or with its asker.

**Cost.** None.

**Tests.** `requests_for_void_numbers_end_and_hold_up_no_later_repair`, `scenarios/outage-after-log-restarts.toml` and
`scenarios/log-restart-voids-a-gap.toml`. Each fails without the fix.
