# What a source and its keepers cost

**Problem.** In the small mesh they took 40% of all processor time. The aims were 2 times less than 0.4.0 for a source, and 1.5 for a keeper.
**The keeper's is just met. The source's is missed,** at 1.4, and nothing tried here made it cheaper.

Figures are µs for a batch of 48,000 B, on four threads of a busy Zen 5 virtual machine. One stream crosses two relays to a receiver, with 1% loss and 1 ms on every link, and no liar.
*Full flights* are 2,000 a second beside an idle stream that declares 9,000, which gives the small mesh's gap of 8 ms. Runs took 3 or 4 s, in turns. Logs were in memory unless a disk is named.
The host's speed drifted by half, so single changes are given as *multiples of a relay's cost* in the same run.

| full flights | source | keeper | acknowledged, p50 ms | delivered |
| --- | --- | --- | --- | --- |
| 0.4.0, alone with link-time optimisation | 434, 480, 427 | 166, 187, 160 | 16.7, 19.9, 16.2 | 26.5, 31.9, 25.5 |
| d152e5c8 | 349, 324, 325 | 157, 144, 143 | 14.8, 13.8, 13.5 | 21.6, 20.1, 19.7 |
| c7779cab, which also has other work on the heap, relays and idle links | 313, 332, 287 | 110, 114, 99 | 12.3, 12.5, 11.8 | 18.1, 18.5, 17.0 |

At 33 a second a keeper went from 1,497 and 1,732 to 1,167 and 1,061, and a source from 2,920 and 3,797 to 2,938 and 2,907. A commit there still takes 6 ms, of which the links are 4.

## The worker syncs by itself (b11f0b16)

A disk thread cost four wake-ups a flight. It had stayed because a slow disk must not silence a keeper. Now the worker sets a timer of 2 ms and goes to the disk itself. A second thread sleeps on that timer,
and takes the worker over if it rings. Whichever comes back and finds its place taken becomes the second.

| | before | after |
| --- | --- | --- |
| a keeper at 2,000 a second, in relays | 0.88, 0.88 | 0.79, 0.78 |
| its sleeps a second | 1,629, 1,558 | 805, 841 |
| the same on ext4, in relays | 0.87, 0.88 | 0.81, 0.86 |
| its sleeps a second at 33 | 490 | 349 |

Two other ways were only thought through. With both threads in one `epoll`, each part of a flight that came while one worked would wake the other. `io_uring` gives a sync to a kernel thread, which is the same handover.

## Segments go over expired ones (023e4628)

[An earlier entry](log-transport.md) turned this down because it would need a new format. It no longer does: a group's seal names its place, so the rest of an old segment reads as a torn write. It lives wholly beneath the log:

- Only files that this process filled become spares. Releases up to 0.2.0 wrote no seals, and an earlier run may have used the same segment numbers.
- A spare gets its new name only once its first group is synced. Else a crash could leave another stream's label there, which stops a keeper.
- Any disk error frees the spares, and so do 3 s without a new one. A file with a second name is never written over.
- The price: a killed keeper of a heavy stream now nearly always raises `disk_torn`.

| | before | after |
| --- | --- | --- |
| a keeper at 2,000 a second, in relays | 0.79, 0.78 | 0.69, 0.70 |
| the lab, freeing its reserve | 43, 37 | 4, 4. Later runs had 7 to 12 |
| on ext4 at 800 a second, after 46 s with a retention of 35: a keeper's worker, in sources' workers. One run each | 0.59 | 0.47 |
| the median second's p99 there, ms; the worst second's | 26.8; 60 | 23.8; 115 |

**The first row rests on the lab.** In a short run nothing expires, so the lab hands keepers its reserve of memory as spares, where it used to free it for them. That stands for a keeper that has run past its `keep_s`.
A new deployment gains nothing until then. The runs on ext4 had no such help. Streams that declare under 32 MiB a second gain nothing at all.

## Encoding beside the commit (c18fe4ac)

A source encodes, mixes and signs a flight while its mark is being synced. Serials are drawn from a copy, so a flight that never commits leaves no gap.
Among runs in which a relay cost 160, the median delivery took 18.7 ms before and 17.7 after. The source went from 1.92 to 1.98 relays, to 1.98 to 2.03, as its frames wait and cool.
In flights of five or of one, no gain showed through the noise.

## What lost

8cf269c7 has these behind `RANKCAST_TRY`, but for the last, which is d3d2f1de. Each is against the first row, in relays, over three runs of full flights.

| design | source | keeper | acknowledged, ms |
| --- | --- | --- | --- |
| none, and no early encoding | 1.92 to 1.98 | 0.73 to 0.78 | 11.4 to 12.8 |
| Batches go to the keepers as they are accepted, and the close sends only the header | 2.04 to 2.18 | 0.80 to 0.87 | 12.0 to 12.9 |
| The third keeper gets its entries every 20 ms, and no marks that a commit can do without | 2.17 to 2.24 | 0.81 to 0.85 | 12.6 to 13.9 |
| Marks go only to the keepers that have synced the entry | 1.93 to 1.98 | 0.72 to 0.76 | 11.7 to 12.6 |
| A mark waits up to 2 ms for a flight that is about to close | 1.91 to 2.00 | 0.75 to 0.78 | 11.3 to 12.8 |
| Encoding begins at the close. Delivery took 18.0 ms where a relay cost 161 | 1.95 to 2.02 | 0.77 to 0.79 | 12.3 to 12.6 |
| A keeper joins entries in one reused, aligned buffer, which the disk takes uncopied. Without it: 0.75 to 0.78, and 0.85 to 0.86 on ext4 | | 0.76 to 0.78, and 0.82 to 0.88 | |

The first two also lost at 250 a second. The waiting mark also gained nothing in flights of 8. Fewer marks may save a keeper 3%, but a death between the rounds would then wait for a timeout.

**Wrong guesses.** We expected the cache to repay sending each batch at once, and rarer writes to be cheaper. We infer that the first pays more in wake-ups, and that in the second the source cuts each entry again, cold.

## Small things

| change | gain | kept |
| --- | --- | --- |
| Marks stand in for keep-alives, but for one in 500 ms (c7779cab) | With a standby at 250 a second, a keeper sleeps 439 times a second for 448, and a source costs 3 to 4% less. Four failovers took 203 to 246 ms | yes |
| A source does not save its high-water mark while a flight boards | The pauses between commits had spent its burst of 64 saves as a load began: 39 ms a second in one run, against 1 or 2 | yes |
| The lab's publisher wakes eight times a flight at most | It costs 0.32 and 0.28 relays, for 0.39 twice. At four times it cost 0.29 and 0.28, and acknowledgements took 0.5 ms longer | eight |
| The lab writes its reserve twice, so that keepers need not activate its pages | None that showed | no |

## What is left

| full flights, after the first three changes | |
| --- | --- |
| source, 324 | sending 76, seals with their frames 48, copies 34, hashes 31, the allocator 14, coding 12, and no other function over 5 |
| keeper, 111 | the write 28, sockets and sleeps 19, copies 6, opening 5, and no other function over 3 |

Three of a source's five copies of a batch go to keepers. To halve its cost it would have to send fewer bytes, and the log's promise needs those. A much quicker commit needs [one round](commit-rounds.md).
