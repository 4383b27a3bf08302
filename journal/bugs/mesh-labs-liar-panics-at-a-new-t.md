# The lab's liar panicked after a change of `t`

Found by a tester (a model), with `lab lie`.

**Cause.** It scaled a narrow flight's plan by its newest topology, and not the flight's own, so it took the wrong width.

**Fix.** It keeps the topologies of earlier values of `t`.

**Test.** `the_labs_liar_outlasts_changes_of_t_with_flights_on_their_way`, in `sim/tests/mesh/convictions.rs`.
