# An idle publisher at the former writer ended its replacement

**How it showed.** Found by a tester, on real processes. A program lay idle at source-1. After a takeover another opened under its id at the standby, which then restarted.
The new program tried source-1, and failed for good with "another program began to publish".

**Cause.** A program's first call keeps out any that [returns](57-returning-publisher-ends-live-one.md). Idle calls stay open at a fenced source, so there the replaced program kept out its replacement.

**Fix.** A source gives that final refusal only once it has shown that it is the writer, by reading the numbering. A fenced one fails there with `UNAVAILABLE`, as for any call.
A `log restart` can make it the writer again with the idle call still open. If that call is of an earlier epoch, and the returning program has seen more committed than it opened with, both reconnect, and the one that has seen more wins.

**Options.** Ending idle calls at a fenced source sends the replaced program to the standby at once, where it may get in first. Ranking a first call by the number that it opened with fails if neither program has sent anything.
Going by the epoch alone would let a replaced program race its idle replacement after any new epoch.

**Cost.** The refusal waits for the source's queue and a round trip to its keepers. If neither program has committed anything since the first opened, and a `log restart` gives the stream back to its source, the first keeps the id.

**Partly undone.** Another tester, on real processes, found that this let a replaced program back in. After a takeover and a failback it met its replacement's call at what was by then a former writer,
got `UNAVAILABLE`, opened at the writer, and had a stale command delivered. So a program that has seen nothing committed since its rival opened is refused at once again, at any source.
The two cases then look the same to a source, as `Open` does not say in which epoch a program began. So the first bug is still open if neither program has committed anything since the idle one connected:
`even_if_neither_has_sent_anything` is expected to fail.

**Tests.** `a_replaced_program_does_not_get_back_in_after_a_failback`, `so_does_one_that_lies_idle_at_the_former_writer` and `even_if_a_restart_of_the_log_makes_that_the_writer_again`.

**Mended by tickets.** See [publishers](../publishers.md).
