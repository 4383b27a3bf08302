# After a restart of the log, any call's first offer was committed out of turn

Found by a tester, on real processes.

**How it showed.** Long after a `log restart`, a plain gRPC client offered requests 1, 2, 5 and 3, each in a new call. 5 was committed, and 3 was then refused for good.

**Cause.** A publisher may go on past a gap if a restart may have lost its requests. The writer allowed that whenever the log had ever been restarted.

**Fix.** It allows it only while the publisher has nothing in the log since the last restart. An id's first offer after one may still be out of turn, as the log cannot tell a new id from one whose requests were all lost.

**Cost.** None.

**Test.** `a_publisher_goes_on_out_of_turn_only_once_after_a_restart_of_the_log` in `log/tests/sim/publishing.rs`.

## A request that was lost was called not sent

Found by a tester, on real processes.

**How it showed.** Requests 2 to 6 were delivered, and then lost in a restart of the log. The id sent one more batch, as request 2, and `outcome` then called request 5 "not sent".

**Cause.** Only an id with nothing in the log since the restart was taken to have lost any.

**Fix.** Once a log has been restarted, a request that is not in it is `unknown`. The log cannot know how far an id had got, nor whether an id that it first sees afterwards had been used before.
At first that also took a stream that began in a later era for a restarted one, as a tester found.

**Cost.** `outcome` never says "not sent" on such a stream again. Offering the request again is still safe, and refusals of offers are as before.

**Test.** `a_request_that_a_restart_of_the_log_has_lost_stays_unknown_though_its_id_goes_on`.

## So was one that a deleted stream had delivered

Found by a tester, on real processes. df1fb0e said `unknown`.

**How it showed.** A stream was renamed and renamed back. `outcome` called a request "not sent" that its subscribers had got, and it was sent again.

**Cause.** The correction above took a stream in its first era to have lost nothing. But a caller names only the stream, and one that begins past era 0 may follow another of that name.

**Fix.** That correction is undone: past era 0, what is not in the log is `unknown`. That left a deployment's first rename, whose new name begins in era 0, as another tester showed. A caller need not name the stream, so it is `unknown` too in any stream that is newer than a deleted one.

**Cost.** Once any stream has been deleted, new ones never say "not sent" to `outcome`.

**Tests.** `a_request_that_was_committed_before_a_rename_is_not_called_not_sent`, and `so_does_one_that_a_deleted_stream_of_the_same_name_may_have_delivered`. That replaces one that demanded "not sent" after the same steps, and passed before.
