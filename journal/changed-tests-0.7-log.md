# A second reading of the tests that 0.7.0 changed: the log, operators and formats

A second reader (a model), who made none of these changes, compared each test's diff with what it had promised. Tests that were only added are left out.

## Looser than before, and mended

| test | what was wrong | now |
| --- | --- | --- |
| `blame::a_receiver_that_starts_behind_…_three_seconds_…` | Its control moved from 2,600 to 2,400 ms when it began to fail. The expected failure then stopped at 2,600, and never ran its own case of 3,100. | It reaches 3,100 again. The control at 2,600 had been blind: [the bug](bugs/mesh-silent-each-second-behind-a-long-way.md) was there on its own seed in 0.6.0. That case is an expected failure of its own, which also counts the subscriber's notices. **The system is not mended.** |
| `while_plans_travel_whole_a_streak_of_breakages_…` | It went with format 4, but the back-off that it tested still serves plans around suspect links. | `a_streak_of_links_with_false_packets_…` has the same pace and limits at format 7. |

## Less is covered, and left so

| test | what is no longer covered |
| --- | --- |
| `upgrade::a_command_keeps_its_age_through_a_halt_of_over_a_minute` | It tested the hand-over from an older clock, which has gone. Its twins with a halt of 4 s stay. No test now halts a log for a minute in the midst of an upgrade. |
| the log's simulation | It runs at format 7, where it ran at 6. Format 6 is still live, and only a third of the runs with bad disks use it. |
| the nemesis's `empty_disk` | It waits for other keepers' `copying`, and else skips the fault. The manual tells operators the same, and only batches past `retention_s` depend on it. A keeper that copied for ever would silently cost those runs this fault. |
| `numbering::…put_back…`, two tests | They restore over the same files, so that the witnesses are still what halts the log. They assert only `log_diverged`, which copied files also raise, so they would not notice if that restore began to make new files. |

## As strict, or changed by a listed break

| tests | verdict |
| --- | --- |
| Those moved from formats 4 and 5 to 6 and 7 | The assertions are the same. A merge must now keep all five undisputed nodes, and a receiver beyond a fork must pass a batch over, where a gap was allowed. |
| Those deleted with formats 4 and 5, the second planner, and releases before 0.6.0 | Each needs a format or a node that no longer runs. Stored batches of format 5 keep a test, and `stored.rs` still opens every release's folders. |
| `a_merge_keeps_the_key_of_a_source_that_it_adds_anew` | Its clash of ids cannot arise from format 6. Its neighbour covers a source that comes back under a new id. |
| `a_conviction_is_planned_around_at_once_…` | It spends the budget with quicker faults, and still shows that it is spent. The limit of 50 ms is the same. |
| `raising_the_format_under_load_names_a_colluder_…` | Its first stage showed what format 4 could not name. What it demands at the end is the same. |
| `a_group_too_large_to_list_…` | Stricter: no doubt at all at format 6. At format 7 the receiver fetches the set, which `sim/tests/mesh/addresses.rs` tests. |
| `a_stored_high_water_mark_…`, and those that now start a relay or run `takeover` | An empty log waits for a relay. The relay is emptied too, so the mark is still the only witness. |
| `test_a_new_deployment_needs_no_relay_…` | It was an expected failure of the opposite rule. Its successor asserts the wait and the first number. |
| Those that gained `--give-up` or `--deliver-revoked`, or demand status 3 | Each step gives batches up, or its effect is unseen. Sound orders in `orders.rs` still run without the flag, so a needless refusal would show. |
| `ordering::what_an_order_beyond_a_split_…`, `a_publisher_is_told_not_to_repeat_…`, and the last two of `sealed.rs` | Expected failures became tests of the narrower promises. The second checks only what the publisher is told, and `cli/giving_up.rs` checks what it then does. |
| `addresses::a_batch_that_is_numbered_just_as_the_log_halts_…` | It was an expected failure of a promise that has been withdrawn. |
| `a_repeat_is_committed_only_with_the_same_names_…` | Another `valid_for` must now commit, as decided. Other addressees are still refused. |
| Two merges in `retiring.rs` | They no longer raise the era by hand as well. They still demand that the source is added anew, or stops. |
| `a_printed_order_is_signed_elsewhere_…`, `an_order_says_whether_…` | The same checks, through a monitor and on standard error. |
| The suites' move to automatic failover | No limit changed. |
| `chaos::run_seeds` | It still fails if any seed does. |
| Those that lost their mark of an expected failure | The assertions are the same. |
