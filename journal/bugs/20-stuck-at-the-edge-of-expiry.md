# Stuck at the edge of expiry

**How it showed.** A receiver came back 5 s past the retention time, on a link with no cap and no loss that was 700 ms longer
than declared. It got 230 of 6,600 batches, and its live feed stayed off for good.

**Cause.** The window is sized for the declared round trip, and grows only with answers. The receiver asked for its 8 oldest
batches, which had gone when the request arrived, and then for the next 8. With no answer the window never grew, and a
receiver that is behind goes without the feed. Its twins:

- A relay does the same when the longer link is its own way up.
- The window's upper bound is sized the same way. Past a real round trip of 2 s repair is slower than the stream, so even a short
  outage drifts to the edge.
- Any other repair that brings nothing, such as a sole uplink that drops it, kept the feed off too.

**Fix.** Nonces time the real round trip, as the least of the last four. Once a wanted batch is in the last quarter of its life,
receivers and relays size their windows by that, until they want nothing. And when repair has brought nothing for 9 s while
heartbeats come, the feed comes back. The case now loses 669, of which about 300 had expired before the link was back.

**Options that were not built.**

| option | why not |
| --- | --- |
| only bring the feed back | the whole gap then expires, though there was room for it |
| always use the real round trip | a busy processor or a deep queue lengthens it, and a larger window would lengthen it again |
| grow the window with each refusal | frames' windows and the upper bound would not follow, and refusals also come from a narrow trunk |
| bring the feed back sooner, or keep it on | on a faded link one batch takes seconds, and the feed drowns it |

**What is left.** A nonce lives for 3 s, so a receiver whose undeclared round trip is longer is `silent`. Its repair
[has since been mended](39-queues-of-seconds-and-starved-hosts.md). A sole uplink that lets one repair through every few seconds still keeps the feed off, but that
uplink could as well withhold the feed.

**Cost.** Where neither repair nor the feed gets through, the feed is tried for 3 s in every 12.

**Tests.** `crates/order/tests/delivery/expiry_edge.rs`, each of which fails with its part of the fix taken out, and
`scenarios/outage-past-expiry-on-a-longer-path.toml`.
