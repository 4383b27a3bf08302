# A command that never ran was confirmed as taken

**Found by** a tester (a model) of the clients, on real processes.

**How it showed.** A receiver froze while a command for it lay in a consumer's read-ahead. The consumer went on at its fallback, which passed the command over, and `publish --taken-by` said `confirmed`. A gap at the fallback did the same.

**Cause.** The receiver counted all that it had sent below an acknowledged position, wherever that position had been reached.

**Fix.** The client says what each receiver gave to the application. See [the design](../stated-receipts.md). That also keeps the receipt of a batch that is in hand while its receiver restarts, which was lost for good.

**Test.** `cli/taken.rs`: `a_command_that_lay_unread…` and `a_plain_grpc_clients…`. `cli/lost_receipts.rs`: `a_batch_that_was_in_hand…`. `cli/taken_under_faults.rs`.

**Cost.** New fields in the API and in the consumers' file. A client that makes no statements loses the receipts that its receiver cannot be sure of.
