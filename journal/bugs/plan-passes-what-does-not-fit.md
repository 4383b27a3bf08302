# `plan` said "can carry 0.90 times", and exited 0

**Found by** a tester (a model) who planned small batches over narrow lines.

**Cause.** The headline and the exit status came from two tests. The headline counted a plan as unsound if it left a receiver short or overloaded a link, and tried only each stream's first source. The exit status counted only receivers that were left short, and tried every source. So they could disagree both ways. `topology check` was silent on overloaded links too.

**Fix.** The headline's search tries every source, and `plan` fails whenever it is below 1. `check` and `apply` name the links that a stream overloads.

**Cost.** Each step of the search that passes now also plans from the standbys.

**Test.** `plan_fails_exactly_when_it_says_that_the_rates_do_not_fit` sweeps the rate across the limit of a receiver's links and of a standby's.
