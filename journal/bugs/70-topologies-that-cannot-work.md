# Some topologies passed the check and could not work

**How it showed.** A link on `fe80::9%2` was signed, and its relay then could not start. A receiver 131 hops from its source got no repairs. Under k = 1 and t = 25 a liar
was never named.

**Cause.** The signed form of an address has no scope. Each hop takes 25 ms off a request's life of 3 s. A proof holds the packets that a relay mixed, and 51 of 49 KB are
more than the 2 MiB that one may take.

**Fix.** The check refuses link-local and scoped IPv6 addresses, multicast and broadcast ones, a receiver more than 64 links from a source or keeper, and a code for which
3n packets would not fit a proof. The limit is 64 and not the 80 that repair allows, because no audit's route is longer: beyond it a liar near the source would go unnamed.

**Cost.** A deployment with 65 to about 120 hops, or with k of 1 to 3 and a large t, must be changed before its next version is signed. Versions that are signed already still run.

**Left.** The limit is on the shortest path, and a detour round a failure can be longer. The 3n is an allowance: with k under 7, feeds that declare heavy loss can have more spares.

**Tests.** In `topology/tests/files.rs`: `an_address_that_no_node_could_use_is_refused`, `a_receiver_that_repairs_and_audits_cannot_reach_is_refused` and
`a_code_whose_proofs_could_not_be_sent_is_refused`.
