# A command ran after its publisher had heard that it was not acted on

**Found by** a tester (a model) of the clients, on real processes.

**How it showed.** Consumer and receiver were killed within 0.2 s of the acknowledgement. The next run got the command again.

**Cause.** The receiver told the writer before it had saved the position.

**Fix.** A batch that is left out beyond the saved position stays in doubt. Receipts for batches that were taken, and replies, wait for no disk.

**Test.** `cli/repeats.rs`: `a_batch_is_reported_as_left_out_only_once…`. I saw that fail against the earlier build.

**Cost.** "Left out" comes up to 0.2 s and a save later. A receiver that cannot save stays `lacking`.
