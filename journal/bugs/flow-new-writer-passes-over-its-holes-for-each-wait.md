# A new writer fell silent as it looked thousands of waits up

It is mended, and was never released.

**How it showed.** After a takeover with 8,192 open waits, the new writer's thread was flat out for 30 s, and its links went down. A test of real nodes failed in five runs of five on shared cores.

**The wrong guess.** The same runs showed a link that took loopback for a slow line, so that was blamed and mended first. The test went on failing. A profile then showed the time in repair's pass over holes.

**Cause.** A wait needs its batch's addressees, which a new writer fetches from the keepers. Requests by key cost one entry each. A cursor states all its holes, so a pass costs as much as there are holes, and the writer made one for each new batch that it wanted.
Each want also had a life of its own, so neighbouring numbers never joined into a run. The rest between passes counted only children's holes.

**The fix.** New wants share one pass at the next tick. Their lives end together, so they make runs, and a node's own runs count toward the rest. The three were not timed apart.

**Test.** `test_commands_that_await_terminations_cost_no_new_one_after_a_takeover`, among the tests of hosts.
