# A reader that keeps leaving costs others their batches

**How it showed.** A client subscribed from `oldest` and left every half second. A receiver beside it, behind the same narrow
trunk, lost 198 batches. Beside a neighbour that asked and cancelled at once it lost 655.

**Cause.** A cancel freed the request's place in the window, though its answer was already queued on the trunk. So the queue
grew without end. Two more ways to the same harm turned up in the tests:

- Each subscription was a new owner with a new share, so the client did the same to another subscription at its own receiver
  (353 lost).
- A relay served each neighbour's lowest numbers first. One hop further up, both receivers' requests belong to one neighbour,
  and the reader of old batches always won. With only the first fix, the other's slowest batch took 39 s.

**Fix.** A cancelled request keeps its place until the link shows that its answer is not queued. Behind its cancels a node sends
a reminder of a *marker*, a number that nobody wants and that names the time. A neighbour answers any reminder of a request that
it does not have, behind whatever it has queued, so that answer frees all that was cancelled by then. It is sent again each
second. A new subscription takes the lowest free owner number, and so what its predecessor left queued. A relay takes a
neighbour's lowest numbers first, but what the neighbour asks after a cancel goes behind all of its requests that waited then.

**Why not keep the place for a fixed 3 s.** A cancel that comes in time is never answered, so a receiver whose feed was merely
late could repair nothing for 3 s. And on a link that needs over 3 s for one window, the queue would still grow. A link that
never answers a marker holds only its own window, and requests spill past it after one timeout.

**Cost.** One small message each way for each round of cancels. The protocol is unchanged: 0.3.0 answers such a reminder with
`Lack`, which counts too.

**A hole in the first fix.** It took a neighbour's requests in the order that they came. Two receivers that caught up behind one
relay then shared a narrow link further up equally, and the one at the edge of expiry lost 43 batches that had room. Now that
happens only while something behind the same neighbour keeps cancelling. A count of cancels for all neighbours together was
tried too, and would have let any of them change the order of the others.

**A false alarm.** The test of a reader at the same receiver failed in 9 of 16 seeds, with up to 54 batches expired. Its world charged
that receiver's link for the feed while any receiver wanted it. So once the receiver had left its feed, repair still got only 2.4 of
8 Mbit/s, for a stream of 3.8. With that put right all 16 hold, within 3.1 s, and the test runs them all. It still fails if cancels
free their places (48 expired), or if each subscription is a new owner (18.6 s).

**A wait of over 10 s.** Beside a reader that leaves every 5 s, two hops below the narrow link, the slowest batch took over 12 s in some seeds. Only a cancel began a new turn, so
the reader's lower numbers went first for the whole of each stay. For 6 s after a cancel, a neighbour's requests now go in the order that they came. The slowest takes 5.3 to 7.8 s in the 16 seeds of
`a_reader_that_leaves_every_five_seconds_holds_up_no_other_for_long`. A reader that stays for longer still goes first after those 6 s.

**Tests.** `crates/order/tests/delivery/cancelling.rs`. Four fail without the fix. Two are controls, and
`requests_that_were_cancelled_in_time_hold_up_no_later_repair` guards against the fixed wait.
`scenarios/outages-of-two-lengths-behind-a-trunk.toml` shows the hole.
