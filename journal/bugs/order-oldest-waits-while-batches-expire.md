# A subscription from `oldest` waited while its batches expired

Found by a tester, on real processes. It is in df1fb0e too.

**How it showed.** One of three keepers was dead, and another had restarted. A subscriber asked for `oldest` 5 s after 200 batches were acknowledged. It began when the third was back, 45 s later, with none of them and no notice.

**Cause.** `oldest` waited for a fresh head, which needs a majority that counts. Expiry needs only one that can serve, since full disks do not count.

**Fix.** After 3 s without a fresh head, the next new heartbeat starts it, at the highest expiry mark that the receiver knows. Such a mark may be too low, and is never too high. A receiver that is cut off hears none, and still waits.

**Cost.** Beside a stale keeper alone, or a relay that replays heartbeats, it may begin with a notice for batches that had expired before it asked.

**Test.** `oldest_does_not_wait_for_a_majority_while_batches_expire` in `order/tests/delivery/subscriptions.rs`.
