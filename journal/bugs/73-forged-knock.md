# A forged knock ended a slow receiver's session

**How it showed.** A receiver that stalled for 300 ms kept its session, unless one forged knock reached its relay meanwhile.

**Cause.** A knock from a silent neighbour was taken to show a restart, and cut the patience with it from 3 s to 0.2. It also made an idle link's watch as close as a busy one's.

**Fix.** A knock changes no patience. An end asks for a pulse, and if none comes it dials beside its session, or knocks back.
The dialer drops that handshake as soon as it hears anything on the session. So only a handshake with the neighbour's key, while the old session stays silent, replaces it early.

At first the accepting end ignored knocks, since a dialer that restarts dials by itself. But it does so once. In a storm of restarts that handshake could fail while the other end kept a session
with an earlier run, and the link then stayed down for 3 s, in 6 of 30 seeds.

**Cost.** A restarted neighbour is still up within 400 ms, and nothing changes on the wire. One that restarts and cannot finish a handshake is found down after the usual silence, and no sooner.

**Test.** `forged_knocks_do_not_end_the_session_of_a_neighbour_that_stalls` in `crates/link`, for each end, busy or idle, and with loss.
`a_dialer_whose_first_handshake_fails_does_not_wait_for_its_old_session_to_be_given_up` has the second fault.
