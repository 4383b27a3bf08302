# A source with a new key used numbers again, though its witnesses ran

Found by a tester, on real processes.

**How it showed.** A lost control center was set up again, with a new key for its source, and keepers that were empty or from a backup. Relays and receivers had kept running.
The source acknowledged 159 numbers a second time, with no alarm, in 4 of 4 runs. With its old key it stopped with `log_diverged`.

**Cause.** Nodes dropped every heartbeat whose signer had lost its key or its place, and the source would not have taken one. A source under a new name had the same fault.

**Fix.** The furthest heartbeat is kept for as long as its key vouches for stored flights. It shows only how far the log reached: it makes no route, and no source live.
Neighbours pass it on, also from receivers, since the relays beside a lost source may have restarted too.

**Cost.** Whoever holds a source's former key, and a node in the mesh, can stop the stream with `log_diverged` until that key is revoked. They could forge stored flights already.
A node of an earlier release counts such a heartbeat as `malformed`, once for each link that comes up before the new source has spoken.

## If the former key is revoked

A heartbeat under a revoked key counted for nothing, so revoking it before the new source had started still blinded every witness. Nothing in a heartbeat shows that it was signed before
the key was stolen, so it cannot simply count again: revoking would then never stop a thief from halting the stream.

**Fix.** A topology of format 4 lists the sources' keys that were revoked in each stream's present era. Nodes keep their furthest heartbeat under such a key apart, and show it as they do one under a former key.
Only a node that has heard no writer takes one from a neighbour, so a thief makes no flood. A source heeds it only where numbers could be used again: in an epoch that it opened with a keeper that has had no flight
since it started, and before its first batch. An order empties the list.

| option | why not |
| --- | --- |
| every revocation restarts the log | Routine rotations would send each subscriber a gap. |
| any revoked key may have been a source's | A relay that knows its own old key could halt streams. |
| a relay's word, with no signature | One liar could halt a stream after every power cut. |

**Cost.** Whoever holds a source's revoked key, and a node in the mesh, can stop the stream once, when a source opens an epoch after a keeper's restart. An order ends that for good. About 35 bytes of topology for each such key.
Below format 4 nothing records the key, so it is as before: the expected failure `a_source_learns_what_its_revoked_key_committed_below_format_four`.

**Tests.** `a_source_that_is_set_up_anew_learns_what_its_former_key_committed` and the next in `sim/tests/mesh/put_back.rs`, and `a_thief_with_a_revoked_key_stops_no_stream_that_runs_and_none_after_an_order` in `log/tests/sim/vouching.rs`.
