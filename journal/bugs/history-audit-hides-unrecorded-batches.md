# `audit` hides batches that have no record

Found by a tester (a model) of the connectors, on real processes of 0.5.0.

**How it showed.** An export of a monitor's outage was an empty table, with no word. A lead was also true: a batch recorded twice, with two times, stood in two adjoining exports.

**Cause.** Only numbers between two exported batches counted as lacking. Repeats were looked for only among those exported.

**Fix.** A number without a record is listed unless the records around it put it outside the time. That covers the start of the log and of an era, and the end, as far as sources and keepers have told the monitor. A batch's first record stands.

**What failed.** I left the history's oldest time as the least of all records, repeats included. Two other fixers saw `cli/history.rs` fail on that under load.

**Cost.** An export from the start lists the numbers that have left the history, and one up to now lists those on their way.

**Test.** `history/tests/search.rs`.
