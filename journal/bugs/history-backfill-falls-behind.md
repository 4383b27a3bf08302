# Records expired before keepers had supplied them

**Found by** a tester (a model) of the connectors, in the code. A tester (a model) of the record showed the second cause on real processes.

**Cause.** A keeper read a megabyte for each question, 20 times a second at most. A full stream expires at five times that, and a distant monitor got less still. And a batch that no keeper has was asked for again and again, ahead of all later ones.

**Fix.** A keeper reads ahead of the questions, at up to 2.5 times the declared rate, and passes over lost batches.

**Test.** `keepers_supply_a_distant_monitor_faster_than_a_heavy_stream_expires` in `crates/sim/tests/mesh/history.rs`, and that of `crates/history/src/witness/backfill.rs`.

**Cost.** While a monitor catches up, one keeper's disk reads that much beside its writes. It holds about 2 MB more.
