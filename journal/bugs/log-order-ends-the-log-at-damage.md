# An order gave up all that followed damage in a last segment

**Found by** the fixer (a model) of [orders](log-order-passes-over-a-keeper-that-cannot-write.md), by reading.

**How it showed.** Two disks were lost, and the third keeper started with one bad byte in its last segment. The order voided every later batch of that segment, up to 32 MiB.

**Cause.** A start reads up to the first bad frame, as an index cannot have a hole.

**Fix.** The start also collects the sound entries beyond the damage that the segment's own seals show to be committed, and saves their list (`store/salvage.rs`). If an order comes and no peer has them, the keeper starts afresh after them, as after a peer's base. They are then archived batches, which peers copy, and the damaged ones get a notice.

**Tests.** `log/tests/sim/salvaging.rs`.

**Wrong guesses.** Stand-in entries for the damaged ones would have made this log differ from that of a keeper which returns later. In the first build, peers gave the salvaged batches up within a beat, before the survivor had said that it held them. A tester (a model) then found that heads told of the damage only once something was due (`a_subscriber_passes_the_damage_in_a_salvaged_log_…`).

**Two more cases,** whose tests failed without their fixes:

- A survivor that cannot write goes on after the salvaged flights in memory, and peers copy from it. An era could open before such a keeper hears of the order, so it [waits for that](log-salvage-without-an-order.md).
- A stream whose `keep_s` is no longer than `retention_s` has an archive while that holds batches which are not yet due.

**What is left.** Damage in the very last synced group leaves the same bytes as a torn write.

**Cost.** None without damage. The damaged flights' requests are forgotten, as any that an order loses, so `--resume` refuses their job. It must, as it promises to send nothing unless the job starts with exactly what was committed, and nobody can say that of lost bytes. Where only a payload is hit, the flight's signed header could supply the hashes, which we have not tried. `a_job_can_be_resumed_after_an_order_…` is the expected failure.
