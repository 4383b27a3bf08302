# The monitor asks

## The problem

A day after an incident, nobody could say who had sent a command or when each substation had it. Batches expire in minutes, and receipts exist only while a publisher waits.
At full load that is 12,000 batches a second and 900 receivers: 11 million facts a second, if each were stored.

## How the facts get there

| option | why or why not |
| --- | --- |
| in each node's progress | It is sent once, 24 KB a second at most, and a source needs 90. A monitor's restart would leave "has not" on record for receivers that had. |
| nodes push, and monitors acknowledge in their calls | The calls flood a list of 1,085 numbers to every receiver, and each node keeps a queue for each monitor. A source that dies takes its last batches with it, which are the ones that an inquiry wants. |
| the monitor subscribes | 576 MB/s, and no receivers' times. |
| **the monitor asks** | Other nodes keep only a ring. The monitor's bookmark is the one state, so catching up is the usual case run longer. What no source remembers, a keeper reads from the log. |

Questions carry their routes, so relays keep no table and check no signature. A route that fails makes its links and relays dearer for that node alone. With one table for all, every dead substation would push the others off good routes.
A source holds a question until it has news, and a receiver is asked only while it may lack something, so an idle mesh sends receivers nothing.

I first had one job take the sources in turn. A dead standby would then have held each round up for its timeout, so each source has its own.

## What is stored

A receiver gives each batch its own time, up to ten times a second, and beyond that one for each row of batches. By arithmetic the full load then takes about 1 MB a second, half of it for the batches.
Segments are only appended to, and each block has a label that a search reads in place of an index. A database would have given one, but lanes do no IO of their own, and the simulator could not have crashed it.

- The bookmark is saved after the segment is synced, and any disk error starts again from it. So a crash repeats records, which a search passes over, and loses none that a node still has.
- When a segment goes, marks may go whose batch is recorded in a later one. That batch would show as never received. So each segment opens with how far earlier marks reach, and a search shows nothing below that.

## What it turned up

The new traffic moved a seeded test of withholding, which then failed in 3 of 12 seeds, and in 4 of 12 with the history off. A relay that drops 60% has a sample above half now and then, which withdrew the verdict after the source had acted and before the monitor had. Now it takes three quarters, and all 24 pass.

## Left open

A receiver's times are in memory until it is asked, which by arithmetic takes 0.3 s on a small mesh, and 11 s when all six streams of the whole grid are busy. They carry no history, so after a fork of the log a time may be of the other batch.

## The design in 0.5.0: gathering

For today's rules, see [the batch history](../docs/history.md#how-a-monitor-learns).

The monitor asks, by routes of its own choice, under a key that it shares with each node. So a relay can change nothing, and one that drops questions is gone round.
It hears of a batch within a second, and from 900 receivers within 2 s for each busy stream. It takes at most 5% of a capped link for each node that it asks, and yields to all other traffic.

A monitor that has been away catches up. Sources remember a minute of a full stream, and keepers supply the rest from the log, with the time of signing for that of the commit.
Receivers remember their last 8,192 times in each stream.
