# A receiver that took another's name confirmed a command that nobody had read

**Found by** a tester (a model) of the fix for reused names.

**How it showed.** A command for a receiver that was off was passed over at another. That one then took the addressee's name, its subscriber resumed, and a new wait was confirmed.

**Cause.** Resuming past a batch counts as having read it, though the position was reached under the former name.

**Fix.** Such a receiver notes the log's end as it first starts under the name. A position counts only from there. Earlier batches count once a subscriber reads them.

**Test.** `cli/reused_names.rs`: `a_position_from_under_another_name…`. I saw it fail without the fix.

**Cost.** Batches for everyone that were read under the former name stay `lacking` under the new one, once a subscriber has resumed past them.

**What stays.** With no subscriber, a receiver counts once it has the batch. Resuming also still counts for what was passed over at a fallback. Only `taken_by` says that an application acted.
