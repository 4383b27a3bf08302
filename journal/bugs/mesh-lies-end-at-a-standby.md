# Lies that ended at a standby went unnamed

It was known, from [the design](../parked-flights.md). Release 0.4.0 named such a liar.

**Cause.** A relay with only dormant children mixed or parked its packets, and nobody decoded them.

**Fix.** Such a stage decodes every generation, if a relay feeds it, and audits any error. It still parks clean flights. Decoding a sample was not built, as 20 lies could then pass by chance.

**Cost.** One decode for each batch at such a relay. It was not timed.

A relay that gets too little of a generation cannot decode it, and [refers it to a source](naming-lies-that-nobody-decodes.md).

**Test.** `scenarios/brief-lies-end-at-a-standby.toml` was an expected failure.
