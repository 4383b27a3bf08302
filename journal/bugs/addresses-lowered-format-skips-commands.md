# Lowering the format from 6 made a receiver pass over its commands

**Found by** a tester (a model) of the operator's tools, on real processes. 0.5.0 has no format 6.

**How it showed.** After a new key, `format = 5` and `format = 6` again, a subscriber skipped a command for its receiver with no gap.

**Cause.** Format 5 records no badges, so the receiver came back with its new key's.

**Fix.** Once a deployment has had format 6, format 5 records them too. Format 4 has no room, so it is refused once any receiver has a recorded badge.

**What failed.** I first refused every lowering from 6. That also refused `init` followed by `format = 5`, which is how a mesh with older nodes is set up.

**Cost.** A few bytes of topology, which release 0.5.0 passes over.

**What stays.** A key that changes at format 4, or in a version that 0.5.0 signs, still loses its badge. That matters only for unread batches from an earlier time at format 6. The first is an expected failure.

**Test.** `a_receiver_keeps_its_commands_through_new_keys_before_and_while_the_format_is_lowered`, in `wire/tests/addressees.rs`. The tester's script fails without the fix.
