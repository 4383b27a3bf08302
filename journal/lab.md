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

## What each campaign draws

A campaign draws a whole scenario from each seed. A seed that fails gets one line, with each broken rule and an example.
`lab run --campaign KIND --seed N` runs it with real processes. A seed means something else after a change to the
campaign, so keep a failure as the file that `lab draw` prints.

| | `long` | `lossy-liars` |
| --- | --- | --- |
| looks for | batches lost, and lags that stay, after falling behind | an honest relay that is named for a liar's errors |
| mesh | a fibre ring and microwave chains, with 3 to 10 substations. Links have 2 to 6 times the load, and lose up to 2.5% in bursts of up to 12. Half of the meshes have a round trip of 0.1 to 3 s. Some substations have uplinks that are each too narrow alone | a liar, one or two honest relays, and two receivers up to 400 ms a hop away. Some have a way round the liar |
| load | 160 s of 10 to 30 batches a second, from one or two uneven sources, in mixed sizes, with surges above the declared rate | 1.6 s of 150 to 1,000 small batches a second |
| faults | in the first 95 s: outages of 1 to 60 s, staggered and overlapping; slow readers; fades; starved nodes; short stops of sources and keepers; a liar in 3 seeds of 10 | the long links lose 15 to 45% while the liar lies |
| beyond the promises | the load falls to a quarter at 110 s. When it ends, no reader may lag by more than 3 s and three round trips | |

The load that capacities are a multiple of is the declared batches, with 11,000 B added to each for what even the smallest takes on the wire.

## Which lies count toward the deadline

- A generation is **spoiled** when a lie went straight to a receiver, or went to a relay and a receiver met an error
  in that stream within 0.5 s. Toward the deadline count only those that a receiver could audit: it stayed up for 5 s, and
  could get the true batch. A lie does not go straight to a receiver on a session that it ended while the liar was paused. Lies in repairs and lies under an accomplice's cover do not. Beside another liar's, a relayed lie counts if it spoiled every packet, and
  the plan took it to a decoder over working links, through honest relays that had no other feed.
- Times of real runs are given 1 s of slack, except the naming deadline.

## Where a liar is placed

The lab places a liar on as many streams' planned paths as it can, where receivers use at least `rank` of its
packets, and then nearest the sources. If all liars' ranks sum to more than t, it prefers relays that have a way around.
With quarantine off and a single placed liar within t, one receiver of a generated mesh meets it in every stream: if
none does, the most exposed one gets the liar as its only uplink.
