# A replaced file's ACL turns into rights for its group

Found by a tester (a model) of the connectors' fixes, on real processes. My own fix in a076702d had caused it.

**How it showed.** A file of mode 0600 with one user granted became 0660, and one of 0400 became 0600.

**Cause.** With an ACL, the mode's group bits are its mask.

**Fix.** The ACL is copied. If that or the group cannot be, the group gets only what others have. The exact mode is set once the file is in place.

**Cost.** None.

**Test.** `a_replaced_file_keeps_its_acl_and_stays_read_only`.
