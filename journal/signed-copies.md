# Small flights cost what they weigh

## The problem

A substation's line carries 64 kbit/s to 2 Mbit/s, and a command has about 100 B. Three things stood in the way.

- The plan priced every flight at the topology's k, though a small one is [sent with a k of 2](small-batches.md#a-lone-command). It reserved 7.5 kB for what takes 3.
- It sent the feed over a metered line whenever that was the shorter.
- Even 3 kB is thirty times the command. Two T1 lines could not carry 200 commands a second, so all came by repair, with a p99.9 of 532 ms.

## The price

From format 7 the tariff prices a narrow flight as it is sent. At format 6 it cannot, as all sources must divide shared links alike. These are Mbit/s on the last hop for 50 commands a second at 1% loss, simulated:

| bytes | planned | sent |
| --- | --- | --- |
| 20 or 100 | 1.42 | 1.18 |
| 200 | 1.69 | 1.41 |
| 1,000 | 3.05 | 2.78 |
| 5,000 | 6.33 | 5.97 |

The cost is concave in the length, so a mix costs no more than its mean does, but for packets' steps of 51 B. The plan allows for half a step. Waits are still timed for wide flights, so that one large batch among commands does not run them out.

**The trap.** A plan that contains a liar had no narrow flights. On a line that is planned for narrow ones, one lie would then have more than doubled the load. Now a stage that decodes a single feed allows them, as a standby always did. Where stages must copy packets, the planner tries wide flights, and if those do not fit it keeps narrow ones and gives up containment.

**Admission** took every batch to cost 8,000 B beyond its length. With true prices a full batch is about 30 commands, and not 7, so the plan now tells admission that figure.

## Metered links

A metered link has a standing of its own, between good and drained. A flow takes it only for what no unmetered path can carry. It stays a dormant feed, which costs two notices a flight.

## Signed copies

| option | result |
| --- | --- |
| Repair, with cursors that stand ahead | It needs no new code. With correct prices its median was 22 ms, but its p99.9 was 361 to 382 ms. One uplink answers, so each lie and each loss costs a round trip. Answers are not signed, so nobody is named. |
| Coded halves on both lines, in flights 20 ms apart | By arithmetic 1.3 Mbit/s on each line and 48 ms before any queue, and a line's death stops the feed. Not built. |
| A new message that relays push | It would need its own parity, its own word of declining, and its own tallies. Not built. |
| **A feed whose parcel holds the batches** | Built. The p99.9 is 32 to 36 ms on seven seeds, with no repair. |

A feed with no spare packet is a feed of copies. Its parent decodes each generation, and sends a parcel with no packets, whose manifest ends with the batches. So it has the manifest's parity, and everything else that a feed has: it can be declined or ended, and a parent that withholds it is reported.

- **The choice goes by shares, and never by standing.** A receiver gets copies if no unmetered uplink has room for the whole coded feed, and two relays' links each have room for every copy. A named liar keeps sending its copies, as the other line could not carry the coded feed.
- **The relay signs the hashes of what it sends,** under a context of its own. I first thought to flag an ordinary statement. An honest copy, replayed as a statement, would then have been one missed check away from convicting its signer. The proof keeps its layout.
- **The receiver checks both copies** against the header, and the relay's signature only when one is false. In the scenario the liar is named 9 ms after its first lie.
- **The relay audits** the errors that it corrects, as no receiver will see them.
- **Flights keep a quarter of `within_ms` apart** under such a plan. A copy takes about 1.3 kB before its first batch, most of it for the header, the statement, datagrams' heads and parity.

| variant of `commands-over-t1-lines.toml`, seed 1 | p99.9, ms | repaired of 11,751 |
| --- | --- | --- |
| as it is | 32.5 | 0 |
| the liar signs true hashes and sends false bytes | 32.8 | 0 |
| it withholds everything | 33.2 | 0 |
| no liar, and one relay is dead for 5 s | 33.0 | 0 |
| a sealed stream | 33.9 | 0 |
| the honest relay is dead for 8 s, and the liar goes on | 248 | 2,484 |
| one batch in a thousand has 44,000 B | 795 | 12 |

In the last but one, false copies are made up for by coded repairs, as one T1 line cannot carry the coded feed. The last has [since been mended](#a-large-batch-among-commands).

**What failed first.** No copy was sent at all. A relay mixes a clean feed before it has checked it, and then keeps no packet to decode. A stage that sends copies now keeps them.

## A large batch among commands

A T1 line needs 0.23 s for 44,000 B, and 0.28 s with heads and parity. Delivery is in order, so the command behind such a batch can be no quicker. It took 0.78 s.

I first blamed the link, as each large batch showed as repaired. That was a fault, but it cost no time. These are p99.9 in ms, simulated, and then the batches repaired:

| | seed 1 | 3 | 4 | 5 | 6 | repaired |
| --- | --- | --- | --- | --- | --- | --- |
| before | 774 | 779 | 1,625 | 888 | 946 | 11 to 15 |
| admission charges what the line takes | 320 | 508 | 1,626 | 621 | 598 | 11 to 12 |
| and a copy that is crossing is not asked for | 319 | 508 | 1,626 | 621 | 598 | 0 |
| and the trunks declare their capacity | 319 | 296 | 570 | 463 | 598 | 0 |

- **Admission** took each byte for two, which is right for coded packets. A large copy takes 1.3. It also charged each command its share of a flight's overhead, though commands that have queued leave in one flight. That overhead now goes by the time since the last batch.
- **The loss detector** saw no batch for 100 ms, took the feed for silent, and asked for what was on its way. Shards of a long copy now count as a feed that moves. A relay can gain 2 s by sending such shards in vain, which it could already do by dribbling batches.
- **The rest is not the line.** A batch of 44,000 B is 1.5 s of this stream's declared bytes, and a stream may run 2 s ahead. So the second of two close ones is pushed back, unless all links declare their capacity. Then two that come together take two crossings, or about 0.6 s.

Sending half of a large batch down each line would halve that, and give up the rule that a liar costs no round trip. It was not built.

## On real processes

`rankcast lab run scenarios/commands-over-t1-lines.toml` ran its ten nodes on two cores of a host that was fully loaded. On seeds 1 to 3 the p99.9 was 46, 49 and 43 ms, nothing was repaired, and the liar was named 10 ms after its first lie. With no liar and one relay dead for 5 s, the one run had 71 ms, and no repair either.

## What is left

- A copy is still 5.5 times its batches on each line. The header is 260 B of it, and parity for one loss in 100,000 is a third, though the other line covers most losses.
- Streams divide a shared line by their coded prices. That is fair among streams of commands, and gives such a stream too much beside one of full batches.
