# Lies in repairs that were labelled as parts

**How it showed.** A relay added errors to each repair and labelled it a part. Receivers corrected or dropped them in silence: no naming, no `refused`, no count.

**Cause.** A part holds packets that a relay mixed and could not decode, so its errors may be from further up, and `order/src/repair/supply.rs` drew no conclusion from any.

**Fix.**

- A part that decodes alone, with errors, is false bytes. An honest relay runs the same decoder on the same packets, and sends a part only if that fails.
- It is judged whole. Pooling uses only a part's first n packets, and those of an honest relay below a liar can decode where all of them do not. Judging
  the shortened part would have named that relay.
- Parts of full rank that do not decode are `refused`, which accuses nobody. Errors that pooled parts do correct count as `corrected`.

**True parts.** Errors in a part that was too short to decode still named nobody. A liar's part and that of an honest relay below a liar are the same bytes, so only the
relay's statement can tell them apart. For a flight of format 4, a part now comes with its trail.

- A part is a whole emission, so the child works out its root, and needs no leaves. It keeps that root, the trail and the part's own header until the pool decodes.
- If the pool held errors, each part is held against the true batch. A spoiled one whose trail does not sign for its root is false bytes. Otherwise the trail is audited, which gives a proof.
- A child that was away may lack the flight's plan. It asks its neighbours for it, and judges the parts that follow.
- What a relay sends, and what the child demands, both follow from the flight's topology. So raising or lowering the format cannot get an honest relay named.

**Holes in that fix.**

- A part waits in the pool for others. If its sender got a new key meanwhile, the false bytes were held against that one, and a monitor named the reinstated relay. A part now keeps the key that sealed it.
- Each spoiled part under an unknown plan asked every relay for it: 516 requests for 300 parts. Those spend the link's quota for plans, so a new plan could be dropped for as long as the catch-up lasted. It now asks five times a second.

**Left.** Parts whose pool never decodes are `refused` or unused, and not audited. Parts name only the first liar on their way, and nobody under a plan older than the newest four.

**Cost.** Format 4 has a new kind of repair. A part carries its trail, which is a few hundred bytes on a short path and about 32 KB at most on a mesh of 160 relays. Trails count in a relay's store, and one of over
64 KiB is not kept as a part. Each part is hashed once. One of k packets or more is decoded once more.

**Tests.** `crates/sim/tests/mesh/parts.rs`, and `scenarios/lies-come-back-in-parts.toml`, in which the parts are honest relays'. The test of a part of which only the first packets decode makes that part with no trail,
so it now runs under format 3, where an honest relay would.
