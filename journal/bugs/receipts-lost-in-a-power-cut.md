# A power cut lost a receiver's own receipts

**Found by** a tester (a model), on real processes and a file system that was shut down without flushing.

**How it showed.** The receiver lost power 5 s after a command had run. Once that had expired, a wait listed the receiver as lacking it.

**Cause.** Its record of batches was never synced. It fetches again what it forgets, but only while the log keeps that.

**Fix.** A thread of its own syncs the record a second after it changes.

**Test.** `hosts/test_disks.py`: `test_a_receivers_record…`. I saw that fail against the earlier build.

**Cost.** One sync a second for each busy stream. The last second's receipts can still go, if their batches expire before anybody asks.
