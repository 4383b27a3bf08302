# `apply` went over a version that came while it asked

Found by a tester, on real processes.

**How it showed.** One operator's `apply` waited at its question, with a version that skipped a number. Another replaced a relay's key meanwhile. The answer "y" brought the old key back, with no alarm.

**Cause.** The files were compared with the node's version only before the question. Nodes take a higher number unless it forgets something that may not be forgotten.

**Fix.** They are compared again after the answer, in `log restart` too. Two commands that run at one instant still make a [fork](../../docs/topology.md#forks), as across a cut.

**Cost.** One more call.

**Test.** `test_apply_does_not_go_over_a_version_that_came_while_it_asked`, in `rankcast/tests/hosts/test_operating.py`.
