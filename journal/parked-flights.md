# A standby mixes when it is called

**Problem.** In the small mesh, the relay that sent nothing cost more than those that fed receivers. It stood by below a convicted liar, so it decoded, encoded, mixed, hashed and signed every flight, for calls that never came.

It now checks the statement, counts the packets, gives notice, and keeps them unread. A call mixes that flight. So does anything unusual: a short or second parcel, a trail that has gone round a failure, or a child that is awake.
A relay that keeps the stream for an absent child parks nothing.

Costs are µs for a batch of 48,000 B with 1% loss, on six threads of a busy Zen 5 virtual machine, with the builds in turns. The eager design is the parent of 062aa32c.

| | eager | parked |
| --- | --- | --- |
| the small mesh at 1,000 a second: the standby, as a share of a relay with one child in the same run | 1.25 to 1.32 | 0.69, 0.60 |
| two relays at 2,000 a second, of which the usual one is killed after 3.5 of 5 s: a relay | 177, 174, 179, 190, 183 | 143, 141, 149, 143, 145 |
| the slowest batch there, ms | 32, 32, 32, 33, 34 | 35, 34, 34, 35, 39 |

**So it halves a standby, and a detour takes 2 ms longer.** We took that, since the saving is constant and the delay is within the 50 ms. The rest is mostly reading, opening and keeping the packets.

## What else it costs

- A standby no longer sees every false packet. It mixes 150 generations a second in any case, and everything for 3 s once one is false or short. Without that, a starved standby would report itself fed.
- Rare lies that reach only a standby that decodes may go unnamed. They spoil nothing, and a standby that only mixes never saw them.
- Parked flights are not among the [recent ones](what-relays-keep.md) that a relay can repair from. Mixing them all when a child's link goes down would stall it just then, so those requests go further up.

**Since 0.5.0.** A standby below a relay decodes what it parks, as [brief lies went unnamed](bugs/mesh-lies-end-at-a-standby.md).
