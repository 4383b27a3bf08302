# A position file that was a symbolic link was replaced

Found by a tester, on real processes.

**How it showed.** Where the link was made again at each boot, `subscribe` repeated all that it had read.

**Cause.** A save renames a new file over the path, so the link went and its target never moved.

**Fix.** The link is followed once, at the start. The lock is then beside the target, whose folder must be writable.

**Test.** `a_position_that_is_a_link_is_kept_where_it_leads`.
