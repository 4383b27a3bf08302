# The planner

Current figures are in [docs/planning.md](../docs/planning.md). The first planner was a tree of shortest paths with six
spares (444cbf1). It could neither add up narrow links nor outlast a failure.

## Cycles

Different receivers' flows cross a ring in both directions, and stages must form a DAG. Ordering relays by distance
loses flow, and a time-expanded graph splits each link among its layers. So the planner orders links, not relays. Each
receiver gets a cheapest flow on the plain graph, which always finds the max-flow. Laying it records which inbound
link feeds which outbound one, and only that relation must have no cycle. A ring then costs no capacity. A true knot
takes a second feed over the link, or a detour. Stages are made last, from links that draw on the same inputs.

A wrong guess: that narrow flows should go out of their way to reuse laid links. On 20 meshes the worst ratio to the
max-flow was 0.895 with a strong preference, 0.883 with a mild one, and 0.919 with none. Detours lengthen trails,
and trails take capacity.

## Two departures from the starting design

**Rank alone does not say when to emit.** A stage that needs 10 packets from each of two parents can reach rank 20 with
14 from one, spares included, and 6 from the other. A receiver that has the first parent by another path then falls
short. So each feed states its flow, and below rank n a stage waits for each feed's.

**Relay children share packets too.** Giving each its own slice makes a relay with three children hash 147 packets in
place of 49. Two slices must differ only if one receiver's flow crosses both and neither holds the stage's whole rank.
Without caps, every stage now makes 49. The tests mix real coefficients through the plans to check the rank.

## Dividing links among streams

Sources plan alone, so the division must follow from the topology. It is multiplicative weights over a pool of
minimum cuts. The first version (1b85295) treated capacity as a fluid, and gave each stream a thin share of every link.
But each feed pays 7 to 10 packets for spares and evidence, however thin. On 20 meshes of 10 relays and three streams:

| | mean, over the linear program | worst |
| --- | --- | --- |
| fluid shares | 0.80 | 0.67 |
| shares gathered onto few links, with that toll counted | 0.91 | 0.84 |

Sharper weights, more steps and other schedules all gave 0.91. On the full grid gathering gained nothing (within 6%
either way on 8 seeds): trails there reach several times the shortest path, and the division does not see them.

A link's width depends on its trail, which is known only after planning. So the planner plans, measures the trails and
plans again, up to six times. Running N-1 inside that loop took 1 to 2 s on a crowded grid, and left 168 receivers
unserved whom a lean plan served. Now first flows are settled first, and second ones may not lengthen a trail that has no room.

## Turns

Against a plain linear program, half of the seeds were under 0.90, and the worst was 0.76. We had blamed the greedy order and
the separate planning of streams. An integer program that charges each feed its toll showed otherwise. On the test's 20 seeds the planner
was at 0.91 to 1.00 of that, but the integer optimum itself was under 0.90 of the linear one on five (0.865 to 0.895). So no single plan could
pass, however it was found. The toll is 7 to 13% of a whole feed, and a balanced load needs many split flows.

The way round is to split in time. A flight goes whole down one tree, and flights are dealt among trees, so a link that has a third
of a stream pays a third of one toll. Each tree is an ordinary plan, and a flight already names its plan, so the evidence rules
did not change. Alternating slices within one plan would have changed `admissible`, and was not built.

| worst of 20 seeds, over the plain bound | three sources | one source |
| --- | --- | --- |
| one plan with split flows | 0.83 | not measured |
| up to 4 trees | 0.98 | 0.81 |
| up to 8 trees | 0.99 | 0.98 |

So on these random meshes mixing adds next to nothing to capacity: trees come within 1% of the coded optimum at the median. It is needed where a
link must serve two receivers with different needs at once, as in the butterfly, and there split flows are still chosen.
The worst of 200 new one-source seeds was 0.902, which is no margin. We have not looked at whether it lacks trees or mixing. Turns that
are themselves split flows would cover the second.

On the narrow grid one or two trees for each stream carry 0.42 and 0.46 of the declared rates on two seeds, where split flows carried
0.29 and 0.30, since trails stay short. Shares built around trees also fail more gently. An eighth past the limit, 7 to 24 receivers of
a stream were short, against 156 to 467 under shares by cuts, whose search had then been shortened.

What went wrong on the way:

- Trees that were first grown under a blunt cost wandered, 36 hops where 13 would do. A cycle now starts sharp.
- A fixed order of turns can put every large flight on one tree. Turns follow the golden ratio's multiples.
- A clump of batches went as one flight down one narrow link, which shed it: 878 of 8,632 deliveries were repaired. Split flows had a
  like fault, with a third of receptions first short. Flights now have a size limit that follows the plan's fill, and both are 0.

Planning time had no bound but counts of rounds, and a grid at three times its limit took 2 s to divide. Searches now count their steps.
Giving up sooner on new orders of receivers made no measurable difference.
Under format 1 the division has no such limit, since a source of an earlier release must come to the same shares.

## Lean is the default

N-1 turns a stall of about 350 ms into none, for 1.85 times the bytes. The full load is already 7 Gbit/s at each
receiver, and its budget of one core assumes a lean plan. With no failure the two have the same tail. Nothing is lost
in a stall, so operators who cannot bear one opt in.

The lean stall was 636 ms at first. Busy links are found down in 200 ms and idle ones up to 600 ms later, so each new
plan went through the dead relay by another link. Sources now avoid a whole relay once two neighbours have lost it.

At 2,000 batches a second one seed still waited 723 ms. The new plan was in force after about 250, and the rest was repair. A relay
took its distance from the log as the least claim of the last 2.5 s, so claims that rested on the dead relay lived on, and requests went down
dead ends until their budget of detours was spent.

| longest wait, simulated | 50 seeds at 100 a second | 16 seeds at 2,000 a second |
| --- | --- | --- |
| before | 251 to 480 ms | 275 to 537 ms |
| distances from the latest heartbeat | 251 to 597 ms | |
| and a neighbour that missed two heartbeats is asked last | 251 to 440 ms | 210 to 274 ms |

Seed 26 later took 493 ms. A trace of every message showed that plans were not the cause: one was made about 25 ms after the first
link went down. The time went to the repair of the first eight batches. An orphaned relay's only way to the log was a neighbour that had
asked it for those batches before finding another way. Askers came last, so the relay asked its own child, and the request went round a ring of
three. With the detours spent, it stood for 100 ms, was refused, and waited 50 ms more. The neighbour had held the batches for 140 ms by then.

| longest wait, simulated, seeds 1 to 200 | median | the three worst |
| --- | --- | --- |
| before | 315 ms | 493, 392, 391 |
| an asker that has answered a later request is ranked like any link | 314 ms | 460, 398, 392 |
| and asking an asker holds no sound link back (kept) | 314 ms | 396, 390, 381 |

The first change alone let two relays wait for each other, in seed 72. A free detour after such a wait helped neither that seed nor 26.
Letting suspended links be asked alongside too failed the test of a ring with a liar, at 1.2 s.
On seeds 201 to 400, which played no part in the choice, the worst went from 379 to 367 ms. The budgets of plans and detours are as they were,
but the link that is asked alongside an asker costs no detour, like one after any doubted request.

The simulator finds each link down after 150 to 600 ms, drawn evenly. In the slow seeds that we read, the rest is requests that wait on such links,
or a second plan that needs a second report.

Sending recent flights again under the new plan would save the repairs. It is not built: it doubles the load of every relay for a
third of a second, just when the mesh is weakest.

Under N-1 we looked for a stall, and found none. In four runs on real processes the slowest batch within 300 ms of the death took 17 to 22 ms,
and the slowest later on 19 to 31. Runs over 50 ms came on a busy machine, and had commits of 49 ms or more.

## N-1 at 2,000 a second

On 10 relays and 10 receivers the longest wait was 90 to 164 ms, and the p99 stayed up after the death. We guessed that the new plan piled children on few relays.
It does not: on five seeds no relay had more than six before or after. Each thread's CPU time, from `schedstat` four times a second, showed the cause. The stream's one thread
on some relays was at 96 to 100% while a third of the machine was idle, and the wait grew steadily from the new plan on. Those were relays with four or five links, too few to be
given senders, which the new plan gave a second feed or a second stage. In seed 1, relay10 went from one feed and one stage to two of each, and from 75 to 100%.
On Zen 3 the source's thread was full too, even before the death.

So the plan is as it was, and nodes size their threads for what any N-1 plan may ask. These are the slowest batches in ms from 0.2 s before the death on, on 32 Zen 3 cores, one run each:

| | seeds 1, 2, 5 at 1,500 a second | the busiest stream's thread | seeds 1, 2 at 2,000 |
| --- | --- | --- | --- |
| before | 299, 4,739, 54 | 99 to 100% | 2,466, 5,857 |
| senders for such relays, and for the source | 67, 57, 48 | 86 to 90% | 423, 1,913 |
| and worker 0 opens the feeds (kept, 7f54bb7) | 58, 55, 43 | 77 to 80% | 273, 330 |

Relays with three links had one thread in all, and now count second paths there too. Then, in turns, and but for seed 1 on seeds that played no part in the choice:

| | 940cffa | after |
| --- | --- | --- |
| Zen 3, 1,500 a second, seeds 1 and 21 to 25, from the death on | 210, 108, 73, 94, 343, 1,646 | 43, 52, 36, 37, 44, 63 |

| the whole run, on 16 Zen 5 cores at 2,000 a second | bdcad35 | after |
| --- | --- | --- |
| seeds 11 to 13 | 21, 23, 22 | 22, 23, 24 |
| seeds 31 to 36 | 89*, 42, 58, 25, 28, 28 | 44, 32, 39, 27, 24, 34 |
| seeds 1, 2 and 22 | 1,369*, 128*, 122, 103, 83*, 44 | 35, 86*, 53, 479*, 76*, 37 |

In the runs marked *, other work kept 8 to 16 of the machine's other cores busy. In 12 more pairs, for which we did not note that, threads often waited as long as they ran, and the
two gave 25 to 503 and 23 to 380. On a quiet Zen 5 the old build often passed too, with its busiest thread at about 60% where the new one's is at 35. The later builds also have the faster decoder.
The further threads cost about a tenth more CPU on Zen 3, partly as flights are smaller when nothing queues. There the first 0.2 s of load take 52 to 98 ms, with no failure.

A relay with two stages still mixes and hashes twice on one thread, which bounds a stream at about 1,900 a second on Zen 3. Not built: dealing flights among threads, and sparing a
relay the check of its own first stage, which we put at a twentieth of that thread.

## What running it showed

- Admission allowed 1.2 times the declared rate. On a link planned to 90%, that shed packets, and an overdriven
  combination network fetched 3,892 batches by repair in 6 s. Plans now say how full they are, and it fetches none.
- On real hosts with undeclared limits, congestion was reported as loss, and answered with up to 200 packets for 44.
  Such loss now gets n / 2 spares at most.
- Shortest paths hung up to 33 children on one relay. Making each child dearer than the last, by 1/16, 1/4 and 1/2 of a
  link, gave 24, 18 and 18, and the last cost a hop of depth. It is 1/4, and half that for a child that is a relay.

## The design in 0.5.0: what a plan does

For today's rules, see [planning](../docs/planning.md#what-a-plan-does), and [`plan/src/layout`](../crates/plan/src/layout).

| | |
| --- | --- |
| flow | Every receiver has a flow of n packets, or n + 1 if it is split. A link carries the largest flow that crosses it, not the sum. |
| spares | A feed without top-ups has enough to come up short once in 10^5, bursts included, and at least 2. Capped links may have fewer. Loss beyond the declared figure gets at most n / 2, since it may be congestion. Where the declared rate times the square of the farthest receiver's hops is over 50,000, uncapped links plan for twice their loss, or one point more if that is less. |
| routes | Cheapest flows, by delay, hops and loss. One wide path goes before several narrow ones, and a split flow fills a receiver's uplinks evenly. Where links have no caps, children are spread over relays. Only relays forward. |
| what it avoids | In rising order: drained relays and links; suspect links and quarantined relays; links that are down. Each still serves those who have no other path. |
| stages | A relay mixes once, unless flows cross it in opposite directions, as on a narrow ring. From `format` 4, the child of a quarantined relay [decodes first](../docs/naming.md), if it gets rank n. |
| slices | Children share packets unless that would cost some receiver rank. A stage makes 255 at most, so with more than about 9 narrow children that all meet again, some receivers are reported as unserved. |
| waits | A stage emits at rank n, or once each feed has brought its flow. It waits for a silent parent 20 to 40 ms beyond the feeds' expected skew. |
| several streams | Every source divides capped links in the same way, from the topology alone: by declared rate if that leaves everyone a wide path, else around trees that fit together, else toward the streams whose cuts are tightest. A stream keeps its share when it is quiet, and reroutes within it. |
| too little capacity | Spares go first, as below. A receiver that is still short is reported with its cut. It gets what there is if that reaches rank k, and otherwise lives on repair. |

## The design in 0.5.0: turns

For today's rules, see [planning](../docs/planning.md#what-a-plan-does), and [`plan/src/division`](../crates/plan/src/division).

Where no single plan serves everyone, a source deals its flights among up to 8 plans, a *rota*. Each is a tree that
carries whole flights, and gets a fixed share of them. Statements and proofs work as under any plan.

- Turns need [`format`](../docs/topology.md) 2. Under format 1 links are divided by cuts alone, and a large mesh of narrow links carries
  about two thirds as much.
- A link takes turns only if a flight crosses it within 25 ms. Slower links get split flows, as do meshes where mixing
  carries more than trees can, such as the butterfly.
- A mesh that needs turns has little room to reroute. After a failure, expect the alarm `unserved` and repair.
- A link that withholds is found later, as it is judged over at least 48 batches of the node's least turn.

`scenarios/turns.toml` is a small example.

## Against forwarding and the optimum, and the time to plan

All are from a 32-core AMD EPYC (Zen 5) that was busy with other work. Those against the optimum are of a build before df1fb0e, and the rest no later than 0.2.0.

**Against forwarding.** `rankcast lab run scenarios/bench/butterfly.toml`, and `combination.toml`, where a receiver
sits on every three of six relays. Links lose 1%. Rates are Mbit/s into each receiver, and forwarding's are the optimum
of packing trees, worked out and not run.

| | `butterfly` | `combination` |
| --- | --- | --- |
| each link | 100 | 50 |
| batches/s, the most that fits with spares | 253 | 165 |
| runs that held it, with under 0.5% repaired | 3 of 3 | 3 of 3 |
| their slowest batch, ms | 65 to 568 | 93 to 185 |
| coded rate, measured | 176 | 129 |
| the most that forwarding can put through 90% of the links | 135 | 67.5 |
| goodput | 97 | 63 |

Mixing carries 1.3 and 1.9 times what forwarding can. The code, spares and evidence then take about half, which a
forwarding system that corrects nothing would not pay. A node whose timers fire late cannot keep a link 90% full, so on
a busier machine these runs fall behind. `combination-slow.toml` is the same network at a fifth of the rate.

**Against the optimum.** The highest planned rate on seeded meshes of narrow links, over the smallest max-flow for one
source, and over a linear program's optimum for several. The bounds have 90% of each link, and charge any part of a stream
that part of one whole feed with top-ups. Goodput is over the same bounds with no overhead at all.
`cargo test -p rankcast-plan capacity -- --nocapture` asserts 0.9 on 20 seeds of the first two rows. With `--release` and
`--ignored` it runs these other seeds.

| | seeds | coded rate: worst, median | goodput: worst, median |
| --- | --- | --- | --- |
| one source, 30 relays | 200 | 0.83, 0.92 | 0.57, 0.63 |
| three sources, 6 relays | 200 | 0.90, 0.95 | 0.62, 0.65 |
| six sources, 10 relays | 30 | 0.90, 0.94 | 0.61, 0.64 |

**Time,** for each of six sources on 160 relays and 900 receivers, over three runs:
`cargo test --release -p rankcast-plan grid -- --nocapture`.

| | dividing the links, once for each topology | a lean plan | an N-1 plan |
| --- | --- | --- | --- |
| no caps | 4 to 6 ms | 7 to 29 ms | 22 to 39 ms |
| narrow links, as full as they can be | 29 to 35 ms | 9 to 43 ms | 42 to 137 ms |
| the same, with half as much again declared | 44 to 58 ms | 37 to 190 ms | 61 to 181 ms |

The last row is for one layout. A stream that must give up spares is laid out up to three times.
On ten times the grid, a plan around a dead relay takes 66 to 84 ms (`ten_times -- --ignored`). A receiver takes one up in 0.2 ms there, and 0.07 ms on the grid (`takes_a_change`).

## Figures

Mixing puts 1.3 and 1.9 times as many bytes through `scenarios/bench/butterfly.toml` and `combination.toml` as the best forwarding could (`rankcast lab run`, on a busy 32-core Zen 5). The code, spares and evidence then take about half of those bytes.

On seeded meshes of narrow links, plans reach a median of 92 to 95% of the optimal rate, and 83% at worst (`cargo test --release -p rankcast-plan capacity -- --ignored --nocapture`).
