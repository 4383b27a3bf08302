# Monitors on a starved machine

[The second checker's](outside-checks.md) runs F and G leave each node 2 to 5% of a core. Monitors then heard of dead links and liars late, or ended with no progress from a receiver.
The first guess was that gossip queued behind repairs in QUIC, or was sent once and lost: two namings were both nearly 10 s late, which is the period of `Hello`. That was chance. The records showed five other causes.
Each has a test in `crates/sim/tests/mesh/starved.rs` or the link's tests, which failed before its fix.

## A relay that could not keep or start a session

In G's seed 3, `core-2` had no link to a monitor for 25 s with no fault on it, while it ran all the time. A patched build printed each second where its worker's time went.

| second | backlog's delay | reads | worked off | links up of 18 |
| --- | --- | --- | --- | --- |
| 45 | 0.1 s | 734 | about 670 | 17 |
| 53 | 2.2 s | 1,664 | about 100 | 16 |
| 57 | 2.5 s | 586 | about 300 | 12 |
| 63 | 1.2 s | 1,355 | about 340 | 8 |

A round read up to 64 batches and worked off four runs, and an acknowledgement was a whole run. With 17 rounds a second, the time went on reading and on timers.
Pulses waited in that backlog, so the node took its neighbours for silent and asked them, in up to 64 copies. Handshakes waited there too, and an attempt lives for 3 s.

Now pulses, knocks and handshakes skip the backlog, and a round reads and works off by bytes. In the simulator, a relay with 12 receivers and a monitor that restarts:

| build | least share of a core at which the new session is up in 4 s, and no other is lost |
| --- | --- |
| before | not even at 2% |
| sessions skip the backlog, and it is worked off by bytes | 1.2% |
| reads are counted by bytes too | 1% |

At 0.7% it still failed, as one round took seconds. Pulses had also been what kept small flights from being joined into one long run, so only reads within 2 ms of each other are joined now.

## A dead receiver was found late

Eight rounds of 288 ms each began at a late wake-up, so `edge-3` gave up `sub-3` after 3.6 to 4.1 s. A late round is now shortened by up to half. With a wake-up every 140 ms, 4.06 s became under 3.2.

## Events that were never logged

A monitor logged 40 `bad_link` events on one node's word, and then one every 5 s. It dropped the others for good. A core relay has 18 links, and had 43 to 93 such events logged in a run.
Logging them late from the same allowance would still miss the 5 s, so each fault of each link has its own. A liar can now add one event a minute for each kind on each of its links.

## No route for progress

A link that flaps stays reported down for up to 64 s, so that plans do not flap. Routes to monitors took that at its word. Once both of a monitor's links had flapped, only its neighbours' neighbours could reach it,
and a monitor that had lost its disk ended with no progress. This was found by reading, and shown in the simulator. The records of the runs that broke were gone.

Such a link is now a last resort, and a monitor's own links are not held down. A report cannot say which of two links is only held, so progress can still go toward a dead link between relays while a further one works.
A flag for that would need a new format, and a report for each flap, which is what the hold saves. A search would flood the mesh whenever a monitor is dead.

## Lies that ended at a relay

In G's seeds 3 and 4, `core-1` spoiled 20 generations and more that no receiver saw. They were all behind, with the live feed off, and the edge relays corrected the errors as they filled their stores.

A relay could audit by itself. That needs an audit lane on the links' thread, answers routed to relays, and sightings that 0.3.0's monitors refuse. We did not build it.
Instead the relay passes a few spoiled emissions on, which changes nothing on the wire. It costs a second decode for each emission that no child takes.

## Memory

In C's seed 302, a build counted the bytes that were allocated. The store's own count was right.

| `core-3`, with a store of 500 MB | allocated | resident |
| --- | --- | --- |
| at its peak | 586 MB | 724 MB |
| once the load had ended | 511 MB | 654 MB |

So queues held up to 75 MB more under load, where `doctor` allowed 60 for them and the program together, and the allocator and the program added 28%, where it allowed 20.
It now adds up the queues' limits. Counting the allocator's rounding inside `store_mb` would have made every store shorter than `plan` says.
The 853 MB of an earlier run did not come back, so its parts are not known. Queues to each neighbour, of up to 32 MiB, are not in the sum.
