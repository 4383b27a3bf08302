# Lasting holes in the history after kills and pauses: not reproduced

**Found by** a tester (a model) of the connectors, on 0.5.0: once a hole of 251 unexpired batches, and once 3,989 records of 4,454 with none listed.

**Likely cause.** The second looks like [the export that stopped early](history-audit-stops-early.md). The first could be that, or [a torn block](mesh-audit-lists-recorded-batches-as-lacking.md), or [a slow backfill](history-backfill-falls-behind.md). All three are mended. That is an inference, and reading the monitor's agenda showed no other way.

**Test.** `kills_and_pauses_leave_no_lasting_hole`, in `crates/sim/tests/mesh/history.rs`, kills and pauses the monitor, the source, keepers and relays, up to three at once. It held on 150 seeds, of which CI runs four.
