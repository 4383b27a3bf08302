# The gateway confirmed an interrogation of a station that was switched off

Found by a tester (a model) on real processes of 0.6.0.

**How it showed.** With the RTU, its gateway and its receiver all off, the master got a positive confirmation and a termination. An interrogation of 65535 was answered under that address, where IEC 104 has each station answer under its own.

**Cause.** The master's gateway answered by itself, since it has no points to tell of.

| option | verdict |
| --- | --- |
| Ask for a ticket, and never spend it | It shows only that a TCP connection is up. A hung RTU, or one without that common address, would be confirmed. |
| Carry it as a command | Three batches for each of 900 stations at every master's start, booked ahead of real commands. |
| **One batch, whose reply is the RTU's confirmation** | Built. An interrogation operates nothing, so it needs no ticket, and a negative answer to it is never untrue. |

It travels as a prepare, so no message is new. A gateway of 0.6.0 refuses that as no command, which it says only while its RTU is connected, so that refusal counts as a confirmation.
At most four are ahead of a command at the source. The RTU's answer is kept from the matching of commands: an RTU that mirrors an interrogation's originator but not a command's would otherwise be silenced.

**Cost.** A batch for each station and interrogation, also on metered lines. The RTU sends its points, which are dropped.

**Test.** `test_an_interrogation_is_answered_by_each_station_and_confirmed_only_by_one_that_is_on` and `test_an_interrogation_of_many_stations_costs_no_command_its_place`, in `hosts/test_connectors.py`.
