# A consumer from `now` skipped commands when its receiver lost its file of positions

**Found by** a second reader (a model) of [the argument that this has no fix](../what-no-consumer-can-know.md).

**Cause.** The argument holds for a lost disk. But the receiver also began at `now` when only that file was damaged or gone, and it had raised `consumers_lost` itself.

**Fix.** A second file lists the names and streams that have had a position. It changes only when that list does. For a listed name with no position, `now` becomes `oldest`, with `new_consumer`.

**Test.** `cli/repeats.rs`: `a_consumer_from_now_skips_nothing_though_its_receivers_file_is_damaged`. I saw that fail against the earlier build.

**Cost.** Such a consumer gets again all that the log keeps, as one from `oldest` does.

**Since then,** [a run that keeps positions has no `now`](../positions-and-now.md#a-run-that-keeps-positions-has-no-now). The second file is gone, and a lost folder skips nothing either. See `cli/starts.rs`.
