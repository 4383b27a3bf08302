# Batches past `retention_s` were lost before `keep_s`

**Found by** a tester (a model) of the log, on real processes of 0.5.0.

**How it showed.** A returning consumer got an `expired` gap after keepers were rebooted in turn, after one failed sync at each, and after one link was down for 12 s. It was known that such batches were never copied or mended, and that a subscriber waited for an operator if every copy was damaged.

**Cause.** The archive was built as a cache. A keeper dropped it when it started afresh from a peer's base, and at any failed write. One keeper's view of who was silent expired batches everywhere. A disk also reserved ten seconds of the declared rate, which could be all of a small one.

**Fix.**

- A keeper that starts afresh keeps its committed flights, and lists them in one file (`store/patches.rs`).
- Only a full disk frees them, an eighth of the log at a time. The reserve is at most a quarter of the disk, unless the log really grows faster.
- A keeper copies what it lacks or cannot read from its peers, into files of their own (`keeper/refill.rs`). Damage costs only the flights that it hits.
- Keepers tell each other what they hold, and give a batch up only on everybody's word (`keeper/holdings.rs`). Heads list such batches, and subscribers get an `expired` gap for them alone.

All new fields follow the end of 0.5.0's messages, so none waits for a topology format.

**Tests.** The second half of `log/tests/sim/archiving.rs`, the nemesis's `no_promise_breaks_with_due_batches_…`, and `sim/tests/mesh/keeping.rs`.

**Wrong guesses.** We first counted a keeper that had just come back as left behind, and so expired what it alone held at the moment of its return. Now it is passed over only for what a keeper with half its room or more has let go. Waiting for every silent keeper was rejected: with one of three dead, a heavy stream would block `--from oldest` for ten minutes. We still waited for one with twice the room of the others, until a second tester (a model) showed that a subscriber then loses new batches while it waits. So what no running keeper has room for expires after 10 s of silence, as before. That tester also lost batches by going on while keepers still copied. So `disk_refilled` waits for the copy, and neither `apply` nor an order deletes keepers meanwhile. Later fixes: [the lone holder](log-lone-holder-is-away.md), [the 129th run](log-subscriber-waits-at-the-129th-lost-run.md) and [copying](log-copying-ends-at-a-blip.md).

**Cost.** A new keeper copies the whole archive, using at most a quarter of the time of its link and disk. Complete subscribers wait for a silent keeper that may hold the only copy, until `keep_s` at most, where they used to get a gap after 10 s. Receivers of 0.5.0 do not read the list of lost batches, and wait as before.
