# A receiver of tiny batches never caught up

Found by a tester (a model) of the mesh, on real processes.

**How it showed.** After a cut of 40 s at 10,000 batches a second, a receiver delivered 4,406 in 30 s, for 20 s of processor time.

**Causes.** The writer made about 4,500 flights a second, of two batches each, and a large one after each of its stalls.

| cause | fix |
| --- | --- |
| Every input walked all holes, twice. | An answer looks at the two holes beside it. All are looked at every 100 ms, and counted every 20 ms. |
| One large generation set the stride for hundreds of tiny ones, which left thousands of holes. | It takes several large ones to begin striding. |
| Strides ran through the whole backlog, so the first holes waited behind them. Only one repaired batch in six could be delivered. | They go two windows ahead. |
| A keeper read 32 batches at a time however small, and searched all requests before each read. | It reads up to 512 small ones. |
| Each tiny answer cost a tick. | Those within 2 ms share one, while 512 requests stand. |

**Wrong guess.** That the walk was all. With only that mended, 18,265 were delivered, and the lag still grew.

**What stays.** Each flight costs a signature check at each hop, so catching up with 4,500 flights a second takes most of a core.

**Tests.** `an_input_takes_little_more_work_with_thousands_of_holes_than_with_a_hundred` and `a_backlog_of_uneven_generations_is_delivered_as_it_is_fetched`, in `order/tests/delivery/bundles.rs`.
