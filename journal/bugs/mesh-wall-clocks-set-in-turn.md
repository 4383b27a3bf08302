# A paused log forgets its pause, and steps of wall clocks make fresh commands stale

Found by a tester (a model) of [the fixes to ages](mesh-stale-command-looks-fresh.md), on real processes. Both are open.

**A stale command looks fresh.** The whole log was paused for 22 s, its wall clocks were set right 3 s apart, and the receiver restarted. A command 37 s old came with an age of 15 s.
By the code, a machine that steps gives up its watch, and inherits it back from two that were paused too. `wall_clocks_that_step_in_turn_cost_no_age` needs that very inheritance. No test shows this yet.

**Fresh commands are stale.** Those fixes take a forward step for a pause, which 0.5.0 did not. So steps at several of the log's machines, or at a publisher before it reaches a source, cost ages. That breaks the promise that steps of wall clocks break none.
Input that lies in a socket or a named pipe now counts as old as it may be, which makes a Node.js parent's fresh command stale.
The fixes stay, since acting on a stale command is worse than dropping a fresh one. `wall_steps.rs`, the client's `clock.rs` and `input.rs` have an expected failure each.
