# Ages that survive stopped clocks, and start at the call

Ties still lapse as described here. [One stream clock](stream-clock.md) has replaced the stand-ins, the listed stops and the re-dating.

## The problem

A receiver kept its tightest tie to the source's clock for good. A tie from before a stop of the receiver's clock is
always the tightest, so 95 s after a pause of 5 s a batch that was 3 s old had an age of 191 µs. Slewing did the same.
And age began when the source read a batch, so one that waited 20 s for a takeover arrived 5 ms old.

## Ties that lapse (545dcec)

Only a nonce drawn after a stop says anything of the time since. Heartbeats show a stop at once on an honest path, as
readings from the future, but a relay that delays them by the stop's length hides it. So for a stop to mislead for 2 s at
most, every receiver needs an answered nonce in every 2 s. We draw one a second, which leaves a second for detours.

That is 25 times the nonces. These are messages a second for one stream, in `crates/order`'s simulated world, with a
grid of 160 relays, 900 receivers and 2,104 links. It has no jitter, which flatters the last row.

| design | messages | most that an age was too high |
| --- | --- | --- |
| 0.3.0: a tie every 16 to 32 s | 4,200 | 105 ms |
| every second, at random phases, gathered for 1 ms at each hop | 23,300 | 55 ms |
| every second, 32 neighbours to a phase, not gathered | 20,100 | 29 ms |
| both, as built | 10,400 | 53 ms |

The phase is on the source's clock. A receiver knows from its last tie when its nonce arrived, so neighbours' nonces meet at
every relay on the way with no word between them. The middle rows are one-line changes to the last, and were not committed.

**Long ways.** With a round trip over 1 s no tie could always be current. Lengthening a tie's life by its measured round trip
would keep ages known on any slow mesh, but lets a relay stretch the 2 s. So the life follows the topology's delays, and
on a way that is slower than declared, ages become unknown.

## Wrong guesses

- *The newest tie is enough.* It understates whatever was accepted before a stop of the source. An age is now the greater of
  that and the age by the ties just before the batch. A receiver that starts later has none of those, so the source finds its
  own stops by its keepers' clocks, and lists them in fresh heads.
- *A dead writer's ages may simply lapse.* Then every takeover made stale all that a subscriber had yet to read, and a test of leases
  said so. Keepers' clocks now stand in. Wall clocks could have, but no promise rests on those.
- *Nonces find their way as they did.* A slow one had cost nothing. Now a liar could silence a receiver by teaching a relay
  to wait 3 s, and a suspension of 0.5 s gave a withholder every other nonce: 90 of 12,480 batches went stale behind one. Nonces
  now learn no patience, a link sits out 4 s, and a late nonce brings the next forward. None went stale.
- *Ages are settled once given.* A batch may then wait minutes for a slow reader. Passing ties on to the feed and both clients
  would have been exact, and three copies of the logic. Instead a proven stop is added to what waits in the feed, and
  ends any call with batches on loan (8c92b14). That also works for clients that know nothing of it.

## From the call (278fee2)

An offer could say how long it has waited, but then its time in a socket, while the source is paused or pushes back, is lost.
So replies bring the source's clock, and an offer says when it was made on that. The source backdates the flight's header,
so receivers of 0.3.0 get true ages too. A time for each batch would have needed a new header. The price is that a flight holds
only batches made within 25 ms of each other.

## On real processes

Nodes were built with rustix's libc backend, and a preloaded `clock_gettime` took the length of a `SIGSTOP` off their clocks. With stops of
1 s and 5 s at each end, a quick and a slow Python reader got no age that was too low, and 2 s later none was over 20 ms too high.

## The design in 0.5.0: the age of `publish`'s input

For today's rules, see [`publish`](../docs/cli.md#publish).

A batch's age runs from the start of the command if it comes from a file, and from when it was written if it comes from a pipe, even one that waits its turn.
What an input already holds at the start has no time of its own. It counts, by the wall clock, from when an unnamed pipe was made, a terminal opened or a named pipe last written, and in a socket from the start.
The last two may be too late, so let a program that writes there end with `publish`, or use a client library.
