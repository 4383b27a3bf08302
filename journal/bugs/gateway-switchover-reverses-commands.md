# A switchover of masters reverses two commands

Found by a tester (a model) of the connectors, on real processes of 0.5.0.

**How it showed.** One master sent "close", and after a switchover the other sent "open". The breaker ended closed.

**Cause.** Commits were kept in order for each connection, and not for each station.

**Fix.** One queue takes every master's commands, so the order is the station's. Commands from two gateways, or from before and after one's restart, meet only at the RTU's gateway. That refuses one if a command for its object that was prepared later has gone first.
A stopped connection also kept its answers for ever, and gave them out at its next start. It now drops those over 10 s old.

**Cost.** A command whose ticket is lost holds up its station's later ones from every master, for up to `--valid-for`.

**Test.** `test_a_second_masters_command_does_not_overtake_the_firsts` in `hosts/test_connectors.py`, and the tests of `gateway/src/tickets.rs` and `session.rs`.
