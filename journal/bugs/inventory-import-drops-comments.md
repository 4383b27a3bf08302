# `import` drops comments

Found by a tester (a model) of the operator's tools, with 0.5.0.

**How it showed.** Every comment within `node = [...]` and `link = [...]` was gone.

**Cause.** Such lists were turned into `[[link]]` tables.

**Fix.** They are edited in place. A removed entry's comments stay, as one may belong to the line before.

**Cost.** None.

**Test.** `comments_within_a_list_stay_through_changes_removals_and_additions`.
