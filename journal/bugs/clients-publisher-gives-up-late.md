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

## What is left

The first try is never cut short, since a source that pushes back serves. So a timeout under 3 s may be overrun, and may leave no time
for a standby. `so_does_one_with_a_short_timeout` is an expected failure in Rust and in Python.

No change to the clients alone can cure it. For 2 s, a source without keepers sends the same bytes as one that pushes back, and
`a_source_that_pushes_back_is_not_taken_for_a_lost_one` rightly demands that even a timeout of zero waits for that. A source could say when it
pushes back, which would be a new field. Even it cannot tell lost keepers from far ones in less than a few round trips. That was not built.

## Tests

`a_publisher_gives_up_on_time_when_its_source_has_no_keepers`, in Rust and in Python.
