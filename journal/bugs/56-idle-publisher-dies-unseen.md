# An idle publisher gave up unseen

## How it showed

A source was away for longer than `give_up_after` while its publisher had nothing to send. The next command failed, long after the
source was back.

## Cause

The time to give up ran from the first failure, whether or not a batch was waiting.

## Fix

In both clients it runs only while the opening or a batch waits.

## Cost

An idle publisher tries its sources about six times a second for as long as they are away.

## Tests

`an_idle_publisher_outlasts_an_outage`, in Rust and Python.
