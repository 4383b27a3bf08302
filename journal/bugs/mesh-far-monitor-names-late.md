# A far monitor named late, and the lab did not see it

The delay was known. A tester (a model) showed it within the promise's conditions: 5.5 s at a monitor that was 1.95 s away.

**Cause.** A proof is larger than an idle link's first window, and QUIC spreads a window over a round trip. So it took three delays for each hop. The lab took any node's naming for the monitor's.

**Fix.** A proof that is pushed toward a monitor goes in a burst, unless the path has been found full. The lab holds each monitor in reach to the deadline. A larger first window was not built, since it would change how every repair begins.

**Cost.** On a narrow link of undeclared capacity, that burst may overflow a queue once.

**What stays.** A proof takes 70 KB, so a way back of under about 128 kbit/s is too narrow for the 5 s. A tester (a model) found that. It needs a shorter proof, which was not tried: `scenarios/failing/proof-on-a-narrow-way-back.toml`.

**Tests.** `a_liar_is_named_in_time_at_any_monitor_that_a_message_could_reach_by_then`, in `sim/tests/mesh/convictions.rs`, was an expected failure. The lab's rule has `a_liar_must_be_named_within_five_seconds`.
