# Operations: the record, upgrades, and a real deployment

## Signed progress in the event log

Each node signs its progress every 2 s. With six streams a line is about 1 KB, so 900 receivers would write 39 GB a day.

| option | why not, or why |
| --- | --- |
| Sample it into `events.jsonl` | Even one line in 15 minutes is 86 MB a day, which turns that log over in three days. |
| A second log, written once a day | A monitor that restarts forgets what it wrote today, and one that is down at the hour misses a day. |
| **A second log, thinned as its parts go** | It needs no state. Recent days are in full, and older ones have each receiver's last word, which is the one that matters when a receiver dies. |

With four full parts for 900 receivers, thinning one of 64 MiB left 2.6 MB, and the monitor peaked at 30 MB of memory.

The same sum showed an older fault. One hostile node may have a monitor log 2 KB every 2 s, also 86 MB a day, so it could push
its own naming out in three days. Namings and topology changes are now kept when their part goes. Expiries are not: one cut-off
receiver can report them without end.

## Upgrades

The handshake agrees on a wire version for each link, but a statement crosses many links, and is judged months later. So a
change takes one of two forms. One between neighbours adds bytes that an older node ignores. One that crosses the mesh
waits for the topology's `format`. Neither needs a second wire version.

An old node cannot read a topology of a newer format, and would be stranded. Nodes now say which format they know, and `apply`
checks. They say it among their counters, since an old relay drops a signed value with a field added.

Tests hold both: one opens a deployment as 0.1.0 left it, and one runs 0.1.0 beside today's build, in both orders.

## What systemd and a browser showed

The first deployment test ran bare processes in network namespaces, as root, and passed. The installed unit, run by hand
from the manual, worked too, but around it were faults that the test could not have seen:

- Every line reached the journal as plain information, so `journalctl -p warning` showed nothing.
- A key that root rotated was unreadable to its node, which the next topology would have shut out.
- The doctor never read the certificates, grants or console settings.
- The manual's `apply`, `takeover` and `status` were refused, as root holds no grant, and nothing said how to make certificates.
- The package lacked the Python client.
- The console went on adding a dead source's last rate: 117 batches a second, where 50 were sent. It listed no dead source or keeper.

The test now boots a container for each host, and takes its commands out of the installed manual. The containers share a
kernel, so the package's `sysctl` setting is still untried.
