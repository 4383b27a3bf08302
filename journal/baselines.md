# The two commits that later ones are measured against

| tag | commit | what it is |
| --- | --- | --- |
| `baseline` | bc489ab | The first commit on which batches crossed real processes past a liar. The parts were built side by side, so it already has keepers and statements, and a tree for a plan. |
| `all-promises` | 86fd6c9 | All four promises hold in the lab, with the full planner. |

## The highest rate of one source, two relays and two receivers

```sh
rankcast lab run --sources 1 --relays 2 --receivers 2 --rate R --duration 4 --loss 0.01 \
    --liars 1 --liar-rank 4 --taint 0.4 --no-quarantine --keeper-dir /dev/shm --json
```

R went up through 500, 1,000, 1,500 and 2,000 until the worst receiver's p99.9 passed 50 ms. The two commits took turns,
three times each, on a quiet 32-core AMD EPYC with AVX2 and no GFNI, and 4 MB socket buffers. Keepers' folders were in memory.

| | `baseline` | `all-promises` |
| --- | --- | --- |
| highest rate within 50 ms | 1,000, 1,500, 1,000 | 1,000, none, 1,000 |
| p99.9 at 1,000, ms | 34, 28, 34 | 34, 34 |
| p99.9 at 1,500, ms | 87, 40, 55 | 52, 50 |
| CPU at 1,000, µs for a batch: source | 938 to 1,002 | 1,036 to 1,099 |
| keeper | 300 to 314 | 293 to 315 |
| relay | 595 to 690 | 495 to 550 |
| receiver | 405 to 433 | 382 to 422 |
| memory at 1,000, MB: source, keeper, relay, receiver | 99, 18, 36, 29 | 132, 20, 42, 32 |

The second run of `all-promises` failed at 500: two batches came by repair, which set its p99.9 at 55 ms. A run this
short has only 2,000 batches. Every run delivered everything exactly, `baseline` also at 2,000, with a p99.9 of 186 ms.
Neither commit is measurably faster than the other.

## Before 0.2.0

One source, two relays and two receivers, with the same command, on a 32-core Zen 3. Old and new took turns, three times each.

| p99.9, ms | `baseline` | 823db73 | `all-promises` | 5848cd2 |
| --- | --- | --- | --- | --- |
| at 1,000 a second | 38, 39, 42 | 26, 27, 26 | 46, 40, 42 | 31, 37, 27 |
| at 1,500 | 86, 78, 52 | 93, 41, 47 | 63, 49, 43 | 39, 40, 34 |
| at 2,000 | 402, 56, 77 | 191, 58, 83 | 142, 73, 86 | 102, 133, 178 |
| at 3,000 | 2,835, 1,773, 1,293 | 838, 801, 767 | 754, 1,002, 750 | 1,591, 951, 744 |
| µs a batch at 1,000: source, keeper, relay, receiver | 1,020, 321, 699, 441 | 766, 242, 432, 341 | 1,084, 307, 554, 410 | 805, 258, 458, 357 |

In these coarse steps, the median highest rate within 50 ms is 1.5 times `baseline`'s, and the same as that of `all-promises`.

## 0.3.0

One source, two relays and two receivers, with the same command. The three builds took turns, three times each, and R rose until a run missed.

| p99.9, ms | `baseline` | `all-promises` | 0.3.0 |
| --- | --- | --- | --- |
| at 2,000 a second | 20, 22, 22 | 21, 19, 21 | 16, 20, 14 |
| at 4,000 | 29, 54, 35 | 37, 37, 25 | 25, 21, 22 |
| at 6,000 | 466, –, 1,217 | 37, 387, 40 | 19, 20, 21 |
| at 8,000 | | 1,208, –, 1,352 | 51, 35, 48 |
| µs a batch at 4,000: source, keeper, relay, receiver | 337, 131, 250, 117 | 356, 114, 194, 103 | 256, 84, 140, 92 |

In these coarse steps, the median highest rate within 50 ms is twice `baseline`'s, and 1.3 times that of `all-promises`. Only 0.3.0's lab takes memory beforehand, so 2 GB were touched before every run.

## df1fb0e beside 0.3.0

[The whole mesh's command](../docs/performance.md#a-whole-mesh) for 6 s, with df1fb0e or a build just before it and 0.3.0 taking turns on busy hosts that held only about 5,000 a second. While both kept up, processor time was within 3%.

| batches a second | p99.9 of each run, ms | 0.3.0 |
| --- | --- | --- |
| 4,200 | 40, 60, 47 | 53, 52, 47 |
| 5,100 | 136, **1,406**, 64 | 74, 146, 118 |
| 6,000, on a shared 32-core EPYC, in runs of unrecorded length | 223, **1,269**, **6,400** | 63, 138, **5,455** |
| 12,000, on another host | 13,651, 9,452, 6,313, 5,294 | 16,073, 17,873, 6,672, 8,108 |

The two have not been compared on a machine that holds 12,000. [The page on overload](overload.md#the-full-load-side-by-side) has every run.

## 0.4.0 beside df1fb0e

The same mesh for 15 s at 3,000 batches a second, in turns, on a shared 32-core EPYC that ran nothing else of ours.

| | df1fb0e | 7a962e4 |
| --- | --- | --- |
| p99.9, ms | 27.4, 33.2, 26.1 | 29.8, 26.1, 29.5 |
| processor time, s | 380, 380, 374 | 386, 383, 384 |
| µs a batch, median: source, keeper, relay, receiver | 1,324, 488, 771, 486 | 1,342, 508, 778, 496 |

6115b2a ran on a busier host, whose cores waited 27 to 91 s in each run, against about 1 s here. Its p99.9 was 39, 51 and 91 ms against df1fb0e's 46, 63 and 39, and 501 against 92 in a warm-up.
677f52f ran on a busy host too: 65, 52 and 30 ms against 94, 45 and 42, and 433 against 102 in a warm-up, for 377, 375 and 392 s of processor time against 352, 379 and 381.
8dedae4 gave 26, 28 and 30 ms against 25, 29 and 27, for 393, 397 and 394 s against 373, 382 and 382. [The manual](#040-beside-df1fb0e) has 69e566e.

## Runs of earlier builds

| run | command | result |
| --- | --- | --- |
| 2,016 seeds of long outages on narrow, bursty links, before df1fb0e | `rankcast lab sim --campaign long --seeds 2016` | every promise held. [New seeds then failed](bugs/37-long-campaign-fails-on-new-seeds.md) |
| 10,000 seeds of long, lossy links behind liars, before df1fb0e | `rankcast lab sim --campaign lossy-liars --seeds 10000` | every promise held, and no honest relay was named |
| 10,080 seeds of kills, pauses, restarts and partitions, at d1e5ad6 | `rankcast lab sim --sources 2 --relays 12 --receivers 24 --rate 50 --duration 20 --loss 0.01 --chaos --seeds 10080` | every promise held, over 480 million deliveries |
| 10,080 seeds of random meshes, faults, liars and key rotations, at d1e5ad6 | `rankcast lab sim --random --seeds 10080` | every promise held, and no honest relay was named |
| the whole grid on 100 machines of two cores, with a liar, three power cuts and a partition, at 35f09d4 | `rankcast lab run scenarios/bench/grid-on-hosts.toml --hosts ...`, then `lab check` | every promise held. All 1,528,200 deliveries came, 3.7% of them by repair |
| one mesh for an hour, with a liar and a fault every 30 s, on 8 cores, at 7057894 | `scripts/soak.py target/release/rankcast` | every promise held, over 3.5 million deliveries |
| the same for 90 minutes, on 3 cores of its own, at 930b11e | `scripts/soak.py target/release/rankcast --duration 5400` | every promise held, over 5.2 million deliveries. All nodes' memory levelled off: its medians in six equal parts were 1,457, 1,577, 1,558, 1,572, 1,587 and 1,554 MB. Files and disk were flat |

In [the manual's figures](../docs/performance.md), twelve hops, the fed receiver and the fed relay are of 7057894, and rates up to 10 on 240 machines are of 9a7e323.
At 7dc6a0a, three runs of the whole grid on one Zen 3 machine at a rate of 3 gave the worst receiver a median of 6.9, 7.3 and 0.18 s, and a slowest batch of 15.6, 15.4 and 3.7 s.

In each ten minutes of the hour at 7057894, over all 23 nodes:

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| memory, median, MB | 735 | 754 | 760 | 769 | 767 | 774 |
| memory at most, MB | 902 | 941 | 950 | 941 | 982 | 972 |
| file handles at most | 499 | 499 | 499 | 499 | 498 | 499 |
| disk at most, MB | 922 | 901 | 897 | 917 | 894 | 928 |
| an undisturbed receiver's median delay, ms | 11.1 | 11.0 | 10.9 | 11.0 | 10.4 | 10.5 |
| its p99, ms | 14 | 14 | 15 | 15 | 14 | 14 |

Handles, disk and delay show no trend. Memory rose by 5%, half of it in the first step, and the run is too short to show that it levels off.

## Honest relays

As recorded in 2341316. `rankcast lab sim --random --seeds 5000` drew meshes, faults, takeovers, key rotations and 4,339 liars.
It named no honest relay, and named every liar that the promise covers in time. `--campaign lossy-liars --seeds 2000` put long, lossy
links behind 1,945 liars, and named no honest relay either. One liar above t was named only after 5.5 s, when the first repair came.

## Fuzzing

As recorded in 11f8258, before the targets `pulse` and `offers`. These runs, on a busy 32-core AMD EPYC, found nothing. They are short, and `lane` was still reaching new code.

| run | `lane` | `link` | `disk` | `proof` | `progress` | `topology` | whole meshes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fuzzers, inputs | 460,000 | 28,000 | 57,000 | 1,350,000 | 3,200,000 | 870,000 | |
| fuzzers, core-minutes | 18 | 3 | 3 | 2 | 2 | 3 | |
| `FUZZ_ROUNDS=10`, cases | 30,000 | 2,000 | 5,000 | 20,000 | 20,000 | 20,000 | 210 |

Shortly after 174dd88, on crowded cores, they found nothing again. `lane` was still reaching new code. It had started only from the first message of each kind, which lacks much of what may follow one,
and from no account, excuse or heartbeat that is passed up. `topology` had not got past a signature.

| | `lane` | `link` | `pulse` | `offers` | `disk` | `proof` | `progress` | `topology` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| inputs | 303,000 | 17,000 | 6,300 | 1,700 | 81,000 | 592,000 | 445,000 | 445,000 |
| minutes, over all processes | 34 | 2 | 2 | 2 | 8 | 1 | 1 | 4 |

At 9b85a3a each ran for seven minutes on crowded cores, and found nothing.

| | `lane` | `link` | `pulse` | `offers` | `disk` | `proof` | `progress` | `topology` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| inputs | 169,000 | 85,000 | 52,000 | 28,000 | 114,000 | 5,092,000 | 11,908,000 | 1,396,000 |

## The small mesh with 0.3.0

On an idle 32-core Zen 5, in runs of 15 s.

| load | batches a second | p99.9 of each run, ms | by repair |
| --- | --- | --- | --- |
| R = 2,000 | 12,000 | 30, 34, 36 | under 0.01% |
| the same with `--seed 7`, which is another mesh | 12,000 | **68** | under 0.01% |
| R = 2,250 | 13,500 | 42, 48 | under 0.01% |
| R = 2,500 | 15,000 | 2,524, 106 | 1.8%, 0.02% |
| R = 2,750 | 16,500 | 2,302 | 13% |
| `scenarios/bench/uneven-sources.toml`, and last with `--seed 8` | 12,000 | 29, 43, 30, 36 | under 0.01% |
| `scenarios/bench/twelve-hops.toml`, before 0.3.0 | 2,000 | 33, 34, 30 | under 0.01% |

The most exposed receiver corrects 39.9% of its receptions at rank 4. At R = 2,000 a batch costs a source 310 µs, a keeper 110, a relay 210
and a receiver 110, and about a quarter of the cores are idle. [The journal](full-load.md) has the profile and the designs tried.

Past the limit, or beside other work, deliveries stay exact. The mesh goes on at about the most that it carries, and its delay grows until the load falls. A node that gets
the retention time behind has expiry notices. [Delivery](delivery-figures.md#past-the-limit) has the figures for overload, pauses and deaths.

### 0.4.0 beside df1fb0e

The same command at R = 500, with 0.4.0 (69e566e) and df1fb0e taking turns on a shared 32-core EPYC.

| at 3,000 batches a second | 0.4.0 | df1fb0e |
| --- | --- | --- |
| p99.9 of each run, ms | 27, 30, 30 | 28, 26, 27 |
| the same in a warm-up before those | 38 | 42 |
| processor time of each run, s | 392, 391, 390 | 391, 383, 381 |
| a relay's memory in each run, MB | 188, 186, 187 | 120, 119, 118 |

On such a host df1fb0e did not hold 6,000 a second: its p99.9 was 223, 1,269 and 6,400 ms, and 0.3.0's beside it 63, 138 and 5,455.
No build since 0.3.0 has been timed on a machine that holds 12,000. [The journal](baselines.md) compares earlier builds.

### The whole grid on one machine with 0.3.0

Every run kept every promise and named the liar. **The machine keeps up with a rate of 7, and a Zen 3 without GFNI with 2.** The slowest batches
come with the audits and plans that follow the first lie. Near the limit those can put it behind for most of the run.

| rate | the worst receiver's median | the slowest batch |
| --- | --- | --- |
| 3 | 82, 89, 94 ms | 0.55, 0.53, 0.58 s |
| 5 | 95 ms | 1.4 s |
| 7 | 91 ms | 3.0 s |
| 10 | 9.2 s | 17.5 s |
| 2, on the Zen 3 | 0.18 s | 1.4 s |

## What each fuzz target covers

A panic, an overflow, a stall or an unbounded allocation that a neighbour can reach is a fault. The targets start from
real traffic and files, recorded in the simulator. A liar holds a real key, so they sign again whatever the sender can.

| target | changes | which goes to |
| --- | --- | --- |
| `lane` | frames, labels, trails and vouchers; signed statements, plans, packets, reports, calls and progress; proofs; repairs and parts, log entries and refills, as pieces and within them; messages of every topic, with what follows them | a warmed-up lane of each role, from a neighbour of each role |
| `link` | datagrams, during the handshake and after it | both ends of a link. Only what was sent may come out |
| `bundle` | a generation of several batches, signed again, and attestations | their readers. An attestation may vouch only for what was sent |
| `plan` | a plan's table, under the source's key | all that nodes read of it |
| `pulse` | what a neighbour that holds the key says in its pulses | a link under load, which must go on carrying |
| `offers` | `Publish` calls, with their bundles of offers | a real source, which must give each offer one outcome |
| `disk` | a keeper's segments, saved proofs and handovers, alarms, suspicions, missed batches, the run number | a node as it starts |
| `archive` | the segments past `retention_s`, also under true checksums | a keeper that starts and is asked for every batch. It may serve only true ones |
| `history` | a monitor's segments, and questions and answers under true tags | a search, and a lane of each role |
| `receipts` | queries, letters and appeals, also signed or tagged again | a relay, a receiver and a writer, which may count nobody else as confirmed |
| `endorsing` | requests to sign flights anew and their answers, also signed again | a writer, which may sign no new number, and a keeper |
| `consumers` | a receiver's file of consumers, under a true hash | its reader, which may yield only what a client could have stored |
| `ring` | a local client's shared memory | the node's ends of both rings |
| `tables` | an inventory's two tables | the import. What it writes must be what it checked |
| `iec104` | what a master or an RTU sends | a gateway's session, which may yield only that |
| `inbox` | a piece of a file | a folder, in which only the true bytes may appear |
| `proof` | proof files | the verifier, which may name only the relay that lied |
| `progress` | lines of a monitor's record of progress | the verifier, which may pass only what a receiver said |
| `topology` | `topology.toml` and its signed form, also signed again | the parser, the checks, the planner, and the comparison with a version in force |

```sh
cargo install cargo-fuzz
cargo run -p rankcast-fuzzing --example seeds      # again after any change to what nodes send
cargo fuzz run -s none -O -a lane -- -timeout=10 -rss_limit_mb=1024 -keep_seed=1
```

`-s none` works on stable Rust, and `-a` turns overflows into panics. Without `-keep_seed`, `disk` drops its segments. Keep what fails as a test.

`cargo test -p rankcast-fuzzing` runs the same targets with seeded changes, and bounds the memory that each case holds.
It also runs whole meshes in which a relay and a receiver garble what they send, under one plan, under a rota, and above a relay that must decode: honest receivers must get every batch
exactly, and no honest relay may be named. `FUZZ_ROUNDS=80` runs eighty times as many cases.

[The last recorded runs](baselines.md#fuzzing) of the fuzzers themselves were short.

To check the checker, take the bound off `input.feed` in `crates/evidence/src/admissible.rs`.
The seeded tests then fail.

Fuzzing finds crashes, and not a valid message sent too often. `crates/sim/tests/mesh/hostile.rs` has those: floods
of progress and reports, false breakages, and ways to hide another node or its alarms.

Not fuzzed: a neighbour that holds its link's key and breaks QUIC's own rules, which is left to `quinn-proto`;
a keeper's latest segment, a source's high-water file or `links.known` that are false under a true checksum;
and gRPC's framing and HTTP, which are left to `tonic`, `prost` and `hyper`.

## Faults that similar systems have had

Run a test with `cargo test NAME`, and a scenario with `cargo test --test scenarios NAME` or `rankcast lab sim scenarios/FILE`.

| fault | would be caught by |
| --- | --- |
| 1. Repairs swamp the sender, or slow others | `a_flood_of_requests_gets_its_quota_and_slows_nobody`, `a_lost_last_batch_is_fetched_once_for_all`, `repairs_keep_a_deep_queue_short_and_cost_frames_nothing` |
| 2. A stalled client stalls others | `a_stalled_subscriber_stalls_nobody_and_finds_its_batches_aged`, `a_stalled_subscription_stalls_nobody_and_is_fed_again_from_the_log`, `a_subscription_that_stalls_past_expiry_asks_for_nothing_that_is_gone` |
| 3. Late joiners start at inconsistent points | `each_start_begins_where_it_says`, `a_stale_keeper_alone_starts_and_fails_nothing`, `a_new_receiver_joins_a_running_mesh` |
| 4. A restart loses a publisher, or an interval | `a_publisher_rides_out_a_restart_and_a_takeover`, `both_ends_resume_with_no_repeat_and_no_skip`, `power-cut.toml`, `chaos.toml` |
| 5. The last message before a silence is lost | `a_lost_last_batch_is_fetched_once_for_all`, `one_keeper_delivers_what_a_dead_source_never_sent` |
| 6. A clock step times peers out | `clock-steps.toml` |
| 7. A small MTU or socket buffer loses traffic in silence | `a_shaper_sees_everything_and_a_narrow_path_raises_an_alarm`, `a_cap_on_socket_buffers_raises_an_alarm` |
| 8. Send errors loop in silence | `sends_that_fail_are_counted_and_raise_one_alarm` |
| 9. A stray datagram aborts the process | `stray_datagrams_are_counted`, `random_datagrams_disturb_nothing`, `nothing_on_the_wire_gets_through_a_link` |
| 10. Replays flood the mesh, or pass as new | `replaying_everything_ever_sent_changes_nothing`, `replays_are_not_forwarded_however_old`, `liar-replay.toml` |
| 11. A forgery shuts the real packet out | `no_changed_or_cut_datagram_opens_or_shuts_out_the_real_one`, `a_forged_header_is_never_taken_for_the_real_one`, `forged_heartbeats_change_nothing_and_do_not_shut_out_true_ones` |
| 12. Life on repair shows in no metric | `a_receiver_that_lives_on_repair_shows_it`, `a_monitor_alone_shows_everything_that_the_alert_rules_read` |

# Figures of earlier builds, from the manual

Unless said, they are of 0.3.0 on 32 Zen 5 cores. "This build" is 7f353f32.

## One receiver

`lab feed` sends prepared flights through a real relay node to a real receiver that is pinned to its cores and embedded. It leaves out the log, all
earlier hops and a network card. Every delivery was exact.

`rankcast lab feed scenarios/bench/fed-receiver.toml --flight 16`, on a build before 0.3.0. Its first second is at half the load.

| further flags | batches a second | p99.9 of each run, ms | cost |
| --- | --- | --- | --- |
| none | 12,000 on one core | 19, 21, 19 | 48 to 51 µs, 133 MB |
| `--sources 12 --cores 2 --duration 4` | 24,000 on two cores | 22, **141** | 52 to 54 µs, 197 and 230 MB |

On slower cores a batch has taken 70 µs or more, and a receiver that fell behind stayed behind until the load ended. So give a receiver more than one core for the full load.
[The journal](full-rate.md) has the profile.

## One relay

`rankcast lab feed scenarios/bench/relay-full-load.toml --relay hub --cores 8 --flight 16 --duration 5` carries 12,000 batches a second to two relays and six receivers.
On a build before 0.3.0 it cost 330 and 356 µs a batch against the aim of 667, in under 150 MB. The p99.9 was 42 and 87 ms. The nodes around it dropped 77 and 142 reads, and nothing is repaired there.
A relay with one child costs about 150 µs, and an idle hop adds under 0.7 ms. [The journal](relay-cost.md) has more.

## The whole grid

### On 240 machines

Each has two virtual cores, and the network adds 1 ms and 1% loss. There is one run at each rate, and each kept every promise and named the liar within 0.02 s.
The figures are of 0.2.0, and rates up to 10 of a build before it.

```sh
rankcast lab run scenarios/bench/grid-rate.toml --rate R --hosts ... --host I --start TIME
```

| R, from each of six sources | 2 | 5 | 10 | 15 | 22 | 32 |
| --- | --- | --- | --- | --- | --- | --- |
| the worst receiver's median | 84 ms | 72 ms | 81 ms | 112 ms | 4.5 s | 19 s |
| the slowest batch | 0.36 s | 0.56 s | 0.34 s | 0.90 s | 19 s | 33 s |
| by repair | 0.07% | 0.2% | 0.09% | 0.3% | 11% | 40% |
| the busiest machine's CPU | 52% | 71% | 79% | 88% | 99% | 100% |

So the grid keeps up with 90 batches a second, which is 81,000 deliveries, and at no rate within 50 ms. The limit is the two cores of the
busiest relays' machines, which also run the tunnels that make up that network.

### On one machine

1,085 processes. The lab runs receivers at a lower priority there.

```sh
rankcast lab run --sources 6 --relays 160 --receivers 900 --rate 3 --duration 10 --loss 0.01 --liars 1 --liar-rank 4 --taint 0.4 --keeper-dir /dev/shm
```

**This build does not keep up with that.** In one run of 10 s, every promise held, and the worst receiver's median was 13 s. Release 0.3.0 had 0.1 s.
At `--rate 10` it was over 60 s in two runs. In the one that was examined, a fifth of the deliveries expired with notices, as logs in memory keep only `retention_s`, and none was wrong.

With 0.3.0 and `--rate 0`, these are the median and largest in MB, with the lab's hooks in each node and a subscriber at each receiver. **Most relays, and the sources, miss the aim of 15 MB.**

| | source | keeper | relay | receiver | monitor |
| --- | --- | --- | --- | --- | --- |
| resident | 18.5, 18.7 | 13.6, 13.9 | 16.1, 19.6 | 14.7, 15.1 | 15.0 |
| of which its own. All share the rest | 8.3, 8.3 | 4.6, 4.7 | 7.4, 10.6 | 5.5, 5.7 | 6.1 |

The console loads in 0.44 s, and the monitor peaks at 30 MB. [The journal](grid-on-one-machine.md) has more.
