# `entry_links` leaves out a link that errors enter on

Found by a tester (a model) of the core, on real processes of 0.5.0.

**How it showed.** A liar fed one substation directly, and two through a relay. The monitor listed only the second link.

**Cause.** An error that one receiver saw alone was dropped if a relay that others suspect explained it. That kept the relay, and lost the link.

**Fix.** Such an error adds that relay's links.

**Cost.** The set may be larger, by links of a relay that is in it already.

**Test.** `a_monitor_keeps_the_relay_that_all_receivers_suspect`.
