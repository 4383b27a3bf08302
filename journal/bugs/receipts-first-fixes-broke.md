# What the first fixes of receipts broke

**Found by** a tester (a model) who read those fixes, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A consumer was killed in a command. The repeat was stale, and `publish` said "not acted on". | A run spoke for its predecessors. | Receivers tell a new run what they have sent before, and how long they have run. It reports only later batches as left out. | `cli/taken.rs`: `a_batch_that_an_earlier_run…` |
| The same was said of a consumer of 0.5.0 that acts on stale batches. | The receiver took "sent stale" for "left out". | It says nothing of them. | `cli/taken.rs`: `a_plain_grpc_clients…` |
| A gap was confirmed after a reconnection, and an unread batch after a second start at `now`. A receipt and a reply were lost when their reader left a slower one behind. | Receipts were worked out from the present subscriptions alone. | The receiver keeps what has been read and what has been skipped. | `responder/readers.rs` |
| A command through a gateway of 0.5.0 took a second. | A reply waited for the client's count of what it had read. | A reply or an acknowledgement shows that its batch was read. | `mesh/replies.rs`: `a_reply_waits_for_no_other…` |
| A backlog with 600 stale batches, acknowledged once, lost its first receipts. | The client kept 512 runs. | It keeps as many as a receiver does. | `cli/lost_receipts.rs`: `scattered_batches…` |
| Scattered waits among thousands of such runs timed out. | A reminder spanned them all, so letters brought runs that nobody wanted. | Reminders for a consumer name exactly what is waited for. | The same. |
| A resumed job of 2,000 batches took 40 s over a round trip of 20 ms. | It asked for one number at a time. | It asks for 48. | `test_receipts.py`: `test_a_resumed_job_asks…` |

**My wrong guess** was that a lasting record of gaps would cost more true receipts than it was worth, and that "not acted on" was always the safe answer. It invites the operator to send the command again.
