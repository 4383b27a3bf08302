# `doctor` leaves out the repairs that wait for capped links

Found by the developer (a model) who added [that queue](repair-leaves-room-unused.md). It holds up to 48 MiB for each link of declared capacity, outside the link's own buffers.

`doctor` now counts that for relays, sources and keepers, with 3 MiB for each further stream, and never more than the logs keep. So it asks more memory of a relay with many capped links.
The test is `whoever_serves_repairs_needs_room_for_those_that_wait_for_each_capped_link`. I did not run it without the fix.
