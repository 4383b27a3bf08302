# A link is up, but carries no message

Found by `starved-relays-and-lossy-links` at the default `keep_s`, under [a rule that was undone](repair-leaves-room-unused.md). One receiver ended 5,991 batches short.

**Cause.** With that rule put back, a trace showed no finished round trip at the receiver's end after 46 s, nor at the relay's after 60 s. The faults ended at 86 s, and at 103 s the session was still up and idle.
The rest is inferred. `quinn-proto` sends no acknowledgement while messages wait for its window, so two ends with full windows wait for each other. Only its probes break that, and they back off without limit.
Our own pings added at most 64 packets to a window, and stopped at the first that did not fit. Pulses kept the session alive.

**Fix.** An end that has had no acknowledgement for a second, and for four round trips, sends one packet whatever its window. That packet is the cost. Nothing changes on the wire.

**Test.** `messages_flow_again_within_three_seconds_however_long_only_pulses_got_through`, which I saw fail with probes off. Messages come 2.04 s after the loss ends, whether it lasted 5 s or 70.
I first allowed 2 s, forgetting that each end needs a probe of its own.

**Not shown.** I tried turning probes on only at 90 s of the stalled run. Their timers alone changed the run, and it did not stall.
