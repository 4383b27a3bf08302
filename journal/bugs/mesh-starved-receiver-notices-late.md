# A starved receiver notices late that it is behind

Found by `a_starved_receiver_finds_that_it_is_behind_and_then_catches_up`, which passes on 0.5.0. It is open.

**How it showed.** With 30% of the processor time that it needs, a receiver had delivered 183 of 300 batches after 4 s, and had not left the feed. It had after 8 s. With 10, 20, 25, 35 or 40% it had after 4 s.

**Cause.** Not traced, and I have not found which fix moved it. Neither detector of overload has changed, so I guess that a shift of timing met a blind spot in them.

**Test.** That one, with its load and limits as they were, is an expected failure. A second holds the other shares to the same limit.
