# The gateway refuses or doubts what it cannot tell

## The problem

Two wrong answers were left in 0.6.0, each with an expected failure. A pause reversed two masters' commands for different objects of one station. And an RTU's answer from before both gateways' restarts passed for an equal command's.
Half of `bugs/gateway-*` are regressions from fixes, each of which had added a special case. So each of these got one small machine with a random test.

## The order of two masters

A gateway that stood still finds bytes in two sockets, and nothing says which came first.

| option | verdict |
| --- | --- |
| Refuse the command that is read second | Tried in 0.6.0 and taken back. The disconnector opens and the breaker's command is refused, which is worse. |
| The kernel's times of arrival | Not built. TCP merges segments, so only the last frame in a socket has its own time. The rest would need the next rule anyway. |
| Read all sockets in one sweep, and judge the sweep | Not built. A pause in mid-sweep puts the two commands in different sweeps. |
| **Hold a command until every other socket was seen empty no more than 60 ms before its reading** | Built, in `arrivals.rs`. |

Sockets are looked at every 20 ms, so without a pause nothing is held. A master that takes no answers is not read, and would hold everybody up for good. So a command waits for five looks at most, and that master's commands are refused when they turn up. The limit counts looks and not time, as a second pause would use the time up.

## An answer from before a restart

| option | verdict |
| --- | --- |
| The master's gateway remembers (0.6.0, `orphans.rs`) | Fails when it restarts too, or the repeat comes through another. Removed, and then [put back beside the notes](bugs/gateway-takes-itself-for-the-first.md). |
| The successor reads the last minute of the log | Not built. A log may keep less, and a heavy stream would hold fresh commands up. |
| Hold the consumer's acknowledgements back | Not built. It stalls commands where another consumer replies too, and goes with the receiver's disk. |
| Doubt for 60 s after every start | Right, but a first start and each restart would confirm nothing for a minute. |
| **Notes in a file, and doubt only without them** | Built, in `notes.rs`. |

The notes are in `/dev/shm`. They are worthless after a boot anyway, since a sync before each command would add a disk's delay and a disk's faults. The receiver's folder was the other candidate, but the gateway may be another user or on another machine, and a wiped folder would take both the notes and the receiver's memory of the name.
Notes count only if they are those of the name's last holder at the receiver, so a gateway that moves away and back does not trust old ones. They are also the fence against a predecessor that was only paused: it writes a note and then reads a mark, and its successor writes the mark and then reads the notes.
I first meant to use the file's removal as that mark. Then any cleaner of `/dev/shm` would have ended a sound gateway.

**Price.** Two writes and a read of a file in memory for each command. After a boot, a move, or the upgrade from 0.6.0, commands operate unconfirmed for 63 s.

With no notes and a receiver that does not know the name, a new gateway looks just like a first one. [The logs tell the two apart](bugs/gateway-takes-itself-for-the-first.md).

## What the promise about late answers really is

The manual said that answers are matched if they come within 60 s. Writing the random test's oracle showed that to be untrue, twice.

1. The RTU drops a command. It answers a repeat at once, and that answer is held, as it may be the first one's. A second repeat is slow. When the first repeat's own 60 s ended, its held answer was put down to the second repeat, which was given after it. A third then took the second's answer. Now an answer is for no command that was given after it. With 0.6.0's matching, the random test fails at seed 39.
2. An RTU that is always one answer behind looks just like one that dropped a command and answers the rest at once. After 60 s the gateway takes it for the second kind.

The second can be closed in two ways, and I took neither. If each repeat stays open for its own 60 s, a master that repeats until it is confirmed operates the object for ever. If repeats are refused until the doubt has drained, a breaker cannot be opened for up to a minute. So the promise is now that the RTU must not be behind for 60 s on end, and the random test holds the gateway to exactly that.
