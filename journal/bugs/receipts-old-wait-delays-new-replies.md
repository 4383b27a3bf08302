# One wait for an old reply delayed every new one

**Found by** a tester (a model), on real processes. A receiver held 1,200 replies of 4 KB that nobody had asked for. After one wait for an earlier batch, a new command's reply came behind all of them.

**Cause.** A query asks for the replies from one number on, and the receiver sent those in order.

**Not chosen: sending only what is awaited.** A program that sends a job, and then asks for the replies one by one, would pay a query for each. Sending ahead is what makes that quick.

**Not chosen: strict priority.** Many overdue replies would then hold up a new one.

**Fix.** Consumers' queues already took turns. Each consumer now has three: new replies, those that the writer has reminded it of, and those that are sent ahead. No message changed. The new reply took 4.68 s on 0.6.0, and now takes 0.01 s, in one run of each.

**Test.** `mesh/replies.rs`: `replies_that_nobody_waits_for_hold_up_neither…`.
