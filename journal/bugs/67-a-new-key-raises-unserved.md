# A new key raised `unserved`

**How it showed.** On a sound mesh, the outside check gave a source or a receiver a new key. Within 20 ms the source asked for links to be mended, and `NodeAlarm` fired for 10 minutes.

**Cause.** A new key restarts its node's sessions, and a link counts as down for half a second more. The alarm came with the first plan that failed a receiver.

**Fix,** in `protocol/src/mesh/steer.rs`. The alarm waits until plans have failed that receiver for 3 s, and no newer plan is due.

**Cost.** A true alarm comes 3 s later. Plans and link reports do not wait.

**Test.** `a_receiver_is_called_unserved_when_it_is_cut_off_and_not_when_a_key_changes`.
