# A brief second liar went unnamed unless a receiver was drawn

It was known, from [the design](../sharing-inquiries.md).

**Cause.** About four of the receivers below a suspect were drawn to inquire. If the lies reached only a few of them, often none was.

**Fix.** The draw is gone, and every receiver inquires in its turn.

**Cost.** By that page's figures, about twice the inquiries until the new plan, and half as many again with `quarantine` off. They were not measured anew.

**Test.** `a_brief_second_liar_is_named_though_only_one_of_its_crowd_is_up`, in `sim/tests/mesh/crowds.rs`, was an expected failure.
