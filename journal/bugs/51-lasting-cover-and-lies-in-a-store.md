# A colluder under lasting cover, and lies that ended in a relay's store, named nobody

## Lies in a store

**Cause.** A relay whose children were away decoded for its store and corrected the errors. Only receivers audited, and none ever got them.

**Fix.** The relay audits them itself. Convicting a first liar takes only the trail and the true batch, so each recent emission keeps its trail. That also covers the seconds
before a dead link is found down, which sending a sample to the children could not.

**Cost.** At most 5% of a core for each stream and rank, while there are errors. Trails count in the store's budget. **Test.** `scenarios/lies-end-in-a-relays-store.toml`.

**Left.** A relay with too few packets to decode cannot see an error, as any such packets fit some batch. The liar is named once a receiver pools them as parts, but not if the relay restarts first.
The relay would have to fetch true batches on the chance of a lie, over the very links that are too narrow for them. The expected failure is `scenarios/failing/lies-end-undecoded-in-a-relays-store.toml`.

## Lasting cover

**Cause.** The colluder cites packets that its accomplice altered and hides, so it looks like an honest relay behind that accomplice. Quarantine removed the cover only if the plan had another way.

**Fix.** In format 4, a plan marks each child of a convicted liar that gets rank n. That stage must decode and mix the true batch, and a proof against it needs only the batch.

- A stage that fails to decode must be able to say so, and a colluder would then always say so. So it may pass on at most k - 1 packets, which nobody can decode.
- It does not simply send nothing. Its link would be reported as withholding, repairs would wait for a heartbeat, and a liar further up that took the errors above t would be hidden,
  since no receiver would get the trail.
- Decoding hides liars further up from receivers, so the relay audits what it corrects, as for its store.
- It counts those errors apart. As `corrected` they would have raised `ErrorsWithoutAName`, since monitors explain only receivers' errors.
- A relay cannot make inquiries. So no stage decodes below an unconvicted relay that has passed on a liar's errors.

**A hole in it.** Monitors repeated `refused` and `corrected_at_t` for receivers alone. So behind a decoding relay, errors above t showed neither in `rankcast status` nor in alerts that read only
monitors' pages. Both now include relays. The console's `refused` figure is still the receivers'.

**Weighed on paper, and not built.**

- *Inverting the mix.* With the parents' leaves, m outputs give the m inputs, and a mismatch convicts. But the liar chooses m. Every slice has a spare, so it can cite n + 1 packets and
  let n through, which is enough to decode and one too few to invert. Guessing each input's error instead takes 256^t hashes for every verifier. Leaves would add 2% to all traffic.
- *Linear checksums in statements.* The liar knows the checksum before it lies, and picks an error that it does not see.

**Cost.** Format 4 has a new rule for statements and a new form of proof. Below a convicted liar that plans cannot avoid, a relay decodes and encodes every generation. In one real run on a busy machine,
at 500 batches of 48,000 B a second, it took 385 µs for each where the next relay took 276. The full rate has not been run. Errors above t are
`refused` there, and only `short` at receivers. A generation that such a relay cannot decode is of less use to a receiver that has a second feed.

**Beside df1fb0e,** with real processes, on a chain of a liar and two relays. Under format 3 no relay decodes, and old and new receivers corrected the errors. `apply` refused format 4. When that was put in by hand,
the liar's child decoded, and the old nodes below it got nothing until they were upgraded. They then had all 852 batches exactly, and only the liar was ever named.

**Left.** A colluder that gets less than rank n cannot be made to decode, and neither can any with quarantine off. All that honest nodes then see is fewer mixes than it had inputs, and hashes of packets
that only the two hold. For any such view there are inputs that an honest relay would have mixed the same way, and only the hidden packets show that they are not the signed ones. Such a colluder can do nothing that its accomplice
could not do alone, and is listed as unverifiable.

**Tests.** `scenarios/second-liar-under-lasting-cover.toml`, `second-liars-brief.toml` and `second-liar-defeats-a-decoding-relay.toml`, and `crates/evidence/tests/naming/decoding.rs`.
The expected failure is `scenarios/failing/second-liar-under-cover-with-half-the-rank.toml`.

**Since format 5** a colluder with less than rank n [must copy](../containing-liars.md), and that scenario holds. Lies that nobody decodes remain a limit.
