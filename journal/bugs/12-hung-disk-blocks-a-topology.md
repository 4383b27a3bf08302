# A hung disk kept a new topology from taking effect

**How it showed.** A relay whose disk hung never took the version with a source's new key, and refused all that it signed, while `apply` said that every node had it.
A source whose disk hung missed a restart of its log.

**Cause.** A version took effect only once it was saved, on the one thread that also did the lanes' disk work. The mesh lane, which reports the version, had it already.
Worker 0 also read key files itself, at each version and each refused handshake, so a read that hung would have stopped every link.

**Fix.** One thread saves topologies and another reads keys. Worker 0 waits two beats of upkeep for the save, then goes on without it, and raises `topology_not_saved`
after eight. It takes up its next key whenever either thread brings it. The simulator's save no longer waits behind the lanes' work.

A save that failed, as on a full disk, was never tried again, so a restart long after room was made went back a version. It is now tried every 2 s.

**A wrong guess.** A key that came between the saver's look and its answer was used but never made current in the folder. Taking up a key that the saver did not
bring now saves again. The other order, in which the saver promoted a key that it had not brought, left the node on its old key: it looked only at the next one.
It now looks at the current one too.

**Cost.** Two threads that mostly sleep. A node whose disk is slow may act on a version that a crash then takes from it, as after a failed save. Its neighbours send it again.

**Tests.** `a_version_and_a_new_key_take_effect_while_the_disk_hangs`, `a_version_that_could_not_be_saved_is_saved_once_it_can_be` and
`a_key_that_is_slow_to_read_is_taken_up_when_it_comes` in `node/tests/node/change.rs`.
