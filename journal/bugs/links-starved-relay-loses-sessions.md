# A relay with about 1% of a core lost sessions

**Closed.** It came with [one flow control](../flow-control.md). Both tests below passed on 0.6.0.

**How it showed.** A relay with 12 receivers, and under half of the processor time that it needs, lost sessions every few seconds. They came back by themselves.
If it had no way to a monitor, some of its links were also called `withholding`, and not `overloaded`.

**Cause.** One thread answers pulses and does the work, and a neighbour gives up a busy link after 209 ms of silence. We printed the parts of every long round, at 0.9% of a core. Three things made rounds of up to 800 ms:

1. A round's work was bounded in bytes, which stand for "about a millisecond" only on a whole core.
2. One input could set off any number of answers. A run of repair frames brought 35 parcels, each made a pass over 12 cursors, and 420 sends took 340 ms.
3. A neighbour that gets no answer doubles its asks for a pulse, up to 64 at once. Reading 17 neighbours' asks took 120 ms of each round, and no answer left until the round's end. So one late round kept the next ones late.

The false charge was a race. The relay found its overload at the very end of a round, so the word left a whole round later: 670 ms at 0.2% of a core, where a monitor waits 400.

**Fix,** in the order in which we tried it. The figures are the sessions lost at the shares that the first test tries.

| step | outcome |
| --- | --- |
| The clock ends each part of a round after 10 ms, and a pass sends at most 32 answers | None lost at 1.2 and 1.1%. Rounds of 350 ms remained at 0.9%, and lost the keepers' sessions |
| Each link also gets a share of those 10 ms | **Worse:** sessions were lost at every share. A link sends QUIC's datagrams before its pulse, and bare acknowledgements do not count as a sign of life. Not kept |
| The 32 answers are for an input, and not for a pass. The links' beat comes before their sending | Both tests passed, but 5 sessions were still lost at 0.9%, before the test begins to count |
| The links also get a turn after every 10 ms of reading | None lost down to 0.4% |
| 20 ms and 64 answers, which we kept | Both tests pass. 10 ms had cost `starved-mesh-at-twice-its-knee` 4% of its goodput over 12 seeds (324 a second, against 337 before), and 20 ms cost 2% (329) |

[False lines](flow-a-starved-end-passes-for-a-slow-line.md) were mended meanwhile. That alone still lost sessions at 5 shares of 20, and the first test begins with two of those.
An earlier try, of eight answers for each child in a pass and rounds of 50 ms, had failed for the second and third reasons.

The new timing brought two more false charges to light, in tests that had passed by chance:

- A relay counted its queue as a sign of overload only when it reached a frame that had come after the queue began, which took over a second at 0.2%. Now a queue that has lasted half a second counts.
- A relay behind a lossy link stopped naming that link as the cause of its shortage once two samples together brought over half, while its child's charge stood until three quarters. Now a cause stays for as long as its link is under three quarters.

**Cost.** A worker with a whole core never reaches the 20 ms. Children take turns when more than 64 answers are due at once.

**What remains.** At 0.2% of a core, one lone flight takes 90 ms and a pulse for each of 17 links 40 ms. Sessions are lost there, and their links are rightly reported as down.

**Tests.** `a_relay_that_is_seconds_behind_keeps_its_sessions_and_starts_new_ones` and `an_overloaded_relay_with_no_way_to_a_monitor_is_not_called_withholding`.
