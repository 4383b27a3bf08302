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

The test at 1.2% then failed after an unrelated change to repairs. Reading 1,300 acknowledgements took 360 ms of a round, and neighbours gave up after 760. Over seven shares from 1.0 to 1.4%, other sessions were lost in four.
Ending a round's work by the clock did not help. Counting a lone datagram as 12 KB, and not 3, lost none. The new session still took over 4 s at times below 1.2%, so any change could fail the test.

The cause of that was the asks. Once a round of the relay had taken 200 ms, each neighbour asked in up to 191 copies, and the relay answered every one, long after a later pulse had done so.
That took 200 to 300 ms of the next round, and so on, while a handshake's answer waited in the socket. An ask that arrived before the last pulse left is now ignored.
Of twelve shares from 0.9 to 1.34%, four had failed the test, and none does now. It runs at 0.9 and 1.1% too.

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

## Runs

All were on 4 or 8 cores of a 32-core machine that other work kept at a load average of 50 to 180, so a core's speed varied from run to run. Each cell is one run. Patched builds printed measurements, which costs time.

| build | held | broke |
| --- | --- | --- |
| before | G 1 and 6; F 202 twice | G 3: `cuts_reported` 13 times, and `named_in_time` at 12.8 s. G 4: `core-1` was never named |
| the same, patched | | G 3: `cuts_reported`, `named_in_time`, and 3 lost |
| sessions skip the backlog, patched | G 1 | G 3: `named_in_time` at 16.9 s |
| near 4b41737, patched to count allocations too, in the busiest hour | C 302 | G 3 and 4: 3,450 and 1,669 lost, and `cuts_reported`. G 1 and 5 were stopped |
| near af26a32 | F 201, 2, and 202 beside the old build | F 202: 794 lost, with 4,691 acknowledged where the seed's other runs had 6,700 to 8,400. G 3, patched: 1,569 lost, and `cuts_reported` |
| two trials below, patched | G 3 with a longer lapse | G 3 with links kept off: `decoded_within_t` |
| all of the above fixes | F 1 to 4, 202, 301, 302; G 1, 2, 4, 301 | F 201: `goes_on`. G 3, 6 and 302: `decoded_within_t`. G 5 and 302: `named_in_time`, at 5.7 and 6.6 s |

The last row broke neither `cuts_reported`, `progress_holds` nor `recoverable`. Nothing was changed for `recoverable` but the sessions, and it broke on slower cores, so it is not shown to be mended.

- **`goes_on`.** A keeper came back with a copy of its disk from the middle of a refill, just after another had restarted. Refilling about 80 MB on 5.6% of a core took 7.3 s of the 8.
- **`decoded_within_t`.** `sub-1` left the live feed in the first seconds, before any fault, and so repaired more batches than it corrected. The rule applies only if `status` answers in time, which it seldom did in earlier runs.
- **`named_in_time`.** Most lies went to `edge-3`, two of whose three receivers were paused or deaf. It probably fed only those, so that nothing was sampled. Then in seed 5 the proof took 4.2 s over four hops.
  Only an audit at the relay would name such a liar at once.

## What was left

An edge relay still got 55 to 85% of its frames while it had asked to go without them, and mixing them took up to half of its time. Its word waits behind frames in its parent's backlog, for 1 to 3 s at the 90th percentile, and so does gossip.
Keeping a link off when a plan drops it, and letting that word lapse after 10 s in place of 1.5, were each tried once. Neither clearly changed the share, and both were dropped.
Letting gossip pass would mean that QUIC takes its datagrams at once, and then messages would no longer yield to the live feed.
