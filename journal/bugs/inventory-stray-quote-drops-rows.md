# A stray quote drops rows

Found by a tester (a model) of the operator's tools, with 0.5.0.

**How it showed.** An unclosed quote took in the next rows, and their links were left out.

**Cause.** The check guessed from the number of separators, which short rows lack.

**Fix.** A cell with a line break or a separator must also stand between quotes in the file.

**What failed.** I first checked only cells of several lines. A tester (a model) of the fixes put the quote in the last row.

**Cost.** None.

**Test.** `an_open_quote_is_refused_however_short_the_next_rows_are`.
