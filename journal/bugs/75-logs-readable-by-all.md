# Outside the package, every user of a keeper's machine could read its log

**How it showed.** Under the usual umask, segments had mode 0644 in folders of 0755.

**Cause.** Only the packaged service's `UMask` kept them private.

**Fix.** A node creates segments with mode 0600. Older ones keep their mode until they expire.

**Cost.** A backup job that ran as another user now needs the node's.

**Test.** `test_other_users_cannot_read_a_keepers_log` in `rankcast/tests/hosts/test_disks.py`.
