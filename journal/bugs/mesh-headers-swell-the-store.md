# Headers made a receiver's store many times its size

Found by a tester (a model) of the mesh, on real processes.

**How it showed.** One subscriber of tiny batches was stalled, and another asked for headers. The receiver grew nine times as fast as its store, and passed the size that `doctor` gives.

**Cause.** A bundle keeps the hash tree that headers come from, which takes 64 B a batch. The store did not count it.

**Fix.** A receiver's store counts the tree, whether or not it has been built. Every store also counts a header that addressees have swollen, which was the same mistake.

**Cost.** A store holds fewer tiny batches: about six million in 500 MB. A tree for each subscription would avoid that, and hash each bundle once for each of them. It was not built.

**Test.** `a_store_counts_the_hash_trees_that_headers_come_from`, in `order/tests/delivery/bundles.rs`.
