# One dead stream kept a subscriber at its fallback, where it passed its own commands

**Found by** a tester (a model) of the clients.

**How it showed.** A consumer of two streams moved to its fallback. One stream then died, was deleted, or was not taken at the first receiver. The consumer never went back, and ran none of five commands for that receiver on the other stream.

**Cause.** It went back only once all of a call's streams were live there.

**Fix.** Once one is live there, it waits 1 s for the rest. The live ones then go back, and the others stay in a call of their own.

**Test.** `cli/read_ahead.rs`: `a_stream_goes_back_to_the_first_receiver…`. I saw its case of a dead stream fail without the fix.

**Cost.** Each look asks the first receiver for its streams too. Streams that have parted keep a call each.
