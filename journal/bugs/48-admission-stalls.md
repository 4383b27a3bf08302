# Admission stalled a stream for up to a minute, with no alarm

**How it showed.** After one batch of 48,000 B on a stream that declares 600 B a second, the source answered nobody for a minute. After a restart just as a new era opened, nothing was acknowledged for 25 s.

**Causes.** A batch is admitted on credit, the debt had no cap, and every request waits behind it. A new writer took an era's jump in numbers for batches that were sent, and charged a whole
burst before its plan had shrunk the burst that capped links allow.

**Fix.** No batch holds up the next for more than 1 s, whatever the debt. What a batch costs beyond that goes to a separate account, and only other such batches depend on it. They are refused, with the reason and the time,
since waiting would hold up all behind them. Void numbers are not charged.

Capping the debt alone would have let one publisher send 80 times the declared bytes, and fill the keepers' disks.

**Cost.** A stream that is flooded with both kinds of batch can take twice its allowance of bytes.

**Tests.** `a_batch_far_above_the_declared_size_holds_up_only_others_like_it` in `log/tests/sim/publishing.rs`, `scenarios/source-dies-as-its-log-restarts.toml`, and one with real processes in `rankcast/tests/hosts/test_operating.py`.
