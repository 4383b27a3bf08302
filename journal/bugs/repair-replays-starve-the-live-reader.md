# A reader of old batches starves the live one at its receiver

Found by a tester, on real processes.

**How it showed.** Nothing was capped. Two clients kept reading 500 batches from `oldest`. After a cut of 1 s the live subscriber beside them fell 42 s behind and stayed there, and one more cut cost it 91 batches.

**Cause.** A relay admits a receiver's requests at four times the declared rate, and took the lowest numbers first. So once that quota was the limit, the receiver's shares of its window meant nothing.
A keeper's disk took each link's lowest numbers first too.

**Fix.** Both take a link's requests in the order that they came. Equal shares were then still too little: beside eight readers whose batches the store could not hold, the live one got a ninth of four times the rate,
and never caught up. The foremost subscription now gets at least half of each window. That is [too little on a nearly full link](repair-reader-ahead-keeps-the-feed-on.md).

A relay's own fetching still takes a neighbour's lowest numbers first, for [the reason found before](23-cancelled-requests-fill-a-trunk.md).

**Cost.** Two or more readers of old batches share half of the window while the foremost one fetches. Nothing changes on the wire. The relay needs the new build for the order, and the receiver for the share.

**Tests.** `a_reader_that_keeps_replaying_leaves_the_live_one_at_its_receiver_room_to_catch_up`, `so_do_many_whose_batches_the_store_cannot_hold` and `requests_for_old_batches_do_not_overtake_one_that_waits_for_a_busy_disk`.
