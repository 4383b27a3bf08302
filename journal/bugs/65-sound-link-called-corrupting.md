# A sound link was called corrupting

**How it showed.** A relay's stream thread was short of processor time, and one of its receivers restarted. The monitor logged that link as `corrupting`.

**Cause.** A thread learns that a session has ended by mail, behind the frames that already wait for it. It sealed those under the old keys, and the receiver counted each as damage.

**Fix.** The session itself says that it has ended, and every thread checks that between sealing a batch and sending it. A thread that opens under an ended session counts no damage either.
A starved thread can still lose the processor between the check and the system call, so the receiving end forgives one batch before a slot's first good datagram.

**Cost.** Frames that could not have been opened are no longer sent. Up to 64 damaged datagrams at the very start of a session count only as loss. A neighbour on an older build can still send more than that.

**Test.** `a_thread_that_is_late_to_learn_of_a_new_session_gets_no_link_blamed_for_damage` in `crates/link`.
