# A paused log forgets its pause, and steps of wall clocks make fresh commands stale

Found by a tester (a model) of [the fixes to ages](mesh-stale-command-looks-fresh.md), on real processes.

**How it showed.** The whole log was paused for 22 s, its wall clocks were set right 3 s apart, and the receiver restarted. A command 37 s old came with an age of 15 s.
With no pause, two wall clocks that stepped together cost all earlier ages. So did a publisher's step before it had reached a source, for commands that were made after it.

**Cause.** A machine that stepped gave up its watch, and inherited it back from two that had been paused too. The publisher looked at its wall clock only when a source spoke.

**Fix.** Rule 7 of `order/src/heads/clock.rs`: a step is never inherited away, and one machine that has held the clock with no step is enough to vouch. A step while the process is down counts too.
A receiver heeds a stop that the log finds later. A publisher with no source looks every 10 ms.

**What a tester (a model) of that fix found.** The doubt rose and fell with who answered each poll, and every rise interrupted readers. A receiver now never lowers it, so clocks that stepped in turn interrupt them once for each at most.
I then ignored rises of under a second, and the next tester hid a pause in one. Those now take ages away, and only recall nothing from clients. Only that tester's script shows it.

**Cost.** A keeper's answer to a poll has up to 33 more bytes. Once all wall clocks have stepped in turn, a receiver that starts later has no age for commands from before the first step.

**Test.** In `order/tests/delivery/wall_steps.rs`, `a_pause_makes_nothing_young_once…` and `two_wall_clocks_that_step_together…` both failed without the fix. `a_step_before_the_first_reading…`, in the client's `clock.rs`, was an expected failure.

## What has no fix

When every wall clock steps forward, each machine has the inputs of a run in which all were paused for that long. In that run, earlier commands are stale. So is one that a running publisher sent
during the pause, and that the source stamps just after it. So those have no age, though 0.5.0 gave them one: a dropped command is reported, and a stale one that runs is not.
I thought of letting the writer leap by that half second, so that later stamps clear it. Publishers stamp by readings that are as old, so it would save none of theirs, and one machine's step would then age every earlier command.
`commands_are_fresh_from_0_6_s_after_all_wall_clocks_have_stepped` checks what remains.
