# A pause during a handshake kept the link down

**How it showed.** A dialer that was paused for 60 s, while the answer to its handshake was on the way, had no link for 118 s more, and for 28 s after the neighbour's next restart.

**Cause.** An attempt's life was checked only if it had not finished. After the pause it finished, with the pause as its only sample of the round trip.
The neighbour had long forgotten it, and giving up on a neighbour takes two round trips. The same figure then spaced the next handshakes.

**Fix.** An attempt that has outlived its life is forgotten before anything else is asked of it, at either end, and whether it finished or failed.
After a shorter pause the neighbour still has the attempt too, so the session works and its next packet corrects the round trip.

**Cost.** A handshake that takes over 5 s and two declared round trips is always begun again. Before, it could succeed by luck.

**A hole.** The life was 3 s, so a link never came up behind an undeclared queue of 1.5 s each way, and a receiver lost 149 of 400 batches. It is now 5 s, which covers the longest round trip that
a topology allows. An older neighbour still forgets an attempt after 3 s. `a_link_comes_up_behind_an_undeclared_queue_of_seconds` tests it.

**Test.** `a_pause_during_the_handshake_does_not_keep_the_link_down` in `crates/link`, which pauses each end, for longer and for less than an attempt's life.
