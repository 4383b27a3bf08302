# Replayed starts of handshakes kept a link down

**How it showed.** With five recorded first datagrams repeated at 50 a second, a link with a round trip of 200 ms did not come up again after a restart. Made-up ones do as well.

**Cause.** The accepting end kept four attempts, and each new one pushed one out, so the neighbour's was gone before its answer came. Forgeries also used up the ration of one in 20 ms.

**Fix.** A start that finds the ration spent or the table full is answered with QUIC's Retry, and pushes nothing out. One that comes back with its token has a ration of its own, and pushes out the unproved first.
A token is accepted once, or a recording of a retry would do the same harm for its 15 s. The dialer keeps six attempts, and one that retries starts its life again, since it needs a second round trip.

A larger table would not have freed the ration. Asking everyone to retry would cost every handshake a round trip.

**Cost.** One more round trip for a handshake that meets forgeries, or six unfinished ones. Every release answers a Retry, as it is part of QUIC.
Someone who reads the link as they send on it can still spoil a handshake, since QUIC's first packets have public keys.

**Test.** `repeated_first_datagrams_of_old_handshakes_do_not_keep_a_link_down` in `crates/link`, at up to 1,000 a second, and with recorded retries.
