# A slow link never came up

**How it showed.** A sound link that declared under about 0.4 Mbit/s, or 1.3 with an MTU of 9,000, delivered nothing.

**Cause.** Handshakes, knocks and pulses were charged to the pacer, but never waited for it. A new session's padded pulses alone were 240 kbit/s, or 1.4 Mbit/s with jumbo frames.
They overflowed the line's queue, which lost the handshake's last packet. Every timer also took a datagram to leave in no time, where at 128 kbit/s it takes 94 ms:
QUIC sent its first packet again after 15 ms, and the dialer began another handshake after 60.

**Fix.** Everything waits for the pacer, and nothing is put on a line that has over 20 ms still to send. Beats and twins each keep to a fortieth of the capacity.
The first round trip, the gap between handshakes, their life, the watch on silence and `doctor`'s patience all allow for the time that sending takes, at both ends' capacities.
The dialer sends no pulse before its last packet of the handshake.

**Cost.** Nothing changes on the wire. A dead link is found later by what its capacity explains: 5 ms at 10 Mbit/s, and 0.14 s at 1 Mbit/s. Under 10 Mbit/s the first twins are further apart, so `path_mtu` takes longer.
A link that could not come up before needs the new build at both ends.

**Tests.** The two tests `a_slow_link_…` in `crates/link`, from 10 kbit/s, with both MTUs and with unequal directions, and `scenarios/very-slow-link.toml`.
