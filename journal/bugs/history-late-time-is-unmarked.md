# The history gave the time of a second fetch, with no mark

**Found by** a tester (a model) of the connectors. [The first fix](receipts-restart-forgets-delivery-times.md) left a power cut, and a kill between a delivery and the write of its time.

**Cause.** A new run cannot tell a batch that it never had from one whose note was lost.

**Fix.** A receiver marks each time for a batch below the log's end at its first fresh head. That needs no disk and no clock. `trace`, `audit` and the clients show it as `maybe_earlier`.

Writing the time before the delivery would let a disk hold up a command. Leaving such times out would say "not received" of all that a receiver fetches after an outage.

**Test.** `the_time_of_a_second_fetch_after_a_power_cut_is_marked`, in `crates/rankcast/tests/cli/lost_receipts.rs`.

**Cost.** Right times are marked too, for whatever was sent while a receiver was off or starting. The CSV has a twelfth column. Answers and segments end with a list that 0.5.0 does not read.
