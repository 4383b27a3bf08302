# A gateway that has lost everything takes itself for the first

Found by a tester (a model) of [the gateway's notes](../gateway-refuses-or-doubts.md), on real processes. The manual named the case, but not that 0.6.0 had answered it rightly.

**How it shows.** An RTU's gateway and its receiver are replaced together, as in a fresh container with no disk, while a command is unanswered. The master repeats the command. The RTU refuses the first and carries out the second, and the master is told of a refusal.

**Cause.** With no notes, and a receiver that does not know its name, the gateway looks like a new installation's. It then doubts nothing, unless its machine has just booted. In 0.6.0 the master's gateway remembered the unanswered command, and that had been removed in favour of the notes.

**A first mend** had the master's gateway remember again (`orphans.rs`, as in 0.6.0). The answer was still wrong if that had restarted too, or the repeat came through another.

**The rule.** The burden of proof is turned round: a gateway without notes is blind, unless the logs show that nobody has ever committed a command for its receiver (`first.rs`). The guess "no notes and no holder means first" is gone, and so is the special case for a machine's first minute.

| rule | verdict |
| --- | --- |
| Doubt for a minute at every start without notes. | Right, but every new installation would confirm nothing for its first minute, and the manual's example would not work. |
| Doubt only while the receiver is under a minute old, and the stream has had a batch in the last minute. | It spares an idle demonstration, but not one whose master connects first and interrogates. |
| Read the log's last minute, and doubt if it holds a command for this receiver. | I had called this exact. It is not: it needs to know that a batch is *at least* a minute old, and ages are upper bounds. It would also fetch a busy stream's whole minute over a narrow line. |
| **Read the whole log if it is short and begins at 1, and otherwise doubt.** | Built. It needs no clock. |

The logs are read beside the live subscription. The verdict is taken between the first prepare and its reply, so it comes before any command, and no batch ages unseen while it is awaited.

**My first form of it was wrong.** A tester (a model) took the command's stream from the receiver, and the gateway then found the other log clean. That was worse than before, since I no longer heeded that the receiver knew an earlier holder. Heeding that again would have left the case with a lost disk open.
So the logs now count only if the receiver cannot have left a stream: the topology is at version 1, or the receiver takes as many streams as were ever made.

**Price.** A substation that joins a mesh whose log is long, or has expired in part, confirms nothing for its gateway's first minute. So does one that cannot hear one of its streams, or takes only some of them in a mesh that has changed. Its first command can wait a second.

**What stays.** Notes and logs are kept by receiver, so an RTU that is rewired to another receiver needs a minute's rest. IEC 104 gives an RTU no identity to go by. `orphans.rs` stays for RTUs' gateways of 0.6.0, and still covers a master's gateway that has not restarted.

**Test.** `test_an_answer_from_before_its_gateways_restart_passes_for_no_equal_commands`, in `hosts/test_connectors.py`. The case that loses the disk, the notes and the master's gateway was an expected failure. The two cases that lose disk and notes now also wait out the minute, as the one that loses only the notes did.
