# The Rust subscriber got nothing over a slow line

## How it showed

At 256 kbit/s it reconnected for ever, and its batches expired.

## Cause

HTTP/2's ping timed out after 2 s. Only whole frames count as signs of life, a frame took 6 s, and the ping's answer waited behind
it.

## Fix

The client watches the socket itself, and gives up after 3 s without a byte. Pings only keep a sound connection from being quiet.

## Cost

An idle connection is pinged once a second too.

## Tests

`batches_cross_a_line_that_takes_seconds_for_each`.

## What was not enough

By arithmetic, frames of 16 KiB would only move the limit to about 130 kbit/s.
