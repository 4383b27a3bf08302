# Four small faults of the gateways

Found by a tester (a model) of the connectors: the first on real processes, and the next two as leads. I found the last while mending those.

**How it showed.** A receiver's name in another letter case was called a group. One failed `accept` ended the gateway. An unlisted station's interrogation was confirmed. The RTU's gateway gave a ticket for any ASDU, such as a reset, if a publisher asked it directly.

**Cause.** Each lacked a check: of case, of a passing error, of the address, and of the type.

**Fix.** Each has it now.

**Cost.** None.

**Test.** The tests on letter case, descriptors and interrogations in `hosts/test_connectors.py`, and `a_publisher_gets_no_ticket_for_what_is_no_command`.
