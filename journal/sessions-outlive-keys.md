# A new key without an outage

**Problem.** A relay's new key [ended its sessions and lanes](faults-at-peak.md#a-new-key). Real processes took 114 ms, and on the simulated grid one seed took 237.

| option | why, or why not |
| --- | --- |
| A second handshake, and a swap when it ends | The ends finish half a round trip apart, so frames and messages are lost between. Lanes must then see the link go down. Not built. |
| Two sessions at once | Frames are opened in place, so each would have to name its session, and messages would need an order across two connections. Not built. |
| **The new key signs the running session's channel binding** | One message, and nothing on the data path changes. |

Lanes rely on one rule: what a link brings was sealed by the holder of the key that their topology lists. We kept it by holding the *topology* back, for 250 ms at most, until the neighbour has proved its key.
After that the session ends as it used to. The relay signs old plans' flights with its former key, and its children take those only within the session that had that key.

**A revoked key gains nothing.** A version with any new revocation waits for nobody. A session remembers its handshake's key, and ends when that is revoked, however much later.
The price: a key that is replaced and *not* revoked works for 250 ms longer, and the session keeps its secrets. After a break-in, the runbook already says to revoke.

| simulated | before | after |
| --- | --- | --- |
| `faults-at-peak.toml` at 1,540 a second: the slowest batch, ms (29 or 30 with no fault) | 36 to 39 | 28 to 29 |
| its links that went down; `malformed` | 15 to 45; 2 to 3 | 0; 0 |
| the grid's busiest relay, seeds 1 to 3, ms | not run again | 22, 21, 22 |

Sources, keepers and monitors still reconnect, and so does every node under format 4.

**What had relied on the restart.** Monitors recorded a receiver under its new key only because its run had changed, which a test of the command line caught. Tests' liars became honest only because their lanes were built anew, and now look at the key that they hold.
A receiver used to drop the flights that it was collecting, which its links' outage had hidden.
