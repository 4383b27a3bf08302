# What a parent sends a receiver that takes only its own

This is the last hop of [addressed-only](addressed-only.md). How the receiver knows that nothing is missing is [another matter](own-accounts.md).

## The problem

[Signed copies](signed-copies.md) send every flight whole. A substation on 64 kbit/s can take about 8,000 B a second, and its stream may bring 100 MB. Its parents must pick out its batches, at a cost that does not grow with their other children, and a parent that alters or withholds one must still be found out.

## How the batches travel

| option | why or why not |
| --- | --- |
| A feed of copies, with fewer generations | It was the first design. But a parcel passes the gate only under its plan, so each new plan would have to cross the narrow line before the next command could. A plan for 900 receivers takes over a second there. The feed's notices and serials assume that every flight comes. |
| A cursor that stands ahead, in repair | One uplink answers, and unsigned. With copies that had a p99.9 of 361 ms against 32. |
| **A parcel of its own, beside the gate** | Built. The source's header vouches for each *extract*: a generation, or one record of a bundle with its Merkle path. The receiver reads it with no plan, and needs one only to name a liar and to know which uplinks owe it batches. |

A parent sends records while they are smaller than their bundle, and then the bundle. Children with the same batches share one signature and one set of frames, so a command for everyone costs a relay one signature.

A relay decodes only the generations that may hold a child's batch. The header tells that for a lone batch. A bundle must be decoded to tell. A stage with no other child parks the rest, as a standby does. It still decodes those if a relay feeds it, or a liar above it would go unnamed.

## One uplink

With one uplink, recovery must not rest on sending again. So each extract goes in the short form of the stream's code: its bytes, and 2t payloads of parity. It uses the topology's k, whatever the flight's. A narrow flight's k of 2 would make an extract five times as long, and a k of 36 adds 408 B to one of up to 1,836 B.

The header and the signature are not coded, as they are not on any other link. A parent that spoils those has only withheld.

## Naming

A signed copy's statement lists each generation's true hash, so a proof needs no bytes. That does not carry over: a record's path may be false though its hash is true, and so may parity. So the relay signs the hash of each extract just as it sends it, and the proof holds the extract. One rule then judges all kinds: it is false unless it verifies against the header and its parity is what an encoder gives.

The statement follows from the header, the stage and the extracts, so only its signature is sent.

A second reader (a model) looked for a way to convict an honest relay, and found none that a source's key is not needed for. I then found that ten bytes could claim a coded length of 49,152 B, and have the receiver decode that, 2,048 times in a parcel. An extract of the wrong length is now not decoded.

## Withholding

The design had heartbeats' counts tell each link what it owed. But their windows overlap, and a sum of their news needs the receiver's whole account. Instead a link owes each own batch that has turned up by any way, from the first heartbeat after it came up or entered the plan.

Only signed batches that are the receiver's own count, and each once. Otherwise a liar could push others' batches, or old ones, and have the honest link charged.

**A wrong charge.** I then ran ten kinds of liar above a relay that has such a child. With errors beyond t, the honest relay could not decode, pushed nothing, and was reported as withholding. A relay that mixes passes such packets on, so it had never needed an excuse. What a stage owes as copies and cannot decode now counts as not emitted, so the relay pleads starvation and the blame moves up. A liar that spoils only one child's batches, in a stream that is mostly others', leaves the relay without that plea.

**The limit:** a sole uplink that withholds repairs too is not charged, as nothing turns up. The receiver shows as `behind`, and no plan could go round that link anyway.

## A feed that never gave way

I first gave these feeds no states at all, reasoning that a few commands fill no line. That lost data. A receiver may have many own batches, and a subscriber that returns needs the line for its backlog. With 5.8 Mbit/s of own batches, simulated:

| line | expired, with no states | now |
| --- | --- | --- |
| one of 14 Mbit/s, and 5 s left before expiry | 821 | 0 |
| the same with its capacity undeclared, and 15 s left | 1,403, and 319 of another subscriber's commands stale | 0, and none stale |
| two of 7.5 Mbit/s | 1,807 | 0 |

The parent now ends a feed of extracts by the same rule as any other (F11), and says why. The current subscriber's batches then come by denial and repair. In ten more variants nothing expired or was stale, and the slowest command took at most 105 ms longer than at an ordinary receiver.

## The plan

I first meant to price the last hop by the receiver's own rate, in every place that prices a feed: the division among streams, the packing of trees, admission and the report on catching up. One rule does better. The graph gives such a line an infinite capacity and no load, so all of those pass over it unchanged, and the report checks the real capacity by itself.

The receiver gets the best two uplinks that can have the whole stream, from different relays if possible. A metered, drained or too narrow line is never the second. A line is always priced as coded, since a failure must not move it to an encoding that it cannot carry. With two uplinks it therefore carries about half of what the plan asks for.

My first version left a receiver out of the plan while both its lines were down. It now keeps its feeds, as others do, so it waits for no plan when a line is back.

## Bytes

This is `scenarios/addressed-on-64-kbit-lines.toml`, seed 1: a command of 20 B a second, on two lines that lose 1%.

| | both lines, kbit/s | median, ms | slowest, ms |
| --- | --- | --- | --- |
| as first built | 40.1 | 107 | 272 |
| the statement is not sent | 38.3 | 98 | 249 |
| the shards are counted by the parity that they will really get, which may be one | 35.8 | 81 | 222 |

Parity could shrink further where two parents send, as both must lose a command. I kept each line at one loss in 100,000: beside a liar, one in 1,000 would be the p99.9.

**One byte too many.** Repair's cursor got a flag that asks for extracts, and so grew by a byte for every receiver. That alone took a scenario of starved receivers from 3,230 to 3,908 ms, past its limit. Over 16 seeds the mean rose by 9%, and we do not know why it did not even out. The flag now takes no byte when it is off, and all 16 are as before.

## What is left

- A command takes several times [what it does by NATS](../docs/alternatives.md#narrow-lines), and on both lines. The header is the largest part, then datagrams' heads and parity. Parity is sized for one line alone, because the other may be a liar's.
- A stage that has only such children still mixes n packets of each flight that it does not park, since repairs are served from those.
- Such a receiver rules out the quick mending of one tree on a mesh without caps, as it has two parents.
