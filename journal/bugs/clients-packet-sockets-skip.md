# `--position` skipped on Unix sockets that keep packets apart

Found by a tester, on real processes. **It is fixed for `SOCK_SEQPACKET`, and open for `SOCK_DGRAM`.**

**How it showed.** A reader took one command and died, and the position had moved by 51.

**Cause.** Only a stream socket's unread bytes were counted.

**Fix.** Those of `SOCK_SEQPACKET` count too. When the reader of datagrams goes, Linux drops them and sets no error, so the writer cannot tell that from a read.

**Cost.** Such a socket is paced, as a pipe is.

**Tests.** `and_of_one_that_keeps_packets_apart`, in `rankcast/tests/cli/stops.rs`, and the expected failure after it.

**Closed.** `--position` is refused on a datagram socket: see [consumers](../consumers.md).
