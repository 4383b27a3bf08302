# A receiver confirmed batches that its only subscriber was minutes short of

**Found by** a tester (a model) of the clients, on real processes.

**How it showed.** Batch 1,200 was confirmed while a subscriber that read four a second was at 10. A later tester had a command confirmed that the only subscriber got a gap for, or joined past.

**Cause.** A subscription that gave no credit for a second was taken for hung, and left out. Credit comes in steps of 16. Even without that, the receipt went by what had entered the subscriber's buffers, which hold thousands of small batches, and it covered batches that the subscriber was given a gap for.

**Fix.** The feed tells the lane how far the application has read, and receipts go by that, less the gaps and what it joined past. No subscriber is left out. Finer credit would have mended the case, but no length of time tells a slow reader from a hung one.

**Test.** `cli/taken.rs`: `a_subscriber_that_joins_past_an_unread_batch_does_not_confirm_it` and `a_receiver_confirms_nothing_that…`.

**What the fix broke.** A call read no requests while its ring was full, so a busy reader's receipt waited for its next read. The test showed that under load. A task now takes them meanwhile (`service/src/attended.rs`).

**Cost.** A hung subscriber holds its receiver's receipts back. A busy client sends up to 100 more small requests a second, and an embedded reader may wake its lane for each batch. With a client of 0.5.0, a receipt comes up to 0.5 s later.
