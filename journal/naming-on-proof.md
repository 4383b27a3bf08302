# A monitor names only on proof

## The problem

A relay can sign true roots and seal other bytes. The next node knows who did it, since only the two hold the seal's key. For that same reason it can show nothing.
Monitors named such a relay on the word of two receivers. That broke both halves of the promise, and three expected failures showed it:

- Two lying receivers got their honest uplink named.
- A relay that lied to one receiver, or to relays, was named nowhere. A relay that got false bytes did name the sender, but the monitor showed only a bad link, for a minute.

## Why no rule can name such a relay

Take a link from S to R, and two runs. In the first, S seals false bytes and R honestly reports them. In the second, S is honest, and R makes up the same bytes, seals them
with the key that it shares, and reports them. S sends everyone else the same messages in both runs, and so does R. Any other node therefore does the same in both.
If it names S it names an honest relay in the second run, and if it does not, it misses a liar in the first.

More accusers do not help: m of them may all lie. Nor does signing each datagram. The liar sends its false bytes under a bad signature, which an accuser can make up too.
A signed receipt from R does not help either, as R signs for whatever it pleases.

What is certain in both runs is that one end of the link lies. So that is what a monitor says: `suspected`, of the link and both its ends.

## Options

| option | honest relay named | liar shown | |
| --- | --- | --- | --- |
| one accuser names | by any liar | always | no |
| two receivers name, as in 0.4.0 | by two liars | not for one victim, nor for relays | no |
| only the link report, which lapses after a minute | never | unless the monitor was away for that minute. Plans go back to the liar every minute | no |
| a suspicion that lasts as long as both keys | never | always | chosen |

The third is the least code, and would have undone the fix of [bug 50](bugs/50-witnessed-naming-is-lost.md).

## What was built

`protocol/src/mesh/suspicions.rs` is a stored set of pairs of keys. An accuser's link report carries its suspicions for as long as they stand, so they reach monitors and
sources by the flood that exists. That deleted the second way, a counter in each word of progress with the liar's key in its name. A monitor stores what it hears,
and opens 0.4.0's file `witnesses` as suspicions. No message changed, so 0.4.0's accusers are heard too. A monitor of 0.4.0 still names on two receivers until it is upgraded.

Bug 50 had turned down a finding that never lapses, as one receiver's fault would take its link out of plans for good. That cost is real, and small. Plans only prefer other links, and use a suspected one
where there is no other. An accuser can hurt only its own inbound links, which it could always report as down. A new key for either end clears it.

**Found on the way.** A relay noticed false packets only at the end of a sample of its feed, and a sample ends at a heartbeat. So a liar that also kept heartbeats back was never accused by a relay.
False packets now count at once.

**The checkers.** The lab's had taken any honest node's naming as enough. It now also demands the link at each monitor within reach in 5 s, a proof with every naming at a monitor, and a liar at one end of each
suspected link. It also counts false bytes to a relay that has no other feed. The second checker demands the same, and takes a suspicion only for the kinds of lie that leave no proof.

**Tests.** `crates/sim/tests/mesh/suspicions.rs`.
