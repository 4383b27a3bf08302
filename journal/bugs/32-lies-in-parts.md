# Lies in repairs that were labelled as parts

**How it showed.** A relay added errors to each repair and labelled it a part. Receivers corrected or dropped them in silence: no naming, no `refused`, no count.

**Cause.** A part holds packets that a relay mixed and could not decode, so its errors may be from further up, and `order/src/repair/supply.rs` drew no conclusion from any.

**Fix.**

- A part that decodes alone, with errors, is false bytes. An honest relay runs the same decoder on the same packets, and sends a part only if that fails.
- It is judged whole. Pooling uses only a part's first n packets, and those of an honest relay below a liar can decode where all of them do not. Judging
  the shortened part would have named that relay.
- Parts of full rank that do not decode are `refused`, which accuses nobody. Errors that pooled parts do correct count as `corrected`.

**Left.** Errors in a part that is too short to decode name nobody. A liar's part and that of an honest relay below a liar are the same bytes, so only the
relay's statement can tell them apart, and a part carries none. The cure is a new kind of repair that brings the voucher, with relays storing vouchers beside
their packets, and receivers keeping plans for the retention time. That has not been tried. The batches are exact, and the count shows the errors.

**Cost.** No format changes. A part of k packets or more is decoded once more.

**Tests.** `crates/sim/tests/mesh/parts.rs`. Three fail without the fix, and the fourth is the expected failure for what is left.
