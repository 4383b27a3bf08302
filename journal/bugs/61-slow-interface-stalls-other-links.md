# One slow interface stalled a relay's other links

**How it showed.** The line to one receiver faded, and its queue was on the relay's own machine. The relay's sound links then went down, raised `send_error` and were blamed.

**Cause.** All links at one address sent through one socket. The kernel charges what waits in an interface's queue to the socket's buffer, so sends failed on every link, pulses too.

**Fix.** Each link sends through a socket of its own at the same address. That is connected to its own address, so it receives nothing and need not be polled.
Making one only after a failed send would have been too late, and the link that fails first need not be the slow one.

**Cost.** One descriptor for each link, and the kernel passes over those sockets for each batch that arrives. Once half of the limit on open files is in use, further links share the first socket, as before.

**Test.** `test_a_slow_interface_stalls_no_other_link`, in `crates/rankcast/tests/hosts`.
