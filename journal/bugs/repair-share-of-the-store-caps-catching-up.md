# A reader's share of the store kept it behind for good

Found by a tester, on real processes, in two forms.

**How it showed.** A receiver was cut off once, for 5 or 10 s, on a link with no cap and no loss. Its quick reader then fell further behind for as long as the stream ran, while the link stood nearly idle.

| beside it | one way | store | lost, with notices |
| --- | --- | --- | --- |
| 16 stalled subscribers | 300 ms | 16 MB | 1,927 of 18,000 |
| 100 stalled subscribers | 150 ms | the default, for six streams | 2,065 of 35,781 |
| nobody, but batches were a twelfth of their declared size | 250 ms | 16 MB, for six streams | 1,809 to 2,792 of 36,000 |

**Cause.** A subscription was fetched for only as far ahead as an equal share of the store, in batches of the declared size. Where that was less than a round trip of the stream, repair was slower than the stream.
A receiver that is behind has left the live feed, so nothing else brought batches.

**Fix.** It has two parts, and each has a test that fails without it.

- A reader that has been taking batches as they come is fetched for up to two round trips ahead, whatever its share. An eviction cuts that back to half of what fitted. Without the cut, a reader that slowed down had 3,109 evicted while it read 500.
- Repairs that come out of order do need the store. So shares go by need, and a reader's need by what it takes for each second that it keeps batches waiting (`receiver/shares.rs`). Eviction follows the same shares.

| option, weighed and not built | why not |
| --- | --- |
| half of the store for the foremost subscription | It does nothing for a quick reader that resumes behind a live one. |
| leave stalled subscriptions out | Slow ones would still take a share each. |
| weigh each by its run of reads | A pause of 50 ms ends a run, so a quick reader that works in bursts would get less than before. |
| count room in batches of the real size | A store can also be too small for a round trip of those. |

**Cost.** When the store is full, a slow reader's batches go before a quick one's, and are fetched again. Nothing changes on the wire.

**Tests.** `order/tests/delivery/crowds.rs`. Before the fix, the reader lagged by 37 to 46 s in each of the first four.
