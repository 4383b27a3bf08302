# A naming by two witnesses was lost, or late

**How it showed.** A relay sealed false bytes to two receivers and then behaved. A monitor that restarted a minute later, or was down meanwhile, never named it.
In a large mesh whose links had just flapped, the naming took 9.6 s.

**Cause.** The witnesses' word travelled only in link reports. Those clear a minute after the last sign, and wait for their node's share of the mesh's reports.
The monitor kept it only in memory.

**Fix,** in `protocol/src/mesh/witnesses.rs`. A witness stores the key that lied to it, and repeats that in every word of progress, the first within 0.2 s. A monitor stores each
pair of keys. A pair lapses when either key is replaced, so a framing by two lying receivers ends with their keys. Link reports still count, for receivers of older releases.

**Not chosen.** Never clearing `false_packets`: one receiver's fault would take its link out of plans for good.

**Cost.** A new file, `data/witnesses`, and 80 B in a witness's progress. No format changes. A restart of the monitor no longer clears a false naming by two lying receivers: a new key for one of them does.

**Tests.** In `crates/sim/tests/mesh/monitoring.rs`, the four about two witnesses, of which three were expected failures.

**Since then** the rule of two witnesses is gone. [Suspicions](../naming-on-proof.md) are stored in its place, and last as long.
