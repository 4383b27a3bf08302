# An upgrade from 0.4.0 made fresh commands stale

**Found by** a tester (a model) of the operator's tools. A receiver that was upgraded before its log dropped every command that had a `valid_for`. One that was upgraded after it dropped those from before the upgrade.

**Cause.** Receivers date batches by the stream clock, which writers of 0.4.0 lack. An upgraded writer started one at a random origin, which dated nothing earlier. The tests always upgraded the log first, and then read only at old receivers.

**Fix.** A receiver takes an old writer's own clock for a stream clock that lasts one epoch, with the stops that it lists. An upgraded source starts the stream clock where that clock stands, so it covers the old writer's epoch.

The old writer's list of stops ends with it. Trusting its clock blindly would make a command from before a pause look young. So a receiver gives that epoch no age if its headers' wall clock is over 0.25 s further behind than their stamps. A wrong wall clock can then hide such a pause, or cost those commands their ages as before.

**A wrong guess.** The handover was recognised by a reading near the machine's clock. The inherited clock stays near it, so every later restart would have handed over again.

**Tests.** `crates/rankcast/tests/cli/upgrade_orders.rs` upgrades the three roles in all six orders.

**Left open.** A command gets no age if its writer of 0.4.0 is replaced by a standby, or if only nodes of 0.4.0 serve it from a halted log. In the first, the only clock that dated it has gone. In the second, no new code runs.

**What the fix broke.** A tester (a model) showed two old commands that looked fresh. A receiver that was paused together with a writer of 0.4.0 ignored the stop that it listed, and now dates nothing before it. A receiver of 0.5.0 trusted the inherited epoch, which heads now hide from it.
