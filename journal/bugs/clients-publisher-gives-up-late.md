# A publisher gave up 4 s after its timeout

## How it showed

With two of three keepers dead, a Python publisher and `publish --timeout 30s` both gave up after 34.0 s.

## Cause

The time ran from the first failure, which came 2 s after the batch. It was looked at only when another try failed, 2 s apart.

## Fix

It runs from the batch's handing over or the last commit, and a try is cut short when it is up. At most 3 s before the first failure
count, as that is how long one takes to notice. Counting all would leave no time for a standby once a source had hung for 30 s, or
had pushed back for that long. `--timeout 10s` now takes 10.01 s.

## Cost

A batch that is on offer when the time is up is in doubt, where a few more seconds might have settled it.

## Short timeouts

A timeout under 3 s was still overrun, and left no time for a standby: for 2 s, a source without keepers sent the same bytes as one that pushes back, and a paused one took 3 s to notice.

A publisher now takes a quiet source for lost within its timeout, or half of that if it lists another. It passes that on as `patience_ms`, and the source ends a call that it owes an answer once no majority
of its keepers has confirmed it for so long. Keepers do that ten times a second however far they are, so neither distance nor a queue looks like a loss.

The least is 1 s, since a sound source sends only twice a second and the log gives a keeper as long. So a timeout under 1 s takes about 1.1 s. Zero keeps its meaning, which is no second try.

The cost is that a publisher with a short timeout now gives up on a stall that it used to sit out, and with a standby listed, one of under 6 s moves on sooner. A source of an earlier release still takes 2 s to say that it has no keepers.

## It also gave up on a source that served

Found by a tester, on real processes. After one reset of its connection, `publish` of a long file at 10 batches a second ended at 68 committed, while the source went on to deliver 324.
The new call's opening waited behind the publisher's own 256 earlier offers, and that wait counted against the timeout.

A source now says that it is `busy` when it owes a call an answer and has committed something since its last pause, also before `opened` if the call sets `progress`. A call's time up to then does not count.
It is not set back to zero, or a batch that is refused at every try would wait for ever. Nor would the keepers' word do, which a log on full disks still gets.

At first those early replies held the source's clock too, and a tester had a stale command pass for fresh, 2 times of 3. The source stopped for 2 s while the opening waited, which ends no call, and the publisher went by
a reading from before. No reading now goes out before `opened` (`a_call_shows_no_clock_before_it_has_opened`).

The cost is three new fields in the API, and a counter, `confirmations`. With a source of an earlier release the bug stays.

## Tests

`a_publisher_gives_up_on_time_when_its_source_has_no_keepers` and the three after it, in Rust and in Python.
The expected failures are `test_and_one_whose_timeout_is_far_under_a_second`, in Python, and `a_publisher_gives_up_on_time_when_an_older_source_has_no_keepers`, which `.ci/upgrade` runs.

## Mended: the limit has its own clock

All of the above looked at the limit only once a try had failed. So 0.3 s took 0.9 s at a paused source. A twin was worse: at a source that sent its clock and no outcome, 2 s took 30 s.
Faster detection would have mended only the first, and would cut off sound sources on busy machines.

`publisher/countdown.rs` now runs from the last sign of service, beside every wait. Noticing a lost source only decides when to try the next. A bare deadline would have broken three things:

| what would give up wrongly | so |
| --- | --- |
| a short limit behind a queue, as `busy` came twice a second | `pause_ms` asks for four signs within the limit |
| a slow uplink, where a bundle of 200 KB outlasts the command's 10 s, or a far one, where opening takes five round trips | the source says `idle` when it owes nothing. That, and each step of opening, excuse the try for up to 30 s. They count after all if it fails, or a line that resets would be tried for ever |
| a program that was stopped, and has yet to read its answers | a gap of 400 ms between looks at the clock does not count |

A source's first pause after it fails may say `busy` for commits from before, which adds up to a quarter of the limit, or 0.5 s.
A limit that is shorter than a commit takes now fails, as unknown, where it used to wait. A source of 0.4.0 says neither new thing, so a slow uplink to one needs a longer limit.

`clients/python/tests/test_deadlines.py` holds the cases: four failed before, and the three above passed before and after. The expected failure is now its first test.

## A line that loses only large packets

It looked like a slow one, so any limit took 30 s. But TCP delivers nothing behind a lost packet. The source now says with `idle` how many bytes have come, and a line excuses a try only while that has grown within 6 s.

`test_a_limit_holds_on_a_line_that_carries_replies…` was the expected failure. I first allowed 1.5 s, which failed the test of a line that holds every byte for 6 s. Nothing can tell such a line from a stall sooner.
So a stalled line still takes 6 s beyond the limit, and one that is quiet for longer fails a batch that it might yet have carried.
