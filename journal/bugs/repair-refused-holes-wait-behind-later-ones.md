# Holes that had been refused waited behind later ones

**Closed.** On a starved chain of real processes, the holes that a relay had refused during an outage came at 11 a second afterwards, while later ones came at 41. The refused ones are the oldest, so they are the first to expire.

**Cause.** A child tells its only uplink of all its holes, but for those that have an entry among its asks. A refusal stayed there until its batch came. So refused holes were asked for only as the window had room, and the rest filled the link.

**Fix.** When a link answers a hole that it had refused, it has a way again, and the child forgets all of that link's refusals. Other answers prove nothing: a batch that nobody has would then be asked for again at every answer.

**Gain.** We simulated a line of two relays, with a receiver that returns after 20 s while its restarted relay has no way to the log. Links had 2% loss and three times the stream's room. These are the batches delivered by 3 s after the way came back, in three seeds.

| delay of a link, and batches a second | before | after |
| --- | --- | --- |
| 40 ms, 20 | 92, 138, 126 | 144, 179, 149 |
| 5 ms, 50 | 576, 591, 594 | 587, 708, 691 |

So the receiver is up to 0.9 s further on. No run lost a batch, before or after. We did not time this change by itself on the real chain.

**Test.** `a_links_refusals_are_forgotten_once_it_answers_one_of_them_and_not_for_other_answers`.
