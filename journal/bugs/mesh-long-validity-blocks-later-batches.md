# A command with a long validity held later batches back until they expired

Found by a tester (a model) of the mesh, on real processes.

**How it showed.** A split left a receiver with one keeper. A command that was valid for an hour waited for a tie, which one keeper cannot give. The 6,000 batches behind it expired.

**Causes.** The wait ended early only if the log was seen to go on, and a lone keeper's log stands still. And the store dropped expired batches that a reader had left for twice `retention_s`, though that reader was waiting for a tie. The second cause also lost batches in a plain cut, with no keeper in reach.

**Fix.** Heartbeats that bring no tie end the wait after half of `retention_s`, or after 5 s for a subscription whose later batches are not all held. Clients learn that by `withheld`, as before. The store counts only the time since ties last came back.

| option | |
| --- | --- |
| always 5 s | Not built. Any restart of the log's nodes that takes longer would make commands stale. |
| wait while all later batches are held | Not built. It loses none, but a batch with no `valid_for` could wait an hour though it is owed. |

**Cost.** If a halt lasts over half of `retention_s` while a keeper is heard, commands that are still unread come stale. They used to wait.

**Tests.** `order/tests/delivery/untied.rs`.
