# The journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why we chose as we did. Its figures are of the build that it names. A section headed "The design in 0.5.0" records how that release worked, and says where to find today's rules. [The manual](../docs) describes today's product, and [the bugs](bugs/README.md) have an index of their own. [Unfinished work](unfinished.md) lists what waits in the history.

## The code and the live path

- [decoder](decoder.md): How the rank-metric decoder was made quick. With AVX-512 and GFNI it meets every aim beside `rlnc-simdx`.
- [choice-of-t](choice-of-t.md): The default t stays 4. Each step more would add two packets to every generation on every link.
- [last-hop](last-hop.md): The last relay mixes densely too. Any n packets from anywhere decode, for 5 µs more.
- [live-path](live-path.md): A frame's head has 6 bytes, and a child knows when to stop waiting. A packet fits one frame on IPv6.
- [leaf-hashes](leaf-hashes.md): Each packet has a leaf of its own, under a hash that is quick on short inputs. SHA-256 would cost six times the mixing.
- [bursts](bursts.md): A burst of loss is covered by sending the same frames again. Spares need no longer be sized for runs of losses.
- [cut-through](cut-through.md): A relay sends parts of a flight ahead of its statement. Long paths can have larger flights. The aim of 12,000 a second was still missed.
- [small-batches](small-batches.md): Small batches share generations. Alone, a command of 100 B had taken 14,800 B on its last link.
- [extracts](extracts.md): What a parent sends a receiver that takes only its own, and how the plan sizes its lines.
- [signed-copies](signed-copies.md): Small flights cost what they weigh. Two T1 lines had been unable to carry 200 commands a second.
- [flight-size](flight-size.md): How large a flight is, against how long its batches wait. It set the first gap between flights, of 3 ms.
- [lingering](lingering.md): A flight stays open for the time that the plan leaves. Batches share signatures and syncs, and a quiet stream never waits.
- [within](within.md): A stream declares its time as `within_ms`. Flights fill from the first batch, and no relay has a say.
- [lending](lending.md): A stream borrows idle room. Clumps had queued at their own source, on an idle mesh.
- [admission](admission.md): A source admits a mix of sizes by separate buckets. A stream that declared 20 a second had got 16 through.

## Plans and detours

- [planner](planner.md): How plans route, divide links and take turns, and why lean is the default. Narrow links add up, and plans outlast a failure.
- [dormant-feeds](dormant-feeds.md): A standby feed sleeps until a child calls it. A relay's death had stalled a lean plan for 215 to 267 ms.
- [handover](handover.md): A node has one feed at a time. Just past the limit, the p99.9 fell from 357–1,423 ms to 214–748.
- [parked-flights](parked-flights.md): A standby mixes only when it is called. It had cost more than relays that fed receivers.
- [quicker-detours](quicker-detours.md): Standbys get detours too. They no longer hang on the relay that withholds.
- [faults-at-peak](faults-at-peak.md): What a relay's fault still cost at peak load. Behind a slow relay, the slowest simulated batch fell from 374 ms to 42.
- [changes-travel](changes-travel.md): Plans and topologies travel as changes. A relay's death costs a link a median of 142 B.
- [plan-storms](plan-storms.md): A node decodes only the stages of a plan that it meets. A full machine no longer rebuilds every plan at every node.
- [mended-plans](mended-plans.md): The planner mends the healthy tree. At 1,600 relays, a plan round a dead one fell from 61 ms to under 30.
- [link-reports](link-reports.md): How links are reported, and when a source plans again. Plans avoid dead and lossy parts, and do not flap.
- [false-plea](false-plea.md): A relay owes nothing of the first news after its feed returns. The plan round a withholder no longer comes a second late.
- [stores](stores.md): What `plan` and `doctor` say about stores. A store of the wrong size shows before an outage.

## Links

- [link-transport](link-transport.md): Frames travel beside QUIC, and messages inside it. Frames never wait for a retransmission.
- [link-cipher](link-cipher.md): Which cipher seals frames. Seals had been the largest single part of a relay.
- [disorder](disorder.md): Messages are sorted by QUIC's own numbers. An empty keeper had taken 40 s to refill over a path that reorders.
- [long-links](long-links.md): How a window grows on a long link. 56 MB came in the 8 s after a fade, in place of 0.36.
- [heavy-loss](heavy-loss.md): A window's first seconds under heavy loss. Unlucky runs at 30% loss had given a tenth of the usual rate.
- [lost-ack-frequency](lost-ack-frequency.md): Two causes of the tail of receipts. One letter had taken 61 ms over a link of 2 ms.
- [own-drops](own-drops.md): A node tells its own drops from a link's. Plans send no more spares to a node that cannot keep up.
- [sessions-outlive-keys](sessions-outlive-keys.md): A new key signs the running session. No link goes down at a rotation, where 15 to 45 did.
- [dial-out](dial-out.md): A receiver with no address dials out, under a label of 6 B. Receivers work behind NAT and on metered lines.

## Flow control, repair and overload

- [flow-control](flow-control.md): One flow control, with numbered rules. The entries below each cover some of the rules.
- [flow-link-rate](flow-link-rate.md): Each link has one measured rate and one scheduler. In 0.6.0 no measured rate governed a link.
- [flow-own-loss](flow-own-loss.md): A link is not slowed for loss that is the path's own. It mends a loss of batches on a long trunk.
- [flow-cursors](flow-cursors.md): A child states what it lacks, and its parent sends that. It replaced requests by key, and their windows.
- [flow-feeds](flow-feeds.md): Feeds have named states, and a node has one detector of overload. Goodput stays at its best at twice the knee.
- [flow-stalls](flow-stalls.md): A stall is told from a queue. Catching up goes on while hosts and lines stand still.
- [credit](credit.md): Frames are sent on credit. Twelve hops near their limit had gone to a third by repair.
- [overload](overload.md): What a mesh does when it is short of processor time. Receivers learn that they are behind before the queues drain.
- [own-queue](own-queue.md): A node tells overload from its own queue. At 456 a second, the worst p99.9 fell from 7.8 s to 1.8.
- [amplifiers](amplifiers.md): A shortage of processor time must not bring more work. The aim of 90% past the limit was met only in part.
- [past-the-limit](past-the-limit.md): Two ways in which a full machine made more work for itself. It led to the two entries on amplifiers and plan storms.
- [what-relays-keep](what-relays-keep.md): What relays keep, and when a receiver leaves its feed. Three seeds and three scenarios had still lost batches or lagged.
- [long-paths](long-paths.md): Catching up over long paths. An outage of 25 s at 300 ms lost none, in place of 6,863.
- [complete-or-timely](complete-or-timely.md): A subscriber asks for every batch, or only for timely ones. A narrow link no longer loses a complete subscriber's batches.
- [catching-up](catching-up.md): The design up to 0.6.0, which cursors replaced. A cut of 8 s lost none, in place of 8,772.
- [recovery](recovery.md): The design up to 0.3.0 for recovering at a high rate. Repairs went as uncoded frames.
- [repair](repair.md): The design up to 0.3.0 for finding the log. Requests went link after link, without loops.

## The log

- [quorum-log](quorum-log.md): The shape of the quorum log, and why it is not Raft's engine. A source needs no disk, and a keeper need not trust its own.
- [commit-rounds](commit-rounds.md): A commit takes two rounds. Any one keeper with the mark can serve a flight alone.
- [charters](charters.md): The log itself says who keeps and writes it. It closed three wrong answers that no further case could mend.
- [failover](failover.md): A standby takes over with no operator. The slowest batch takes about 0.2 s.
- [log-transport](log-transport.md): Flights reach keepers as frames, and are appended directly. The page cache had cost each keeper 110 µs a batch.
- [log-tails](log-tails.md): Where the slowest acknowledgements came from. At a keeper's death they fell from 16–50 ms to 9–12.
- [keeping](keeping.md): Keepers hold batches past the retention time, in an archive. Slow repair no longer becomes loss.
- [full-disks](full-disks.md): A keeper that cannot write lets batches expire. After a restart on full disks, a stream had acknowledged nothing for 100 s.
- [sound-frames-are-the-truth](sound-frames-are-the-truth.md): Checkpoints are only a cache of the frames. One rule replaced several ways round damage.
- [numbers-used-twice](numbers-used-twice.md): A position has one content, by eras and witnesses. A stream that was added again had skipped 184 batches in silence.
- [histories-are-hashes](histories-are-hashes.md): Histories are compared only for equality. A receiver no longer guesses whether the log went back.
- [restored-disks-and-memory](restored-disks-and-memory.md): What it costs to notice every restored disk or memory. The rules were built and measured before we chose.
- [moved-keepers](moved-keepers.md): A keeper notes a move in a file of its own. A power cut during a move no longer halts the stream.
- [revocation](revocation.md): Batches under a revoked key are signed anew on demand. A revocation had lost 3 to 8 committed batches.
- [what-no-log-can-know](what-no-log-can-know.md): Which ways to a second content cannot be closed. It says who is told in each.
- [inherent-rows-log](inherent-rows-log.md): A second reading of those limits. It found rules that narrow some. None was built.

## Ages and heads

- [fresh-heads](fresh-heads.md): Who signs a fresh head, and how nonces travel. No relay can make a batch look younger.
- [stream-clock](stream-clock.md): The writer and its keepers keep one clock. It replaced a clock for each writer, for ages that are higher by a round trip.
- [held-stamps](held-stamps.md): A writer stamps no later than its keepers hold. It closed ages that were too low.
- [ages](ages.md): Ties lapse, and an age starts at the call. Ages survive a stopped clock. The stream clock replaced the rest.
- [slow-readers](slow-readers.md): A client says how far it has read. A slow reader learns of a silence ahead of its unread batches.

## Naming liars

- [auditing](auditing.md): Which errors are audited, and how statements and inquiries work. A known liar's flood does not hide a new one.
- [naming-on-proof](naming-on-proof.md): A monitor names only on proof. False bytes make a link suspected, and frame nobody.
- [naming-without-odds](naming-without-odds.md): No packet is used before its statement has come. Seeds that named an honest relay fell from 42 to 0.
- [containing-liars](containing-liars.md): Below a convicted liar, relays decode or copy. A second liar can no longer hide among its errors.
- [late-lies](late-lies.md): A receiver keeps checksums while an uplink owes packets. Lies that come up to 25 s late are named.
- [sharing-inquiries](sharing-inquiries.md): A draw picked who inquires into a suspect. It halved the inquiries, but let liars go unnamed, and is gone.
- [first-lie](first-lie.md): Auditors compute or sketch what relays below a liar sent. The first lie on the grid fell from 1,303 MB to 67, and puts no honest relay in doubt.

## Clients and consumers

- [client-api](client-api.md): One message holds many offers or events. Python had been unable to publish a source's full rate.
- [shared-memory](shared-memory.md): Local clients use shared memory. gRPC had cost a receiver 32 to 107 µs a batch.
- [python-binding](python-binding.md): The Python client wraps the Rust one. About 2,000 lines of the same logic went.
- [c-library](c-library.md): So does the C library. Gateways in C need not write failover, ages and positions again.
- [publishers](publishers.md): Publishers take turns, and new ones go first. A command behind a job waits under 50 ms, in place of 2 to 8 s.
- [resuming](resuming.md): A resumed job must match what was committed. It no longer skips other batches, or is sent twice.
- [consumers](consumers.md): A position moves only by acknowledgement, at every listed receiver. No output needs a guess at what was read.
- [positions-and-now](positions-and-now.md): Outputs that cannot acknowledge are refused, and `now` is an act. It closed eight bugs, and removed 682 lines.
- [who-holds-a-name](who-holds-a-name.md): Each run of a consumer has one rank, which it may raise. Exactly one run is left.
- [what-no-consumer-can-know](what-no-consumer-can-know.md): Pasts that look the same, and need different answers. A command runs at least once, and is told when it may repeat.
- [inherent-rows-applications](inherent-rows-applications.md): A second reading of those limits. It looked for a rule that closes each.
- [files](files.md): Each piece of a file describes the whole. Writing a piece twice does no harm, for about 0.2%.
- [iec104](iec104.md): The gateway sends a ticket, and then a commit. A refusal is always true, for a second round trip.
- [gateway-outbox](gateway-outbox.md): The gateway keeps its requests until they have numbers. It closed three expected failures.
- [gateway-refuses-or-doubts](gateway-refuses-or-doubts.md): The gateway refuses or doubts what it cannot tell. It closed two wrong answers without special cases.

## Addresses, receipts and replies

- [addresses](addresses.md): Addressees are signed, and filtered at the subscriber's cursor. A command for one substation needs no stream of its own.
- [badges](badges.md): A batch names its addressees by badges. A fork cannot give a command to another substation.
- [large-groups](large-groups.md): A large group is named by a hash of its badges. That holds for groups of any size.
- [denials](denials.md): Keepers deny that an expired batch was a receiver's. Others' batches give no false gap.
- [addressed-only](addressed-only.md): A receiver takes only what is addressed to it. Signed counts show that it has missed nothing, where back links would have needed three more mechanisms.
- [own-accounts](own-accounts.md): How a receiver that is sent only its own batches knows that it has missed none.
- [receipts](receipts.md): Receipts come back when a publisher asks. A publisher learns which substations have a command.
- [stated-receipts](stated-receipts.md): A consumer states what it took. A false "confirmed" had come 15 times in 34.
- [replies](replies.md): Replies stay at the receiver until a writer asks. They survive a failover, with nothing to acknowledge.

## Topologies and operators

- [orders-are-topologies](orders-are-topologies.md): Every order is a topology version. No order needs a flood or storage of its own.
- [across-a-fork](across-a-fork.md): Nodes believe the sources' keys of a rival version. A region had lost 199 batches in 45 s.
- [in-effect](in-effect.md): `apply` succeeds only once a change has taken effect at the log. The promise is narrower, and can be checked.
- [sealed-streams](sealed-streams.md): A stream's key rides in the topology. Relays and stolen disks cannot read commands.
- [giving-up](giving-up.md): `--yes` gives up nothing. A script cannot lose acknowledged batches by default.
- [revoking-in-a-script](revoking-in-a-script.md): A script must say what becomes of a thief's batches. That is the operator's stated choice.
- [tagged-fields](tagged-fields.md): Fields are tagged by name from format 5. A new field needs only a default.
- [one-release-back](one-release-back.md): Nodes run formats 6 and 7 only. It removed about 1,560 lines, and added 400.
- [import](import.md): An inventory is imported from two tables. A second import keeps what no table knows.
- [operations](operations.md): The record of progress, upgrades, and a real deployment. A thinned log replaces 39 GB a day.

## Monitoring

- [alerts](alerts.md): Alerts must not go blind when a series is absent. A receiver had been frozen for 52 s with no alert.
- [timing-a-machine](timing-a-machine.md): `doctor` times work whose cost the table gives. It had passed a relay with one core for the whole grid's load.
- [lag](lag.md): Lag counts from what a consumer has not acknowledged. A hung or dead consumer no longer shows as `live`.
- [why-late](why-late.md): A monitor names what makes a substation late. Faults are pushed and figures are pulled, so a sound mesh carries neither.
- [console](console.md): The console shows causes, and sums up. One outage had been 1,740 lines.
- [history](history.md): The monitor asks for the record of batches. Other nodes keep only a ring.
- [hostile-gossip](hostile-gossip.md): Relays check gossip, and keep each node to a share. A flood on the monitor's link fell from 4.3 MB/s to under 60 KB/s.
- [starved-nodes](starved-nodes.md): Why monitors heard late on a starved machine. It traces each late or missing report.
- [control-storms](control-storms.md): Control traffic that fed on a slow mesh. The first whole grid had never become ready.

## What nodes cost

- [runtime](runtime.md): A node's threads, sockets and idle memory. The driver has since replaced its threads.
- [driver](driver.md): One driver serves nodes and the simulator, and a stream stays on one thread. Frames no longer cost a second wake-up.
- [relay-cost](relay-cost.md): What a relay costs. With one child, it fell from about 270 µs to 190.
- [a-relays-hop](a-relays-hop.md): What a hop costs in processor time and delay, and the cheaper designs that were weighed.
- [lane-cost](lane-cost.md): What a batch costs in a lane. Relays became 1.5 times cheaper than in 0.4.0, and receivers 1.6. The aims were missed.
- [full-rate](full-rate.md): One receiver at 12,000 batches a second. It fell from 165–180 µs a batch to 70–76.
- [lone-flights](lone-flights.md): What one lone flight touches at a receiver. It became 1.4 times cheaper, against an aim of 2.5.
- [receiver-cost](receiver-cost.md): What a receiver's batch costs. Reports of reading that wake nobody, and a file that stays open, save 9% in lone flights.
- [profile-guided-builds](profile-guided-builds.md): Releases are built by a profile, in place of a list of functions. Sources and keepers cost about a fifth less, receivers 15% and relays 10%.
- [rates-of-0.7](rates-of-0.7.md): Whole meshes beside 0.6.0, on 32 Zen 3 cores. Nodes are up to 23% cheaper, the aims are missed, and an overloaded small mesh got worse.
- [rates-on-zen-5](rates-on-zen-5.md): The release holds 12,000 a second in the small mesh and 6,000 over twelve hops. Nodes cost up to 25% less than in 0.6.0.
- [full-flights](full-flights.md): What limits full flights. Batches became up to 8% cheaper. Both aims were missed.
- [cold-memory](cold-memory.md): Cold memory is only a twentieth of a relay. Our guess that it was the cause was wrong.
- [source-and-keepers](source-and-keepers.md): What a source and its keepers cost. A keeper became 1.5 times cheaper, and a source 1.4.
- [fixed-costs](fixed-costs.md): What a flight and a node cost, whatever they carry. All three aims were missed.
- [idle-upkeep](idle-upkeep.md): What a mesh costs when nothing happens. It cut the cost of ties and of progress.
- [one-beat](one-beat.md): Nodes do their upkeep on one beat. It mended the main cause of the whole grid's collapse at 18 a second.
- [first-second](first-second.md): Why the first second of a load was slow. Random hold-offs spread the first lie's burst.
- [prepared-heap](prepared-heap.md): The heap is prepared above its top. Past 256 MB, no prepared page had ever been used.
- [full-load](full-load.md): Six sources at the full load on one machine. It was reached, with keepers in memory.
- [one-stream-on-several-cores](one-stream-on-several-cores.md): Taking a source's sending and encoding off its stream's thread, what a source and a keeper cost, receipts for every batch, and the C library's speed.
- [growth](growth.md): What binds first as the mesh grows. It says what is flat, and what would keep it so.

## Measurements

- [where-the-time-goes](where-the-time-goes.md): The main job's latency, by phase and by hop.
- [node-loads](node-loads.md): Plans, threads and sizes that follow what nodes declare.
- [whole-grid-dilated](whole-grid-dilated.md): The whole scenario keeps every promise in dilated time, and misses 50 ms.
- [death-in-the-grid](death-in-the-grid.md): Why a relay's death in the loaded grid still takes over 75 ms.
- [baselines](baselines.md): The two commits that later ones are measured against.
- [targets](targets.md): Where the speed targets stood, at four commits.
- [relay-fault-targets](relay-fault-targets.md): The same for a relay's fault.
- [release-timings](release-timings.md): Timings for 0.5.0.
- [what-correctness-cost](what-correctness-cost.md): What the fixes since 0.5.0 cost.
- [flow-control-beside-0.6.0](flow-control-beside-0.6.0.md): The new flow control, timed beside 0.6.0.
- [delivery-figures](delivery-figures.md): Delivery figures of earlier releases.
- [grid-on-one-machine](grid-on-one-machine.md): The whole grid as 1,085 processes.
- [grid-on-hosts](grid-on-hosts.md): The whole grid on 100 machines.
- [quarter-grid-on-hosts](quarter-grid-on-hosts.md): A quarter of the grid on 15 hosts.
- [whole-grid-on-hosts](whole-grid-on-hosts.md): The whole grid on 54 hosts.
- [full-load-on-hosts](full-load-on-hosts.md): On 54 hosts the full load did not last through three faults, and real time kept up with 350 a second.
- [alternatives](alternatives.md): How Zenoh and NATS were compared fairly.
- [beside-aeron](beside-aeron.md): The same for Aeron.

## The manual

- [manual](manual.md): Each term has one sense, and hard rules have examples. It also says where the code and its libraries disagreed.
- [manual-figures](manual-figures.md): The manual's figures, measured again for 0.7.0, beside those that they replaced. The benchmark of interfaces had been broken.

## The lab and the tests

- [lab](lab.md): Each node shapes its own links, and what the checker's words mean. The lab needs no root and no proxy.
- [simulator](simulator.md): The simulator runs the real link layer, and charges for work. It sees falling behind, which 20,000 seeds had missed.
- [dilated-time](dilated-time.md): Real processes run on slowed clocks. A few cores stand for the whole grid's thousands.
- [lab-on-hosts](lab-on-hosts.md): The lab runs on many hosts. It copes with their clocks, and with gigabytes of records.
- [recoverable](recoverable.md): One rule says which batches are owed. The two checkers had disagreed, and both were wrong.
- [budgets](budgets.md): CI counts each role's work for a batch. A cost that grows by a few percent fails the build.
- [quick-ci](quick-ci.md): CI's parts run side by side. It had taken 35 minutes.
- [release-0.7](release-0.7.md): What was checked before releasing 0.7.0. The README's first command and the package's build were both broken.
- [outside-checks](outside-checks.md): What the second checker found in each release.
- [changed-tests](changed-tests.md): A second reading of the tests that changed after df1fb0e.
- [changed-tests-0.7-applications](changed-tests-0.7-applications.md): The same for 0.7: subscribers, gateways and ages.
- [changed-tests-0.7-flow](changed-tests-0.7-flow.md): The same for its flow control, with an attack.
- [changed-tests-0.7-log](changed-tests-0.7-log.md): The same for its log, operators and formats.
- [changed-tests-0.7-later](changed-tests-0.7-later.md): The same for the later mends, by two readers.
- [changed-tests-0.7-speed](changed-tests-0.7-speed.md): The same for its speed work and `addressed_only` receivers, with an attack that found a stall of 8 s.
- [changed-tests-0.7-release](changed-tests-0.7-release.md): The same for its last mends, its budgets and the lab's checker.
- [trying-the-later-mends](trying-the-later-mends.md): One try at each of those, on real processes. It found a loss and a wrong answer.
- [undoing-the-fixes-to-addresses](undoing-the-fixes-to-addresses.md): Which tests of addresses fail without their fixes. Eight of 64 switches had no test, and now have.
- [recording-without-a-repair](recording-without-a-repair.md): Why the fuzzers' recording lost its only repair.
