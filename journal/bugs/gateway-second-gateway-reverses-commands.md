# Two gateways reverse a breaker's commands

Found by a tester (a model) of the connectors' fixes, on real processes.

**How it showed.** A "close" that waited in one gateway's burst operated after a later "open" from another gateway.

**Cause.** The RTU's gateway went by the order of first batches, which a burst delays.

**Fix.** It also goes by ages, between different publishers.

**Cost.** Commands from two gateways that are closer than their ages' error may still pass in either order, or the later be refused.

**Test.** `test_an_earlier_command_does_not_follow_another_gateways_later_one`.
