# A reader was `live` while its next batch had waited 21 s

**Found by** a tester (a model) of the mesh, as a lead. I reproduced it in the queue alone, and not on real processes.

**Cause.** A batch that is held back for a tie does not count as unread, so that it makes no other stream `behind`. That also left its own stream `live`.

**Fix.** A stream is `behind` once its held batch has waited 1 s, until that has been read.

**Test.** `embed/src/queue.rs`: `a_stream_is_not_live_while…`. I saw it fail without the fix.
