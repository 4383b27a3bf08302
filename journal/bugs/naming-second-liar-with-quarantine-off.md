# With quarantine off, a second liar hid under the first

It was known, and had been [left alone](../containing-liars.md).

**Cause.** With `quarantine = false` the planner was not told of named relays at all, so their children went on mixing. A mix of hidden packets cannot be checked.

**Fix.** Plans still use such a relay, but every stage below it copies. They do not decode, so the errors still reach receivers, which is what that setting is used to measure. Nodes of 0.5.0 follow such plans, so it holds from format 5.

**Not chosen.** Copying only once auditors find the packets hidden. Their requests go unanswered in honest meshes too, and a brief second lie could still escape their samples.

**Cost.** One more plan at each naming. Below a liar, each copier adds about 1.1 KB to a generation, and waits for its spares. Every measurement with `--no-quarantine` and a liar has that cost now. A second liar's packets are dropped and repaired until the next plan.

**What stays.** Where copies cannot serve every receiver, a stage still mixes, as it does under quarantine.

**Tests.** `scenarios/second-liar-hidden-and-unquarantined.toml` and `a_second_liar_that_drops_auditors_requests_is_named_with_quarantine_off` were expected failures.
The other tests with quarantine off no longer rest on inquiries alone, so those in `mesh/second_liars.rs` also run at format 4, where they do.
