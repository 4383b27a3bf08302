# Tests that changed for the release of 0.7.0: a second reading

A model that wrote none of it read every test, scenario, budget and checker that changed from f949b76a to f1a5e224. The question was whether each is as strict about its promise as before.
The verdicts come from reading. Where a row says so, the reader also tried the mend [from outside](outside-checks.md), on the builds before and after it.

**No change was refused.** Five check less than before for a reason, and are marked.

| test | change | verdict |
| --- | --- | --- |
| `.ci/budgets.toml` | It was written anew. | **It allows more:** 3 to 9% more pages of code, and up to 4% more cache lines and instructions outside the kernels. The largest rise in pages would have failed the old budget. Sources and relays may copy about a third fewer bytes, and a real receiver may wake 17% less. The margins are as they were. |
| `.ci/package` | It installs from git in a new folder, and checks that `cargo run` can choose a program. | Stricter. The old folder let cargo reuse an earlier commit's crates. |
| cli: `an_order_waits_until_its_only_survivors_unreadable_file…` | It publishes its 200 batches in groups of 20. | As strict. The bytes and assertions are the same, and it still wants over three segments. |
| cli: `stored.rs` | It adds what 0.7.0 stores, a test of the consumers' shelf, and the reason for a refused job. | Stricter for every earlier release. On ext4, XFS and tmpfs, 0.7.0's keepers see that a checkout is a copy, so their case needs a restart order. It wants every batch kept, but there it does not show a plain start on those logs. |
| cli: three in `holders.rs`, and a unit test of the table | They are new, for deleted consumers. | Stricter. From outside, 21 of 61 deletions were undone before the mend, and none of 80 after it. |
| log: `ordering.rs` | Two tests' bodies became helpers, for two new expected failures. | The old cases have the same steps and assertions. |
| mesh: `addresses.rs` | Its reader shows a gap that has no numbers. It gains five tests and two expected failures. | Stricter, as every old case now fails on a needless `unvouched` notice. |
| mesh: `no_link_two_relays_below_one_that_loses_much…` | It was an expected failure that searched seeds 57 to 399. It must now pass on the four that showed the bug, and faults any link. An ignored test has the whole range at two depths. | Accepted, as two unit tests pin the new rules. **It checks less:** any change of timing moves those seeds, and CI does not run the ignored test. From outside, [a sound link was still blamed](outside-checks.md#what-was-found) in 2 runs of 15. |
| `starved-relays-and-lossy-links` | It left `failing/`. | Stricter. The load is the same, and all 48 seeds must pass. |
| `shaper-fades-to-a-trickle` | It left `failing/`, and has 48 seeds for 1,024. | Accepted. CI ran nine seeds and searched the rest only for a failure, and now 48 must pass, with the one that had failed. **It searches less,** and the bug was rare here. The new `near-shaper-fades-to-a-trickle` has a trunk on which it was common. |
| link: `congestion.rs` and `rate.rs`. Protocol: the mesh's unit tests. Mesh: `extracts.rs` | They only gain tests. | Stricter. |
| mesh: `a_relay_whose_inputs_take_turns…` | It was briefly an expected failure, and now passes. A sibling is a new expected failure. | The assertion is the same. **The product reports less:** such a relay is no longer blamed for its inputs, nor for what it withholds itself from an `addressed_only` receiver. The README says so. |
| `.ci/run` | Ten simulated test programs run side by side in the first phase, and the second skips them. | As strict. Each name is one test program of the workspace, and the first phase waits for all ten. |
| link's `known.rs`, mesh's `plans.rs`, `returning.rs` and `starved.rs`, node's `sizing.rs`, and five scenarios in `failing/` | Known issues that had no test gain expected failures. | No passing test became one. The rigs gain a field or a constructor, and old cases keep their values. |
| `bench/whole-grid-failover`, `bench/whole-grid-uneven` | They are new. | Nothing was taken away. |

## The lab's checker since 0.6.0

No earlier reading had covered these four files of `crates/lab/src/check/`. They were read against 44b80161, with the code that they call.

| file | change | verdict |
| --- | --- | --- |
| `ledger.rs` | An offer keeps whom it named, and whom the source said that those stood for. | As strict. The judge takes the source's word only for a batch that was in hand within 2 s of a change to its group. If the source said nothing, that batch is neither owed nor forbidden. |
| `mod.rs` | Each subscription knows its receiver's groups. | Stricter. Another's batch is `wrong`, passing one's own is `out_of_order`, and every `ambiguous` gap is a breach. A batch with no addressees is owed to all, as before. |
| `naming.rs` | A relay that omits counts as a liar from the start of its lie, as one that drops or delays did. | As strict for every older kind. **It allows more for the new one:** omission cannot be proved, and naming such a relay would not count as naming an honest one. |
| `summary.rs` | It has new figures, and sums the bytes for each receiver. | As strict. The old figures have the same values. A dilated run that is void keeps `ok`, but the command fails. |
