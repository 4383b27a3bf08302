# An empty `stream` cell moves a node

Found by a tester (a model) of the operator's tools, with 0.5.0.

**How it showed.** Tables that added a second stream were refused, as `import` put the old nodes into it too.

**Cause.** The only stream that the tables name came before the stream that a node is in.

**Fix.** A node's own stream comes first.

**Cost.** To rename a stream, fill the cell of each of its sources and keepers.

**Test.** `a_node_with_an_empty_cell_stays_in_its_stream_when_another_is_added`.
