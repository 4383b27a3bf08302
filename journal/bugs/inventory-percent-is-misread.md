# `Loss (%)` is read as a share

Found by a tester (a model) of the operator's tools, with 0.5.0.

**How it showed.** 0.5 under that heading was signed as 50%.

**Cause.** A heading is matched by its letters and digits, so a unit that is a sign was lost. Units in letters match no column, and are reported as unread.

**Fix.** A `%` or `‰` in the heading is the unit of cells that have none.

**Cost.** Tables with such a heading import other values than before.

**Test.** `a_sign_in_the_heading_is_the_unit_of_loss`.
