# Five known issues of the log had no expected failure

All five still happen. None has a small rule that is safe, so each now has a test.

| issue | its test | why it stays |
| --- | --- | --- |
| A writer whose memory is restored too can hide a gap. | `nor_does_one_from_a_log_whose_writers_memory_was_put_back_too` | Both histories have one [branch](../denials.md#two-histories), and nothing in a snapshot shows that it is one. The simulator cannot copy a node's memory, so the test runs two worlds from one seed. |
| At format 6, a request that an order gave up can be sent again. | `at_format_6_a_publisher_is_told_not_to_repeat_a_request_that_an_order_gave_up` | The topology cannot say which eras lost batches. Taking all for lossy would end publishers after harmless orders. |
| At format 6, others' expired batches show as a gap. | `at_format_6_a_receiver_that_was_off_gives_no_gap_for_others_batches` | Relays of 0.6.0 carry no denial. |
| A second order waits for a read-only keeper. | `even_if_that_spare_cannot_write` | An era waits for all that a running keeper knows to be committed. An exception to that rule would trade a halt for the risk of a loss. |
| A slow spare takes over 30 s to replace a keeper. | `failing/slow-spare-replaces-a-keeper.toml` | It copies batches that expire before it is seated, and [skipping those](../failover.md#the-spare) is a new design. |

In the simulator, at 40 full batches a second, a spare with 1.2% of a core was seated in time, and one with 1% or 0.8% was not. With 0.8% it carried the stream if the first keeper died at 3 s, when there was little to copy. Each figure is of one seed.
