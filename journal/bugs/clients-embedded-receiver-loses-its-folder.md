# An embedded receiver lost its folder when its application changed directory

Found by a tester, on real processes.

**How it showed.** After a `chdir` it could not save topologies or read its next key, and a rotation cut it off for good. It raised alarms.

**Cause.** It kept the relative path that it was given.

**Fix.** `Receiver::start` makes the path absolute. Doing so for every node was the first idea, but a node may be started in a folder whose parents its user cannot enter.

**Test.** `embed/tests/directory.rs`.
