# A rotation on a full disk blocked every later one

Found by a tester, on real processes.

**How it showed.** `keygen rotate` failed on a full disk, and left an empty `node.key.next`. Later tries were refused until that was deleted by hand, as a key is never overwritten.

**Cause.** The file is created before it is written.

**Fix.** A key file that cannot be written or synced is removed. Its public half has not been shown by then. A crash between the two steps still leaves it.

**Cost.** None.

**Test.** `a_key_that_cannot_be_written_is_not_in_the_way_of_the_next`, in `rankcast/tests/cli/setup.rs`.
