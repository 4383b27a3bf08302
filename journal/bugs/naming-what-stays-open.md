# Naming: what stays open

## A relay with faulty memory is named

One flipped bit in an input, a coefficient or an output makes an honest relay sign a false root, and one proof names it.

**Tried,** in the commit "Try checking each mix again before it is signed". The relay mixes and hashes a second time, checks its inputs against their leaves again, and signs nothing if either differs.
On a chain of two relays, with real processes and 6,000 batches of 48,000 B a second, in the test profile on a busy machine:

| a relay's µs for each batch | three runs in turn |
| --- | --- |
| as it is | 124, 123, 123 |
| with the second check | 134, 135, 140 |

**Taken back.** It costs every relay 8 to 14% where overload is a known bug, and closes only part of the window. A bit that flips in the root before it is signed still convicts, and one in a packet afterwards gets the link suspected.
No monitor can tell either from a lie, since the signed bytes are the same. No bits were flipped in this trial.

## A narrow way to the monitor

| the monitor's link, in kbit/s | 64 | 128 | 160 | 256 |
| --- | --- | --- | --- | --- |
| seconds from the first lie to its naming there | 9.2 | 4.7 | 3.9 | 2.5 |

That is `scenarios/failing/proof-on-a-narrow-way-back.toml`, and only the first breaks the promise. The proof already has nearly the whole link.
Leaves are hashes of whole packets, so a verifier needs all the inputs, or the batch that gives them. A batch of 48,000 B takes 6 s at 64 kbit/s.
Hashing packets in pieces would allow a shorter proof, at a cost to every flight. Naming on a source's word would break "only on a proof". Neither was built.

Checked by a second reader (a model): this holds for today's statements, and is no proof that nothing can be done. The header hashes the batch whole and a leaf hashes a packet whole, so no part of either can be checked alone, and a batch need not compress.
Sending the proof by several ways does not help a monitor with one link. Hashes in pieces would lower the limit, but some link is too narrow for any proof. It stays a bug.

**The arithmetic.** The 20th lie comes 0.95 s after the first, so the link has 5.95 s, or 47,600 B with no headers at all. Every proof under today's hashes has at least the batch, which is 48,000 random bytes. So no encoding of it is in time. Three shorter proofs were worked out, and none was built.

| idea | its size | why it does not mend the bug |
| --- | --- | --- |
| In a stage that stirs, an output is one input plus the spares. Show one such sum to be false | about 10 KB | A liar can spoil the spares, and make each sum true again. Only the spares' own sums are then false, and those take every input |
| Show only the end of each packet, with the hash's state before it | 4 KB | A liar can spoil only the start |
| Hash each packet as a tree of four pieces, and show one piece of each | 19 KB, so it needs 27 kbit/s | It adds about a tenth to every relay's hashing. A piece cannot be replayed against a root, so the proof must also open one of the liar's own false packets, which only its children are sure to have |

The first two would pass this scenario, as the lab's liar spoils every byte of every packet. They would not stop a liar that had read the manual.

## Starved receivers

On seed 6 of `scenarios/failing/starved-receivers-name-a-liar.toml`, the liar's only victims have 3.5 ms of processor time in each 5 s. It lies from 3 s on.
The first of them works through its backlog, meets an error at 25.9 s, and names the liar 1.8 s later. So the audit is not what waits, and no other node has the lie.
Reading the newest frames first might meet it sooner. That was not built.

Checked by a second reader (a model): the trace shows where the time goes, but not that it must. The audit took 1.8 s of this share, so the 5 s could be met by a receiver that read a lie at once.
Only below about a third of this share would the audit itself be too slow. No other node can stand in, as the liar sends its statements to its victims alone. It stays a bug.

**Tried: the newest frames first.** Before each round's work, the driver dropped every run of frames that was over 250 ms older than its newest. Of the scenario's 20 seeds, 7 failed in place of 9, and seed 4 named the liar after 25 s in place of 29. It was taken back.
The frames that matter wait in the kernel, or are lost there. By the simulator's costs, just reading the feed takes 0.5 ms of the receiver's 0.7 ms a second, and pulses and acknowledgements take the rest. Its socket overflowed about 3,000 times, and its links went down.

**The arithmetic.** To decode a flight takes about 0.1 ms, so with nothing else to do this receiver could look at one in seven. A liar that spoils just 20 then escapes it once in 22 times, and nearly always at the full rate.
So no design keeps the promise for every such liar. That does not prove this scenario impossible, since its liar spoils every flight. The receiver would have to stop reading most of what it is sent.

## Undecoded lies below a liar that is the only way to a source

[Trails now go round a liar](naming-referred-trails-go-astray.md) where they can. If it is the only way, drops them and answers no repair, then no honest node has both a trail and its batch.
Relays that each hold half could pool their packets, but their only common neighbours are the liar and the receivers that are away. `unread.rs` has the expected failure.

## False bytes

Checked by a second reader (a model): [the argument](../naming-on-proof.md#why-no-rule-can-name-such-a-relay) holds. Tried against it:

- Naming on the word of several relays, or of all the liar's children. Colluders can be all of them, and a receiver must get nobody named.
- Having the sender show what it sent. It shows the true bytes in both runs.
- Moving the accuser to another uplink, to see whether errors follow. Either liar can stop at that moment.

A third reader (a model) considered having the victim refer the trail to a source, as for late lies. The trail is true, so it convicts nobody.

Such errors within t are corrected all the same. Of 1,000 batches, 4 came by repair when two relays were lied to, and none when a receiver was.
