# A keeper that moved to another stream was shown as hung

Found by a tester, on real processes.

**How it showed.** Two streams exchanged a keeper. In 2 of 6 runs `status` then said for good that its stream's thread did not answer, though it counted in its new stream.

**Cause.** The mesh lane forgets a stream as it adopts the version. A last word from that stream's lane, already on its way, put the entry back, and nothing renewed it.

**Fix.** Such a word is dropped. The mesh lane adopts a version before any other, so a new stream's first word never comes too early. No other option was tried.

**Cost.** None.

**Test.** `a_late_word_on_a_stream_that_the_node_has_left_is_not_passed_on`, in `protocol/src/mesh/tests.rs`.
