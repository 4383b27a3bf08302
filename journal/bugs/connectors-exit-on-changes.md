# Connectors exit when their stream is replaced, or their terminal closes

Found by a tester (a model) of the connectors' fixes, on real processes.

**How it showed.** Both connectors at a receiver exited when it was moved to another stream. `file receive` outlived a hangup, and then died at its next file.

**Cause.** The subscription failed before the poll saw the new stream. Printing to the closed terminal failed.

**Fix.** After a failure they wait 2 s for a new stream. A terminal's error is passed over.

**Cost.** A connector that is replaced or refused exits 2 s later.

**Test.** The tests on added streams and hangups in `hosts/test_connectors.py`.
