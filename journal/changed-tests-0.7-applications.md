# Tests of subscribers, gateways and ages that changed after 0.6.0

A second reader (a model), who wrote none of the changes, compared each with its form at 44b80161. The question was whether it is as strict about the promise as before.

## Looser, and mended

| test | what was lost | now |
| --- | --- | --- |
| `orphans::tests`, deleted with its code | Nothing tested an RTU's old answer once the notes and the receiver's disk are both gone. 0.6.0 answered that rightly, and the new gateway [did not](bugs/gateway-takes-itself-for-the-first.md). | The code and its test are back. |
| `test_an_answer_from_before_its_gateways_restart…`, the new case of a lost disk | It removed `data/` and left the file of consumers, which is the one that the gateway depends on. | It removes both, and has three more cases. |
| `shared_files::a_batch_that_turns_stale_while_its_subscriber_waits_for_a_turn…`, deleted with shared files | It was the only test of the last check for staleness before a write. That check still guards the sync after a rotation. | `test_a_batch_that_turns_stale_while_a_rotation_is_noted_is_left_out`, in `hosts/test_disks.py` |
| `read_ahead::a_client_that_reads_ahead_must_hear…` | Its last loop had no limit while other replies came, so it would hang and not fail. | It has the usual limit. |

## Looser, by a break that the changelog lists

| tests | what they demanded | what stands in |
| --- | --- | --- |
| The three of the old `outputs.rs`, six of `stops.rs`, and two expected failures of `consumer_limits.rs` | A position follows what a pipe's or a socket's reader has read. | The refusal is tested on a pipe and three kinds of socket, with nothing written or saved. A reader that stores positions acts once. |
| The other eight that went with `shared_files.rs`, and `test_a_subscriber_that_wakes_at_a_shared_file…` | Subscribers share a file. | The refusal is tested while the first runs, and after its crash. Two more tests of that file moved unchanged. |
| `stops::a_signal_on_a_full_output…`, `a_full_pipe_that_does_not_block…` | Whole batches, and a true position. | They keep the first, for a quick reader and a late one. |
| `holders::a_consumer_begins_at_now_only_once…`, `repeats::a_consumer_from_now_skips_nothing…` | `now` is saved before it counts, and a lost position skips nothing. | `starts.rs` demands both, for a position file too. |
| Two of `outages.rs` | A consumer from `now` gets no older batch of an added stream. | It gets exactly all of them. A plain run from `now` still gets none. |
| `a_client_that_knows_no_recall…`, `a_node_that_gives_no_leases…`, half of a test in `confirmer/receivers.rs` | Clients and nodes of 0.5.0 work. | The first now tests the refusal. The others went with their code. |
| `test_two_masters_commands_for_one_station…`, `test_commands_that_came_while_their_gateways_were_paused…` with one gateway | At least one command is carried out, and none out of order. | Both are refused, and neither reaches the RTU. A lone master's command must still pass. |
| `hidden_stops::a_batch_that_waits_ages_by_a_stop…` | An age at 2 s, which is not too low. | Behind a delaying relay, the batch may wait until 3 s. The age is checked at 40 times in place of one. |

## Expected failures that now test what remains

Each asserted an answer that [no rule gives](inherent-rows-applications.md), and now asserts the manual's condition. None can pass on an empty run.

| tests | what they now demand | remark |
| --- | --- | --- |
| `repeats::a_command_that_runs_again…` | The repeat, with its number and its mark, and no mark on the others. | |
| `read_ahead::a_bare_position_beyond_a_batch…` | The notice, and each batch from there. | |
| `addresses::a_receiver_that_was_off…`, two of `receipts.rs` | No false `passed`, yes or "left out", and exact answers for kept batches. | The first demands the gap, so a rule that ends it must change the test. |
| `unwatched::a_stop_of_the_source_with_all_running_keepers…` | No age is too low once wall clocks are set. | No test shows the wrong age before that any more. |
| `tickets::an_answer_that_comes_within_a_minute…` | Doubt until a millisecond before the minute ends. | No test shows the wrong answer after that any more. |
| Three of `resumed.rs`, and one of `wall_steps.rs` | Every batch comes, and the doubt ends within 1.1 s, within 0.6 s, or at the boot. | Two names say "a second" for that 1.1 s. |
| `history::a_removed_receivers_row_says_maybe…` | `maybe` for the one unknown version, and a definite answer for the two others. | |

## As strict

- Tests that read a pipe only to see the output now read a file, or use `--exec cat`. `pipes::both_ends_resume…` now compares the whole output, which is stricter.
- Tests that began a consumer at `now` use `--count 0`, a position or `oldest`. A start that ignored the saved position would still fail each, as it would act on older batches.
- `stops::nothing_is_cut_off_a_file…` fails on a misspelt stream, which also comes after the output is opened.
- Two Python tests keep `heard_us` in the replies that they strip. That field renews no lease.
- `test_a_receiver_whose_disk_has_filled…` only moved a copy of a folder, and `test_an_idle_gateways_next_command…` connects its master later. Its gateway is as idle as before.
- `pace::the_sources_queue_keeps_commands_out…` went with its code. `outbox::tests` checks a crowded stream and a stall by their results, and the test on real processes has lost its mark of a known bug.
