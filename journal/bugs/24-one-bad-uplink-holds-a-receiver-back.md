# One bad uplink holds a receiver back beside a good one

Three causes had the same effect: thousands of batches expired though another uplink could have brought them.

| how it showed | cause | fix |
| --- | --- | --- |
| A liar let go of each request after 30 ms, with an empty part or by asking for it back. An outage of 2 s left the receiver 8 s behind after 15 s | It was never late, so nothing spilled and no probe won. Every request passed through its window of 8 first | A link that answers what another let go of stands in for 3 s: requests spill to it as soon as the best link is full. The mark is on the link that answered, so several liars in turn gain nothing |
| 3,444 of 6,000 batches were missing behind a faded link, long after a quick one had come back | An expired batch was awaited for as long as its link answered in order, and delivery waited with it | Past the first 6 s it is given up, and cancelled, once another link answers in under half the time that it has waited |
| After a new topology five batches were lost, and all others waited 47 s | Requests stood on a link that stayed up but no longer led to the log, and only routes are probed | Each sweep withdraws the requests on a link that is no route, as if it had gone down |

All three are in the fetcher, which receivers, relays and sources share.

**Cost.** An expired batch that a slow link would have brought in the end now gets a notice, where a quicker link works.

**Tests.** `crates/order/tests/delivery/bad_uplinks.rs`, of which the withholder is a control, and
`scenarios/fade-beside-a-quick-link.toml`. The others fail without the fix. A smaller test of the fade passed without the fix,
and was dropped.
