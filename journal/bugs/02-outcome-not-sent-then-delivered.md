# `outcome` said "not sent", and the batch then committed

## How it showed

A publisher's link failed with an offer in its TCP buffer, and the publisher exited. The source answered "not sent". The kernel's
next retransmission then committed the offer.

## Cause

`GetOutcome`, `GetLastRequest` and `CheckSent` left the publisher's call open. A call whose `open`, or whose headers, had yet to
come could do the same, and so could one at a source that became the writer again.

## Fix

Each of the three ends the publisher's call with `UNAVAILABLE` before it reads its answer, and a takeover ends all. `GetOutcome`
does so only before "not sent", and `CheckSent` spares the caller's own call.

A call that has not come cannot be ended, and nothing shows when it was made. So the id may not open again on any other connection
that is older than the answer: the source closes that connection, and the client retries on a new one. On the asker's own
connection, calls are in order, so only those that had begun are refused.

That left a hole. Offers that a source had already read waited in its queue while it was fenced, and were sent when it became the
writer again, though its successor had called them "not sent". A source may also win a new epoch with no order, once a second copy
of it has gone. So each offer now carries the epoch in which its call opened, and is not sent in any other.

The fix also broke a client of the earlier manual that opens its call, calls `CheckSent`, and starts over at `UNAVAILABLE`. It names
no instance, so each check ended its own call: 5 tries of 5. Such a check now spares a call on its own connection that has made no
offer (`a_client_that_names_no_instance_may_check_what_it_sent_before_its_first_offer`).

And it let questions starve a healthy publisher, as each ended its call or barred the connection on which it was opening the next. With
a round trip of 50 ms, 1,000 batches took 1.4 s under ten `GetLastRequest` a second, and under fifty none was sent. Now a publisher
that is seen to come back is left alone for four times as long as it was kept out, up to 3 s, and questions wait for that. They
then end its call as before, so their answers hold. One that never comes back delays nothing. Having the publisher prove that it
is alive would spare it the reconnection, but not with a client of an earlier release.

That sparing was a hole. Through a proxy that puts all its clients on one connection, the spared call may be another program's, with
its first offer stalled. So that offer must now show, by its `made_us`, that it was made after the check. If not, it ends the call
with `UNAVAILABLE`, and nothing behind it is read.

The bars kept far publishers out. A connection remembered 64 barred ids, and was then barred for all. With real processes and 100 ids,
`publish --timeout 6s` failed with nothing sent at 1,400 questions a second and a round trip of 0.3 s. Now one table for all
connections says when each id was last asked about. It holds two generations of 16,384 ids, and connections that are older than what
it has forgotten are barred for all. A bound alone would only move the limit, so a question waits rather than have the table
forget anything of the last 4 s. A twin went with it: on the asker's own connection, a question about any id refused every call
whose `open` had yet to come.

## What is left

A client never publishes if it checks after every opening, names no instance, and has a first offer that is undated or older than the
check. Its error says what to change. No source can serve it and keep the answer true: if its bytes lead to a commit, so do the same bytes
from two programs behind a proxy, one that checks and one whose offer stalled. That holds for any rule, since such a client echoes nothing that the source has said: all that it sends
but the checks could have been sent before them by a program that is now dead.

Sparing only its second try was built. The client then published, and `nor_after_a_second_such_check` had its offer committed after the answer. Keeping the refused offer, and committing it when the same
instance opens again, would come before the next check. It was not built: that opening may have stalled too, and our own clients would then be exposed.
The halt was chosen over the wrong answer. No released client or command does this, as each checks once.
`a_client_that_names_no_instance_and_dates_no_offer_may_check_at_every_opening` is an expected failure.

## Cost

After a source wins a new epoch, each open call's next offer is refused with `retry`, and its publisher reconnects.
A healthy publisher reconnects at each such question, and the next may wait for it twice, up to 3 s each. At 50 ms, those 1,000
batches now take 0.45 s alone, 0.5 s under ten questions a second and 0.6 s under fifty, and the longest question 0.8 s.
"Not sent" takes two rounds to the keepers.
`CheckSentRequest` has a new optional field.

A proxy that holds a whole connection back, and makes it only after the answer, looks like a new offer. That takes a client that
sends offers before `opened`, which ours never do.

The table takes about 5 MB when full, and lets through about 4,000 questions a second if each is about another id. A client that names no
instance, and checks once, may have to reconnect once.

## Tests

`a_stalled_offer_is_not_committed_after_an_answer_that_left_it_out` tries each question at each stage of a call.
`a_healthy_publisher_goes_on_through_questions_about_it` and `no_pace_of_questions_starves_a_publisher_that_is_far_away` guard the
other side. The hole has
`an_offer_from_before_a_fencing_is_not_sent_when_its_source_is_the_writer_again`, in virtual time. A test on real processes, which
paused the source with its queue full, passed 5 times of 5 without the fix, and was dropped.
The proxy has `nor_after_a_check_that_names_no_instance_and_shares_its_connection`, the one after it, and
`an_offer_that_may_be_older_than_such_a_check_takes_a_new_call`. The table's tests are in the service's `connection.rs` and `sessions.rs`.

## What was not enough

Answering "unknown" while a call is open would stay unknown until TCP gives up, and would miss calls that have not come. Refusing
offers that come before `opened` would break clients that pipeline them.
