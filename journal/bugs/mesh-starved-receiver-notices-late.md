# A starved receiver noticed late that it was behind

Found by `a_starved_receiver_finds_that_it_is_behind_and_then_catches_up`, which passed on 0.5.0.

**How it showed.** With 30% of the processor time that it needs, a receiver had delivered 183 of 300 batches after 4 s, and had not left the feed.

**Cause.** Its frames waited 1.9 s, but came to just under the 1 MiB that counted as overload. That left heartbeats as the only sign, and whether they show it changes with any shift of timing.

**Fix.** At a receiver, a lasting wait of 1 s is overload at any size. The same rule at relays left a starved one idle for about a tenth of its time.

**Cost.** None was seen.

**Test.** That one, at 18 shares. I saw it fail without the fix.
