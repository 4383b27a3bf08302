# A consumer from `now` skipped commands when its receiver could not save

**Found** by a tester (a model) of the clients, on real processes. With the receiver's disk full, five commands were skipped.

**Cause.** A new consumer was served before its beginning was on any disk. Its next start was at a later `now`.

**Fix.** A receiver sends a beginning at `now` only once it has saved it. If it cannot, the client tries the next receiver. A receiver also holds 64 KiB in reserve, so a full disk does not stop its saves. A start at a fallback takes up a beginning that another receiver holds.

**Test.** `cli/holders.rs`: `a_consumer_begins_at_now_only_once…`. `hosts/test_clients.py`: `test_a_receiver_whose_disk_has_filled_still_saves_its_consumers`.

**Cost.** A new consumer from `now` waits for one sync, and stays silent while no listed receiver can save. Other starts wait for no disk.

**Since then,** [a run that keeps positions has no `now`](../positions-and-now.md#a-run-that-keeps-positions-has-no-now). The wait for the disk is gone, and the reserve stays. `--from now --count 0` fails if it cannot save.
