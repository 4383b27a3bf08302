# Sites that differed in letter case passed for two, and a margin could overflow

**How it showed.** Keepers at "north quay" and "North Quay" got no warning. The overflow was found by reading.

**Cause.** Sites were compared as written. A reported loss is whatever its sender says, up to 65,535 in a thousand. It is cut down to what takes few more spares, but on a link
that already has all the spares that a feed can, nothing is cut, and the margin for a fast stream was then added to it.

**Fix.** Sites are compared in lower case, word by word. The margin is added with saturation.

**Cost.** None.

**Tests.** `a_site_is_the_same_in_any_letter_case_and_spacing` in `plan/tests/plan/report.rs`, and `no_reported_loss_overflows_the_margin_of_a_fast_stream` in `conditions.rs` there.
