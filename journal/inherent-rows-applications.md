# A second reader of what applications cannot be told

Several wrong answers and false alarms were called inherent: two pasts look the same to every party, and need different answers. A second reader (a model), who wrote none of the code, looked for a rule that closes each. The rules were tried on paper, unless a row says otherwise.

| claim | verdict |
| --- | --- |
| A pause of every clock hides a wait | It holds. The manual's wording was too kind, as relays' clocks do not count. |
| A step back hides a pipe's wait | It holds. |
| A command runs twice | It holds for the batch in hand. The 0.2 s before it are a trade-off. |
| An RTU that is 60 s behind | It holds. |
| An RTU's answer after its gateway's notes and its receiver's disk are both lost | **Not inherent,** and it was a regression. It is [mended](bugs/gateway-takes-itself-for-the-first.md). |
| Input with no date counts as old | It holds. |
| A fresh command is stale after a pause, a step or a boot | It holds. |
| A bare number is taken at its word | It holds, unless bare numbers are refused altogether. |
| A gap for others' expired batches | **Not inherent.** A rule ends the false alarm. [Another](denials.md) was built later. |
| A wait for an expired batch to a group | **Not inherent for its own publisher.** That is mended. It holds for other programs, and for a receiver that missed a later batch. |

The last two rows err on the safe side. They lose nothing, and give no false yes.

## Ages that are too low

**Every clock stood still.**

| rule | why it fails |
| --- | --- |
| The source asks its relays how much time has passed. If all that it reaches say more than it has seen, it takes that for a step. | That is safe, as those relays together could delay every command anyway. It would close the case in `unwatched.rs`, whose relays run throughout. But a host that pauses the whole site pauses them too, so it only narrows the claim. It needs a new message. |
| A keeper saves how far its wall clock is from the source's, and doubts all earlier ages if that has changed after a boot. | A boot moves a wall clock by up to a second, so each would cost all ages. It does not help if no keeper boots. |
| A receiver doubts an age whenever the header's wall time is much older than that by its own wall clock. | Sites need not agree on the time. One wrong wall clock would make every command stale there. A receiver that was paused too sees nothing. |
| Read a clock that a virtual machine's host keeps, such as its real-time clock. | That is one more running clock, where there is one. A host may stop it with the machine. |

The promise spoke of "every machine that could have seen a wait". A relay could have, and is not asked. It now names the machines that count.

**The wall clock stepped back while a command lay in a pipe.**

| rule | why it fails |
| --- | --- |
| Date the pipe by its writer's start, which is on the boot clock. | The writer of `echo x \| publish` has usually ended by then, and the pipe's maker is a shell of any age. Every such command would be stale. |
| Ask the kernel for past steps. | It keeps none. A timer reports only steps after its own making. |
| Ask a node on the same machine, which watches for steps. | It helps only if one has been running there, and a publisher may be alone on its machine. |

## A command that runs twice

| rule | why it fails |
| --- | --- |
| Save "begun" before each command. After a crash, skip a begun command and report it. | It loses a command that was killed before it acted. |
| The same, but stop until an operator says which it was. | Nothing is wrong then, but every power cut during a command needs an operator. A command can choose this today, by failing when `RANKCAST_MAY_REPEAT` is 1. |
| Run the command under a process that outlives `subscribe`, and saves its exit status. | The command can die between its effect and its exit. |
| Save each acknowledgement before the next command starts. | **It works for the 0.2 s of finished commands,** which are therefore a trade-off. It leaves the batch in hand, so the promise stays "at least once", and a careful command needs the same check. It costs a sync for each command, a round trip for a far consumer, and a halt when the receiver's disk is full. Not built, and not measured. |

What matters is then that no repeat goes unmarked. On real processes, 400 commands went to a subscriber that was killed or stopped about once a second, while receivers were killed and sometimes lost their consumers. With `--consumer`, 8 commands ran again, and with `--position`, 45. Every repeat had `RANKCAST_MAY_REPEAT=1`, and no command was skipped.

## An RTU that is behind

| rule | why it fails |
| --- | --- |
| Number equal commands in the originator's byte. | Some RTUs answer with 0 there, and others grant rights by it. |
| Close the connection after 60 s. | An RTU may queue the answer, and give it on the next connection. |
| Send an interrogation as a barrier, and forget the command once that is answered. | RTUs answer out of turn: an interrogation needs no breaker to move. |
| Keep each unanswered command open for good. | One dropped answer then leaves every later equal command in doubt, and a master that repeats until it is confirmed operates the object for ever. |

## Fresh commands that count as stale

| case | rule | why it fails |
| --- | --- | --- |
| a socket or a named pipe | Have the kernel stamp arrivals. | That is off until `publish` turns it on, when the bytes are already there. |
| | Read a TCP socket's time of last arrival. | It dates only the last byte, and Unix sockets have none. |
| | Refuse input that was already waiting. | The fresh command is still not carried out. |
| a pause or a forward step | The source pings each client as it wakes, and takes what follows the answer for fresh. | It could shorten the doubt to a round trip. What came before the answer may still have lain through the pause. |
| | The source refuses such a command, and its publisher offers it again. | A publisher that can date its command does so already. One that cannot would offer an old command as new. |
| every machine of the log has booted | Go by wall clocks. | One that is wrong after a boot makes a stale command fresh. |
| | Ask a publisher or another receiver that ran throughout. | There may be none, and no receiver is trusted for another. |

## A bare number

| rule | why it fails |
| --- | --- |
| Refuse the number if the batch before it was committed after the subscriber started. | It would need commits to be timed, and the same wrong number passes one second later. |
| Start at the log's end instead, if that is earlier. | The same. |
| Refuse every number that has no history. | It closes the case by removing the feature. Nobody could then start at a number from `trace`. Every position that the product prints has a history, so only a number that somebody typed is affected. |

## Expired batches

**A gap for batches that were all for others.** The argument was that keeping headers longer only moves the line. But a subscriber needs one number, and no headers: the last expired batch that was for its receiver.

The log could keep that number for each badge, and one for batches to everyone, and sign the two with its notice of expiry. If both are below the subscriber's position, the whole stretch was for others, and is `passed`. Otherwise it has truly missed a batch. A gap would then come exactly when something was missed, though its range would still include others' numbers.
An [earlier note](bugs/addresses-gap-for-anothers-expired-batch.md) set this aside as it clears no gap that holds a batch for everyone. Such a gap is true.

The state is 16 bytes a receiver, for good. It would have to go into keepers' checkpoints, survive their catching up and a restart of the log, and reach each receiver in a signed message of a new format. That is too much for an alarm that errs on the safe side, so it was left to try. [What was built](denials.md) differs, as the ledger is summed long before a batch expires.

**A wait for an expired batch.**

| case | rule | verdict |
| --- | --- | --- |
| It went to a group, and its publisher waits. | The answer to a commit gives the batch's badges, or its signed header. The publisher shows that with its wait, as it shows `sent_to` today. | **It would work.** It has since [been built](bugs/receipts-are-lost-at-a-takeover.md#a-groups-expired-batch), and took one field in each direction. |
| Another program waits. | Keep each batch's addressees for good, or ask the monitor's history. | The first grows without bound. A monitor is optional, and must not affect an answer. It holds. |
| The receiver missed a later batch. | Take the receiver's word with no chain of hashes. | After a restore it confirms another batch of the same number. |
| | Keep every batch's hash at both ends. | It grows without bound. It holds. |
