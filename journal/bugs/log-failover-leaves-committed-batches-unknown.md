# A failover left batches of two seconds ago "too long ago"

**Found by** a tester (a model) of the log, on real processes of 0.5.0.

**How it showed.** Four jobs of small batches failed with `unchecked` after a failover.

**Cause.** Keepers told a new writer of 4,096 batches, and the promise is 16,384.

**Fix.** One constant serves both. A promise packs them, at about 11 B each, if the claim says that its source reads that form.

**Tests.** `a_new_writer_knows_the_number_of_each_of_the_last_16384_batches`.

**Cost.** A full promise takes about 180 KB, where it took 60 to 330 KB, by the length of publishers' ids. With differing terms it takes 260 KB, which a second tester (a model) showed to slow a failover to 1.3 s on links of 2 Mbit/s. So on a link declared under 7 Mbit/s a promise holds what crosses in 0.3 s, and at least 4,096 as before.

The writer asks for the rest once it has its epoch (`writer/earlier_receipts.rs`). Until they have come, such a repeat is unknown without `unchecked`, so clients offer it again. The test is `a_new_writer_on_narrow_links_learns_the_last_16384_numbers_…`. That takes up to half of a narrow link for a few seconds.
