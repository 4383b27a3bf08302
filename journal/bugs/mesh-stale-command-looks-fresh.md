# A stale command looked fresh after pauses, or a wait before `publish`

All of these were known, from [the design](../stream-clock.md#what-stays). Testers (models) then showed some on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| The whole log was paused, and the receiver started later or was paused too. | Only a receiver heeded its wall clock, and only to end its ties. | A source or keeper whose wall clock steps forward vouches for nothing before. Such a receiver goes by the log's word. | `order/tests/delivery/wall_steps.rs` |
| A reader had just resumed. | Its ties held for 2 s. | A step ends them. | `client/src/subscriber/ages.rs` |
| A publisher was paused before it heard the stream clock. | Only its stopped clock timed that. | The step counts. | `client/src/clock.rs` |
| Stops of the whole log, each under 10 ms, added up. | A receiver let such slips pass. | It counts all that drift cannot explain. | `order/tests/delivery/short_stops.rs` |
| Input lay in a socket or a named pipe. | It counted from the start of `publish`, or from the last write. | It counts from the start of the socket's peer, or the making of the pipe. | `rankcast/src/input.rs` |

**Cost.** If the wall clocks of the whole log step forward together, earlier commands are stale at receivers that step too or start later. Under jitter an old batch's age may be 0.2% too high.
A parent that has run for long, and writes to a socket before `publish` has started, makes that command stale. Node.js does so. It must pass a file, or put `cat` in between. The kernel keeps nothing that tells those bytes from old ones.

**No fix exists** for two cases, as every clock and input is the same in a run where the command is fresh. One is a pause after which no wall clock has been set right yet. The other is a step back of the wall clock by less than a pipe's age, before `publish` starts.
Giving no age there would give none to any command. Both keep their expected failures.

**What a tester (a model) then found.** A reader looked at its wall clock only as it took an event, and excused a tenth of the time since. So an idle one missed a pause, or held a later command back for an old step. It now looks with each tie too, and excuses 0.05%.
Four ways made a fresh command stale. [The middle two](mesh-wall-clocks-set-in-turn.md) and [Node.js](clients-nodejs-command-is-stale.md) have since been mended:

- It is sent within half a second after all wall clocks step.
- Only two of the log's wall clocks step, and its receiver starts later.
- Its publisher's wall clock stepped before that had reached a source.
- It lies before the last line of an old named pipe when `publish` starts.
