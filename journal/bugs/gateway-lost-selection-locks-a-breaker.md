# A lost selection locks a breaker for a minute

Found by a tester (a model) of the connectors' fixes, on real processes. My own fix in a076702d had caused it.

**How it showed.** After one unanswered selection, twelve more got no answer, so the master never executed.

**Cause.** Selections were held in doubt as executions are. I had reasoned that a command in doubt still operates, which is false for select-before-operate.

**Fix.** A new selection ends any equal one that is overdue, or whose connection has ended.

**Cost.** A selection's late answer may pass for an equal selection's. That operates nothing.

**Test.** `a_lost_selection_casts_no_doubt_on_the_next`.
