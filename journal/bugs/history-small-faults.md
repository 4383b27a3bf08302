# Three small faults of `audit`

Found by a tester (a model) of the connectors, as leads from reading the code.

**How it showed.** `--from 2027-01-08T01:00[Europe/Berlin]` was read as UTC. The CSV passed an ESC in a publisher's id. Four stalled exports would leave no turn for a trace.

**Cause.** The parser of plain times ignores a zone. Names were guarded only against spreadsheets. Exports and traces shared four turns.

**Fix.** A zone without an offset is refused. Control characters other than white space become U+FFFD in the CSV. Traces have four turns of their own.

**Cost.** A monitor may run eight searches at once.

**Test.** The tests of `commands/audit.rs` for the first two. The third has none.
