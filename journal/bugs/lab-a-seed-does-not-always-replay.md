# A seed did not always replay its run

Found by a developer, in the simulator. df1fb0e has it too.

**How it showed.** One drawn scenario, with jitter, packets up to 1 s late and dozens of restarts in 3 s, gave other figures in each of seven runs.

**Causes.** A trace of every datagram, compared between runs, showed two. Both read bytes with a key that they were not masked with.

- A handshake's late packet, addressed to an id that had been forgotten, was unmasked with that id. One time in four it passed for the start of a handshake, and took the turn of a real one.
- A stateless reset has no packet number. The sorter read a random one from it, which decided whether it waited behind a gap.

**Fix.** A first packet that is addressed to an id of this end's length, with no valid token, is ignored. Ids begin with a mark, and the sorter passes by what lacks it.

**Cost.** An id has 48 random bits in place of 64. Neighbours treat ids as opaque, so releases mix.

**Wrong guesses.** Damaged packets: the runs differ without them too. Resets alone: with one for each endpoint at most, four runs gave three results. Ids drawn from the seed: six runs gave two, as the masked bytes include TLS's own random ones.

**Test.** `so_does_one_whose_packets_outlive_their_connections` compares four runs. Before the fix, six runs of its scenario gave five results.

**It came back** once a new session inherited the last one's wait at gaps: six runs gave four results. A late packet of an earlier connection has the mark, so the sorter read a number from it with the wrong mask. That random number now decided more, by our reading; we did not trace it.
The sorter now passes by what is addressed to another id than the last authentic packet was, and sixteen runs gave one result. Before a connection's first packet it still cannot tell.
