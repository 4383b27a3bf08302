# Tests that changed after 6fe581c7: two second readings

Two readers (models) judged each test that was changed or deleted. The first read up to bfeb83c6, and the second from there to 39097747. The first also read the later changes to the log's and the plan's tests, and came to the same verdicts. Neither wrote what it judged.
The question was whether a test is as strict about its promise as before. The verdicts come from reading, and no test was run against a broken build.

**Neither reader refused a change.** Three check a little less than before, and are marked below.

## The first reading

| test | change | verdict |
| --- | --- | --- |
| mesh: two in `starved.rs` | They are no longer expected failures. One tries two more shares of a core, and wants five to be behind. | As strict, and stricter. |
| link: `a_thread_that_is_late_to_learn_of_a_new_session…` | It no longer wants the 65th old datagram to count as damage. | That line asserted the bug. The reader noticed that a link on which no frame opens would now show no damage. That was mended, with `damage_shows_though_no_frame_ever_opens`. |
| link: `a_long_link_is_soon_up_to_speed_whichever…` | It stops once all has come. | The bound and the deadline stand. **It checks less:** the link need not stay up for the rest of the 8 s. Its sibling checks that. |
| link: the sorter's unit tests. Driver: the backlog's | They follow new signatures. | The same assertions. |
| log: the judge's `recover_with_a_bare_quorum` | It picks again if a later epoch cuts the log back to a joint charter of which its keepers are no quorum. | Accepted, as the excuse is narrow and the time bound stays. **It checks less** if the second pick finds no bare quorum, since no commit is then demanded. |
| cli: `a_consumer_owes_nothing_for_a_gap…`, and the mesh's test of lag | A consumer that has left is behind until it is deleted. | The old test asserted the wrong answer. Both new ones assert more. |
| hosts: `test_an_answer_from_before_its_gateways_restart…`, and the gateway's unit tests | The expected failure is gone. Cases that lose the notes wait out the minute. | Stricter about wrong answers. The random test declares its first gateway by hand, so only the hosts' tests reach `first.rs`. |
| `heavier-loss-on-a-long-trunk`, `long-bursts-on-a-long-trunk` | They left `failing/`. | The same load and seeds. |
| mesh: `addresses.rs` | The old cases now say that they are of format 6. | The same bodies. |

## The second reading

| test | change | verdict |
| --- | --- | --- |
| log: `a_flood_is_held_to_the_declared_rate…`, `large_batches_are_held_to_the_declared_bytes` | They expect about 1,600 and 160 batches in 5 s, for 1,200 and 120. | The promise changed on purpose: [a stream may run ahead by 2 s](lending.md). The new figures follow from that rule, and their ranges are narrower. |
| log: `a_lone_command_commits_within_50_ms_beside_any_number_of_jobs` | Tiny batches first use up the room to run ahead. | The limit stands. Both readers saw that it sends no command while a job runs ahead. `…_while_a_job_runs_ahead` now does, with the same limit. |
| log: `after_a_failover_it_admits_half_as_much_again…` | It was deleted with the haste that it tested. | Accepted. Two new tests pin running ahead, and its end at a full link. **They check less,** as neither begins with a failover, where the new writer takes on a debt. |
| log: the other unit tests of admission, turns and the address index | They follow new signatures. | The same assertions. |
| order: `an_outage_is_made_up_with_few_requests…` | It allows 75 statements, for 1,250, and also bounds the batches that are asked for. | Stricter. |
| order: `greed.rs` | Each case runs by cursor too. | Stricter, with the same limits. |
| plan: the judge | It knows feeds of signed copies, and prices narrow flights as narrow. | Copies are exempt from the count of spares, and have two checks of their own. The judge prices with the planner's tariff, as before, so it cannot catch a price that is too low. |
| node: two of `doctor`'s tests of memory | One is no longer an expected failure. The other expects the smaller queue. | As strict. The second now names the product's constant, and the first still holds the sum to 864 MiB. |
| `reader-returns-beside-a-current-one` | It left `failing/`. | The same limits and seeds. |
| `shared-queue-of-seconds` | It bounds the batches that come by repair. | Stricter. |
| link's rig, mesh's `addresses.rs`, order's `frames.rs` | They gained a field or a helper. | No old case changed. |

`starved-receivers-of-full-flights-leave-the-feed` did not change. It failed on its own seed after a change to the window, and passed again after another change that does not move its mean. [Its author calls that luck](flow-stalls.md#wrong-guesses), and the reader agrees: it fails on 1 seed of 24, so its passing proves little.
