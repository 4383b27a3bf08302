# SIGHUP ends the connectors

Found by a tester (a model) of the connectors, on real processes of 0.5.0.

**How it showed.** Both gateways and `file receive` died of it without a word.

**Cause.** [The earlier fix](60-signals-and-accounts.md) was in the node's own start.

**Fix.** All four share it.

**Cost.** They outlast the terminal that started them.

**Test.** `test_connectors_outlive_a_hangup` in `hosts/test_connectors.py`.
