# One receiver's refusal ended a subscriber that listed others

**How it showed.** Found by a tester, on real processes. A subscriber listed three receivers, and the second was cut off while its stream was renamed. When the first died, the second said that it takes no such stream.
The subscriber exited after 80 of 279 batches, and never tried the third.

**Cause.** A refusal at the opening was forgiven only after a move that the subscriber had made of its own accord.

**Fix,** in both clients. It is final once every listed receiver has given one in a row. One that cannot be reached starts the count again, as it may take the subscription when it is back.
For a subscriber that no receiver has taken yet it does not, so a misspelt stream is still an error while a receiver is down.
At first Python started the count again only at an event, which a cut-off receiver of df1fb0e never sends, so a tester's subscriber ended at its second visit to one that refused. Any reply now does.

**Cost.** A subscriber that was taken once, and that all others now refuse, is `silent` with a warning for as long as one listed receiver is away. A new one's error is that of the last receiver that it tried.

**Tests.** `nor_one_whose_receiver_is_away` in `rankcast/tests/cli/outages.rs`, and its twin in Python's `test_outages.py`.

## A full receiver did too

A tester cut 140 subscribers off from their receiver for 5 s. Their old calls still held places when they returned, and 24 exited for good, as the stream had its 256 subscriptions.
That refusal is now `UNAVAILABLE`, which clients of every release retry. So one subscriber too many is `silent`, with a warning, and no longer fails. An embedded feed is still refused.

Its test showed that the Rust client never gave a place back. A call that was dropped went on sending its clock, and so stayed open until its program ended: at each
dropped `Subscriber`, and each move to another receiver. Its requests now end with it.

The receiver sends no pings, since a subscriber may stall for any time. The place of one whose machine is gone for good is free only once TCP gives up.
The test is `a_subscriber_waits_for_a_place_at_a_receiver_that_is_full`.
