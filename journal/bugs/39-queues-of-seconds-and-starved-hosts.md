# Losses and late namings under queues of seconds and on starved hosts

**Open.** No fix has been tried, and the causes are not traced.

**How it shows.** The second checker's runs F and G on overloaded hosts, and J on shared cores, lost batches and named a liar late: see [starved nodes](../starved-nodes.md). Those runs have not been repeated.
In the simulator a shared queue of seconds loses hundreds of owed batches, and receivers with 0.07% of a core name a liar after about 25 s. About 100 runs with starved nodes lost no owed batch, so F's and G's losses have no test.

**Tests.** `scenarios/failing/shared-queue-of-seconds.toml` and `starved-receivers-name-a-liar.toml`.
