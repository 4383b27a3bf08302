# Bugs

Each entry says how one bug showed, its cause, and the fix or why there is none. A title's tense does not say whether it is mended: the open ones are the README's [known issues](../../README.md#known-issues).

## The log

- [Five keepers lost acknowledged batches with one empty and one old disk](14-five-keepers-two-bad-disks.md)
- [After disks went back in time, numbers were used twice and subscribers were not told](15-numbers-used-twice.md)
- [A source or a keeper that was restored with its memory gave one number two contents](16-restored-memory.md)
- [A source's restart could halt its stream for good](17-restart-never-wins-its-claim.md)
- [A keeper whose disk hung showed as live](42-hung-keeper-shows-as-live.md)
- [A bad block that cost synced batches was reported as a torn write](43-bad-block-passes-for-torn.md)
- [Full disks and one restart halted a stream for minutes](44-failed-claims-set-ages-back.md)
- [With far keepers the log could not carry its declared rate, and a keeper that paused never caught up](45-far-keepers.md)
- [With one keeper dead, rotating another's key or going to five halted the stream](46-keeper-changes-with-one-dead.md)
- [A stream halted while a majority was well](47-best-log-out-of-reach.md)
- [Admission stalled a stream for up to a minute, with no alarm](48-admission-stalls.md)
- [A batch could expire 20 s after the only acknowledgement that its publisher saw](72-retry-acknowledged-late.md)
- [`apply` deleted the only holders when it could not tell](log-apply-takes-silence-for-a-copy.md)
- [The two sides of a split restarted a log in the same era](log-both-sides-order-one-era.md)
- [Changes of keepers on the small side of a split began a second log](log-changes-on-one-side-of-a-split.md)
- [A backup that was made just as a segment began did not count as a copy](log-copy-of-a-new-segment-goes-unseen.md)
- [Operators were told to go on while keepers still lacked older batches](log-copying-ends-at-a-blip.md)
- [One damaged checkpoint cost a keeper all its earlier segments](log-damaged-checkpoint-drops-earlier-segments.md)
- [A spare that had never been heard kept `log_cut` from being raised](log-dead-spare-hides-damage.md)
- [Subscribers waited for a dead spare once full disks had room again](log-dead-spare-holds-subscribers-back.md)
- [Deleting the writer of two sources halts the stream](log-deleting-the-writer-of-two-halts.md)
- [`log_diverged` left the status while the stream stayed halted](log-diverged-alarm-is-raised-once.md)
- [Batches past `retention_s` were lost before `keep_s`](log-due-batches-are-treated-as-a-cache.md)
- [A segment that was emptied kept its keeper out for good](log-emptied-segment-passes-for-a-later-format.md)
- [Batches expired while no keeper could be reached](log-expiry-with-no-majority.md)
- [A takeover that has failed overrides a later one](log-failed-takeover-overrides-a-later-one.md)
- [A failover left batches of two seconds ago "too long ago"](log-failover-leaves-committed-batches-unknown.md)
- [A failover took up to 3 s](log-failover-takes-seconds.md)
- [A former writer that took over again expired a batch that a retry held](log-former-writer-expires-early.md)
- [A restart of all keepers made full disks halt publishing for longer](log-full-disks-and-restarts.md)
- [A full survivor dropped batches that were not due](log-full-survivor-drops-undue-batches.md)
- [A halted stream showed a live writer](log-halted-stream-shows-a-writer.md)
- [A segment that was cut to its first frame passes for expired](log-hollow-segment-passes-for-expired.md)
- [A keeper's memory grew with `retention_s`, and `doctor` did not count it](log-keeper-memory-grows-with-retention.md)
- [A keeper that missed being replaced and brought back counted without merging](log-keeper-misses-its-replacement.md)
- [Keepers that were rebuilt from backups, on new machines, began a second log](log-keepers-rebuilt-from-backups.md)
- [A keeper that lagged kept its seat, and halted a restart](log-lagging-keeper-keeps-its-seat.md)
- [Publishing halted though the writer reached a majority of keepers](log-lagging-keeper-needs-a-peer.md)
- [Due batches expired while the only keeper with room for them was away](log-lone-holder-is-away.md)
- ["A majority" was counted in four ways](log-majority-is-counted-in-four-ways.md)
- [A keeper that moves to another stream keeps its former log](log-moved-keeper-keeps-its-log.md)
- [A job stopped a slow stream whose keepers' links are narrow](log-narrow-keeper-links-stall.md)
- [Batches expired that an absent keeper held, while the others' new disks were nearly refilled](log-nearly-refilled-disks-expire-batches.md)
- [The nemesis fails at seed 7100104, where it empties both holders' disks](log-nemesis-empties-both-holders.md)
- [A source with a new key used numbers again, though its witnesses ran](log-new-source-key-blinds-witnesses.md)
- [A subscriber that had taken nothing got a `diverged` gap](log-new-subscriber-is-told-that-it-diverged.md)
- [Beside a source or keeper of 0.5.0, a subscriber waits at a batch that has no sound copy](log-old-nodes-give-no-notice-of-damage.md)
- [An old order restarted the log again once the keepers had changed](log-old-order-founds-a-second-log.md)
- [An order brought a mistaken `expire_before` into effect](log-order-brings-a-mistaken-expiry-into-effect.md)
- [An order deleted keepers that were still committing](log-order-deletes-a-live-quorum.md)
- [An order gave up all that followed damage in a last segment](log-order-ends-the-log-at-damage.md)
- [A restart of the log gave up batches that a running keeper held](log-order-leaves-out-a-running-keeper.md)
- [An order named a keeper that its writer could not hear](log-order-names-a-keeper-out-of-reach.md)
- [An order gave up batches that a running keeper held](log-order-passes-over-a-keeper-that-cannot-write.md)
- [An order through a source gave up what a running keeper held](log-order-through-a-source-gives-up-batches.md)
- [No order opened while the writer remembered a dead keeper's last report](log-order-waits-for-a-dead-keeper.md)
- [Other bytes passed for a repeat, after expiry and a restart](log-other-bytes-pass-for-a-repeat.md)
- [After a restart of the log, any call's first offer was committed out of turn](log-out-of-turn-after-a-restart.md)
- [A `log restart` gave up batches over a read that had failed only for a while](log-passing-read-error-cuts-the-log.md)
- [No order opened on a read-only survivor with a bad sector at a segment's start](log-read-only-survivor-cannot-pass-damage.md)
- [A refused order stayed signed, and halted the stream at a later `apply`](log-refused-order-stays-signed.md)
- [`log restart` refused, with advice that led back to itself](log-restart-advises-in-a-circle.md)
- [A restart let a writer with no relay acknowledge again](log-restart-reopens-an-isolated-writer.md)
- [One restart of a source stranded publishers that list only it](log-restart-strands-plain-publish.md)
- [Restarts expired the batches that an absent keeper alone held](log-restarts-expire-an-absent-holders-batches.md)
- [After a blackout, no node could show that a log had gone back in time](log-restored-log-finds-no-witness.md)
- [A node went on from a snapshot of its memory](log-restored-memory-goes-unseen.md)
- [A returning keeper expired everybody's batches by its old `keep_s`](log-returning-keeper-expires-by-an-old-keep.md)
- [What an absent keeper alone held expired as it came back](log-returning-keepers-batches-expire.md)
- [Revoking the writer's key held every later batch up for the retention time](log-revoked-key-holds-up-later-batches.md)
- [Batches under a revoked key waited for a source](log-revoked-key-needs-a-writer.md)
- [A running source halted with no alarm when every keeper was put back](log-running-source-misses-a-lost-log.md)
- [A damaged keeper that could not write made the log forget a request](log-salvage-without-an-order.md)
- [A second order did not open its era](log-second-order-never-opens.md)
- [Five known issues of the log had no expected failure](log-issues-that-had-no-test.md)
- [A second salvage gives up what the first had saved](log-second-salvage-voids-the-first.md)
- [Seventeen restarts of a log within the retention time lose batches](log-seventeen-restarts.md)
- [The log's simulation sticks on a few seeds beyond CI's](log-simulated-publisher-stuck-after-an-order.md)
- [Slow syncs made a restart take many epochs](log-slow-syncs-make-sources-duel.md)
- [A job starves behind a new one](log-small-job-starves-behind-a-new-one.md)
- [A sound disk raised `disk_torn`](log-sound-disk-raises-disk-torn.md)
- [A standby that knew of later numbers did not stop a restored writer](log-standby-is-no-witness.md)
- [A subscriber waited at the 129th run of batches that was damaged everywhere](log-subscriber-waits-at-the-129th-lost-run.md)
- [Subscribers waited for batches that every keeper in reach had let go](log-subscribers-wait-for-what-nobody-has.md)
- [Takeovers and restored keepers](log-takeovers-and-backups.md)
- [Two jobs at once make every command stale](log-two-jobs-make-commands-stale.md)
- [Two survivors' salvages had different histories, and no order opened](log-two-salvages-disagree.md)
- [One unreadable sector at the only survivor halted every order, or cost the whole log](log-unreadable-sector.md)
- [A keeper that was cut off showed as live](log-unseated-keeper-shows-as-live.md)
- [A number was used again, though witnesses had it on their disks](log-witnesses-are-passed-over.md)
- [An earlier restart's void hid the batches that a later one brought back](order-old-void-hides-restored-batches.md)
- [A subscription from `oldest` waited while its batches expired](order-oldest-waits-while-batches-expire.md)

## Delivery, repair and flow control

- [A stopped clock made an old command look young](18-stopped-clocks-make-commands-young.md)
- [No repair after a restart of the log](19-no-repair-after-a-log-restart.md)
- [Stuck at the edge of expiry](20-stuck-at-the-edge-of-expiry.md)
- [Heartbeats were dropped after a blackout with a clock set back](21-clock-back-after-a-blackout.md)
- [One relay's nonces silenced other receivers](22-low-nonces-silence-receivers.md)
- [A reader that keeps leaving costs others their batches](23-cancelled-requests-fill-a-trunk.md)
- [One bad uplink holds a receiver back beside a good one](24-one-bad-uplink-holds-a-receiver-back.md)
- [Nothing came through a standby, or through a keeper with a bad disk](25-standby-or-keeper-is-the-only-way-in.md)
- [Repairs crawled under heavy jitter](29-repairs-crawl-under-jitter.md)
- [Junk answers for auditors starved repair](30-junk-answers-starve-repair.md)
- [Coded repairs of small batches starve a narrow link](34-coded-repairs-of-small-batches.md)
- [A small store behind narrow half links](35-small-store-behind-narrow-halves.md)
- [Heavy loss on a long trunk lost a few batches](36-heavy-loss-on-a-long-trunk.md)
- [The long campaign fails on new seeds](37-long-campaign-fails-on-new-seeds.md)
- [Deep fades on long trunks lost more than they must](38-deep-fades.md)
- [Losses and late namings under queues of seconds and on starved hosts](39-queues-of-seconds-and-starved-hosts.md)
- [Subscribers stayed silent when keepers were far from their source](40-far-keepers-never-live.md)
- [A stop of the source's clock passed for overload](41-stopped-source-turns-feeds-off.md)
- [Owed batches expire as a fade to a trickle ends](batches-expire-as-a-trickle-ends.md)
- [Copies flood a long link that has narrowed](copies-flood-a-narrowed-link.md)
- [Batches came as live after a stop and a cut](delivery-live-while-behind-after-a-stop.md)
- [A line that fades again and again goes unused](flapping-lines-go-unused.md)
- [A shaper that fades again and again goes unused](flapping-shapers-go-unused.md)
- [A starved end passed for a slow line](flow-a-starved-end-passes-for-a-slow-line.md)
- [Batches from before a cut were lost on a long trunk that lost 42%](flow-heavier-loss-on-a-long-trunk.md)
- [A new writer fell silent as it looked thousands of waits up](flow-new-writer-passes-over-its-holes-for-each-wait.md)
- [Two scenarios pass their limits on latency](flow-two-scenarios-pass-their-latency-limits.md)
- [Queued repairs could take a node past the promised memory](memory-queued-repairs-pass-the-promise.md)
- [What an absent subscriber lost was not reported](mesh-absent-subscribers-loss-is-not-reported.md)
- [Ages are over a second too high after the log has halted](mesh-ages-too-high-after-a-halt.md)
- [Dropping late answers costs fresh commands on a way that stutters](mesh-dropped-answers-on-a-stuttering-way.md)
- [Headers made a receiver's store many times its size](mesh-headers-swell-the-store.md)
- [A command with a long validity held later batches back until they expired](mesh-long-validity-blocks-later-batches.md)
- [A metered receiver stayed silent after the writer's clock had stepped back](mesh-metered-receiver-stays-silent.md)
- [A subscriber is told `silent` once a second behind a round trip of over 2.5 s](mesh-silent-each-second-behind-a-long-way.md)
- [A receiver of tiny batches never caught up](mesh-small-batches-never-catch-up.md)
- [A stale command looked fresh after pauses, or a wait before `publish`](mesh-stale-command-looks-fresh.md)
- [A starved receiver noticed late that it was behind](mesh-starved-receiver-notices-late.md)
- [A paused log forgets its pause, and steps of wall clocks make fresh commands stale](mesh-wall-clocks-set-in-turn.md)
- [A receiver with no subscriber keeps the live feed on a narrow trunk](repair-idle-receiver-keeps-the-feed-on.md)
- [Repair leaves room unused](repair-leaves-room-unused.md)
- [A long cut below a liar cost batches that df1fb0e delivered](repair-long-cut-below-a-liar.md)
- [A lower rate slowed the repair of what came before it](repair-lowered-rate-caps-repair.md)
- [Two readers at one receiver, on a nearly full link](repair-reader-ahead-keeps-the-feed-on.md)
- [Readers that resumed far apart lost batches on idle links](repair-readers-far-apart-lose.md)
- [Holes that had been refused waited behind later ones](repair-refused-holes-wait-behind-later-ones.md)
- [A reader of old batches starves the live one at its receiver](repair-replays-starve-the-live-reader.md)
- [A reader's share of the store kept it behind for good](repair-share-of-the-store-caps-catching-up.md)
- [Repair is slower than the stream on a long, lossy chain](repair-slow-on-a-long-uneven-chain.md)
- [Catching up over long, uncapped links was slower than in 0.6.0](repair-slow-over-long-uncapped-ways.md)
- [Repair of small batches crawls on a capped link](repair-small-batches-on-a-capped-link.md)
- [Small batches took four times a store's memory](repair-small-batches-overfill-the-store.md)

## Links and machines

- [Tiny messages froze a neighbour](26-tiny-messages-freeze-a-neighbour.md)
- [A pause during a handshake kept the link down](27-pause-in-handshake.md)
- [A slow link never came up](28-slow-link-never-comes-up.md)
- [One neighbour could pin hundreds of megabytes](33-a-neighbour-pins-memory.md)
- [One slow interface stalled a relay's other links](61-slow-interface-stalls-other-links.md)
- [Faults of the machine stopped a node that could have worked](62-faults-of-the-machine.md)
- [A step of the wall clock throttled a link](63-clock-step-throttles-link.md)
- [Replayed starts of handshakes kept a link down](64-replayed-hellos-keep-link-down.md)
- [A sound link was called corrupting](65-sound-link-called-corrupting.md)
- [A forged knock ended a slow receiver's session](73-forged-knock.md)
- [A link is up, but carries no message](link-is-up-but-carries-no-message.md)
- [A starved relay called sound links corrupting](links-old-sessions-datagrams-called-damage.md)
- [A node that was restored from before two renamings of its links stayed cut off](links-renamed-twice-strand-an-old-disk.md)
- [A relay with about 1% of a core lost sessions](links-starved-relay-loses-sessions.md)
- [A new session was slow to start under seconds of jitter](new-session-forgets-its-path.md)

## Naming liars

- [A convicted relay came back unnamed](31-named-relay-comes-back.md)
- [Lies in repairs that were labelled as parts](32-lies-in-parts.md)
- [A second liar went unnamed while plans could not avoid the first](49-second-liar-goes-unnamed.md)
- [A naming by two witnesses was lost, or late](50-witnessed-naming-is-lost.md)
- [A colluder under lasting cover, and lies that ended in a relay's store, named nobody](51-lasting-cover-and-lies-in-a-store.md)
- [A monitor cannot tell which end of a link lied](52-seals-cannot-show-who-lied.md)
- [Late lies can be crowded out of the audit](late-lies-crowded-out-of-the-audit.md)
- [A far monitor named late, and the lab did not see it](mesh-far-monitor-names-late.md)
- [Lies that ended at a standby went unnamed](mesh-lies-end-at-a-standby.md)
- [Some nodes saved no proof](mesh-proofs-are-not-saved.md)
- [A brief second liar went unnamed unless a receiver was drawn](mesh-second-liar-escapes-the-draw.md)
- [Copies of progress filled a narrow link](naming-detours-fill-a-narrow-link.md)
- [A proof that was held off died in a restart](naming-held-proof-dies-in-a-restart.md)
- [Late lies, and lies under an old plan, named nobody](naming-late-lies-and-old-plans.md)
- [A second liar that begins late, below a narrow trunk, goes unnamed](naming-late-second-liar-below-a-narrow-trunk.md)
- [Lies that ended at relays with too few packets named nobody](naming-lies-that-nobody-decodes.md)
- [A proof reaches a far monitor after more than 5 s](naming-proof-crosses-long-links-slowly.md)
- [Referred trails ended at a standby, or at the liar](naming-referred-trails-go-astray.md)
- [With quarantine off, a second liar hides under the first](naming-second-liar-with-quarantine-off.md)
- [Running nodes were unheard behind a faded link](naming-unheard-behind-a-faded-link.md)
- [Naming: what stays open](naming-what-stays-open.md)

## Clients

- [Batches that were reported "not sent" were delivered](01-not-sent-is-delivered.md)
- [`outcome` said "not sent", and the batch then committed](02-outcome-not-sent-then-delivered.md)
- [`subscribe` repeated or dropped commands when it stopped](03-subscribe-repeats-and-drops.md)
- [A subscription that started during an outage was never told `silent`](04-never-told-silent.md)
- [A subscriber never left a receiver that was cut off](05-second-receiver-unused.md)
- [Deleting one stream ended subscribers to the others](06-deleted-stream-ends-others.md)
- [A command that waited in a second input pipe looked fresh](07-second-pipe-looks-fresh.md)
- [A client with no grant filled memory, and idle console connections used up files](08-ungranted-calls-and-idle-connections.md)
- [An idle publisher gave up unseen](56-idle-publisher-dies-unseen.md)
- [A publisher that returned ended its replacement](57-returning-publisher-ends-live-one.md)
- [Python hung at exit, in a callback and in a forked child, and ended an iteration in silence](58-python-hangs.md)
- [The Rust subscriber got nothing over a slow line](59-slow-link-subscriber-gets-nothing.md)
- [`subscribe` ignored signals on a full pipe, and `publish` stopped without an account](60-signals-and-accounts.md)
- [`--format lines` sent UTF-16 that had no mark](74-utf16-without-mark.md)
- [An embedded reader that took only notices stayed `live` while it was behind](clients-busy-reader-stays-live.md)
- [A publisher that failed over sent a command on another stream](clients-command-on-the-wrong-stream.md)
- [After a crash, `subscribe` joined a batch to half of another](clients-crash-leaves-half-a-line.md)
- [Ctrl-C on a terminal made `subscribe --position` skip commands](clients-ctrl-c-on-a-terminal-skips.md)
- [An embedded receiver lost its folder when its application changed directory](clients-embedded-receiver-loses-its-folder.md)
- [`subscribe` saved its position past output that the disk had lost](clients-failed-sync-skips-commands.md)
- [A far subscriber never caught up after one slow command](clients-far-reader-never-catches-up.md)
- [`subscribe` left zeros in its output after a full disk](clients-full-disk-leaves-a-hole.md)
- [A good position was refused as beyond the head](clients-good-position-refused.md)
- [An idle publisher at the former writer ended its replacement](clients-idle-publisher-ends-its-replacement.md)
- [An idle publisher fails after many other runs and a takeover](clients-idle-publisher-is-forgotten.md)
- [A reader was `live` while its next batch had waited 21 s](clients-live-while-a-batch-awaits-a-tie.md)
- [A subscriber stayed `live` with no call, and so with no lease](clients-live-without-a-call.md)
- [A source that was moved said "not sent" of a delivered batch](clients-moved-source-says-not-sent.md)
- [A Node.js parent's fresh command is stale](clients-nodejs-command-is-stale.md)
- ["Not sent" was delivered if it was asked during a takeover](clients-not-sent-during-a-takeover.md)
- [One receiver's refusal ended a subscriber that listed others](clients-one-refusal-ends-a-subscriber.md)
- [`--position` skipped on Unix sockets that keep packets apart](clients-packet-sockets-skip.md)
- [A position file that was a symbolic link was replaced](clients-position-link-is-replaced.md)
- [A position file that could not be looked up passed for none](clients-position-passes-for-absent.md)
- [A power cut left empty files in the folder of `--out`](clients-power-cut-leaves-empty-files.md)
- [A publisher gave up 4 s after its timeout](clients-publisher-gives-up-late.md)
- [Python sent a command twice under a temporary id](clients-python-repeats-under-a-temporary-id.md)
- [Python's `skip_sent` could not compare addressees](clients-python-resumes-for-other-addressees.md)
- [A job that resumed under a forgotten temporary id was sent again](clients-resume-under-a-forgotten-id.md)
- [A retry was sent again when its id was forgotten after the opening](clients-retry-after-a-stale-opening.md)
- [A retry of a committed command was told "not sent"](clients-retry-is-told-not-sent.md)
- [A save of the position waits for other programs' writes](clients-save-waits-for-other-programs.md)
- [`subscribe` left its reader `live` while a disk stalled](clients-stalled-disk-holds-back-states.md)
- [A standby's answer hid why the writer failed](clients-standby-hides-the-writers-cause.md)
- [`subscribe` left out a stream when it started at a fallback](clients-start-at-a-fallback-leaves-out-streams.md)
- [Two subscribers with one `--out` folder made empty files appear](clients-two-subscribers-share-drafts.md)

## Consumers

- [A batch was written past `--max-age` after a wait for its turn](consumers-batch-turns-stale-waiting-for-a-turn.md)
- [A client's connections and single calls had no quota](consumers-connections-and-calls-have-no-quota.md)
- [Saving `now` passed a position that only an absent fallback held](consumers-count-0-passes-a-fallbacks-position.md)
- [A fallback deleted a running consumer, which then came back](consumers-deleted-consumer-comes-back.md)
- [A closed subscriber undid `consumers delete`](consumers-closed-subscriber-undoes-a-deletion.md)
- [A consumer that had missed nothing resumed as `unvouched`](consumers-false-unvouched-after-a-pass.md)
- [Over a long line a consumer never saved its position](consumers-far-consumer-never-saves.md)
- [A run's first command ran stale after its disk had stalled](consumers-first-command-ages-behind-a-disk.md)
- [After a pause on shared memory, fresh commands were stale](consumers-full-ring-makes-ages-too-high.md)
- [`silent` came after 6 s to a subscriber that went back to its first receiver](consumers-going-back-makes-silent-late.md)
- [A crash just after `copytruncate` left half a batch](consumers-half-batch-after-a-rotation.md)
- [A run that got nothing cleared a consumer's warning of repeats](consumers-idle-run-clears-the-warning.md)
- [The C library killed its program](consumers-library-ends-its-program.md)
- [A consumer from `now` skipped commands when its receiver lost its file of positions](consumers-lost-file-skips-commands.md)
- [A notice ended half a line that another subscriber had left](consumers-notice-ends-anothers-half-line.md)
- [One granted client could fill a node's memory, or stall its other clients](consumers-one-client-fills-or-stalls-a-node.md)
- [One dead stream kept a subscriber at its fallback, where it passed its own commands](consumers-one-stream-keeps-all-at-the-fallback.md)
- [A subscriber that was paused at a shared file could stop the others](consumers-paused-sharer-stops-the-others.md)
- [A subscriber that polled shared memory took 22 s to leave a frozen receiver](consumers-polling-subscriber-fails-over-late.md)
- [A position beyond the head skipped batches if its receiver was down at first](consumers-position-beyond-the-head-is-taken.md)
- [A Python `Position` could not be used after a trip through JSON](consumers-position-does-not-survive-json.md)
- [`--from "$(cat FILE)"` failed for a file of two streams](consumers-position-file-cannot-seed-a-consumer.md)
- [After a power cut, a batch's first lines stayed in `subscribe`'s output](consumers-power-cut-leaves-first-lines.md)
- [Cancelled and outlived commands ran from the read-ahead](consumers-read-ahead-outlives-expiry.md)
- [A recall sent a subscriber of 0.5.0 to its fallback for good](consumers-recall-strands-an-old-client.md)
- [A start that was refused ended the running consumer](consumers-refused-start-ends-the-holder.md)
- [Acknowledgements, single calls and commands kept an old certificate](consumers-renewed-certificate-is-ignored.md)
- [A repair after a boot cut off another subscriber's lines](consumers-repair-cuts-anothers-lines.md)
- [Commands ran twice with no warning, and stale ones got no verdict](consumers-repeat-without-a-warning.md)
- [After a takeover, a replaced publisher sent its old command and ended its successor](consumers-replaced-publisher-returns-at-the-standby.md)
- [A replaced consumer came back, and ended its successor](consumers-replaced-run-ends-its-successor.md)
- [With `--reply`, a command's background child held up all later commands](consumers-reply-waits-for-a-background-child.md)
- [Two subscribers with positions could not append to one file](consumers-shared-output-file-is-refused.md)
- [A short run cleared the warning of repeats beside a position file](consumers-short-run-clears-the-position-files-warning.md)
- [A short run cleared the warning of repeats for later ones](consumers-short-run-clears-the-warning.md)
- [A consumer ran saved commands again because a receiver answered slowly](consumers-slow-receiver-repeats-commands.md)
- [Stalled subscribers took a receiver to twice `doctor`'s size](consumers-stalled-subscribers-fill-memory.md)
- [A running `subscribe` never read a stream that was added](consumers-subscribe-misses-an-added-stream.md)
- [`subscribe --position` hung if its parent read only after the exit](consumers-subscribe-waits-for-its-parent.md)
- [A subscriber stayed at its fallback for good, and passed its own commands](consumers-subscriber-stays-at-its-fallback.md)
- [A timely subscriber got old batches that were held for another](consumers-timely-takes-what-is-held-for-another.md)
- [Two programs under one name both ran every command, or both ended](consumers-twins-both-act-or-both-end.md)
- [A consumer from `now` skipped commands when its receiver could not save](consumers-unsaved-start-skips-commands.md)
- [The warning of repeats made half a batch pass for a line](consumers-warning-ends-half-a-line.md)
- [A dead run with a fast clock could still end a lone consumer](consumers-wrong-clock-ends-a-lone-run.md)
- [A receiver showed as live while its consumer was gone](dead-consumer-shows-as-live.md)

## Receipts and replies

- [A stale command of unknown age stayed `lacking`](receipts-ageless-batch-stays-lacking.md)
- [`--wait all,receiver-2` confirmed a batch that was not for receiver-2](receipts-all-hides-a-named-receiver.md)
- [A new writer dropped true receipts](receipts-are-lost-at-a-takeover.md)
- [A receiver confirmed batches that its only subscriber was minutes short of](receipts-come-early-for-a-slow-subscriber.md)
- [A command that never ran was confirmed as taken](receipts-confirm-a-command-that-never-ran.md)
- [A command that was left out as stale was confirmed as taken](receipts-confirm-a-stale-command.md)
- [A receiver that took another's name confirmed for it](receipts-confirmed-by-the-heir-of-a-name.md)
- [A receiver with no subscriber confirmed across batches that it lacked](receipts-cross-batches-that-the-receiver-missed.md)
- [A source that was cut off made waits for new names fail](receipts-cut-off-source-refuses-new-names.md)
- [A deleted consumer's successor said "not acted on" of a command that had run](receipts-deleted-consumer-denies-a-command.md)
- [What the first fixes of receipts broke](receipts-first-fixes-broke.md)
- [A publisher got another consumer's reply](receipts-give-another-consumers-reply.md)
- [SIGHUP and SIGQUIT ended `publish` with no account](receipts-hangup-ends-publish-unaccounted.md)
- [A receiver that took another's name confirmed a command that nobody had read](receipts-heir-confirms-by-an-old-position.md)
- [A command ran after its publisher had heard that it was not acted on](receipts-left-out-command-runs-after-a-crash.md)
- [One batch that no keeper had blocked an idle receiver's receipts](receipts-lost-batch-blocks-later-ones.md)
- [A power cut lost a receiver's own receipts](receipts-lost-in-a-power-cut.md)
- [Thousands of open waits stall a new writer](receipts-many-waits-stall-a-new-writer.md)
- [A receiver's new name lost the replies that it held](receipts-new-name-loses-replies.md)
- [One wait for an old reply delayed every new one](receipts-old-wait-delays-new-replies.md)
- [One consumer's replies shut a substation's commands out](receipts-one-consumers-replies-hold-up-anothers.md)
- [A recall confirmed commands that a hung subscriber had not read](receipts-recall-confirms-unread-commands.md)
- [A wait confirmed a dead receiver that was renamed meanwhile](receipts-rename-confirms-a-dead-receiver.md)
- [The reply to a repeat that was left out never reached a wait that named its consumer](receipts-reply-to-a-repeat-never-comes.md)
- [A receiver's restart lost delivery times, or gave later ones](receipts-restart-forgets-delivery-times.md)
- [A receiver's restart lost replies and receipts](receipts-restart-forgets-replies.md)
- [`publish --resume --wait` succeeded without receipts](receipts-resumed-job-waits-for-nothing.md)
- [A subscriber from `now` kept a receiver from confirming what another had resumed past](receipts-tail-blocks-a-resumed-receipt.md)

## Gateways, files and connectors

- [Connectors never read a stream that is added](connectors-added-stream-is-never-read.md)
- [Connectors exit when their stream is replaced, or their terminal closes](connectors-exit-on-changes.md)
- [SIGHUP ends the connectors](connectors-hangup-kills-them.md)
- [What stays open in the connectors](connectors-what-stays-open.md)
- [A connector that woke to a new stream ended its replacement](connectors-woken-one-ends-its-replacement.md)
- [A replaced file's ACL turns into rights for its group](files-acl-is-opened-to-the-group.md)
- [A file arrived readable only by the connector](files-arrive-private.md)
- [A step of the wall clock removed a file that was on its way](files-clock-step-removes-a-growing-draft.md)
- [An interrupted file's draft blocks its retry](files-dead-draft-blocks-its-retry.md)
- [One file blocks all later ones](files-one-blocks-all-later.md)
- [A file that came again after a crash replaced its later version](files-repeat-replaces-a-later-version.md)
- [`file send` runs out of descriptors](files-send-runs-out-of-descriptors.md)
- [An RTU's answer from before its gateway's restart passes for an equal command's](gateway-answer-outlives-its-gateway.md)
- [An RTU's answer passes for another command's](gateway-answer-passes-for-anothers.md)
- [The gateway confirmed an interrogation of a station that was switched off](gateway-answers-for-an-absent-station.md)
- [After a blip in the mesh, the later of two masters' commands was refused](gateway-blip-refuses-the-later-command.md)
- [A burst of commands operates nothing](gateway-burst-operates-nothing.md)
- [A gateway on a crowded stream carried out no command at all](gateway-crowded-stream-carries-no-commands.md)
- [A cancellation costs other commands their answers](gateway-hangs-up-on-a-cancellation.md)
- [A long burst lost its terminations](gateway-long-burst-loses-terminations.md)
- [A lost selection locks a breaker for a minute](gateway-lost-selection-locks-a-breaker.md)
- [Adding a stream lost the answers to open commands](gateway-new-stream-loses-answers.md)
- [One answer with an originator silenced all answers without one](gateway-originator-silences-the-rtu.md)
- [A pause reverses two masters' commands for different objects](gateway-pause-reverses-a-stations-commands.md)
- [A paused gateway reverses two masters' commands](gateway-pause-reverses-commands.md)
- [Deleting a receiver costs other stations a second of commands](gateway-removal-costs-a-second-of-commands.md)
- [A removed station costs other stations their commands](gateway-removed-station-fails-others.md)
- [A restart of the RTU's gateway reverses two gateways' commands](gateway-restart-reverses-commands.md)
- [A station that is put back stays refused](gateway-restored-station-stays-refused.md)
- [Two gateways reverse a breaker's commands](gateway-second-gateway-reverses-commands.md)
- [On a slow way to the RTU, the later of two masters' commands was refused](gateway-slow-way-refuses-the-later-command.md)
- [Four small faults of the gateways](gateway-small-faults.md)
- [One station's stall has a later burst refused](gateway-stall-refuses-a-later-burst.md)
- [The gateway stalls above 8,192 open commands](gateway-stalls-above-8192-open-commands.md)
- [A command operated at another station once its receiver's name was a group's](gateway-station-becomes-a-group.md)
- [A switchover of masters reverses two commands](gateway-switchover-reverses-commands.md)
- [A gateway that has lost everything takes itself for the first](gateway-takes-itself-for-the-first.md)
- [A cancelled command swallows the next one's termination](gateway-termination-is-swallowed.md)
- [An RTU's gateway carried no command while its receiver could not save](gateway-waits-for-its-receivers-disk.md)

## Addresses, forks and sealed streams

- [An `expire_before` that was signed by mistake came into force with the next change](addresses-abandoned-expiry-comes-into-force.md)
- [A source or operator that was never admitted could test guesses of sealed commands](addresses-abandoned-source-keeps-the-key-of-fingerprints.md)
- [`apply` succeeded while a cut-off writer still sealed under the earlier key](addresses-apply-ignores-a-seated-spare.md)
- [A command for one substation was delivered at another, or at none](addresses-command-reaches-another-substation.md)
- [`doctor` passed two listeners on one port](addresses-doctor-passes-a-shared-port.md)
- [Batches that operators expired were delivered](addresses-expired-batches-are-delivered.md)
- [Parties that were shut out could still read a sealed stream](addresses-former-readers-open-a-sealed-stream.md)
- [A subscriber got a gap for batches that were not for it](addresses-gap-for-anothers-expired-batch.md)
- [A command went to a group's former member after `apply` had succeeded](addresses-group-changes-under-a-halted-log.md)
- [Commands went to a group's former member](addresses-group-fixed-before-the-commit.md)
- [The history gave a receiver's time for another batch](addresses-history-times-another-batch.md)
- [An interrupted `apply` or `sign` refused its own retry](addresses-interrupted-signing-blocks-its-retry.md)
- [A receiver takes another's command after a fork has added over 33 to its group](addresses-large-addition-beyond-a-fork.md)
- [Lowering the format from 6 made a receiver pass over its commands](addresses-lowered-format-skips-commands.md)
- [A merge gave up the batches of a stream that the other side had added](addresses-merge-drops-the-other-sides-stream.md)
- [Merging a fork halted a healthy stream](addresses-merge-halts-publishing.md)
- [A merge did not list the nodes that it left cut off](addresses-merge-strands-new-nodes.md)
- [After a merge, a returning node refuses valid versions](addresses-merged-handovers-lock-a-node-out.md)
- [A mistyped address kept a node from starting, and so from getting the correction](addresses-mistyped-address-stops-a-node.md)
- [Nodes that were away while their relay moved stayed cut off](addresses-nodes-stay-cut-off-after-a-move.md)
- [Any monitor of 0.5.0 made `apply` call a change of groups done](addresses-old-monitor-skips-the-wait-for-groups.md)
- [A stolen folder's second key still vouched for batches](addresses-previous-key-outlives-a-revocation.md)
- [A removed source is never told, or forgets it](addresses-removed-source-is-never-told.md)
- [A removed source went on acknowledging batches after the operator's key had changed](addresses-removed-source-misses-a-handover.md)
- [A request with other addressees was called committed](addresses-repeat-with-other-terms.md)
- [A second `log expire` with a lower number took the first order back](addresses-second-expire-lowers-the-first.md)
- [A receiver that lost a sealed stream from its `takes` beyond a fork still read it](addresses-takes-beyond-a-fork.md)
- [An upgrade from 0.4.0 made fresh commands stale](addresses-upgrade-makes-commands-stale.md)
- [Bugs of addresses, forks and upgrades that stay open, or were refuted](addresses-what-stays-open.md)

## Topologies, keys and operators

- [Ordinary edits stranded receivers for good](09-edits-strand-receivers.md)
- [A version that was signed from stale files undid a revocation, or a restart of the log](10-stale-versions-undo-orders.md)
- [The manual's recipe for certificates could make any holder an authority](11-certificate-recipe-signs-an-authority.md)
- [A hung disk kept a new topology from taking effect](12-hung-disk-blocks-a-topology.md)
- [`keygen rotate` as root wrote wherever a node's user pointed it](13-rotate-as-root-follows-links.md)
- [A lower rate took links down, and raised `unserved`](67-a-lower-rate-drops-links.md)
- [A new key raised `unserved`](67-a-new-key-raises-unserved.md)
- [A restart of the log raised `fenced`](67-a-restart-of-the-log-raises-fenced.md)
- [One node's version made all the others look stale](67-one-node-makes-all-look-stale.md)
- [`apply` counted another version of the same number, and its review left keys out](68-apply-reports-a-forked-version.md)
- [Nothing told of an expired certificate](69-expired-certificate.md)
- [Some topologies passed the check and could not work](70-topologies-that-cannot-work.md)
- [Sites that differed in letter case passed for two, and a margin could overflow](71-site-case-and-margin-overflow.md)
- [Outside the package, every user of a keeper's machine could read its log](75-logs-readable-by-all.md)
- [`doctor` leaves out the repairs that wait for capped links](doctor-leaves-out-waiting-repairs.md)
- [`doctor` passed a keeper that could not read its restored log](doctor-passes-an-unreadable-log.md)
- [An empty `stream` cell moves a node](inventory-empty-cell-moves-a-node.md)
- [`import` drops comments](inventory-import-drops-comments.md)
- [`Loss (%)` is read as a share](inventory-percent-is-misread.md)
- [A stray quote drops rows](inventory-stray-quote-drops-rows.md)
- [`1200.0` under `store_mb` was refused](inventory-whole-number-with-a-point.md)
- [A rotation on a full disk blocked every later one](keys-empty-file-blocks-rotation.md)
- [A retry is acknowledged for a batch under a revoked key](keys-retry-acknowledged-under-revoked-key.md)
- [A source that came back acknowledged batches under its revoked key](keys-returning-source-signs-with-revoked-key.md)
- [`plan` said "can carry 0.90 times", and exited 0](plan-passes-what-does-not-fit.md)
- [`apply` went over a version that came while it asked](topology-apply-goes-over-a-version-while-it-asks.md)
- [A mistake that was signed and corrected still took effect](topology-corrected-slip-takes-effect.md)
- [A fork forgot the era of a stream that one side had deleted](topology-forks-forget-a-deleted-streams-era.md)
- [Forks and merges forgot a source's key](topology-forks-forget-a-sources-key.md)
- [Below format 3, a stream that came back could use its numbers again](topology-leap-outruns-the-version.md)
- [A source that was removed with most of its keepers went on acknowledging](topology-removed-site-goes-on.md)
- [A source acknowledged batches under a key that was no longer listed](topology-source-acknowledges-under-an-unlisted-key.md)

## Monitoring and the history

- [A lost link report was never sent again](53-link-reports-never-sent-again.md)
- [Alarms and progress missed the monitor](54-alarms-and-progress-miss-the-monitor.md)
- [A relay that claimed to be starved, or delayed everything, was never reported](55-starved-excuse-and-delay.md)
- [A healthy node stayed unheard after one start with a fast clock](66-unheard-after-a-fast-clock.md)
- [`ErrorsWithoutAName` fired after a relay was reinstated](79-errors-without-a-name-after-reinstating.md)
- [`audit` exits 1 when its reader has gone](history-audit-exits-1-at-a-closed-pipe.md)
- [`audit` hides batches that have no record](history-audit-hides-unrecorded-batches.md)
- [`audit` says nothing where it cannot know the log's end](history-audit-silent-on-unknown-ends.md)
- [`audit` stops after 4,096 batches of a file](history-audit-stops-early.md)
- [Records expired before keepers had supplied them](history-backfill-falls-behind.md)
- [The history forgets an addressee that missed its command](history-forgets-a-removed-addressee.md)
- [A full disk got an empty history file every 10 s](history-full-disk-leaves-empty-files.md)
- [Lasting holes in the history after kills and pauses: not reproduced](history-holes-after-kills-and-pauses.md)
- [The history gave the time of a second fetch, with no mark](history-late-time-is-unmarked.md)
- [The history called a removed receiver an addressee of every large group](history-removed-receiver-passes-for-an-addressee.md)
- [The history's rows were wrong after renamings and deletions](history-rows-after-renamings.md)
- [Three small faults of `audit`](history-small-faults.md)
- [The history puts a revoked source's batches down to the standby](history-trace-blames-the-standby.md)
- [`audit` listed batches as unrecorded, though the monitor had their records](mesh-audit-lists-recorded-batches-as-lacking.md)
- [A monitor that restarted logged old alarms as new](mesh-monitor-logs-old-alarms-again.md)
- [The console left out relays' refusals](monitoring-console-leaves-out-relays.md)
- [Damage on a dial-out link was not reported](monitoring-damage-on-a-dial-out-link.md)
- [`entry_links` leaves out a link that errors enter on](monitoring-entry-links-omit-a-link.md)
- [A new receiver's first start raised `unserved`](monitoring-first-start-raises-unserved.md)
- [Lasting alarms vanish after ten minutes](monitoring-lasting-alarms-vanish.md)
- [A relay on the shortest way made a healthy node `unheard`](monitoring-liar-hides-a-node-by-a-false-detour.md)
- [A link that lost and damaged packets was reported only as corrupting](monitoring-loss-hidden-by-damage.md)
- [An overfilled or very lossy link showed as `withholding`](monitoring-loss-shows-as-withholding.md)
- [A keeper that moved to another stream was shown as hung](monitoring-moved-keeper-shows-as-hung.md)
- [Batches that `log restart` gave up left no `gap` at a receiver](monitoring-no-gap-after-a-log-restart.md)
- [Dead keepers' last heartbeats put off `not_connected`](monitoring-old-heartbeat-delays-the-alarm.md)
- [A host that was short of processor time got sound links called `withholding`](monitoring-overload-shows-as-withholding.md)
- [A source's restarts raised `unserved`](monitoring-restarts-raise-unserved.md)
- [Sound links were reported as `withholding` after a cut further up](monitoring-withholding-after-a-cut.md)
- [Sound links were reported as `withholding` after a `log restart`](monitoring-withholding-after-a-log-restart.md)
- [A sound link below a very lossy one showed as `withholding`](monitoring-withholding-below-a-lossy-link.md)
- [Withholding from an `addressed_only` receiver was blamed on the wrong link](monitoring-withholding-from-an-addressed-only-receiver.md)

## The lab

- [Seven known issues got their expected failures](known-issues-get-tests.md)
- [A seed did not always replay its run](lab-a-seed-does-not-always-replay.md)
- [The lab's liar hid its packets at the full rate](lab-liar-hid-its-packets.md)
- [The lab's liar panicked after a change of `t`](mesh-labs-liar-panics-at-a-new-t.md)
- [starved-relays-repair-too-little](starved-relays-repair-too-little.md): Starved relays behind lossy links spent most of their time on reading pings, and let thousands of owed batches expire. Open where losses come in long runs.
- [a-denial-waits-8-s-after-a-cut](a-denial-waits-8-s-after-a-cut.md): A question that went into a cut was repeated only after 8 s, while owed batches expired.
