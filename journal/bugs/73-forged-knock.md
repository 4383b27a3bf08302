# A forged knock ended a slow receiver's session

**How it showed.** A receiver that stalled for 300 ms kept its session, unless one forged knock reached its relay meanwhile.

**Cause.** A knock from a silent neighbour was taken to show a restart, and cut the patience with it from 3 s to 0.2. It also made an idle link's watch as close as a busy one's.

**Fix.** A knock changes no patience. The accepting end ignores it, as a dialer that has restarted dials by itself. A dialer asks for a pulse, and dials beside its session if none comes.
It drops that handshake as soon as it hears anything on the session. So only a handshake with the neighbour's key, while the old session stays silent, replaces it early.

**Cost.** A restarted neighbour is still up within 400 ms, and nothing changes on the wire. One that restarts and cannot finish a handshake is found down after the usual silence, and no sooner.

**Test.** `forged_knocks_do_not_end_the_session_of_a_neighbour_that_stalls` in `crates/link`, for each end, busy or idle, and with loss.
