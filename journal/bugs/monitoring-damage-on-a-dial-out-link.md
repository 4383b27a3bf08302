# Damage on a dial-out link was not reported

It was known, and had an expected failure.

**Cause.** The kernel drops a damaged datagram without saying who sent it, so a node traces it with a socket that is connected to one neighbour. Both ends of a dial-out link refused such a socket, since it would tie the caller to its present address.
That is so only of a socket that sends.

**Fix.** Both ends make one for reading, connected to where the neighbour is now. If either moves, the shared socket gets the datagrams again, and the next damage replaces the stale one.

**Cost.** A socket for each damaged link, as for other links.

**Test.** `test_a_link_that_damages_datagrams_is_reported`, in `rankcast/tests/hosts/test_damage.py`.
