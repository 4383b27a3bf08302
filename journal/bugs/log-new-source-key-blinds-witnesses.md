# A source with a new key used numbers again, though its witnesses ran

Found by a tester, on real processes.

**How it showed.** A lost control center was set up again, with a new key for its source, and keepers that were empty or from a backup. Relays and receivers had kept running.
The source acknowledged 159 numbers a second time, with no alarm, in 4 of 4 runs. With its old key it stopped with `log_diverged`.

**Cause.** Nodes dropped every heartbeat whose signer had lost its key or its place, and the source would not have taken one. A source under a new name had the same fault.

**Fix.** The furthest heartbeat is kept for as long as its key vouches for stored flights. It shows only how far the log reached: it makes no route, and no source live.
Neighbours pass it on, also from receivers, since the relays beside a lost source may have restarted too.

**Cost.** Whoever holds a source's former key, and a node in the mesh, can stop the stream with `log_diverged` until that key is revoked. They could forge stored flights already.
A node of an earlier release counts such a heartbeat as `malformed`, once for each link that comes up before the new source has spoken.

**Left.** A heartbeat under a revoked key counts for nothing, so revoking the old key before the new source has started still blinds every witness. Nothing in a heartbeat shows that it was signed before
the key was stolen, and taking a relay's word for that would let one liar halt a stream. That is the expected failure `so_it_does_if_that_key_is_revoked`.

**Test.** `a_source_that_is_set_up_anew_learns_what_its_former_key_committed` in `sim/tests/mesh/put_back.rs`.
