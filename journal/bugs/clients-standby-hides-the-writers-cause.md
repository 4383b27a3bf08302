# A standby's answer hid why the writer failed

**Found by** testers (models) of the operator's tools and of the record, as leads.

**How it showed.** `publish` ended with the standby's advice to take over, where the writer had said `log_diverged`. A wait for an expired batch said only "this source is not the stream's writer".

**Cause.** Publishers and waits reported the last failure, from whichever source.

**Fix.** They report each source's latest.

**Test.** `cli/lost_receipts.rs`: `a_standbys_answer_does_not_hide…`.
