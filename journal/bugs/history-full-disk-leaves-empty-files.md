# A full disk got an empty history file every 10 s

**Found by** a tester (a model) of the connectors, in the code.

**Cause.** Each new try began a new segment. **Fix.** It uses the last one if that is empty.

**Test.** `a_full_disk_gets_one_empty_file_…`, in `crates/sim/tests/mesh/history.rs`. The fix costs nothing.
