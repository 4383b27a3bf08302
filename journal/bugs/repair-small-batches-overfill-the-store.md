# Small batches took four times a store's memory

Found by a tester, on real processes, with no fault but a receiver that was switched off.

**How it showed.** With batches of 100 B and `store_mb = 200`, a relay took 847 MB and a receiver 824, where `doctor` allowed 606 and 572.

**Cause.** A batch is decoded into room for the code's smallest shape, about 1,800 B, and kept all of it. Stores count it by its length.

**Fix.** A batch that leaves an eighth of its room unused is copied out, and so is every coded repair. The same run then took 276 and 214 MB.

**Cost.** One copy of such a batch, which was not measured. Live batches of 48,000 B are not copied.

**Tests.** `a_small_batch_keeps_none_of_the_memory_that_its_padding_took`, in `carry/tests/live/format.rs` and in `order/src/repair/parcel.rs`.
