# Connectors never read a stream that is added

Found by a tester (a model) of the connectors, on real processes of 0.5.0.

**How it showed.** `file send` on a new stream exited 0 and no file appeared. Its commands were refused.

**Cause.** Both asked their receiver for its streams once.

**Fix.** They ask each second, and subscribe anew when there is a new one. The RTU's gateway keeps its tickets and its connection.

**Cost.** One local call a second.

**Test.** `test_connectors_read_a_stream_that_is_added_while_they_run` in `hosts/test_connectors.py`.
