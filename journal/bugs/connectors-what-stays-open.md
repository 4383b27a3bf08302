# What stays open in the connectors

Testers (models) of the connectors found these, on real processes of 0.5.0 or by reading.

**A breaker operates, and its master gets no answer.** That happened to 79 of 21,010 commands under 240 faults. A gateway that dies just before it writes a command to the RTU, and one that dies just after, leave the same state everywhere but in the RTU.
A disk would not help, since the write to it and the write to the socket cannot be one step. Giving the command again could operate twice, and IEC 104 has no way to ask an RTU what it was told. So the only true answer is doubt, for which the protocol has no word.

**Can a publisher operate a breaker against the grants?** No. It needs the `publish` grant at a source, which the manual says is the right to command RTUs, and it must read the ticket from its own batch's reply.
It [could send what is no command](gateway-small-faults.md), which is mended. Whoever reaches `--listen` is a master, as IEC 104 has no login.

**An RTU's answer that comes after 60 s** passes for an equal command's. Any finite time has that fault, and with none, one dropped answer would put every later equal command in doubt for good.

**A lead that nobody has reproduced.** Commands for dead stations book two batches of a burst's room, and use one.

## Checked by a second reader (a model)

It read the code, and built none of these alternatives.

| argument | what was tried against it | verdict |
| --- | --- | --- |
| A breaker operates with no answer. | A successor could pass on an answer that the RTU sends on the new connection. One that the dead gateway had read is gone, unless the RTU repeats frames. | It holds. The case can become rarer, but not impossible. |
| A publisher needs the grant. | A guessed ticket has 64 random bits to match. One that is read from the stream is already being spent. Either needs `publish` too. | It holds. |
| An answer comes after 60 s. | Ending the connection would not void an answer that the RTU queues as an event. Numbering commands by their originator changes them, and some RTUs ignore it. | It holds. |
| [After both gateways restart, nobody knows of the first command.](gateway-answer-outlives-its-gateway.md) | The log has its prepare and its commit, and no finish. A starting RTU's gateway could read the last minute, and doubt the answers to equal commands. | **It fails.** That reading must not hold up fresh commands on a heavy stream, and a log may keep only 45 s. Holding back the consumer's acknowledgements is simpler, but stalls every command where another consumer replies too. |

A third reader (a model) worked that design out further, and did not build it. A commit names only its ticket, so the log does not show which command it was for. Doubting every command of the last minute would withhold answers after each restart. Tickets would have to carry a hash of their command, and a refused command, which has no finish, would still be doubted. [Notes in a file](../gateway-refuses-or-doubts.md) closed it instead.
