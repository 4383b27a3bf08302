# The lab

## Where links are shaped

Each node shapes what it sends, inside its own process. A proxy for each link would double the system calls and break
segmentation offload, and `netem` needs root. The shaper keeps a batch whole unless its datagrams fall due more than 200 µs
apart. It has two costs: its time counts as the node's (about 5% in a profile of 325 nodes, beside the `sendmsg` that it
makes for the node), and a kill also loses what the node had on the wire. So a kill on a liar's last lie waits out the link's delay.
A short, fixed delay is [spent before sealing](relay-cost.md#designs-tried).

## How a kill loses writes

Killing a process loses nothing that it has written, since the kernel still holds it. The lab keeps appends in the node's own
memory until they are synced. The other way, truncating files after the kill, needs a second record of synced lengths
that is itself written on every sync.

## What "missing" means

The promise says that a batch stays recoverable for 30 s, and not when a receiver must have it. Demanding one unbroken stretch
of connection would excuse a receiver that drops out for a second in every ten. So the checker adds up connected time over the
batch's 45 s, and demands 15. Any outage of 30 s or less leaves that much.

## What "spoiled" means

A liar knows what it sent, but not whether the next relay used it. Tracing that exactly would mean parsing trails in the
lab, which is the protocol's own logic. So a relayed lie counts when some receiver meets an error in that stream within
half a second. Beside a second liar that is ambiguous, and such lies do not count toward the deadline. Lies sent straight to a
receiver always do.

The first 1,000 random seeds failed 29 times, all for one reason: a relay that sent no statements was never named.
