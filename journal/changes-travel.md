# Plans and topologies travel as changes

**Problem.** Each plan crossed every link whole, so sources rationed plans by the mesh's links. On the grid, the third relay to die in a row was not planned around for 12 s.

| option | a relay's death costs a link | why, or why not |
| --- | --- | --- |
| The whole plan | 16 KB, and 173 KB at ten times the grid | |
| A hash tree, of which each node gets its ancestors and children | about 2 KB of branches, reckoned | Each node would do less work, but proofs, audits and every reader of a plan would need its sparse form. Not built. |
| zstd with the old plan as a dictionary | not tried | A parser in C for a neighbour's bytes. `fossil-delta` takes no limit on its output. |
| **A delta of bytes, with stages named after their nodes** | a median of 142 B, and 308 B at ten times the grid; 1,355 B at most | One signed whole remains, so nothing that reads or stores a plan changes. |

Those are 15 deaths in turn on each mesh, before plans had dormant feeds. Feeds name parents by place, and a stage less moves every later place. That is why plans are renamed before they are compared.
A node gets all that changed, and not only its own part, and still decodes and hashes the whole.

Only plans around dead links got a budget of their own. Every node of an overloaded mesh complains of withholding, so those plans still slow down.
With eight of the grid's relays dying 2 s apart, the slowest batch now takes 39 ms, and none is repaired. Dormant feeds share in that. Alone, the budget plans the hundredth breakage within 20 ms, like the first.

A topology uses the same delta, for a neighbour that holds the version before. We forgot at first that former links let only listed kinds of message through, and thirteen tests said so.

A reader refuses a delta that copies over twice its base, and at first the writer did not know that limit. So a version that added 300 receivers to a mesh of seven nodes never left the node that took it.
A test of revocation found that by chance. The writer now inserts whatever it may no longer copy, so every delta that it makes can be applied.

# Ten times the grid

`lab sim` with one source, 1,600 relays, 9,000 receivers, 1% loss, a liar of rank 4, and 20 commands of 200 B in one second, on 20 cores that were busy with builds.

| | p99.9 | named after | wall time | processor time | memory |
| --- | --- | --- | --- | --- | --- |
| seed 1 | 45 ms | 3 ms | 110 s | 199 s | 25 GB |
| seed 7, and eight relays die at once | 51 ms, also the slowest | 3 ms | 165 s | 410 s | 44 GB |

Nothing was throttled. An earlier build had 46 and 58 ms, and took 21 and 22 GB by samples 3 s apart. We did not find why the second run now takes twice that. With the cores nearly free, the first took 31 s.
The second waits 12 simulated seconds for nine receivers that have no way left. Before, three times the grid had not finished after 100 s of processor time.

| cause | change |
| --- | --- |
| Five searches of the mesh, each over ordered maps, took a quarter of that time. | One search over flat arrays, which stops at its goal. |
| Each node held its own decoded plan, which we reckoned at 37 GB. | Nodes of one process share a large plan that came as the same bytes. |
| Thousands of receivers each saved a proof, which holds the topology. | Simulated disks share the start of a large file: 39 GB became 25. Real receivers still write it all. |
| What was left was flat, and 100 s of one core reached only the first plan. | 64 shards run in windows of the least link delay. Below 2,000 nodes there is one, as before. |
| `topology sign` searched a dozen flows for each receiver and stream: 7.2 s, and 12.7 s for a second version. | Dominator trees, wherever wide paths and all paths agree: 1.8 and 4.9 s of processor time. A search by name for each node then went, and the two versions got a thread each: 1.1 to 1.2 s, and 1.6 to 1.7 s, in three runs each. |

## The design in 0.5.0: how a version spreads

For today's rules, see [the topology](../docs/topology.md#how-a-version-spreads).

A node accepts a higher version that an operator of its own version signed, saves it, and offers it to its
neighbours. So an old version cannot be replayed, and a node that was away catches up from any neighbour. A neighbour that holds the version before is sent
only what differs, and checks the signature over the whole. Each version also carries
every change of the operators, signed by the operator before, so it convinces a node that knows only earlier ones.
A version that changes a node's links reaches it by its [former ones](../docs/nodes.md).

A source that a version removes or gives a new key can bring no link up, so the version may never reach it. Each version therefore carries an operator's *dismissal* of the latest 64 such keys.
Any node answers a caller from that source's address with it, and the source then takes no batch until it has the version. One that can reach nobody [stops later](../docs/log.md).

## The design in 0.5.0: what a node does with a version

For today's rules, see [the topology](../docs/topology.md#how-a-version-spreads).

Links and streams that a version leaves alone are not disturbed.

| change | what the node does |
| --- | --- |
| a link or stream is added | starts it at once |
| a link is removed, renamed or moved | stops using it at once, starts any successor, and keeps it as a former link |
| a neighbour is removed | closes its links at once |
| a link's MTU, capacity, delay, loss or DSCP | connects again 0.5 s later |
| a neighbour's key | ends the session at once, and accepts only the new key |
| its own key | makes `node.key.next` or `node.key.previous` current, and starts its sessions and lanes afresh, except a keeper's log and a receiver's streams, whose subscriptions go on |

A disk that hangs holds up neither a version nor a key that can be read. The node raises `topology_not_saved` after 2 s, and takes up its next key when that comes.

## The design in 0.5.0: former links

For today's rules, see [the topology](../docs/topology.md#how-a-version-spreads), and [`driver/src/links`](../crates/driver/src/links).

A neighbour that lacks a version knows only the links of its own. So a former link stays open, across restarts, until another link between its ends is up. Where the
version has none, it stays until both hold that version and the node has some link up. So a mistaken address can be corrected by the next version. It carries only versions, and accepts only the key that the newest lists. One with the addresses of its successor is part
of that link, which then also answers to the old id, through eight renamings. A former link is dropped if one of its addresses is given to another node.

After that it is silent. It opens again for up to a minute after each new version, and if the neighbour returns with an old disk, unless the node itself has left that address. A neighbour of a release before 0.4.0
does not say that it has caught up, so until it is upgraded or removed it may get ten datagrams of a few bytes a second.

A node may know only addresses that its neighbours have left. If it has no link up but to receivers and monitors, and has been called for 3 s from an address that its version does not list, it tries one of its links there.
Only that neighbour's key is accepted, and only versions are carried. The link must have kept its name, and the node its own address.
