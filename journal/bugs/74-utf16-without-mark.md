# `--format lines` sent UTF-16 that had no mark

## How it showed

One line went out as two garbled commands, with exit status 0.

## Cause

Only a byte-order mark was looked for.

## Fix

A line with a NUL is refused. So is a first line whose line feed is followed by one, if that has already come.

## Cost

Lines with NULs need `--format framed`. UTF-16 with no character below U+0100, and so no line ending, has no NUL, and cannot be
told from other bytes.

## Tests

`no_line_of_utf_16_is_sent_though_it_has_no_mark`.
