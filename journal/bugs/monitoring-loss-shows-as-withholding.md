# An overfilled or very lossy link showed as `withholding`

It was known, with no test.

**How it showed.** In the simulator, a trunk with 45% loss, or with an undeclared 1.5 or 2 Mbit/s that its feed overfilled, was logged as both `lossy` and `withholding`.

**Cause.** The feed did fall short, and the monitor did not look at the loss that the same report gave.

**Fix.** It calls such a charge `lossy` if that loss is a tenth or more. Plans avoid the link as before, so a withholder that feigns loss only changes the word.

**Cost.** None.

**Two forms that did not show.** Below a relay that dropped or delayed a batch every 0.3 to 2 s, no sound link was charged in 32 runs.
A monitor that started while a trunk had 64 kbit/s to 2 Mbit/s called nobody `unheard`. At 16 and 32 kbit/s it did, but the link then goes down, and is shown so. Both have tests now.

**Tests.** `sim/tests/mesh/blame.rs`, and `no_sound_link_below_a_starved_relay_is_reported_on_a_sparse_stream`.
