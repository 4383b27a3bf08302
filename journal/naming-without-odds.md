# Naming without odds

## The problem

Up to 0.3.0 a receiver decoded packets whose voucher had been lost. If they were wrong it asked the uplink for the voucher, and
named it after a run of failures. We had tuned that rule three times ([auditing](auditing.md#no-statement)).
`honest-long-lossy-links-behind-a-liar.toml` beat it again: on 200 ms links that lose 35%, the open requests all time out after
the liar stops, and count as a run. Both receivers named the honest relay between them and the liar.

## Options

| option | why not |
| --- | --- |
| Cancel open requests when a voucher comes | It hides this case. An honest relay behind a bad enough link still looks like a liar that sends no statement, so some loss pattern beats every such rule |
| Decode such packets, and name nobody | A liar could then spoil generations for good by leaving out its statements |
| Hold a parcel's packets at the receiver until its voucher comes | It needs a second waiting room, as the relay had, and the link's tally would count packets that are of no use |
| **Open no parcel until its whole manifest has come** | chosen |

The last is one condition in the gate, which relays and receivers share. Frames already waited there for their label. It removed the
requests, the runs and the grace period, the record of which packets came, the relay's waiting room, and the entry links behind a
lost voucher. The link's tally now sees such a relay as withholding, with no new kind of report. The voucher is still not read on the
clean path: it only has to be there.

The price is paid on links that lose far more than they declare, where a lost manifest now costs a repair.
`lab sim --campaign lossy-liars --seeds 600`, just before and at 2b9a887:

| seeds in which | before | after |
| --- | --- | --- |
| an honest relay was named | 42 | 0 |
| a liar was named late | 10 | 0 |
| a receiver missed batches | 44 | 46 |
| a receiver lagged | 188 | 203 |

The last two rows are repair's. A receiver's clean path took 456.26 million instructions for 400 batches in flights of 8 both before and
after, and 606.19 against 606.07 in flights of 1 (callgrind on `Collector::frames` and `tick`, dev profile, 1% loss). Release 0.3.0, which has no
top-ups, took 456.10 and 605.49.

A relay still answers requests for vouchers. We first deleted that too, and then saw that a 0.3.0 receiver counts silence toward a run.

## What else left the auditor nothing

We went through every way out of `Case::examine` that named nobody.

- A valid statement for other generations than the packets', and a trail that conflicts with itself, counted as "no voucher". No honest
  relay sends either, so both are false bytes now. At a relay the first was not even reported, since its packets counted as having come.
- A generation that failed to decode was audited only if its repair came within the flight's half second. A liar can delay repairs.
- An audit waits for late packets, and a few 3 MB manifests made the receiver shed the flight first.
- A second liar that forged its parent's statement was only ever a suspect, because nobody answers for a forged statement's packets.

## Evidence against a key

A `false_packets` finding named a link, and lasts a minute, or for good if its signer dies. A monitor that restarted after a key's
rotation took it for news of the new key.

Clearing the finding at the receiver mends the reported case, and not a dead receiver's report or a replayed one. So the report has to
say which key it means. A new field would be simplest, but 0.3.0 refuses a report with trailing bytes and would not pass it on. The field would have to
wait for format 3, and until then no monitor could name on witnesses. Instead the report's number carries the topology's version
in its high half, as a ZooKeeper transaction id carries its epoch. Older nodes see a number that rises.

A reader could keep old topologies to look the key up. A restarted one has none, so reporters must sign again under each version anyway, and
then the reader needs only its own.

Our first tests passed for the wrong reason. The simulator dropped a node's previous key, which the real node keeps, so receivers
behind the rotated relay never heard of the new topology.
