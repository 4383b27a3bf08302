# One node's version made all the others look stale

**How it showed.** With `promtool`: one node that claims version 1000 fires `TopologyStale` for every other node.

**Cause.** The rule compared each node with the highest version that anybody claimed, and a relay can claim any.

**Fix.** The mesh's version is the newest that a monitor holds, or that half of the nodes claim. A node with any other fires the alert, so one that is ahead alone is shown too.

**Not taken.** The monitors' version alone, as a monitor that was left behind would then accuse everyone else.

**Cost.** None.

**Test.** "a node that claims a high version is the odd one...", in `packaging/tests/alerts-blind-spots.yml`. It fails without the fix.
