# The flow control of 0.7: a second reading, and an attack

A tester (a model) who wrote none of [the flow control](flow-control.md) read every test that it changed or deleted, and attacked it once.
The attack used the authors' own working builds, between the first whole stack and its first mends. Only the real shaped lines and the three scenarios that had lost batches were run again, on 90d19715. **It did not run the final build.**
Timings on an idle machine are [in another file](flow-control-beside-0.6.0.md).

## Changed tests

The question for each was whether it is as strict about the promise as before. These verdicts come from reading, and no test was run against a broken build.

| test | change | verdict |
|---|---|---|
| `outage-past-expiry.toml` | The trunk went from 14 to 11.7 Mbit/s, and the limit from 340 expired batches to 220. | As strict. The old mesh is now `feed-gives-way-to-a-gap-near-expiry.toml`, where none may expire. |
| Scenarios that left `scenarios/failing/` | They lost their marks. | Their meshes, faults and limits are unchanged, and so is each seed that failed. Three whose faults were rare now run on 8 seeds or fewer, where up to 96, 1,000 and 1,024 were tried. So CI would seldom see those faults come back on another seed. |
| order: `what_a_full_store_cannot_hold_is_fetched_again` | The feed may return 2 s later. | As strict. That is rule F14, and catching up within 400 ms is now asserted by itself. |
| order: `catching_up_by_frames_does_not_begin_with_more_than_a_socket_holds` | It counts answers on their way, not requests. | As strict, and nearer to what it means. |
| order: `a_receiver_that_falls_behind_soon_after_rejoining...` | Replaced by `a_receiver_takes_its_feed_again_once...`. | The rule changed on purpose. The new bounds are narrower. |
| order: `a_receiver_with_no_subscriber_rests...` | Deleted with the mechanism. | Accepted. The mesh tests of trunks are unchanged. |
| order: `an_outage_is_made_up_with_few_requests...` | The same bound counts messages, where it counted keys. | **Looser,** as one message names many batches. The bound on answers that come twice is unchanged. It has since been tightened from 1,250 messages to 75, where 32 to 50 are sent, and it bounds the batches asked for too. |
| order: both tests in `greed.rs` | None, so they still ask by key. | **Looser.** They now guard only the adapter for format 6. Cursors have tests of the quota and of throttling, but had none of memory or of work. Both tests have since been given a child that states cursors, with the same limits. |
| order: the liars that echo and deny | They speak in cursors. | As strict at format 7. At format 6, `by_key.rs` tries four other liars and not these two. |
| order: the test world | Links have gauges, and a backlog can end a feed. | It follows the product. Real links are left to the mesh tests. |
| order: unit tests of stale answers, lateness, a merge's seam, and falling back to messages | Deleted with their code. | Accepted. `a_backlog_that_is_withdrawn...` holds the first promise. No test was found for a node that drops frames itself. |
| carry: the tests of dormant feeds | They moved, and three expect other signals. | As strict. The breaker's test went with the breaker, and one of a late node took its place. |
| driver: overload and lag | They moved to `load.rs`. | As strict. The cases on a queue's bytes went with that rule. |
| protocol: `hiccups_are_no_overload_and_an_overload_outlasts_its_charges` | Deleted. | It was looser, and hid a bug (below). Both halves have tests again. |
| link: the window's tenth, and its share | Deleted with their code. | The tenth has a test again, but **without the jitter** that the old one had. |
| mesh: `a_starved_relay_is_late_by_what_its_work_costs...` | The share and the bounds on time are halved. | As strict. The share only sets the scene, and the old one no longer made the relay a second late. |
| mesh: `a_relay_that_is_seconds_behind_keeps_its_sessions...`, `an_overloaded_relay_with_no_way_to_a_monitor...` | The first has three lower shares. Both are now expected failures. | The limits stand, and [0.6.0 passed both](bugs/links-starved-relay-loses-sessions.md). The first one's mark also hides a failure at any later share. |
| mesh: `a_link_that_its_feed_overfills_is_at_worst_lossy...` | It was an expected failure that asked for exactly one report. | It accepts no report, which is fair for a link that stops losing. At first it also ignored every other link, which was looser. It now allows only the monitor's own link to be called down, as that was. |
| `reroute-a-rolling-restart.toml`, `reader-returns-beside-a-current-one.toml` | They became expected failures. | The limits stand. Both held before, so they are regressions in delay. |
| mesh: `returning.rs` | One of two expected failures now holds. | Stricter. |

## What the attack found

| find | 0.6.0 | state |
|---|---|---|
| [A trunk that fades again and again](bugs/flapping-lines-go-unused.md) lost 132 to 194 of 500 owed batches, on four seeds of four. | none lost | Mended, with two scenarios. |
| On real shaped lines, a receiver fell ever further behind (below). | keeps up | Mended. |
| [Over long, uncapped links](bugs/repair-slow-over-long-uncapped-ways.md), one seed lost 102 owed batches. | none lost | Mended on that seed, which is now a scenario. |
| A fade takes longer to adapt to. With jitter, or with duplicates and late datagrams, the slowest batch takes 4.1 to 4.5 s. | 1.7 to 2.3 s | Open. Nothing is lost. |
| After 8 s of loss on a narrow trunk, a feed stayed off for up to half of the retention time. | | Mended: it is tried again after 15 s. |
| By reading: one wait of 60 ms made a node count as overloaded, and excused its withholding, for 15 s. | needs 400 ms | Mended. |
| By reading: a cursor had no budget of work, and one cursor gave requests by key a fresh budget. | one budget | Mended in part. A cursor of under 32 holes is still free while under 2,048 answers are unacknowledged, though the parent scans all of those for it. What a flood of them costs was not measured. |
| By reading: a parent believes a child that calls its backlog `Expiring`, and passes that on. So a liar can end the feed on a full trunk above it, against rule F12. | | Open. Others then stay current by repair, as `false-backlog-behind-a-narrow-trunk.toml` shows. |

The reading covered the parent and the child of repair, both ends of a feed, and the link's reports, estimator and scheduler. It found no panic that a neighbour can reach, and no memory that one can make grow without end.
No run delivered a wrong batch, or one out of order.

### Real shaped lines

A chain of real processes ran for 40 s in a network namespace, with `real_links = true` and 10 batches of 20,000 B a second. A routing rule sent what one relay sends the next through a `veth` with a `tbf`.
That link declared 50 Mbit/s. Each figure is from one run, beside 0.6.0 on the same three cores of a busy machine, and the new builds were not release builds.

| the line, from the first seconds on | the first stack: slowest batch, lag at the end | first mends | 90d19715, with no 0.6.0 beside it | 0.6.0, two runs |
|---|---|---|---|---|
| 2.3 Mbit/s, with a queue of 50 ms | 6.0 s, 4.1 s | 3.2 s, 0.05 s | 4.2 s, 0.05 s | 1.5 to 1.6 s, 0.8 to 1.5 s |
| the same, as a policer with a burst of 64 kB | 13.9 s, 12.6 s | 3.4 s, 0.05 s | 3.0 s, 0.05 s | 1.4 to 1.7 s, 0.8 to 1.5 s |
| the same, with a queue of 3 s | 5.6 s, 2.8 s | 3.9 s, 0.05 s | 3.0 s, 1.6 s | 3.7 to 7.8 s, 0.8 to 0.9 s |
| 0.4 Mbit/s for 2 s in every 3 | 29.8 s, 27.6 s | 2.2 s, 0 | 2.6 s, 0 | 2.5 to 2.7 s, 0 to 0.9 s |

In the first three, the line was full while the receiver fell behind. In the first two, a delivered byte took about 1.46 on the last hop, against 1.24. Nodes that were short of time sent frames with spares.
The simulator had not shown that, as its nodes had time. The median on the first two lines is now about 80 ms, against 730 to 960 in 0.6.0.

### What held

- On real processes with the lab's own shaper, one run each: a fade, bursts of loss with a stall, three slow readers beside an outage, three streams on one narrow link, and liars that drop, delay or spoil repairs.
- In the simulator: 57 drawn meshes with narrow trunks, several streams, slow readers and liars, 18 scenarios of earlier bugs, and 11 of 12 other drawn ones. Of 19 written by hand, all but the two flapping trunks held.

**Not tried:** a mesh with nodes of 0.6.0 in it, `lab sim --random`, the long campaign, and liars that abuse the new words on real processes. On real lines, neither delay, cross traffic nor receive offload was tried.
