# Addresses filter at the cursor

## The problem

Substation 55 read 17's breaker command, and only its own code kept it from acting. A stream for each substation would take a source and three keepers.

## Choices

- **Ids under the signature, and not names.** Were a group looked up at the receiver, a replay after a change of the group would hand an old command to a new member, and two receivers with different topologies would disagree.
  The source resolves names once. A set takes a few bytes as runs, or about 115 as a bitmap of 900.
- **Every receiver still gets the batch.** Sending only to addressees would need a plan for each set, and holes in the hash chain. So addresses hide nothing, and save no bandwidth.
- **The cursor filters,** before any queue. A passed batch then takes no credit, waits for no tie, and a row of them is one event. In the service it would have left embedded feeds unfiltered.
- **Inside the node it is a kind of gap.** A new variant of `Delivery` would stop embedding programs compiling, and gaps already move positions, carry a history and fold together. Release 0.4.0's clients end at any unknown event or cause, so theirs says "expired", with a flag that newer ones can read.

## Sending to all by mistake

An older source passes over a field that it does not know, so the clients refuse to address unless the opening says that the source can. They refuse an empty list too, and the source refuses a name that stands for no receiver of the stream.

## Hidden, but not forgotten

If a consumer acknowledged only its own batches, a restart after a quiet hour would resume among others' expired ones, and report a gap. So passed batches acknowledge themselves once all before them are.
My first version remembered only the latest row, and a test that read ahead of its acknowledgements found the position stuck. Those acknowledgements wait for the next repeat, or 900 idle consumers would each write their disks five times a second.
A program that stores its own position has the same need, so it can ask to see the event. So does `subscribe --format json`, whose readers may check that numbers have no holes.

## Left open

A batch for others that expires unread still shows as a gap, since nothing says whom it was for.

## Who counts in a wait

At first the client put its `to` names in the place of `all`. An outside check got two false receipts from that. A group that had changed since the commit stood for other receivers, who confirmed a batch
that its only addressee never had. And a consumer "took" a batch that it had only passed over.

| option | why not |
| --- | --- |
| Receivers leave what they pass over out of their receipts | Most batches are for others, so runs would not be bounded. A group that has shrunk would still be confirmed. |
| The outcome carries the addressees back to the client | A repeat at a new writer may have been committed with others. |
| **The writer goes by the signed batch** | Chosen. It remembers its own latest, and fetches any other from the keepers, as for a repair. The clients lose their copy of the rule. |
