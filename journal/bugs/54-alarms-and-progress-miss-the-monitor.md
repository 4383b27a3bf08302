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
- An alarm is kept in `data/alarm-KIND` until a word with it has left between two calls (`mesh/alarms.rs`), and the next run tells it again. Keeping it for all of its 10 minutes
  would have it logged again at each restart, just as an operator has mended the cause. A failure to save it raises no alarm, which would need saving in turn.
  Below format 4 it is kept for all 10 even so. A tester found that the file went as soon as any link was up, though the monitor was dead.
- A call lists the nodes that its monitor does not hear. After two such calls the first relay sends that node's copies by one detour alone, and after two more by the next.
  Moving a pair of detours along failed: a receiver with two uplinks took the good one only every 8 s, and stayed `unheard`.
- Monitors' calls date each word: see [the fast clock](66-unheard-after-a-fast-clock.md).

**Not chosen.** Flooding the words of nodes that a monitor misses: an overloaded mesh would feed on it. Sending every other word by the detour: a relay that drops words there would
hide half of them, where it hid none before.

**Left.** Below format 4 nobody calls. There an alarm is only in its node's own log if no monitor is reached within 10 minutes, and three relays can hide a node.
One monitor's call counts for all. Relays on three ways or more hide a node for about 8 s for each, until the search has passed them.
A relay on the shortest way that gets its own copy to the detour first, with false links, hides it for good. That, the three relays and the lost alarm are expected failures.

**Cost.** Where a second way exists, each word crosses the mesh twice, and monitors check twice the signatures. A word is a few hundred bytes longer for 10 minutes after an alarm.
A monitor of an older release shows such an alarm for 20 minutes. An alarm costs one synced write and one removal, and is logged twice if its node restarts within about 10 s.
A call, which only format 4 has, is up to 2 bytes longer for each unheard node. A node that has been missed for another cause may be left with one detour, so that two relays hide it until the search moves on.

**Tests.** In `crates/sim/tests/mesh/monitoring.rs`, the six about alarms, longer paths and a sole uplink, which were expected failures. Also the three about alarms and restarts or three relays, and `relays_on_all_ways_but_one_hide_nobody_for_long_and_never_again`.
