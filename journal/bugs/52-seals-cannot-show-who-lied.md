# A monitor cannot tell which end of a link lied

**Open.**

**How it shows.** A monitor does not name a relay that seals false bytes to one receiver, or to relays. It does list an honest relay that two lying receivers accuse.

**Why each fix makes the other worse.** Both ends of a link hold its seal's key, so whatever a receiver shows, it could have made itself. A relay that sends false bytes to some receivers, and an honest one whom the
same receivers accuse, give a monitor the same messages. Naming on one witness lets one receiver frame a relay, and naming on none lets every such liar go.

**Weighed, and not built.** Signing every datagram does not help: the liar would send its false bytes under a bad signature, which an accuser can also make up. Receivers could drop such packets before use, as relays do,
which would make them mere withholding, but would still name nobody.

The rule of two receivers stays. The monitor shows each such link and its sender within 5 s.

**A hole in that.** A receiver in a large mesh may report once in 10 to 20 s, after four in a row. A relay that first restarted twice had spent those, and its link was not shown in time.
A link's first false packets now go out whatever is left of the share. That costs one report a minute for each link at most.

**Tests.** Three expected failures in the simulator's `known_bugs.rs`, and `each_link_that_brings_false_bytes_is_shown_in_time_with_its_sender`.

**Closed** by giving the answer that is true: [a monitor names only on proof](../naming-on-proof.md), and shows such a link as `suspected`.
