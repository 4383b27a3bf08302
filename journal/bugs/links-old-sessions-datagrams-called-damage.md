# A starved relay called sound links corrupting

**Closed.** It was seen once, [on real processes](../outside-checks.md#the-breaches), 8 s after the relay had reconnected. The relay was then over 10 s behind.

**Cause,** found by reading. A handshake passes a worker's backlog, so that a busy node can start sessions. Sealed soft state does not: it waits in the backlog, and is then opened with the keys of whichever session is up by then.
[The older fix](65-sound-link-called-corrupting.md) forgave only 64 such datagrams in a slot, and the monitor's doubt lasts only half a second. Frames were kept out by the time of their arrival, which has holes of its own:
a step of the wall clock makes all that waits in a socket look new, and an old datagram from the backlog could set the session's start too early.

We did not get the simulator to show it. In six runs at 0.2 to 0.5% of a core, with the parent restarted or cut off, no slot had more than 8 old datagrams. So the cause is inferred, and the test below stages it between two ends of a link.

**Options.**

| rule | why not |
| --- | --- |
| Drop a link's backlog when its session ends | It mends one queue. Sockets, mail, the sender's threads and the network are others |
| Keep the old keys, and try them too | A failed opening destroys the datagram, so each would need a copy first. A restarted node has no old keys |
| Start each session's numbers at a secret offset | It needs a new format, so it would not protect a mesh at format 6 |

**Fix.** A datagram that fails its seal is damage only if it stands for one that is missing. Either it claims the number of a known gap, or the next good datagram leaves a gap, and then no more count than that gap is long.
Datagrams of another session leave no gap, however many and however late they are. Nor do forgeries. The allowance of 64 is gone.

A second reader found the hole in that: where every frame fails, nothing opens and no gap shows. Such a link also damages the padded pulses, between small ones that open.
So once any slot of a session has shown damage, a run of 16 failed seals counts in every slot.

**Cost.** A link that damages every long datagram shows at its next padded pulse, which can take 5 s. It showed at once before.

**Tests.** `no_number_of_an_earlier_sessions_datagrams_is_damage_and_one_of_this_session_is`, `damage_shows_though_no_frame_ever_opens`, and the window's `a_failed_seal_is_damage_only_if_it_stands_for_a_missing_datagram`.
