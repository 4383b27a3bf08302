# A second liar went unnamed while plans could not avoid the first

**How it showed.** Two liars' ranks summed to t, and only the first was named: at 2,000 batches a second over two hops of 70 ms, on long links, when the second lied briefly,
when it dropped auditors' requests, or when the shortest way round it was down.

**Cause.** Below a liar every statement differs from its replay, so convicting another took the packets that its parents really sent. Those were held for 1 s or 48 MB, and
relays passed answers back for 1 s. Routes to them ignored dead links. A suspect had one turn a second, at a time that it could foresee.

**Fix, for inquiries.** This alone makes three of the four cases hold, and the dead detour.

- The hold follows from the topology: 1 s plus the round trip to the farthest receiver round any one neighbour, in 48 MB plus what the declared rate sends in that round trip.
  Auditors and relays wait for an answer for 1 s plus its route's round trip.
- Routes are the quickest, with a second added to a link for each request that it has left unanswered. The route through the suspect is used too.
- Turns come at secret times. Each rank of error has extra ones of its own, and four can be saved up. At first they were unconditional, and behind two links of 11 Mbit/s
  the answers made a receiver catch up late in 5 of 16 seeds. Now they are taken only while answers keep within 5% of capped links, and a capped route is doubled only once it has failed.
  That scenario is still late, by up to 2.6 s, in 4 of 48 seeds, where it was in 1 before this fix. That difference seems to be chance: of 150 seeds from 750000, it is late in 5 both now and on df1fb0e.
  Why it is late has not been found. It is `scenarios/late-catch-up-behind-a-liar-and-narrow-links.toml`, which holds since [cursors](../flow-cursors.md).

**Fix, for the rest.** No inquiry can get past a liar that is the only way, and none can look at every generation: each fetches a generation's packets for each suspect.
So the errors are removed instead. In format 4 the plan makes the children of a convicted liar decode ([bug 51](51-lasting-cover-and-lies-in-a-store.md)). Below them a
second liar is a first liar, whose every error is unexplained and whose evidence comes with its packets.

**The checker** excused every relayed lie within half a second of another liar's. A lie now records a way by which the plan takes it to a decoder, and counts if that way worked.

**Tried before.** A fixed hold of 4 s named it on long links, and broke two audit tests.

**Cost.** A relay in a dirty stream holds 25 MB more for each 100 ms of round trip at full rate, which `doctor` counts. An auditor makes about twice as many inquiries,
up to three requests for each input, and keeps 32 open instead of 16. Before extra turns depended on room, with 160 relays, 900 receivers, four liars and quarantine off, inquiries went from 46,000 to 100,000 in 7 s, and all traffic rose by 7%. Links' quotas
dropped 186,000 requests and answers instead of 60,000, and receivers' `unverifiable` events rose from 3,459 to 5,283. Each liar was named within 20 ms, before and after.

**Left.** Where no relay decodes (quarantine is off, the format is below 4, or the first liar's child gets less than rank n), a second liar escapes by being the only way and dropping requests,
or by lying briefly at a rank that is common already. A relay whose emissions are wider than 2n holds them for less than the round trip at the full declared rate.

**Tests.** `scenarios/second-liar*.toml`, of which the `unquarantined` ones test inquiries, and `crates/sim/tests/mesh/second_liars.rs`, which has the expected failures `so_it_is_with_quarantine_off` and `and_below_format_four`.

**Since format 5** a child with less than rank n [copies](../containing-liars.md). With quarantine off, the rest is a limit.
