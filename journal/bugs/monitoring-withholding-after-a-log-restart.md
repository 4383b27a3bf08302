# Sound links were reported as `withholding` after a `log restart`

Found by a reader of the manual, on real processes. df1fb0e has it too.

**How it showed.** After a second `log restart` on an idle mesh, the monitor reported both of the source's links for some seconds, in 5 of 6 runs. Nothing was lost.

**Cause.** A node expects of its links all that the log has committed. It took the numbers that the new era leapt over for 10,000 batches that never came.

**Fix.** It expects only the numbers of the newest era. Batches that a link withheld just before the restart go uncounted.

**Test.** `no_link_owes_the_numbers_that_a_new_era_leaps_over`.
