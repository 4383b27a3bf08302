# Lies that ended at relays with too few packets named nobody

It was known, and [called impossible](../containing-liars.md#what-stays-impossible). A second reader (a model) found the hole in that argument.

**Cause.** A relay with under k packets cannot see an error, and its receivers were away. The argument was that it would have to fetch true batches, over links that are too narrow for them.
But an audit of a first liar takes no packets, only the trail and the batch. So the trail can go to the batch.

**Fix.** From format 6, a relay that keeps packets for absent children and cannot decode them sends their trail toward the nearest source (`order/src/repair/referrals.rs`). The source audits 200 a second.
It fetches a batch that it no longer holds from its keepers, one at a time, and only while nobody else waits for one. An overloaded node does none of this.

**Cost.** While such children are away or behind: up to 128 KB a second toward the source, or 5% of a capped link, and up to 5% of a core at the source.

**What stays.** A liar on the trails' only way to a source can [drop them](naming-referred-trails-go-astray.md). Above 200 trails a second, the source audits only some. None of these lies is ever delivered.

**Test.** `scenarios/lies-end-undecoded-in-a-relays-store.toml` was an expected failure.
