# A source that was cut off made waits for new names fail

**Found by** a tester (a model) of the clients, on real processes.

**How it showed.** The first source was cut off, the standby took over, and a group was added. A wait for that group was refused: "no receiver or group is named".

**Cause.** Any source looks names up in its own topology, and the client took the first refusal for final.

**Fix.** A failure gives the source's topology version. The client asks every source, and heeds a refusal only if none serves and none has a higher version. Letting only the writer refuse would not do, as one that is cut off may not know that it has been replaced.

**Test.** `cli/lost_receipts.rs`: `a_source_with_an_old_topology…`.

**Cost.** While a listed source hangs, a true refusal comes up to 3 s later.

**Again, with the writer away.** A tester (a model) of the clients found that the refusal still stood if the writer restarted during the wait. The client compared only the latest failures. It now remembers the highest version in any answer. `cli/lost_receipts.rs`: `a_standby_with_an_old_topology…`.
