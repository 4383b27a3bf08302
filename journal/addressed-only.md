# A receiver that takes only what is addressed to it

**This is a design. None of it is built,** and its figures are arithmetic. It rests on [signed copies](signed-copies.md) and [denials](denials.md), which are.

## The problem

Every receiver gets every batch. On 0.6.0, 20 full batches a second for other substations filled both 2 Mbit/s lines of one substation, and 1 of its own 30 commands was fresh. With `addressed_only = true`, others' batches should cost it under 20 kbit/s, even at 2,000 a second over 900 names.

The hard part is the second promise. The receiver must know that it has missed nothing, from signatures of the log alone, and as soon as it would today.

## Options

| how it knows | cost for others' batches | verdict |
| --- | --- | --- |
| It gets every header. | 100 B each, so 1.6 Mbit/s at 2,000 a second | Too much. |
| It asks for a denial before each delivery. | none | A round trip to the keepers for each command, and a signature for each receiver. Kept as the fallback. |
| Heartbeats hold a Merkle root over each badge's last number. | a path of 320 B for each heartbeat | Every relay must rebuild the table, and one that has restarted cannot. |
| **Each batch links to the last for the same addressees, and heartbeats say who has had any.** | 113 B a second for 900 receivers | Chosen. |

## Rules

An *audience* is a badge, a large set's hash, or everyone, as in the keepers' address index. A receiver's audiences are its badge, everyone, and the sets that hold it. An *own* batch is one for any of those. All of this needs format 7, and a stream has it only while one of its receivers is `addressed_only`.

The writer:

- **A1.** It keeps the last number of each audience in memory, from a number `since` on. A new writer starts empty, with `since` at its first number. A batch costs it time for its listed badges alone, however large its group.
- **A2.** A batch's signed entry has its *back links*: for each listed badge, the last number that was for that badge; the last for everyone; and the last for any large set. Each is a distance, and one that would pass `since` stops there.
- **A3.** A batch for everyone or for a large set has no room for 900 links. It has a *recent map* instead: the receivers that have had a batch of their own since the last digest (A4), and that digest's number.
- **A4.** Once a second the writer signs a *digest* with its heartbeat: a range of numbers, a bit for each `addressed_only` receiver that had an own batch in it, and the topology's version that gives the bits their meaning. Ranges abut, so a dropped digest leaves a visible hole. For each set bit it also gives the last such number, in a Merkle tree whose root it signs.
- **A5.** The heartbeat after a last flight carries a digest too, so a lost last command is noticed after 20 ms, as today.

The receiver:

- **A6.** It keeps the runs that are *accounted for*: own batches that it holds, and runs that a back link, a clear bit or a denial shows to be others'. It delivers an own batch only when all before it is accounted for. This one rule is the second promise.
- **A7.** Whatever a signature shows to exist and nothing accounts for is a hole. It states that in a cursor, marked `own`. A parent answers with the own batches in it and their links, and leaves the rest to a denial.
- **A8.** A link that stops at `since`, a change of groups and a long cut all end in one question for a denial. No other case is needed.
- **A9.** A run of others' batches has no history until the next own batch or heartbeat gives one. So it cannot check that one batch follows another. It takes the header's `epoch` and the voids, and a digest's history at its end. **This is the weak point:** see below.
- **A10.** It is `behind` by its own holes alone. Its receipts speak of runs that are accounted for.

The relays and the plan:

- **A11.** The plan gives it two feeds of copies, whatever its lines' width. With one uplink it gets a feed of coded copies: each own generation's n packets in `Body::Short`'s form, so that errors within t are corrected with no round trip.
- **A12.** A parent sends only generations with an own batch. Of a bundle it sends only the own records, each with its path to the bundle's root, as an attestation has. It signs the hashes that it sends.
- **A13.** It sends such a child one heartbeat a second, and each that has the child's bit set. A busy stream's ten a second would take 25 kbit/s.
- **A14.** A link is charged with withholding by own batches alone, which digests count.
- **A15.** The plan prices the last hop by the receiver's `addressed_rate` and `addressed_bytes`, and leaves it out of the stream's fullest link. So its line caps nothing, and a file for a substation on fibre goes at once.

## Shapes

```rust
// topology: Extensions::addressed_only: BTreeMap<NodeId, OwnRate>
struct OwnRate { batches_a_second: u32, bytes: u32 }

// wire::flight: beside `Addressees` in a batch's entry, so under the header's signature or the bundle's root.
struct BackLinks { since: u64, everyone: u64, any_set: u64, badges: Vec<u64>, recent: Option<RecentMap> }
struct RecentMap { from: Seq, version: u64, bits: Bytes }

// order::heads: HeadTail::digest
struct Digest { seqs: Range<Seq>, version: u64, bits: Bytes, lasts: Hash }

// evidence::PlainCopy gains records of bundles; order::message::Hole gains `own: bool`.
struct OwnRecord { generation: u8, inclusion: Inclusion, payload: Bytes }
```

## To settle first

1. **Large sets between own batches.** `any_set` may point at another group's batch. The parent then sends that batch's entry without its bytes, about 400 B, whose own links lead on. If groups are busy, that passes 20 kbit/s. The other way is for the writer to keep a last number for each of the few `addressed_only` members of a set, which costs it time in their number.
2. **A set bit in a recent map** says that there was an own batch, and not which was the last. The receiver would wait for the next digest. Signing a digest with every batch for everyone removes A3, at the price of a tree over the receivers that have been addressed since.
3. **Numbers used twice (A9).** A full receiver notices a fork at its next batch. This one would not, unless each back link also carries 4 B of the linked batch's history. I would pay that.
4. **The store** holds whole generations, and `Batch` points into one. A record of a bundle needs a second kind of holding, in the receiver's store and in the ring to its clients.
5. **Denials are bounded,** at 8,192 holes, which is enough for alarms and not for delivery. For batches that it keeps, a keeper must answer exactly: from its index's slots within the retention time, and from its checkpoints beyond.

## Three people

| who | files | first test |
| --- | --- | --- |
| the log | `topology` and `inventory` (the key and the column); `wire/src/flight` (`BackLinks`); a new `log/src/writer/back_links.rs`; `order/src/heads` (digests, A13); exact denials in `log/src/address_index.rs` | For random logs, writers' deaths and changes of groups, the links and digests account for just the others' numbers. |
| the way down | `plan/src/{tariff.rs,layout/copies.rs}` (A11, A15); `evidence/src/plain.rs`; `carry/src/{outlet.rs,mixer/transit.rs,collector/copies.rs,tally.rs}`; `order/src/repair/parent` (A7) | Others' batches cost a narrow line nothing, and a false record names its signer. |
| the receiver | `order/src/receiver` (A6 to A10, in `others.rs` and `denials.rs`), its store and ring; `receipts`; the lab's addressed traffic, its liar that omits single commands, and its checker; the manual's page on lines | A relay that omits any one command, or any one digest, is found out within a heartbeat. |

The first two can start at once if the shapes above land first. The third can begin with the fallback alone (A7, A8), which is correct and slow, and then take links and digests as they come.

The comparison with NATS on the same lines, and the mesh of 9,000 substations, come last.
