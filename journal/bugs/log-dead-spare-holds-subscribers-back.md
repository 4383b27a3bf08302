# Subscribers waited for a dead spare once full disks had room again

**Found by** a tester (a model) who checks a record of requests, on real processes. It came with af190967.

**Cause.** Batches that all keepers had let go no longer expired, as the spare might hold them. With room again, the keepers took them for batches that they had yet to copy, and subscribers wait for those.

**Fix.** A keeper remembers how far it has let batches go in its run, and tells its peers so while none in reach holds them.

**Test.** `no_subscriber_waits_for_a_dead_spare_once_disks_that_were_full_have_room_again` failed without the fix.

**What the fix broke,** as another tester (a model) found. Those keepers no longer showed as `copying`, so `apply` deleted the one holder while it was away. They show it again. `keepers_that_have_room_again_show_as_copying_…` failed without that.

**What is left.** If every keeper restarts onto a larger disk, none remembers. Subscribers then wait until the spare runs or is deleted, or `keep_s` has passed. `no_subscriber_waits_for_a_dead_spare_after_all_keepers_have_restarted_on_larger_disks` is the expected failure.

**Cost.** None.
