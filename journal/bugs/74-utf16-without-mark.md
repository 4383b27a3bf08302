# `--format lines` sent UTF-16 that had no mark

## How it showed

One line went out as two garbled commands, with exit status 0.

## Cause

Only a byte-order mark was looked for.

## Fix

A line with a NUL is refused. Before the first line is sent, all that has come is searched for one, up to 64 KiB.

Looking only at the byte after the first line feed was not enough. U+4E0A holds the byte of a line feed, so Chinese text had a
garbled command sent before its first NUL.

Lines that ended with CR alone went as one command. An input with a CR inside and no line feed is now refused. A CR inside a line
that ends with a line feed is still sent, as some formats have them.

## Cost

Lines with NULs need `--format framed`. UTF-16 with no character below U+0100, and so no line ending, has no NUL, and cannot be
told from other bytes.

## Tests

`no_line_of_utf_16_is_sent_though_it_has_no_mark` and `lines_that_end_with_cr_alone_are_refused`.
