# `apply` counted another version of the same number, and its review left keys out

**How it showed.** After two operators applied different versions 3, the second was told that all nodes had it. A store that was cut to 16 MB was signed with no change shown.

**Cause.** Nodes reported only a version's number. The review's list of keys was written by hand, and `store_mb` was never added.

**Fix.** A node's progress carries 48 bits of its topology's hash among the counters, which monitors of any release pass on, and `apply` compares that. The review shows
`store_mb`, revoked keys, and every key of whatever is added.

**Cost.** About 21 bytes in each progress message. A node of an earlier release is still judged by its number. One with a higher version is now listed too.

**Tests.** `a_fork_fails_apply_and_is_healed_by_a_merge` in `rankcast/tests/cli/operating.rs`, and `every_key_of_the_file_is_shown` in `rankcast/src/operator/changes.rs`,
which fails for any key that is added to the file and not to the review.
