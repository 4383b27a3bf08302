# A healthy node stayed unheard after one start with a fast clock

**How it showed.** A receiver once started with its clock a day ahead, and later got an empty disk. Its monitor showed it `unheard` for the rest of that day, with
none of its alarms. The same happened to a node whose second copy had run and died.

**Cause.** Monitors and relays take only a word with a higher number than the last, so that replays cannot make a dead node look alive. The number starts with the
node's run, which comes from its wall clock and its disk. Once both are lower than before, nothing that the node says counts.

**Fix,** in `protocol/src/mesh/calls.rs`. Each monitor floods a signed, numbered call every 4 s, and each node quotes the newest in its progress. A word is also news
if it quotes a newer call than any before, which no replay can. A monitor's own numbers can go back in the same way, so whoever holds a higher call hands it back.

The call also dates the word by the monitor's clock. A word counts as said no later than 10 s after the call that it quotes, so a sole uplink that holds words back
no longer shows a node's past as its present.

**Not chosen.** Taking a lower run after a silence: any relay could then revive a dead node with the words of an old run. Handing the higher word back to the node, as
for link reports: monitors have no way down to a node, and it would not date anything.

**Cost.** A new message, sent only under topology format 4. Below that the bug remains, until the monitor restarts. Each monitor adds about 110 B on each link, and a signature check at each node, every 4 s.

**Tests.** `nobody_is_unheard_for_long_after_a_run_with_a_fast_clock`, and two that were expected failures: `a_node_that_once_started_with_a_fast_clock_is_heard_with_an_empty_disk`
and `a_sole_uplink_cannot_show_a_nodes_past_as_its_present`.
