# A receiver with no subscriber confirmed across batches that it lacked

**Found by** a tester (a model) of the mesh, by reading.

**How it showed.** In the simulator, a receiver that had been down for 20 batches, and could not fetch them, confirmed the 40th.

**Cause.** It looked back only 1,024 numbers, and never before the first batch since its start.

**Fix.** It looks back to the oldest batch that the log keeps, and fetches what it lacks as fast as that comes. It remembers what it had across restarts.

**Test.** `mesh/receipts.rs`: `a_receiver_with_no_subscriber_confirms_nothing…`.

**Cost.** After an outage or with an empty disk, such a receiver confirms only once it has caught up.

**A subscriber from `now` that reconnects** lets the batches that it joined past be confirmed, as a tester (a model) suspected. That is the same rule: between its calls the receiver has no subscriber, and confirms only what it has verified.
