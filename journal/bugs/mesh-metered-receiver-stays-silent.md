# A metered receiver stayed silent after the writer's clock had stepped back

Found by a tester (a model) of the core, on real processes, after a cut of 25 s on an idle stream.

**Cause.** A metered link gets the first heartbeat of each period, by serials. Those follow the wall clock, but rise by one after a step back, so no period ended.

**Fix.** While serials rise that slowly, a relay counts periods in heartbeats. Having the writer advance them by its own clock was not built, as it would not cover an older writer.

**Test.** `a_metered_receiver_is_live_again_after_a_cut_while_the_writers_wall_clock_is_behind`, in `order/tests/delivery/wall_steps.rs`.
