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

## Each case that cannot be proved

- **Which end of a link made false bytes.** Both hold the seal's key, so a sender that lies and an accuser that lies look the same. The victim names the sender in its own events,
  and monitors show the link as `suspected`.
- **A lie mixed into a liar's hidden packets.** If a relay's parent lies and keeps what it sent from auditors, or the relay is their only way to that parent, then nothing tells it
  from an honest relay. It is listed as `unverifiable`. Relays mix a liar's packets only until the new plan, with `quarantine` off, or where copies cannot serve every receiver.
  Such a relay can do nothing that its parent could not do alone.
- **A lie that nobody decodes.** Fewer than k packets fit some batch, whatever they are. So a lie that ends at relays which hold that few, or have no room to store it, names nobody. It spoils nothing either.
- **A deadline without the means.** The 5 s hold if the receivers behind the liar get processor time, and a monitor is within 2 s of them.
- **Withholding and delay** look like a bad link, and are reported as one once they take over half of a feed. Less than that shows as repairs.
- **Some late lies spoil nothing, and name nobody:** those about an expired batch, those under a plan older than the newest four,
  packets that trail their own voucher by over half a second, a feed's third copy of a generation within a second, and whatever reaches a relay that is done with the flight. All are dropped.
  An inquiry cannot convict on lies that are older than relays hold their emissions.
- **Errors in a [part](../docs/delivery.md)** name only the first liar on its way, and only if the pooled parts decode. Under a plan older than the newest four,
  they name nobody unless the part decodes alone. They count as `corrected`, or above t as `refused`.
- **A node that has not heard of a new key** still judges the old one, until the topology reaches it. Two different topologies
  of one version (`topology_fork`) can make a monitor take one's key for the other's.
- **A brief second lie to a few of many receivers.** If a second liar's child passes its lies to only some receivers, those may not be drawn to inquire before the new plan ends the first liar's cover.
- **An audit needs the true batch.** A receiver whose only uplink exceeds t and blocks repair raises an alarm, and audits nothing.
- **A known liar's errors are sampled** once they outrun the budget. Where they reach a second liar, which lies only briefly and leaves errors of a rank
  that is common already, it can be missed. Above a relay that decodes, a few hundred generations a second are audited for each rank.

## The design in 0.5.0: evidence is held against keys

For today's rules, see [naming](../docs/naming.md#evidence-is-held-against-keys).

Mend it, and [rotate its key](../docs/deploying.md). All evidence is held against a key, so nothing that the old key did
names the relay again, whatever restarts or is replayed.

- A proof convicts a key, and names whichever relay holds it. Renaming the relay, or removing and adding it, changes nothing. Under a new key,
  saved proofs still verify, and name nobody in the running mesh.
- Nodes take a proof whose topology any operator signed, past or present.
- A suspicion is of two keys. The accuser and each monitor keep it in `data/suspected-*`, until either end gets a new key.
- A node takes a parcel only if its plan lists the key that sealed it, and holds false bytes against that key.
- A link report's number holds the version of the topology that it was made under. Its false packets count only at a node
  that has the same version, and from then on while the sender keeps its key. Their reporter signs them again under each version.
