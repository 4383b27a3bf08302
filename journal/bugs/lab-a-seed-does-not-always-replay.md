# A seed does not always replay its run

**Open.** It affects the simulator alone, and df1fb0e has it too.

**How it shows.** One drawn scenario, with jitter, packets up to 1 s late and dozens of restarts in 3 s, gave other figures in each of seven runs. Without jitter and late packets, three runs were the same.
The scenarios with jitter that the tests run each gave the same summary two or three times.

**Cause, by reading.** TLS keys are new in each run. A stateless reset has no packet number, so the sorter reads a random one from it, and that decides whether it waits behind a gap. This has not been confirmed.

**A wrong guess.** Damaged packets: the runs differ without them too.

**Test.** None. Two runs may agree by chance.
