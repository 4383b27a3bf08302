# An earlier restart's void hid the batches that a later one brought back

Found by a tester, on real processes.

**How it showed.** The keepers lost their disks, the log was restarted, and a standby took over. The disks turned up, and were put back with a second restart. A reader that resumed then hung for 35 to 39 s, and got `expired` for
about 40 batches that the log held. At a restarted receiver it skipped them, and failed with "numbers were used again".

**Causes.** The standby's last heartbeat, with the first restart's void, stays on every board.

- Relays and keepers refused to fetch what any signer's heartbeat called void.
- A relay greeted a receiver with heartbeats in the order of their signers, and the receiver gave a notice on the first.
- A subscription that had passed over void numbers never asked for them. That twin was found by reading.

**Fix.** Boards go by the heartbeat that reaches furthest, and greet with the latest era first. Subscriptions look again when the voids change.

**Left.** A reader that gets the first restart's notice has passed those batches, as that order said. So has one whose only relay shows it the old heartbeat alone. It then fails after the second restart, and is not left to miss them in silence.

**Cost.** None.

**Test.** `batches_that_one_restart_gave_up_are_delivered_once_the_next_has_brought_them_back`.
The order of the greeting has no test. It was seen on real processes: two runs of two failed before, and none of two after.
