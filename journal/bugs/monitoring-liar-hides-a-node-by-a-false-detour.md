# A relay on the shortest way made a healthy node `unheard`

It was known, and had an expected failure.

**Cause.** A relay passed on one copy of each word by a detour. A liar sent the word to a relay of the true detour first, with a way that ended there, and the true copy was then old.

**Fix.** From format 6 the first relay signs the way that it chose, with the word's hash. A relay that has passed on a copy already passes on one more for each of the node's neighbours whose signature holds, if it came by the link that the signed way has next.

| option | |
| --- | --- |
| One copy for each inbound link | The liar's way need only end one hop later. Not built. |
| One copy for each way | The liar makes up ways until the node's share is spent. Not built. |
| Check every copy's signature | A second check on every hop. Not built. |
| **Check only a copy that is not the first** | An honest mesh brings few. |

**Cost.** A signature at the first relay, and about 100 B more in each copy.

**Test.** `a_relay_on_the_shortest_way_hides_nobody_by_getting_to_the_detour_first`, in `sim/tests/mesh/monitoring.rs`.
