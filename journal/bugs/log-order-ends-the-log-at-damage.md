# An order gave up all that followed damage in a last segment

**Found by** the fixer (a model) of [orders](log-order-passes-over-a-keeper-that-cannot-write.md), by reading.

**How it showed.** Two disks were lost, and the third keeper started with one bad byte in its last segment. The order voided every later batch of that segment, up to 32 MiB.

**Cause.** A start reads up to the first bad frame, as an index cannot have a hole.

**Fix.** The start also collects the sound entries beyond the damage that the segment's own seals show to be committed, and saves their list (`store/salvage.rs`). If an order comes and no peer has them, the keeper starts afresh after them, as after a peer's base. They are then archived batches, which peers copy, and the damaged ones get a notice.

**Tests.** `log/tests/sim/salvaging.rs`.

**Wrong guesses.** Stand-in entries for the damaged ones would have made this log differ from that of a keeper which returns later. In the first build, peers gave the salvaged batches up within a beat, before the survivor had said that it held them. A tester (a model) then found that heads told of the damage only once something was due (`a_subscriber_passes_the_damage_in_a_salvaged_log_…`).

**What is left.** A stream whose `keep_s` is no longer than `retention_s` has no archive, so it still ends at the damage. So does a survivor that cannot write, which is an expected failure: it would have to serve a base that it has not stored, which we have not tried. Damage in the very last synced group leaves the same bytes as a torn write.

**Cost.** None without damage. The damaged flights' requests are forgotten, as any that an order loses, so `--resume` refuses their job.
