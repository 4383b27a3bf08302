# Tests that changed after df1fb0e

A second reader compared each changed test, scenario, harness and checker with its earlier form. Changes that only follow a new
field, argument or name are left out. `checker/` changed only in comments.

## Weaker, and restored

| test | what changed, and why | now |
| --- | --- | --- |
| `heavier-loss-on-a-long-trunk.toml` | c7ad014 moved it out of `failing/`, which cut its 128 seeds to one, as the manual said to | An expected failure again ([bug 36](bugs/36-heavy-loss-on-a-long-trunk.md)). At 79f133e, 3 of the 128 lost 5, 1 and 19 owed batches. At 912251e the first is seed 141 |
| `repair-stays-slow-after-heavy-loss.toml` | The same move cut 8 seeds to one | An expected failure again, for lateness only ([bug 37](bugs/37-long-campaign-fails-on-new-seeds.md)). From 7f91cfb all 512 seeds had to hold, until 27d2cce put it back: see below |
| `fade-of-short-links-before-a-kill.toml` | The same move cut 24 seeds to one | All hold, and `.ci/known-bugs` runs them all |
| `a_stale_keeper_alone_starts_and_fails_nothing` | It also kills `y`, whose true heartbeat now reaches `x`. That rightly lets a position begin, but nothing checked `now` beside it | A second test leaves `y` running: the position begins, `now` does not, and neither fails |
| `hosts_merge_their_records_although_one_is_killed_and_started_again` | Waiting for the ports replaced a second's sleep, which a busy machine outlasted. That could shorten the outage | It does both |
| `a_second_liar_is_named_while_the_shortest_way_round_it_is_down` | It ran only with quarantine off, where it still needs an inquiry | It runs both ways |
| the seeded `lane`, `topology` and `disk` fuzzers (3d3feba) | They start from more inputs, up to twice as many, and kept their counts of cases. So each old input got fewer changes | 6,000, 4,000 and 700 cases, for 3,000, 2,000 and 500 (93baa51). The checks are the same, and `topology` has more. Each seed now draws another case |

Which seeds fail moves from build to build, so those two expected failures try up to 512, and stop at the first.

## Weaker, as the product gave something up

| test | what changed | why it stands |
| --- | --- | --- |
| `with_a_minority_dead_a_keeper_whose_clock_stood_still…` (ff3e516) | Its freezes of 1.5 and 7 s no longer have to go on. Five keepers now freeze for 0.7 s | Such a freeze cannot be told from a restore that would give a number two contents ([bug 16](bugs/16-restored-memory.md)). A new test demands an alarm and no loss there. df1fb0e went on, so the old cases stay as an expected failure |
| `a_client_that_names_no_instance_may_check_what_it_sent…` (b473664) | Its offer is dated, and is made after the check | The undated form sends the same bytes as the proxy's stalled offer, which must not be committed ([bug 2](bugs/02-outcome-not-sent-then-delivered.md)). It is now an expected failure |
| `a_stream_is_not_taken_to_three_keepers_of_which_one_died…` (da4f4cf) | It waits for `apply` to allow the cure, which had to be at once | A keeper that does not count is now refused until the monitor misses the other two, in 8 s. Without that, one with a failed disk got through, which a new step checks |
| `no_position_is_kept_for_the_reader_of_a_tcp_socket` (841506e) | Deleted, with the refusal that it tested | The refusal stopped programs that followed df1fb0e's manual ([bug 3](bugs/03-subscribe-repeats-and-drops.md)). The skip that it prevented is an expected failure |
| three tests in `catch_up.rs` and `freshness.rs` that list every state, and `a_lease_counts_from_the_signing…` (8cad539) | An outage is now `behind` before it is `silent`. The last had to stay `live` 2 s after a signing, and now only 1.999 s | [A stop of the receiver's clock](bugs/delivery-live-while-behind-after-a-stop.md) looks like any cut. Each list is still exact, with the same loads and times, and `silent` is due as soon |
| `a_receiver_with_no_subscriber_rests_from_a_feed…` (3dca407) | A new subscriber's first 70 batches may take 1.1 s, where all had to come within 0.5 s. The feed must be back after 3.5 s, not 0.5 s, so the load runs 3 s longer. The seed is the same | The old test was not wrong: this is the cost of a fix. A feed that came back at once let health checks [cost a neighbour its batches](bugs/repair-idle-receiver-keeps-the-feed-on.md), so repair now serves the first 3 s, and waits for heartbeats. Later batches must come within 50 ms, and 30 in the first 2 s. No test keeps the old limit |
| `but_a_stream_that_only_began_in_a_later_era_has_lost_none` (31faa6d) | Renamed. After the same steps it demands `unknown`, where it demanded "not sent" | That answer was wrong for [a stream that follows one of the same name](bugs/log-out-of-turn-after-a-restart.md). df1fb0e said `unknown` too, and the new demand is as exact |
| `a_merge_descends_from_both_sides_of_any_fork` (f8a3237) | Under format 2, a merge that deletes a stream of era 7 must be refused, where it had to be taken | Taking it [could use numbers again](bugs/topology-forks-forget-a-deleted-streams-era.md), and `sign` refuses it too. The refusal's words are checked, and every other case is as before |
| `half_a_line_that_a_crash_has_left…`, `nor_is_half_a_frame` (15ce404) | One expected failure replaces both. It has the first one's steps, and no test shows half a frame | Their fix was undone, as it [lost other writers' batches](bugs/clients-crash-leaves-half-a-line.md). Both came with that fix, so df1fb0e had neither |
| tests that came with 191d710, 169b158 and 6e3f96c | Deleted, as a638c1f and c0f8bf9 undid those fixes | Each fix caused a worse bug. The old bugs are expected failures: `or_of_one_from_which_it_wakes_cut_off`, and `a_takeover_outlasts_an_order_on_backups_from_before_it`, which is as it was |

## Weaker, as a bug is still open

| test | what changed | why it stands |
| --- | --- | --- |
| `repair-stays-slow-after-heavy-loss.toml` (27d2cce) | Back in `failing/`, with the same load, limits and seeds. It stops at the first seed that is late, now 188, so CI no longer checks the later ones for loss | No fix had been aimed at the lateness, so its 512 seeds had held by chance. Only lateness is expected: a loss in a seed that runs still fails CI |
| `so_does_one_that_lies_idle_at_the_former_writer` (611386f) | Its case in which nothing was sent became an expected failure | The part of 691af04 that cured it let a replaced program back in, and was undone |
| `a_slow_subscriber_that_is_ahead…` and `so_is_one_that_was_cut_off` | Expected failures, with the same steps | [Their fixes were undone](bugs/repair-reader-ahead-keeps-the-feed-on.md) |

## Weaker, as the manual's steps changed

| test | what changed | why it stands |
| --- | --- | --- |
| `cli/upgrade.rs` | The last step, which must be refused while an older node is left, is to format 4 and no longer to 3. No test now raises a running mesh from 2 to 3 | An upgrade now goes straight to 4, and `apply` has one check for every format. The other steps and assertions are the same, and they run against two releases, where it was one |

## As strict

| test | what changed, and why | why it is as strict |
| --- | --- | --- |
| `what_a_stalled_node_drops_is_counted_and_not_blamed_on_the_link` | A long declared link, and it sends until frames are shed. On a busy machine the session ended first | Loss is judged after 100 ms on any link. With either `excuse_loss` disabled it fails, with 94,187 or 816 lost |
| `a_relay_that_is_seconds_behind_keeps_its_sessions_and_starts_new_ones` | Several shares of a core, as the delay at one share varies between builds | The old share still runs, with each assertion on sessions. Three runs must be 3 s behind, where one was |
| `order/tests/delivery/world.rs` | The writer has its epoch 10 ms after it starts, and not at once. Without that, 20 tests fail, since a source now doubts a clock that no keeper has watched | No real source wins an epoch in no time, and no limit moved. The delay does hide an epoch that comes before any keeper's answer, which can happen. Since 6115b2a a source takes no batch until then, and `sim/tests/mesh/ages.rs` has both orders |
| `signed_progress_opens` | It counts the record's lines, as df1fb0e's has another number | Every line must verify. The older records have not changed |
| `await_notes` | It reads the number at its place, since a note now ends with an epoch | The same condition |
| the log's `may_repeat` | A source whose memory is restored may release a batch again | Only that new fault sets it, and contents must still agree. The old runs keep their seeds and faults |
| `going_to_five_keepers…` | One expected failure became two tests | Both halves pass with the same steps |
| test liars | They spoil `Body::Short` and `Body::Vouched` too | Errors of the same rank |
| `what_is_left_of_an_ended_feed_is_not_live` | It calls `interrupt`, as one closed stream no longer ends a feed | The same assertion. `cli/clients.rs` checks that a stopped node ends it |
| the simulator | Datagrams go by address, and a topology is saved beside the lanes' disk work | The runtime does both. Costs, buffers and faults are the same |
| the lab's checker (31cfc60) | Errors that relays see count, and so does a relayed lie beside another liar's | It only adds reasons to demand a name |
| the plan's judge | It reads `Stage::DECODE` as n | Other stages are judged as before |
| the auditor's tests | New tests and a constructor's argument | The longer hold moved no limit or time |
| `watch.rs`'s test of forgetting loss | It says that repairs queue, since only then is loss forgotten early | The same assertions, and a new test of the other case |
| `a_part_of_which_only_the_first_packets_decode_accuses_nobody` | Format 3, as honest relays send no such part under format 4 | `lies-come-back-in-parts.toml` has format 4 |
| `second-liars-brief.toml` | More errors from the first liar | The earlier form holds too |
| `outage-131-hops-away.toml`, `proof-too-large-to-send.toml` | Deleted, as such topologies are refused | Each allowed that, and `topology/tests/files.rs` checks the refusals |
| the seeded `lane` fuzzer | It also starts from spoiled parts | The old inputs stay, with the same checks |
| `cancelling.rs` (c315d99) | A helper is split, so that an expected failure can judge the wait alone | Its old callers still demand no expiry and under 10 s, on the same seeds. An expiry fails the new test too |
| `test_interrupts.py` | It also raises inside gRPC, `threading` and futures, and passes over `__del__` | More places, and a swallowed exception no longer ends the search. Our modules had no `__del__`. All threads now share the 30 s to end that each had |
| `an_order_restarts_the_log_once_though_no_witness_is_left` | It lost its mark, and goes on to a second order | The same steps. Putting the topology back too is a new expected failure |
| other expected failures that lost their marks after 930b11e | The mark, and `known bug: ` in the message | The same steps and assertions |
| `put_back.rs` | Nodes' wall clocks can go back, and two tests run both ways | The old cases stay, with an offset of 0 |
| `nor_if_its_source_had_restarted…` (25b2dfe) | Three power cuts of the whole log replace one restart of its source | The same assertion. A cut restarts the source too, and begins a branch, which is the harder case |
| `only_one_side_goes_on_if_each_signs_its_own_way…` (e9f6104) | It lost its mark, and has two more cases | The old steps are its first case. It demands which side goes on, where either would do |
| the log's `world.rs` | Signing is apart from spreading, and disks can fail reads | Old callers draw the same delays, and no old test fails reads |
| the simulator's network and keys | A datagram for another link's address arrives there, or is lost, where the simulator panicked. A node takes up its previous key | The runtime does both |
| `fade-to-a-trickle.toml`, `slow-start-under-seconds-of-jitter.toml` | 48 seeds for 8, and 256 for 96 | They fail less often: 2 or 3 seeds of 16, and 3 of 96. The old seeds still come first, with the same load and words |
| other scenarios that left `failing/` | Comments | Seeds, loads and limits are the same |
| `slow-start-under-seconds-of-jitter.toml` | It left `failing/` | All 256 seeds must hold |
| `long-bursts-on-a-long-trunk.toml`, `slow-repair-on-a-long-uneven-chain.toml` | Comments | The same seeds. At f26b6bd the first fails in 5 of its 32, and the second first at seed 8 |
| `a_position_between_expired_batches_and_the_next…`, `so_it_does_if_that_key_is_revoked` | They lost their marks, and share their steps with other tests | The same steps. The first also checks the error and the alarm, and the second has four cases for one |
| `a_node_needs_what_its_store_can_come_to_hold` | It no longer demands that `doctor` says nothing of a keeper's memory | A new test demands that keeper's verdict, at two retention times |
| `a_lease_ends_with_no_word_from_the_lane` | It first takes a `behind`, which a reader of notices alone is now told | The old assertions follow, at the same times |
| `a_fork_fails_apply_and_is_healed_by_a_merge` | It also reads the merge's warning | One more assertion |
| `the_hold_follows_how_late_packets_come` | Its packets have times, at the pace of its earlier ones | The hold must still fall to 0 within as many packets |
| `carry/tests/live/net.rs` | Relays are told that their links are up, as a child that never appeared now counts as away | The runtime tells them too |
| the log's `world.rs`, again | Reads can hang, a keeper can be of an earlier release, and signing records new keepers | The first two are off in old tests, and draw nothing. Real signing does the third |
| `order/tests/delivery/world.rs`, the simulator's links, and the proxies that hold replies | A writer can halt, a batch can be dated, a queue can have any depth, and a proxy can lead to a source | Each defaults to what it was |
| `ages_hold_after_stops_in_turn` | Its steps are shared with new tests | The same steps, seed and assertion |
| `fade-to-a-trickle.toml`, again | 128 seeds for 48, as about one in twenty now fails | The old seeds still come first, with the same load and words |
| the log's `world.rs`, once more (e66515e) | A keeper is told its key before each new topology | The key is the host's own, as at its start. No limit or time moved |
| `a_reader_that_leaves_every_five_seconds…` (d417ae4) | It lost its mark | The same 16 seeds, and the same 10 s |
| helpers in `trunks.rs` (3dca407) and `revoking.rs` (4469caa) | Each is split for a new test. The second ignores deliveries to other tickets than 0 | The same steps, times and assertions. Old tests subscribe only with ticket 0 |
| `order/tests/delivery/liar.rs` | Two new liars. The one that corrupts now draws an error for a plain repair too, and does not use it | Old liars tell the same lies, of the same rank. That draw moves later random choices, and no limit moved |
| `evidence/tests/naming/flight.rs` | A stage that must decode mixes from the true batch, but in its last generation | df1fb0e's tests have no such stage, so their flights are the same |
| `restore` in the log's `world.rs` | The snapshot's pending disk work and link events go on, and its clock goes back to the snapshot's own, even across a restart | A restored machine does both. The one old caller has no restart between, and keeps its assertions |
| the log's `world.rs`, `regrouping.rs` and `full.rs` (after 7f91cfb) | Disks can fail older reads or refuse an empty file. Helpers are public, and one is split | Both faults are off in old tests, and draw nothing. The same steps |
| `lower_the_rate` in `catch_up.rs` (621a0f7) | It runs under formats 3 and 4. Its expected failure lost its mark under 4, and keeps it under 3 | The old cases ran under 4, and keep their loads and assertions |
| `nor_do_they_expire_with_those_that_they_waited_behind` | It lost its mark, shares its steps, and also runs under format 3 | The same 300 batches and times, and the same exact losses |
| `and_if_those_had_waited_for_a_source_that_pushed_back`, `a_position_that_waiting_batches_pass…` (c5049f6) | They lost their marks. The first also tries positions 0 and 1 beyond the head | The old cases stay |
| the order's test world, and the lab's feed (c5049f6) | They fill in `Writing::marked` | No check or limit changed |
| the slow line in `cli/outages.rs`, and helpers in `test_leases.py` (e47c9cd) | They are shared with new tests. The line ends after 30 batches | The old test has the same speed, and sends one batch |
| `even_if_a_batch_is_offered_before_that` (c34fded) | It lost its mark | The same steps and assertion, and it also demands an alarm |
| `waiting_ages_hold` in `hidden_stops.rs` (a638c1f) | The stop must be told within 2 s, and may be told 0.1% short. Having no age no longer does instead | The promise allows clocks that drift. An unseen stop is not told at all, so it fails as before, and its control passes |
| `a_batch_that_has_crossed_a_slow_line…`, in both clients (643e883) | It must have an age, where it had to have none. It looks at batch 10, not 15. The test of a command that waited for its age went with that wait | Both came with e47c9cd. The batch must still come before the line ends, and a command with an age has nothing to wait for. A stop that such a line hides is a new expected failure |
| helpers in `revoking.rs` (01b3b26, 9b85a3a) | A step is shared, and the payload can be set | The same steps, and the old payload by default |
| `test_nor_once_a_shell_has_put_its_own_modes_back`, an expected failure | It is two tests. One continues the stopped command before Ctrl-C, and must pass. The other does not, and is expected to fail | The second has the old assertion. The first waits for the flag, which a person's next key leaves time for |
| `a_disk_that_stalls_holds_back_no_state` | Its case of `--out` is `test_a_folder_that_stalls_holds_back_no_state`, where a sync stalls | A draft's name is now drawn, so no named pipe can lie in wait for it. The same state is demanded, and no file may appear |
| `a_user_with_no_grant_is_told_so_and_cannot_linger` | It reads the sockets' modes once both nodes have answered, and not as soon as they take connections. A node sets the mode in between, so a busy host showed the umask's | The same modes are demanded, with no wait for them. With each `chmod` delayed by up to 0.2 s, the old test failed 10 of 10 runs, and the new one none |
| `a_call_takes_no_dated_offer_after_a_time…` | It first commits a batch, as the test beside it does. Its call opened as soon as the nodes ran, and was refused on a starved host, where the keepers took over 2 s to answer | Only the set-up waits. The same steps and assertions follow |
| `test_a_stop_does_not_wait_for_a_slow_disk…` (eff5797) | The disk slows down within a group, and it no longer checks that drafts wait | Groups on a slow disk became small. With `halt` disabled it failed 10 of 10 runs, as another model checked |
| `a_takeover_that_failed_unheard…` | It passed with 0af4cfc, and is an expected failure since that was undone | The same assertion |

## Eased, because the test was wrong

| test | what changed | why |
| --- | --- | --- |
| `a_publisher_gives_up_on_time_when_its_source_has_no_keepers` | At least 4.4 s, not 4.5 s. The upper limit is the same | The publisher's clock is not slewed, and the test's is |
| `so_is_the_reader_of_a_socket` | The saved position may be the start | The manual allows 0.1 s of a reader's work to repeat, which can be all of it. A skip still fails |
| capped links in `order/tests/delivery/world.rs` (37d635a) | A receiver's own link is charged only for its own feed. The test of a reader at the same receiver runs 16 seeds, not one | No plan sends a feed to a receiver that has left it. Under the old charge all other tests still pass, and so does that test's old seed |
| the lab's liar (1d7658c) | It gives auditors its packets for 1 s, and not only its last 64. That makes a second liar easier to name at the full rate, and was changed after `second-liar-at-the-full-rate-unquarantined.toml` failed | A liar with no accomplice is [meant to hide nothing](bugs/lab-liar-hid-its-packets.md), and that scenario held by luck: on e10bb52, 4 of 6 seeds failed. On 169b158 all 6 name it within 1.2 s. Past the 64 it answers only if its real relay does, so no more than an honest one. No scenario or limit changed. A liar that blocks auditors with quarantine off stays an expected failure, `so_it_is_with_quarantine_off` |
| `test_checksums.py` (88ca63e) | Each receiver has a subscriber. Faults, limits and assertions are the same | A receiver with none rests for one to two minutes once it has missed 3 s, and the test waits 60 s for its batches. It failed so on a starved host, and in 2 of 2 runs with a stop of 4 s added, which the new one passed |
| `test_a_real_overflow_beside_flipped_bits…` | It waits for the report on the damaged link. Sound links must be unblamed at the old moment, and after the wait too | It looked 4.2 s after the flood on a quick host, and the report comes 4.1 to 4.4 s after it, since bad checksums pass for overflows during one. It failed so in CI, and would have in 3 of 6 timed runs. The new one passed 8 of 8 |
| the slow disk in `log/tests/sim/narrow.rs`, before its first commit | A sync takes 150 ms, not 250 | At 250 it fails on uncapped links too, in 7 of 10 seeds with or without the fix, by a refusal that may be retried. At 150 all ten fail without the fix, and pass with it, as another model checked |

## The default format

Tests that name no format now run under format 4, while an upgraded mesh stays at 3 until it is raised. Run once under format 3,
df1fb0e's scenarios all hold but `coded-repairs-of-small-batches.toml`, which df1fb0e failed too: its fix needs format 4.

# Tests that changed after aac82bb (0.4.0)

A second reader listed every test by name and body in both trees, and read the diff of each one that changed or went, with the harnesses,
scenarios and both checkers. Where a test's steps had changed, its earlier steps were run again on the new code. That found what reading
alone had not: `start` had become `restart` in tests of ages, which looks like a rename, and is a boot turned into a restart of a process.

## Weaker, and restored

| test | what changed | now |
| --- | --- | --- |
| eight tests in `stopped_clocks.rs` | Their boots became restarts, or their stops got a gap. With the earlier steps all eight gave an age that was too low, by 22 ms to the whole pause. 0.4.0 gave a true age or none | `unwatched.rs` has the earlier steps |
| `and_if_the_other_keeper_is_dead…`, `nor_one_that_stopped_together_with_the_source` | Expected failures that were deleted, and still failed | In `unwatched.rs` |
| `a_dropped_keeper_does_not_stand_in…` | It asked that one side halts. The first side now does, so the offer at the other, which is its subject, was never made | That offer must fail, as before |
| `an_alarm_that_is_raised_behind_a_cut_trunk…` | Deleted with the tests of older formats, of which it was not one | As it was |
| `cli/upgrade.rs` | The new tests have a steady load, takeovers and exact bytes, but only 0.4.0's clients. The earlier ones resumed today's `subscribe --position` at each step. They forbade a naming without proof, which is now a suspicion | Both builds resume from each other's position at each stage, and nobody may be suspected |

## Weaker, as the product gave something up

| test | what changed |
| --- | --- |
| `cli/upgrade.rs` | Nothing has to flow while a stream's sources and keepers are mixed. Nothing may be lost or repeated then, in either order |
| `with_a_minority_dead_a_keeper_whose_clock_stood_still…`, `a_standby_that_left_before_a_freeze…`, `once_it_is_vouched_for…` | Expected failures. A short freeze just after another keeper's death halts the log ([charters](charters.md)) |
| `going_back_to_three…` (three tests), `random_faults_on_the_way_to_five_keepers_and_back…`, `an_order_that_five_keepers…` | Keepers that leave stay as spares first, or the log waits for the third. No test has the earlier steps with one dead |
| `a_keeper_that_reaches_no_peer…`, `keepers_complete_each_other…`, `a_power_cut_may_leave_any_blocks…` | A keeper needs a writer to get its seat back, and a request may need one retry. Their demands on data are the same |
| `a_takeover_outlasts_an_order_on_backups…` | It passes because the test names the writer in the order |
| nine tests of positions beyond the head | A position with no history was refused if the log passed it later. It now begins with a notice, and skips. `positions.rs` demands the notice or the refusal |
| `a_restart_of_the_log_hides_no_number…`, `a_position_between_expired_batches…` | They demanded an error, and now a gap with a cause of its own |
| `keepers_that_are_nearly_a_second_from_their_source…` | Commands had to be fresh. Their ages may now be too high by the keepers' round trip |
| `bytes_that_lay_in_a_socket…`, `a_smaller_step_back…` | Expected failures became tests of the limit itself. The named pipe's passes for its last write, and only on a file system that notes writes |
| five tests in `cli/retiring.rs` | A replaced source had to refuse its first offer. It must now come to refuse, with the reason |
| two tests of a signal on a full output, and those of terminals and TCP | What lies unread at exit comes again, and a position is refused where reading cannot be seen |
| three tests of `CheckSent` with no `instance` | It is refused beside the caller's own call |
| two expected failures on false bytes | They demanded a naming at the monitor, and now one at the victim and a suspicion at the monitor. The second checker allows that only for lies that leave no proof |
| `keepers_change_one_at_a_time` | `sign` no longer refuses. `apply` refuses what a quorum cannot bear |
| the planner's `judge.rs` | Links from a stage that copies lose no spares. A scenario has such loss |

## As strict

- Every scenario has its load, limits and seeds. The lab keeps batches for `retention_s` alone unless told otherwise, so the losing ones still fail as they did.
  The check with `keep` covers only the first failing seed of each. The three that left `failing/` changed only in comments.
- The second checker's `north` keeps the earlier bound, and `south` owes more. Both checkers gained rules on naming.
- `revoking.rs` demands that nothing is lost, where it listed the losses. `stored.rs` opens 0.4.0's folders as they were left.
- The Python tests that patched private classes use a proxy or a preloaded clock, and two now demand a known age. The interrupted read stops at its twentieth place.
- The log's checker is the same. Its world signs an order with each rise of the era, and checks invariants after each input. It runs only format 5.
  Run once at format 4, 188 of 207 tests passed. The other 19 rest on an order that names its keepers, and none showed a number with two contents.
- Tests of formats below 4, and of releases before 0.4.0, went with that code.

0.4.0's own Python client passed its own tests against the new nodes: 67, and three of its six expected failures.

# Tests that changed after b3d5d784

A second reader read each hunk that removes or alters a line of a test, scenario, harness or checker, up to 4b2adab4.

## Weaker, and restored

| test | what changed | now |
| --- | --- | --- |
| three tests in `link/tests/link/liveness.rs` | They ran only on links of the log | They run on both kinds. On other links a one-way fault may take 900 ms to show at both ends, where it was 250 ms: the cost of fewer pulses |
| `costs_no_command` in `sim/tests/mesh/ages.rs` | It skipped the cases in which all keepers boot and the receiver forgets | They run. An age may be unknown there, and never wrong |
| `a_command_waits_for_a_tie…` | Its bound of 150 ms on an age's excess went | The bound is 1.5 s, which is still weaker than at first |
| `a_lean_plan_without_caps_is_a_shallow_tree` | Any stage could decode | Only one that usually feeds nobody |
| `nor_does_one_that_merges_into_a_sparse_feed…` (f4c68b35) | An expected failure got larger batches and a wider link | The earlier load is a second expected failure. It fails at seed 9 |
| `a_writer_takes_no_batch_once…` (895d5d87) | It gained a cut, and 300 ms for 200 ms | The earlier steps run too, within 200 ms |

## Weaker, and left so

| test | what changed | why |
| --- | --- | --- |
| `kill-in-a-stall-on-a-faded-link.toml` (7c6d7931) | Back in `failing/`, with the same load and limits. Seed 82 loses owed batches and is tried first, so the other 95 are no longer checked | An open bug. That seed must lose nothing with the default `keep_s` |
| `hidden_stops.rs`, and four tests in `stopped_clocks.rs` | After boots, or stops of most machines, a late receiver may have no age. One test restarts keepers that it booted | The cost of giving no age that is too low. Five expected failures in `unwatched.rs` now pass |
| the nemesis's probes (570e9110) | "Not sent" is not judged for a request that a source's snapshot holds | [The manual](../docs/log.md#memory-that-goes-back-in-time) says that a restored source takes it up again |
| the nemesis's recovery (570e9110) | It may order twice, and waits 12 s for 4 s if a key was revoked | A keeper's new run voids an order. Revoking is a new fault, so each seed now draws other faults. The limit on recovery is the same |
| the log's `acknowledged_at` (7a26e3de) | What a writer answers on waking, if it was replaced while frozen, dates from the freeze | It cannot be told from a freeze just before the answer left |
| tests of `n-1` plans | They run at format 4 | Format 5 plans dormant feeds in their place. `dormant.rs` checks reach after any one failure, and not rank |
| the grids of `cli` and `hosts` | They choose manual failover, which is no longer the default | Their steps name the writer. `cli/failover.rs` and three sweeps of the nemesis have the default |

## As strict

- Three scenarios left `failing/` with their loads and limits, and `relay-death-lean.toml` allows 50 ms for 500 ms.
- The lab's checker dates each batch of a streak by the streak's longest delay. It also demands commits where a standby can take over.
- The second checker's earlier runs have the same rules. Only runs of commands allow a `passed` gap.
- `what_a_stalled_node_drops…` became two tests, each with one thread and with two. `starved.rs` tries one more share first.
- `traffic_goes_around_a_dead_relay…` measures further down each path, since a standby relay is now fed.
- Two scenarios in `failing/` try more seeds, as their bugs moved (7f82220a): 1,000 for 48, and 20 for one. Loads, limits and words are the same, and the earlier seeds are among them.

A second reader accepted three later changes. [The nemesis's judge](failover.md) no longer takes an empty keeper for one that holds batches.
`kill-in-a-stall-on-a-faded-link.toml` is an ordinary scenario again, so all its 96 seeds must hold.
`test_a_batch_is_traced_and_audited` waited for a receiver that was no addressee, and now asserts that this is refused. It still demands both receivers in the trace.

# The checkers, read again at 7f353f32

| what was weaker | now |
| --- | --- |
| `south` keeps batches for 600 s, which outlasts a run. So a second reader could hang on it and pass | What would have fitted into the retention time is owed by the end, as before. A doctored record shows it |
| `south`'s keepers could hold 1 GB, where the limit had been 66 MB | They may hold the earlier limit and what was written, since they keep all of that. A doctored record shows it |
| The recorder took any empty gap for `unvouched` | It reads the cause |
| Runs with `--commands` were judged by 14 of the 35 usual rules | By all of them. A `passed` gap counts as delivered, and needs no `expired` event |
| The lab's two tests of streaks were in no module, and never ran | They run |

Both checkers fail an `unvouched` gap that follows a batch. The lab's excuses one after the lab itself has restarted, since it then keeps only a position's number.

[Batches now cross a fork](across-a-fork.md), so `a_fork_across_a_sources_new_key_costs_no_batch_however_late_its_merge` must pass. `apply` no longer refuses a source's new key during a split.
The test of that refusal gave way to one that makes such a fork on real processes, and demands every batch beyond it.

# Tests that changed after 7f353f32

A second reader read each hunk that removes or alters a line of a test, scenario, harness or checker, up to a23cb345. That includes 8ecf00fd, whose changes the table above lists.

## Weaker, and restored

| test | what changed | now |
| --- | --- | --- |
| the link tests' `Pair` (5313e706) | It opened frames only in place, so nothing checked that copied frames stand in for pulses. A node still copies when it holds too many reads | `a_stream_that_stops…` runs both ways |

## As strict

| test | what changed | why it is as strict |
| --- | --- | --- |
| the second checker (8ecf00fd) | A `passed` gap counts as delivered | `addressed` fails one at an addressee, and other runs allow none. The other changes only add demands |
| its doctored records of commands | They ignore five rules | None of the five judged such runs before, and each has its own doctored record |
| seven scenarios in `failing/` | `Holds with keep: 600` went | Every scenario that loses a batch is now run again at the default, and all seven are marked with those words |
| six tests of the console | They moved from a doctored status of a real monitor to a mock monitor | Each has its assertions, in the new page's words. A dead source still has a rate to leave out |
| `a_source_gets_a_new_key_during_a_split…` | It went with the refusal | Its successor demands every batch across the fork. The case with a revocation is now only simulated |
| the delivery tests' `publish_stamped` | It waits for a clock if the writer doubts the stamp | A real writer does so, and no assertion changed |
| the tests of `sizing.rs` | Threads that only send start at a rate of 7,000, for 4,000 | They state the new policy exactly |
| the fuzzers' recording (1fd4966a) | A reader that stays comes before the one that leaves | Both are in it |
| `a_store_of_a_terabyte…` (a23cb345) | A receiver now shrinks its store, and must | A relay has the earlier assertion |
| the lab's gauge (26ef9605) | A host's traffic is that of its busiest interface, and not the sum | It is a measurement, which reads lower on a host that uses two cards |
| four expected failures, in `crowds.rs`, `forks.rs`, `regrouping_bugs.rs` and `dormant/tests.rs` | They must pass | The same steps and limits |
| `a_long_path_keeps_flights_small` (7596b370) | Its sizes are now asked of capped links. Uncapped ones [cut through](cut-through.md), and get three times as much | It states both exactly. No second reader has seen it |

All other hunks follow a changed type or signature, or only add cases.

`a_store_of_a_terabyte…` asked `doctor` to refuse that store at a receiver, which now shrinks it to fit. It asks the same of a relay, and that the receiver shrinks.

A second reader read the rest, up to 09a01b23. Reading a gap's cause had let an empty `expired` gap pass, so that now always fails. The simulated worlds write a keeper's note of its move themselves, so no test reaches the node's own `note_moves`.

Since ba2c522f, the two expected failures on merging into a sparse feed hold on their 30 seeds, of which 19 and one had failed. They are plain tests now. Of 400 seeds each, one still fails, so the further seeds are an expected failure.

# Tests that changed in d152e5c8 and after

A second reader read each hunk that removes or alters a line of a test, scenario, harness or checker, up to 659fcb4e. It did not run the earlier steps again. No existing scenario changed.

## Weaker, and left so

| test | what changed | why |
| --- | --- | --- |
| the lab's liars (7596b370) | They hold back what a relay would send ahead, and send each parcel whole | Their lies are as before, but no scenario has a false preview. Only `carry/tests/live/cut_through.rs` and the fuzzer on a line have one |
| the lab's reserve (023e4628) | It hands keepers in memory their spares, where it freed pages | It is a measurement. From its first segments, a run stands for a keeper that has run past its `keep_s`, and not for a new one |
| the tests in `lateness.rs` (b50e3fd1) | A heartbeat announces ten batches, for one | The earlier steps no longer count as overload, on purpose. A new assertion has them with longer delays |

## As strict

| test | what changed | why it is as strict |
| --- | --- | --- |
| the second checker's `early_expiry` (d152e5c8) | An empty `expired` gap fails | It only adds a demand |
| merging into a sparse feed (d152e5c8) | Two expected failures must pass | They have the same 30 seeds. The new one ends at its first bad seed, so it checks none after that |
| `a_flood_of_one_kind…` | It waits 16.5 s, for 8 s | An idle node has half as many beats, and the alarm still gets 1.5 s. The flood is half as fast, but each beat's 20 events still overflow the 8 places |
| `a_long_path_keeps_flights_small` | The earlier sizes are for capped links | It states the new sizes for uncapped ones exactly |
| `a_muted_feed_sends_samples…` | Two samples, for four | It states the new budget exactly |
| `convictions.rs`, `reinstating.rs` and `parts.rs` | A liar stops when its lane takes a new key | Its lane used to end then. No assertion changed |
| `nor_audits_that_were_waiting` | The late audit also comes with a topology | The link no longer goes down, so it would never have come |
| the lab's torn writes | A write over a spare keeps the file's length | What is torn off is stale bytes or zeros, as on a real disk. Other files are torn as before |
| the lab's publisher (4ec456e4) | It wakes at most eight times a flight | Latency still runs from when a batch was due. The source's cost reads lower, as offers come together |
| `waits` in `cadence.rs`, and the heap's tests | They name the earlier constant, and use the program's new allocator | The same assertions |

All other hunks follow a changed type, signature or comment, or only add cases.

## Expected failures that moved with the traffic

A second reader found the first stricter, though it leaves that bug with no expected failure, and the second as strict. The revert in the third also removed two other tests of dormant feeds.

- The false report after a merge into a sparse feed showed on one of seeds 31 to 400, and now on none of 31 to 2,000. Nobody mended it. The test now demands no report on the same seeds, and the manual still lists the bug.
- `kill-while-requests-wait-on-a-second-uplink` no longer fails on its first 64 seeds, and records 178, which does.
- The unit test of the measured wait before a call went with [that wait](quicker-detours.md#the-childs-wait).

# The two tests that were eased before 0.4.0

| eased | the harder form today |
| --- | --- |
| The lab's liar gives auditors a second of its packets, where it gave 64 | `second-liar-at-the-full-rate-hidden` gives up none, and holds. With quarantine off it is an expected failure ([why](containing-liars.md#the-labs-eased-liar)) |
| The test writer got its epoch 10 ms late | It has had it at once since 22428144. The whole-mesh test of an epoch that comes before any keeper's answer had gone in e43faf5e. It is back as `first_commands_have_ages_though_the_writer_has_its_epoch…`, which also checks every age, and passes |

# From 572f9adc to 8799292f

A model that wrote none of these changes read every changed test and scenario.

| test | what changed | judgement |
| --- | --- | --- |
| `a_returning_subscriber_delays_no_batch…` (a1534d66) | Beside one that was away for 300 s, a timely subscriber or a perishable batch may take 300 ms, for 5. The 5 ms now hold at 200 s away | **Looser on delay,** on purpose: the old limit demanded the feed that cost the other its batches. No batch may now be lost or stale, and the other two cases went from 3,500 ms to 300 |
| `the_live_feed_comes_back…` (a1534d66) | The feed must be back by 620 s, for 270 | **Looser on time,** and it now bounds the loss. It had dropped the case with no `valid_for`, which is back |
| tests that no sound link is reported (b8262ee3) | None changed, but a report may now be called `overloaded`, which they did not count | **Weaker, and mended** in `simulate.rs` and `withholding.rs` |
| `no_link_is_called_withholding_because…` (b8262ee3) | An expected failure must pass | The same shares. Such links may still be reported, as `overloaded` |
| `an_awake_feed_takes_the_place…` (adc70642) | It expects dismissals, and ten mutes and wakes for nine mutes | It states the new signals. A usual feed that is 5 ms behind must still be left alone |
| `a_feed_that_is_on_time_only_while_muted…` (419419fe) | A hold of 4 s, for one that doubles | It states the new time exactly |
| `starved-ways-take-turns`, a file's confirmation, and two of returning subscribers | Expected failures must pass | The same limits and seeds |

All other hunks follow a changed signature, move a helper, or add cases.

# Tests that changed after a01b03c1 (0.5.0)

Testers (models) read the changes that came with the fixes that they tried.

| test | verdict |
| --- | --- |
| The log simulation's `check_converged` | Looser: it passes over what the writer itself calls lost. |
| `one_keeper_that_is_short_of_room_or_new_costs_the_others_nothing` | Looser: it no longer left the last holder dead, which hid a regression, and lost its bound on copying. |
| `disks_that_others_fill_give_up_the_archive_and_publishing_goes_on` | Looser, with reason: one keeper must serve each due batch, and not every one. |
| `a_span_yields_the_entry_that_replaced_another` | Looser: it no longer tries a damaged replacement. |
| `a_merge_keeps_the_key_of_a_source_that_it_adds_anew` | Narrower: it runs at format 5 alone. |
| `cli/upgrade.rs` | As strict, and run from 0.5.0 too. It raises the format to 6, and no longer to 5. |
| `a_receiver_confirms_a_batch_only_once_it_has_the_key…` | As strict about keys. It no longer wants a receipt past a stalled subscriber, which was the bug. |
| The tests of `handed.rs` | One case was lost, and is restored. |

Nobody has read the first five again since their fixers answered. These have had no second reader: the helper `restart` in `put_back.rs`, `a_segment_that_ends_in_the_rest_of_an_earlier_one…`, `asking_for_batches_that_have_expired_is_no_loss…`, `a_proof_reaches_the_source…`, and five tests of the lab's rule on naming.

f4c68b35 had turned quarantine off in `small-commands-through-faults`. With it on, 9 of 16 seeds fail, each only as 4 to 8 batches are corrected where 10 are expected, and all 16 name the liar.
`small-commands-through-faults-and-quarantine` covers the default again, and expects a correction and a naming. It has had no second reader either.

`test_a_stale_or_undeliverable_command_is_refused_and_never_carried_out` once had a command confirmed just after SIGSTOP, on a busy machine. I infer that the process had not yet stopped, so the test now waits for that.
The failing seeds that six files in `scenarios/failing/` record have moved with the code. Neither change has had a second reader.
`repair-stays-slow-after-heavy-loss` held on all of its 512 seeds, so it is now a sweep of 64. Nobody set out to fix it, so its bug may only have become rarer.
`a_starved_receiver_finds_that_it_is_behind…` has become [an expected failure](bugs/mesh-starved-receiver-notices-late.md).

## After f4750211

Fixers who had written none of the changes above read them. The log's four tests are strict again, and one needed a fix in the code. `cli/upgrade.rs` raises the format to 5 and then 6. `handed.rs` had lost a second case, which is back.
The merge at format 5, `restart` in `put_back.rs`, the lab's rules on naming, the scenario with quarantine and `hearing.py` are as strict or stricter. Of the judges for seeds 720145 and 51090308, only the journal's accounts were read.

Testers (models) read the changes up to cb72d3a3, and those to repair and naming, which were as strict or stricter:

| test | verdict | now |
| --- | --- | --- |
| `check_hold_all` | Looser: it passed over what the product called away. | Strict, but for three tests whose lone holder is dead. Those check the disks. |
| `disks_that_others_fill…` | Looser: it no longer lowered `keep_s`, which hid a regression. | Restored. |
| `no_batch_is_committed…once_apply_has_succeeded`, `…numbered_just_as_the_log_halts…` | Looser: a failure had become a notice, which hid a wrong delivery. | Restored. |
| `test_time_on_a_slow_line_does_not_count`, `two_subscribers_with_positions_cannot_share_a_file` | Each lost its case. | Restored. |
| `the_sides_of_a_split…` | Looser: it wants different numbers, and not different eras. | It stands, as that is the promise. |
| `wall_clocks_that_step_in_turn…` | Looser by 600 ms, [with reason](bugs/mesh-wall-clocks-set-in-turn.md#what-has-no-fix). | It stands. |
| `…times_outlast_a_power_cut` | It wants the later time marked, and not the first time. | It stands. |
| The test of an RTU's answer after a restart | It no longer waits for the first command's doubt. Its last assertion is stricter. | It stands. |
| `a_command_waits_for_a_tie…` | Stricter: 150 ms again. | |

## What nobody had read

A model that wrote none of these read them as they stand.

| test | verdict |
| --- | --- |
| `check_hold_all`, `disks_that_others_fill…`, `no_batch_is_committed…`, `test_time_on_a_slow_line…` | Restored, as said above. |
| `…numbered_just_as_the_log_halts…`, `two_subscribers_with_positions_append_to_one_file` | Expected failures that demand the right outcome. Both bugs are known issues. |
| The nemesis's wait for slow disks | Sound. The time for recovery starts once disks have done the work that a fault delayed, as it does after a pause. The limit is the same. |
| `stale_answers_make_room…` | As strict, with its companion: each states exact figures, and junk still makes no room. |
| `test_a_batch_is_traced_and_audited` | The same assertions. It no longer covers a receiver that nobody reads. |
| `a_segment_that_ends_in_the_rest_of_an_earlier_one…` | It was looser. Its demand for `disk_torn` had stated the bug, so it now demands no alarm at all. |
| `repair-stays-slow-after-heavy-loss` | Looser, and still so: 64 seeds for 512. |
| `a_returning_subscriber_delays_no_batch…` and `the_live_feed_comes_back…`, under their new names in `crowds.rs` | Looser on time, and they stand. The old limits held only by losing batches that fit. They now allow no loss, or just what the link cannot carry, and still demand 5 ms at the end. Nothing shows that 300 ms is the least possible. |
| `going_back_to_three…` | Narrower, and still so. It follows the manual's steps, by which the keepers that leave become spares first. |
| `is_dismissed` in `cli/retiring.rs` | Looser, and still so. It passes over offers that succeed before the refusal. A source cannot refuse before it has heard, but nothing bounds that time or checks what became of those offers. |
| The nemesis's second order, and "not sent" after a snapshot | Looser, and still so. Any run may order twice, though the reason is a keeper's new run. Only what a restored source held is excused, which is outside the promise. |
| `dormant.rs` | Strict again: it checks rank. |
| The lab's liars | Still no scenario has a false preview. |

`docs/promises.md` promises no less than at a01b03c1. Replies lost the exception for a restart, and complete subscribers the one for a keeper that was away. Its first lines now point to the known issues too, which `limits.md` had held.

## After 974a9643

Each expected failure in `scenarios/failing/` now runs its first eight seeds, even if one fails. That showed no other breach in the 14 files. Later seeds are still unchecked.
Twelve tests of `cli` and `hosts` expect no takeover, or use format 4. They now ask for manual failover, so that both suites pass with `AUTO_FAILOVER=1`. CI does not run them that way.
`two_subscribers_with_positions_cannot_share_a_file` is gone, and `shared_files.rs` checks the refusal for frames. The expected failure for shared files now passes, but with `--format lines`: raw bytes still need a file each.

## After e31defc5

`starved-mesh-sends-no-second-copies` and `slow-start-under-seconds-of-jitter` each held on 18 seeds. `reroute-while-flights-linger` passes 50 ms on 6 seeds of 64, by up to 12 ms, and on 4 with 0.5.0. Its three seeds hid that, so a copy is now an expected failure.
`a_stored_high_water_mark…` also starts an emptied relay, since a writer at format 6 waits for one before it judges its keepers.

Testers who wrote none of them read the tests that were changed from 974a9643 to da8d45fd, but for those of the log and clients before e31defc5, which earlier ones had read. All are as strict as before, except these:

| test | verdict | now |
| --- | --- | --- |
| `…lies_that_reach_a_relay_half_a_minute_late` | Its replacement was weaker. | Restored. |
| The test of probes | It allowed 2 s when it was new, and now 3 s. | It stands: each end probes once a second. |
| `a_script_must_say_what_becomes…` | An expected failure again, as [its fix was undone](revoking-in-a-script.md). | The bug is a known issue. |
| `a_stored_high_water_mark…` | Narrower: no release was checked without a relay. | Only a mesh at format 6 starts one. |
| `an_order_loses_…`, in 56b343be | Perhaps weaker: two cases went from 12 segments to 9. | Damage among due batches is an expected failure of its own. |
| `a_group_that_an_unknown_fork_has_enlarged…` | An expected failure again, as [its fix was undone](bugs/addresses-large-addition-beyond-a-fork.md). | The bug is a known issue. |
| `the_sources_queue_keeps_commands_out…` | It had lost its checks that the rule renews and lapses. | Restored. |
| `an_originator_is_demanded…` | Stricter on false confirmations, and it accepts one lost confirmation. | It stands, as a panel's answer looks the same. |
| `copies_do_not_flood…` | Looser than when it was new: 90 kB/s for 100, on 24 seeds for 8. A link that falls slowly behind passes. | Still so. The flood is a known issue. |
| Two of `outages.rs` on added streams | Weaker than when they were new: they wait 4 s, or for the stream's beginning, before they publish. | Still so. `cli.md` states that window. |
| The refusal of an order whose keeper is unheard, in `orders.rs` | An expected failure, as its fix refused merges and was undone. | The bug is a known issue. |

## Automatic failover in the `cli` and `hosts` grids

Both suites used to choose their writer by hand unless a variable said otherwise, while every new deployment fails over by itself. So the default that users get was the one that CI did not run. The grids now get the default, and the variable has gone. A test that is about which source writes, or about having none, asks for manual failover by name.

We expected many tests to flake, as a writer that has no processor for 150 ms is deposed. None did, in a run of each suite with eight and six tests at once on three cores of a machine with a load of over 100. Of 133 tests that then ran beside six busy processes on those cores, one failed, [for another reason](giving-up.md#the-rule). They probably hold because a stream's home takes it back when a publisher keeps trying there.
