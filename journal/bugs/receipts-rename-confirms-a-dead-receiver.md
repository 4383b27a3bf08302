# A wait confirmed a dead receiver that was renamed meanwhile

**Found by** a tester (a model) of the clients, on real processes.

**How it showed.** `--wait`, `--taken-by`, `--replies` and `file send --wait` all succeeded within 2 s of the change, though the receiver was off.

**Cause.** A wait is asked for in slices, each by the names that still lacked. The client dropped any name that the slice before had not spelt so, and took an empty list for a confirmation.

**Fix.** An answer gives each lacking receiver's [badge](../badges.md), and the next slice asks by that. The client drops a receiver only if an answer has confirmed it. Comparing names more loosely would not do: the old name may have become another receiver's group.

**Test.** `cli/lost_receipts.rs`: `a_wait_follows_a_receiver…`, and `confirmer/receivers.rs`. I saw that fail against the earlier build.

**Cost.** A field in `WaitRequest` and one in `WaitReply`. A source of 0.5.0 knows neither, so there a name that has become others' group can still mislead.

A name that passes to another receiver was [a further bug](receipts-confirmed-by-the-heir-of-a-name.md).
