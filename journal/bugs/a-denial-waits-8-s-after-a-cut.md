# A subscription waited 8 s for a denial after a short cut

**How it showed.** An outside check ran real processes at 700 batches a second, some of them addressed. A timely subscriber at the edge of expiry met a cut of 1.6 s on its receiver's only uplink.
It then got nothing for 8.39 s, and after that gaps over about 4,000 numbers. Another subscriber of that receiver had fetched those meanwhile.

**Cause.** A gap for expired batches waits until a keeper has said which were for others. The question is repeated after two round trips, and that time was fixed as it was sent. With no uplink the way to the log counts as the longest, 2 s.
So a question that went into the cut was repeated 8 s later. What followed the gap was fetched only a little way ahead, and the rest expired. The questions of an `addressed_only` receiver already worked their pause out anew.

The first guess was a wait for expired batches that were still on their way. That ends after 6 s, so the length of the stand spoke against it.

**Fix.** The pause is worked out at each input, so it ends with the first heartbeat after the cut. Starting the count of attempts again at each new session was not built: an uplink that keeps reconnecting could then hold a notice back for ever.

**Test.** `a_denial_that_was_asked_for_with_no_uplink_comes_as_soon_as_one_is_back` in `crates/sim/tests/mesh/addresses.rs`.
