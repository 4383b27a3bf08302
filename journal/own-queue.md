# A node tells overload from its own queue

**Problem.** [The whole grid](whole-grid-on-hosts.md) fell seconds behind at 1,000 batches a second, and so do two of its regions on 8 cores at 550.
We had blamed repair, and a node that left its feed too soon. **It was the opposite.** Repair is cheaper than the feed, and nodes left too late or never.

The only sign of overload was [heartbeats that came ever later](overload.md). Those come after 16 flights or a second, so with full flights there are one or two a second, and a starved node reads them in clumps.
A receiver's trace showed them 0, 1,232, 833, 0, 2,343 and 0 ms late, which never counted as growing.

Now each worker times the wait of every frame, from the kernel's stamp. Heartbeats still show a queue on a link.
