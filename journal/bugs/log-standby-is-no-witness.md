# A standby that knew of later numbers did not stop a restored writer

**Found by** a tester (a model) of the operator's tools, on real processes. It is in 0.5.0 too.

**How it showed.** Every folder but the standby's was restored, and number 2 got a second content.

**Cause.** A source weighed its `high-water` file only in its own claims.

**Fix.** A source that does not write puts that in its greetings, and a keeper whose log is shorter tells the other sources. A writer passes over word of its own epoch, which may come from its own heartbeats.

**Test.** `a_standby_whose_disk_shows_later_numbers_stops_a_writer_on_restored_keepers`.

**Cost.** Up to 20 bytes in a standby's greeting.

**What the fix broke,** as a reader (a model) saw. Keepers went on repeating a standby's word after its key had been revoked, until its successor spoke. So a thief's numbers stopped the writer. They now forget it with the key. `a_keeper_forgets_what_a_standby_said_under_a_key_that_has_been_replaced` failed without that. A standby that took a thief's heartbeat before it had the revocation still passes that on. The writer would have stopped for it too at that time.
