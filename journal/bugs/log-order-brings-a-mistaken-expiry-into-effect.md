# An order brought a mistaken `expire_before` into effect

**Found by** a reader (a model).

**How it showed.** An `expire_before` beyond the log's end halts publishing, and expires nothing. The numbers of a new era pass it, so `log restart` would expire every batch, after saying that none was given up.

**Fix.** The command refuses, and says to lower it. If the log may have lost its end, the setting may be right, and the question says that all batches expire.

**Test.** `no_order_brings_an_expire_before_beyond_the_logs_end_into_effect`.

**Cost.** None.
