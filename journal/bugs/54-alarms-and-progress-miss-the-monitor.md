# Alarms and progress missed the monitor

**How it showed.** An alarm that was raised behind a cut trunk, or while the monitor restarted, never appeared. One relay on the shortest path that dropped progress hid
every node behind it, though a longer way existed. A sole uplink could show a node's past as its present.

**Cause.** An event went out with three words, whether or not any arrived. Words took only shortest paths. And a monitor went by when a word arrived.

**Fix.**

- The newest alarm of each kind goes with every word for the 10 minutes that it is shown, with the time that it has left (`mesh/progress.rs`). A monitor logs it once in each of its runs.
- The first relay that a word reaches sends a copy along the way that shares the fewest relays with the shortest (`mesh/routes.rs`). The links follow the message, where older
  releases do not read them. It is the relay that chooses, as receivers do not know which links are down.
- Where a third way exists, copies take it in turn with the second. With the second alone, two relays could hide a node.
- An alarm's 10 minutes begin when a monitor's next call reaches the node. Counted from the alarm, they ran out in any longer outage.
- Monitors' calls date each word: see [the fast clock](66-unheard-after-a-fast-clock.md).

**Not chosen.** Flooding the words of nodes that a monitor misses: an overloaded mesh would feed on it. Sending every other word by the detour: a relay that drops words there would
hide half of them, where it hid none before.

**Left.** An alarm is only in its node's own log if the node restarts before a monitor is reached, which an expected failure shows, or, below format 4, if that takes over 10 minutes. One monitor's call starts the time for all.
Three relays, one on each way, can still hide a node, which then shows as `unheard`. More ways in turn would each be used too seldom to keep it heard.
A relay on the shortest way that gets its own copy to the detour first, with false links, can do the same.

**Cost.** Where a second way exists, each word crosses the mesh twice, and monitors check twice the signatures. A word is a few hundred bytes longer for 10 minutes after an alarm.
A monitor of an older release shows such an alarm for 20 minutes. No format changes.

**Tests.** In `crates/sim/tests/mesh/monitoring.rs`, the six about alarms, longer paths and a sole uplink, which were expected failures.
