# A relay's failure without a wait

## The problem

A lean plan stalled for 215 to 267 ms when a relay died, 209 of them in finding its links down, and for seconds when one slowed
down. N-1 hid both at 3.2 bytes a byte, missed 50 ms on the grid with no fault at all, and stalled in a rolling restart.

The floor is the detour's own length, plus the time to tell a late feed from a dead one, plus a round trip to ask.

## What was built

Dormant feeds: notices from a second parent, and calls from a child that still lacks a flight 10 ms later. Only the rows marked
*built* were run. The others were rejected by reasoning.

| choice | taken | left, and why |
| --- | --- | --- |
| who decides | the child, on a notice | The parent, on a missing acknowledgement. That spares the receiver a wake-up, but sends a stalled receiver twice the traffic just when it is slow |
| edges against the tree | one stage for each relay, with trails ordered by depth, and no stage mixing what has been through it | Second stages keep the plan acyclic, but mix twice |
| the plan's type | a feed with no flow | A list of its own would have touched statements, deltas and the lab. The price: hand-made test plans had used flow 0 for "any", and main's `live` tests failed for four minutes |
| idle relays | warm standbys | Cold ones would pass on notices that nobody has verified |
| which edges | one Dijkstra for each failure | The best few neighbours: not exact, and it feeds every idle relay of the mesh |
| staying awake | as long again as the calls have lasted, decided by the parent | "While the dormant feed wins" never ends where it is a little quicker |
| later hops of a detour | *built:* the flight's trail shows who else lacks it (275aee2e) | *built:* warnings, by which a caller told its usual parent (8abffebd) |

Warnings were 2 ms quicker on a ring of 16 (38 against 40 ms). But each cross link of a detour waited its own 10 ms, and a false
notice was passed on to other links. `reroute-while-flights-linger`, seeds 1 to 3: 74, 50 and 84 ms with warnings, and 38, 33 and 49 without.

## Figures

The slowest batch in the simulator, in ms. † is from the build with warnings.

| | |
| --- | --- |
| twelve hops at 2,000 a second, the sixth relay dies † | 35, at 1.77 bytes a byte (246 and 1.66 before) |
| a rolling restart at 1,000 a second † | 30, at 1.59 |
| 120 and 5 a second together: a slow relay; a withholder; restarts; keys and topologies | 30 to 31; 30; 31 to 34; 25 to 27 |
| the same: kill, freeze and cut; a ring of 16; a liar is planned around | 31 to 37; 39 to 41; 19 and 49 |
| the whole grid at 20 to 50 a second: the busiest relay dies; one beside the source; a topology and a key † | 30; 37; 35 |
| the whole grid at 2,000 a second under `n-1`, with no fault | 27, at 1.67 (a p99.9 of 152 before) |

The 49 has two repairs and no call. A lost plan message, for which frames wait, would explain it. That was not traced.

On real processes, 12 threads: a relay slows down at 1,000 a second, 30 and 28. A rolling restart at 1,000 a second, 31 and 183, of
which 172 passed before the acknowledgement. Twelve hops at 200 a second, 32 twice, at 1.9 bytes a byte. Keys and topologies, 26.
Kill, freeze and cut, 31. On six busy threads the build with warnings had 38 to 63.

A wait of seconds while a liar is planned around on capped uplinks did not show on 9 relays and 8 receivers: 49 and 43 ms †, against
51 and 43 under 0.4.0. On uplinks of 2.9 Mbit/s the slowest batch took 1.3 s with or without a liar, against 0.95 under 0.4.0 (one run each).

## What it costs

At 20 batches a second, with 6 relays and 24 receivers on real processes. The host was noisy, so each cost is over the keeper's in
the same run. Three runs each, in turns.

| | relay | receiver |
| --- | --- | --- |
| pulses every 50 ms, no dormant feeds | 0.93, 0.92, 1.00 | 0.326, 0.317, 0.364 |
| live traffic stands in for pulses | 0.86, 0.86, 0.87 | 0.306, 0.317, 0.316 |
| and dormant feeds | 0.91, 0.90, 0.92 | 0.323, 0.326, 0.329 |

So pulses gave back 10% and 7%, and notices took 5% and 4%. A notice carries each flight's age, so flights share one for 10 ms at
no cost in time. A lone flight still has its own. Idle links still pulse twice a second: slowing that was not tried.

On the ladder of twelve hops, standbys double all links' bytes (1,116 to 2,238 MB). With every node on six shared threads at 300 a
second, that took the median from 27 ms to 59 and 90. On a small mesh far past its limit, the slowest batch took 3.5 s against 2.6
at one rate, and 8.6 s either way at another (one run each). Plans grow by half: 16 to 25 KB on the grid.

## What went wrong

- **Rescue hid the culprit.** A relay charged its input only when its own children charged it, and they no longer did. It now counts
  as starved by its usual links alone, and charges a late feed that a dormant one made up for.
- **A liar above a standby** reached no auditor. The last standby decodes. That then turned narrow flights off for the whole stream,
  until standbys were exempted.
- **Lingering spent the detour's time:** 54 to 67 ms. Plans now state their longest detour, and flights linger only within what it leaves.
- **Keeping the old plan for 300 ms** while a topology spreads stalled a receiver with a new key for 257 ms, as its lanes start
  without the old topology. With a new key the lead is now 0.15 ms for each node. On the grid, such a node should still wait about 160 ms.

## The planner

Each receiver's search walked the whole path to the source. It now starts from the trunk that is laid, and ways' declared footings
are worked out once for each topology. With the trunks alone, a plan for 1,600 relays and 9,000 receivers took 88 to 115 ms on a
loaded host, a fifth of it for dormant feeds. The profile is flat. The target of 30 ms probably needs a plan that is patched, not made anew.

## The design in 0.5.0, with each fault's slowest batch

For today's rules, see [dormant feeds](../docs/planning.md#dormant-feeds).

From [format](../docs/topology.md) 5, a plan holds a way round any one relay or link that dies, slows down or withholds. So no batch
waits for a link to be found down, or for a new plan.

- The parent of a *dormant feed* sends only notices of the flights that it has, 100 a second at most. A child that still lacks a
  flight 10 ms after the plan expects it calls for it. Later hops of the same detour do not wait again.
- While calls keep coming, the feed stays awake for as long again as they have lasted, up to 0.5 s. A child that had no need of a flight ends that.
- Where flights have been 40 ms late by every way for 50 ms, a second copy would only add work. A child then calls only if its usual feed falls silent.
- A false notice brings two small calls to its own link, and nothing else. Dormant feeds are in the signed plan, so statements and
  proofs work as on any feed.
- An idle relay on a detour becomes a *standby*, and carries the stream all the time. On a ladder that doubles the relays' traffic,
  and on a grid whose relays all have receivers it adds none. The last standby of a chain decodes, so that a liar above it is named.
- A relay that is down stays in the plan as a standby, and serves as soon as it has restarted. Drained and quarantined relays do not.
- On a capped link, dormant feeds and standbys get only what the stream's own flows leave of its share. Where that is too little,
  or under a second failure, batches wait for repair or a new plan: about 0.25 s, and up to 0.9 s below 45 flights a second.

`scenarios/reroute-*.toml` hold 50 ms through each kind of fault in the simulator. A detour usually adds 13 to 25 ms, and **real processes often miss 50 ms.**
These are two seeds of `scenarios/bench/faults-at-peak.toml` on eight cores of a busy host, where it holds about 2,200 batches a second. The first has its fault beside the receivers,
and the second beside the sources. The withholder is beside the sources in both.

| the slowest batch, in ms, when a relay | at 1,540 a second | at 5 |
| --- | --- | --- |
| has no fault | 32, 46 | 13, 15 |
| is killed | 47, **126** (before the fault) | 29, 27 |
| is frozen; is cut off | 46, 42; **52, 52** | 29, 26; 28, 27 |
| slows down; withholds | **56, 56; 104,** 48 | 28, 26; 27, 31 |
| is restarted, each in turn | **51, 60** | 36, **58** |
| gets a new key; a new topology | **83, 61;** 33, 50 | 38, **52;** 20, 32 |
| is planned around for lying | **51,** 47 | **57** (before the fault), 16 |
| the same on uplinks capped at 80% of the load, or at 20 Mbit/s | 48, **86** | **189, 203,** as with no liar |

Receivers' links carried 1.5 to 1.64 bytes for each byte at the high rate, and 1.6 to 1.8 at the low one. Behind a slow or frozen last relay it was up to 2.15.
All links together carried 430 to 580 KB of live frames for each batch, against 485 to 530 with no fault.

`plan = "lean"` and `"n-1"` differ only under format 4, which has no dormant feeds. There, `"n-1"` sends every flight by two
paths, at twice the bytes.
