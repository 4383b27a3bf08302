# One file blocks all later ones

Found by a tester (a model) of the connectors, on real processes of 0.5.0.

**How it showed.** `file receive` ended at the same batch at every start, when a file could not be replaced. A lead was also true: a replaced file went from mode 0600 to 0644.

**Cause.** Every error counted as the folder's. Drafts had the default mode.

**Fix.** What concerns one file is its sender's verdict: a failed rename, a former file that cannot be read, and a size that the file system refuses. A draft takes the mode of the file that it replaces, and its owner if it may.

**Cost.** A rename that fails once is not tried again.

**Test.** `test_a_file_that_cannot_be_replaced_holds_up_no_other` in `hosts/test_connectors.py`, and `a_private_file_stays_private_while_it_is_replaced`.
