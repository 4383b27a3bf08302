# `audit` stops after 4,096 batches of a file

Found by a tester (a model) of the connectors, on real processes of 0.5.0.

**How it showed.** Of 10,000 batches it exported about 4,700, and exited 0.

**Cause.** The pass that looks up times moved the file's one offset under the pass that reads commits. That met an early end, and took it for a write under way.
Behind that lay another: a node cuts a removed file short, even while an export has it open.

**Fix.** Each reader keeps its own place, and reads just the length that the survey saw. An earlier end is an error. A search locks its files, and a node cuts no locked file.

**Cost.** A stalled export keeps removed files' room until it ends.

**Test.** `history/tests/search.rs`, and `a_removed_file_stays_whole_for_a_reader_that_has_locked_it`.
