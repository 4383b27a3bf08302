# Referred trails ended at a standby, or at the liar

A tester (a model) of [the referrals](naming-lies-that-nobody-decodes.md) found the first: 60 lies, and no name. The second was known.

**Cause.** Trails went to the nearest source. No plans flow to a standby, so it dropped them. And the nearest way mostly leads through the liar.

**Fix.** A node that lacks a trail's plan asks its relays for it, and keeps up to 32 trails meanwhile. Each trail takes one of three ways, by a secret lot: the nearest by heartbeats, the shortest to the writer, or the one to any source that shares fewest relays with that.
If only one of them avoids the liar, all of 20 trails miss it 3 times in 10,000. A way whose next link is down becomes the nearest.

**Cost.** A referral carries its way, at a few bytes a hop. Only format 6 has that message. Trails may cross drained links.

**What stays.** A liar that is the only way to every source can still drop them.

**Tests.** `scenarios/undecoded-lies-nearer-to-a-standby.toml`, which fails without the fix, and the two `undecoded_lies…` in `sim/tests/mesh/unread.rs`. The first has not been seen to fail, and the second is an expected failure.
