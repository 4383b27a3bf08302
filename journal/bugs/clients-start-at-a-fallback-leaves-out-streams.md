# `subscribe` left out a stream when it started at a fallback

Found by a tester, on real processes.

**How it showed.** With no `--stream`, it was restarted while its first receiver was down. The fallback took only one of two streams, and the other was never read in that run, with no word.

**Cause.** It read the streams of the first receiver that answered.

**Fix.** If that is a fallback, the streams in the position file are read too. They are `silent` until a receiver has them. Always adding them would keep a deleted stream `silent` for ever.

**Test.** `a_start_at_a_fallback_that_takes_fewer_streams_leaves_out_none_that_was_read_before`, in `rankcast/tests/cli/stops.rs`.

**A hole in that,** found by a tester on real processes. A fallback that ran df1fb0e refused the whole call for a saved stream that it did not take, and `subscribe` read nothing. Each such stream now has a call of its own
(`Subscriber::also`), and is silent while that is refused. It tries again about six times a second. The test is `an_added_stream_that_is_refused_is_silent_and_the_other_goes_on`.

**Its twin,** found by a tester on real processes. With `--position` and no `--from`, a start at a fallback that took more streams failed, as those had no position. It now reads only the saved ones.
The test is `a_start_at_a_fallback_that_takes_more_streams_needs_no_position_for_those`.
