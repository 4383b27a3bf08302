# Gossip from a node that holds a real key

The mesh lane gave each link one budget, so that a flood on one link would delay nothing on another. That fails once an honest
relay passes the flood on: it is then charged to an honest link. Fuzzing found none of this, since every message is well formed.
Reading did, and each case was written as a test in `crates/sim/tests/mesh/hostile.rs` that failed first.

| one or two hostile nodes | before | fix |
| --- | --- | --- |
| forged progress | the monitor lost honest nodes behind the same link | Relays check progress. Progress, reports and the rest have separate budgets. |
| true progress and reports, in a flood | 4.3 MB/s on the monitor's link | Relays keep each node to a share: under 60 KB/s. |
| links that it says are down, then up | 67 plans in 10 s | One node's word hurries only so many plans: at most 6 in 10 s. |
| a relay that drops progress | three nodes that had another path went unheard | Turns are counted for each node. With one counter, periodic senders fell into step with it. |
| making an honest node repeat an event | its other alarms never reached the monitor | Room is kept for each kind of event. |

Checking progress at each hop costs a signature check. The cheaper choice, a share for each claimed origin with no check, would
let a forger spend an honest node's share. The hop count went as well: it is unsigned, so a liar could have sent a copy ahead
that was remembered and then died. Remembering numbers ends loops anyway.

Holding a withdrawn complaint at the source, as honest nodes do for a flapping link, was considered and not built. It would keep plans off a link that
has truly mended. So a liar can still cause a plan at the calm pace, and cannot use up the reserve that breakages draw on.

## The design in 0.5.0: how words reach a monitor, and what it keeps

For today's rules, see [monitoring](../docs/monitoring.md), and [`protocol/src/mesh`](../crates/protocol/src/mesh).

Every 2 s, each node signs its counters, standing and recent events, and sends them toward each monitor, by its links
in turn. The first relay sends a copy by the way that shares the fewest relays with the shortest, in turn with a third way if there is one. So it takes three relays to hide a node that has three separate ways.
Calls list the nodes that are unheard. Their copies then try each separate way for 8 s, and stay on the one that works.
Such copies get 5% of a capped link at most, and the rest are dropped.
The newest alarm of each kind goes with every word for 10 minutes, so it outlasts a cut or a monitor's restart. They count from the next call that the node hears, however long that takes. An alarm stays in `data/` until a monitor has called before and after it was sent. So it outlasts the node's restart too, and may then be logged twice. Words cross a link that is reported `down` only where there is no other way, since it may be working again. Each relay checks them, and passes on 6 a second and 24 KB a second at most for one node. A monitor keeps at
most 32 KB from a node. It logs 40 of a node's events of one kind at once and then one every 5 s, and of all kinds 100
and then one every 2 s. A node with no link up holds its latest eight events until it has one, and its own log has all of them.

A monitor records a receiver's progress every 15 minutes, and when it restarts or a stream changes state, up to 8 bytes a second for
each. To check the signatures, at any later time, on the operator's machine:

```sh
rankcast events MONITOR --only progress | rankcast proof progress --history history
```

That shows what the receiver said. The time beside it is the monitor's word.

Each log is in parts of 64 MiB, the older ones ending in `.1`, `.2` and so on. When the oldest recent part goes, some of it is kept.

| file | parts | holds | lasts, with 900 receivers of 6 streams |
| --- | --- | --- | --- |
| `events.jsonl` | 4 | every event but progress | about a million events |
| `events-kept.jsonl` | 2 | older namings, suspicions and topology changes | about half a million of them |
| `progress.jsonl` | 4 | recent progress | 1.5 to 3 days |
| `progress-kept.jsonl` | 60 | each receiver's last older word of each day | 3 to 5 years |

Those times are worked out from lines of 1 to 1.5 KB, as the lab writes them. To keep every event for good, feed `rankcast events --follow` to your own archive.

A node that has not been heard for 8 s is `unheard`, and a stream whose thread has hung for that long is `silent`.

A monitor floods a signed call every 4 s, and each node quotes the newest in its word. So a node is heard whatever became of its clock or its disk, and a
relay that holds words back, or replays them, makes a dead node look alive for 18 s at most, counted from its death or the monitor's start.
Above 1,200 nodes these times grow with the mesh, so that a monitor gets 600 routine words a second. Events, changes of state and dead links are told as soon as before.

Calls do not cross a link that has become too narrow for its feed. Words from behind it are then dated by their node's own clock, from the last call that
arrived. If the monitor starts meanwhile, it shows those nodes as `unheard` until a call gets through.
