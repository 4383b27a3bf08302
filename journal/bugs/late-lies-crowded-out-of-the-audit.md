# Late lies can be crowded out of the audit

Found by a model that read the code, and shown in the simulator. **Open.**

**How it shows.** A liar holds its frames back for 15 s, and sends them all at once. With only 20 lies among them it is named. With 100 or 150 true batches in front, it is not.

**Cause.** A relay audits 32 generations at once of those that it drops unread, and 50 a second, on each link. The first to come take that allowance.

**No fix was built.** Auditing all of them would let a neighbour spend any amount of a node's time. Choosing by lot would catch this liar, but not one that sends more true batches. Such lies spoil nothing, as nobody uses their packets.

**Test.** `true_batches_that_come_late_do_not_crowd_late_lies_out_of_the_audit`, an expected failure.

**Two other leads.**

- With quarantine off, a source keeps in memory only which liars it contains. After a restart, a receiver's report of the last minute restores that, and otherwise the next `unverifiable` does. That is how a first start behaves too. This was read, and not run.
- `undecoded_lies_are_referred_round_a_liar_that_drops_their_trails` passed without its fix, because its detour fed a relay enough to decode. The detour is now narrow and long, and the source must be the auditor. It fails if every trail takes the nearest way.
