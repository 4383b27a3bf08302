# "Not sent" was delivered if it was asked during a takeover

**How it showed.** Found by a tester, on real processes. A takeover waited for the standby's keepers. A plain gRPC client sent `Open` and an offer there, which stalled on its line, and died.
The old writer said "not sent". The takeover finished, the line healed, and the batch was delivered. The libraries offer only after `opened`, and were safe.

**Cause.** A source [ended and barred all calls](02-outcome-not-sent-then-delivered.md) when the order came. The old writer goes on answering until the epoch is won, and connections made in between were not barred.

**First fix.** It did so again as soon as it shows that it is the writer: at the takeover's answer, or at a call's numbering if that comes first. A call that has been ended by then gets its error with no `opened`.

**Options.** Barring only at the answer misses a call whose numbering comes just before it, and an order that succeeds after its caller has given up. Barring at every new epoch would hang up on the first client after each start.
Refusing offers that come before `opened` would break clients that pipeline them.

**What that broke.** Another tester, on real processes, found that a publisher which waited at the standby was sent on to the frozen former writer, and could end "unknown".

**Fix.** At that same moment the source now ends no call. On an older connection it refuses a call's first offer, and hangs up, unless the offer shows that it follows `opened`:
it has `made_us`, and the call asked for the clock, which comes no sooner, and had no offer with its `Open`. The libraries date every offer since df1fb0e. One of 0.3.0 moves on to its next source, which cost it 3 s at a frozen one, as a third tester saw.

**Cost.** A client that dates no offers, and connects while a takeover is under way, reconnects once more. After an order that failed, so do those that are connected when the source next opens a call.
A client that dates an offer by an earlier call's clock, and sends it between `Open` and `opened`, is not protected. The manual rules that out.

**Tests.** `an_offer_that_stalls_while_a_takeover_is_under_way_stays_not_sent` and `a_connection_made_during_a_takeover_serves_an_offer_that_shows_that_it_is_later`.
