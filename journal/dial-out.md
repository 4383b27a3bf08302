# Receivers on cellular lines

## Dialling out

Links were told apart by their pair of addresses, in the topology, the driver, the record of former links and the simulator. Behind NAT one of the pair is unknown, and changes.

An end with no address gets a *stand-in*: its node's id as an IP address, with port 0. All that keys by addresses works unchanged, and only the socket and the outlet translate.
Making the address optional would have changed the encoding of every link, and each of those places.

| to learn the true address | why, or why not |
| --- | --- |
| try each waiting link's key on a stray | a relay with 900 callers would open every piece of junk 900 times |
| QUIC's migration | only messages would move a link, and an idle metered one has them once in 15 s |
| a signed challenge of our own | a second proof of identity, which would have to follow key rotation too |
| **a label of 6 B on handshakes, knocks and pulses** | it picks the link, and the handshake or the seal that is there anyway is the proof |

Only the last was built. The replay window is not freshness: a pulse that was held back still opens. So only the latest one moves a link.

A relay cannot knock at a caller that it has not met. Dialling on a timer costs 1,200 B and its repeats for each try, so the caller knocks, and the relay knocks back with fewer bytes.

The simulator uses stand-ins as true addresses, and so passed a driver that sent no handshake's answer at all. The test behind the kernel's NAT found that at once.
There a batch of 48,000 B, sent as the address changed, was confirmed after 0.26 to 0.44 s, and 1.0 to 1.7 s on metered links.

## Metered links

30 MB a day is 347 B a second, for both uplinks and both ways. The rates below are worked out from messages' sizes, and only the totals were measured.

| what | every | about, in B/s | why no rarer |
| --- | --- | --- | --- |
| the receiver's pulses | 2 s | 70 | a NAT changes an address in silence, and the link must follow in 3 s |
| the relays' pulses | 4 s | 30 | a dead relay is found that much later |
| padded pulses | 240 beats | 10 | at one in 10 they alone took two thirds of the budget |
| heartbeats, a tie, progress | 15 s | 100 | `silent` waits for them |
| hellos, monitors' calls | 60 s | 20 | a monitor remembers 64 s of calls |

In the simulator, at 1% loss, ten idle minutes came to 18.7 MB a day. Real nodes in their first minute came to 135, against 262 with no `metered`: each of a session's first 16 beats had
a padded twin, and those now take a minute. On a line that often drops, that would have been most of the bill. They now end once one has crossed, and the same minute comes to 15.
Rationing hellos first held a new topology back for up to a minute, since a hello is also how one is offered. Only routine ones are rationed.

Ties still lapse after 2 s. Longer ones would have saved a command its round trip, and let a paused machine call old commands fresh for 15 s.
Relays pick heartbeats by their serials, since a link that lacks the heartbeat which the other brought is not taken for a way to the log.

## `doctor`

It allowed each of a receiver's links 64 MB of repairs, as it does for a relay, which serves them. A receiver's links hold what it has asked for, so that is now twice its store at most.
At 20 batches a second and `store_mb = 16`, that is 159 MB in place of 265. I took that to hold at any rate, but at 2,000 the queues alone may hold 235 MB, and it asks for 307.
Such a receiver peaked at 68 MB while it took a gigabyte and caught up after a pause. The queues are real limits, so they had to shrink with the figure.

A receiver now sizes its store and queues by its machine. A smaller default store would have slowed large receivers, and left the queues. Above 3.2 GB the defaults are unchanged.
With `/proc/meminfo` made to show 245 MB, and no real limit, `doctor` asked for 204 at a rate of 2,000. The node peaked at 79 MB over a file of 400 MB, with its reader paused for 16 s and itself for 3.
