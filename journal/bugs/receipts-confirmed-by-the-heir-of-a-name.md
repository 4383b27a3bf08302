# A receiver that took another's name confirmed for it

**Found by** a tester (a model) of the clients, on real processes. The fixer (a model) found the second form by reading.

**How it showed.** `--wait all` succeeded for a receiver that was off, once that was deleted and another had its name. And `--taken-by` confirmed a command that the consumer had passed over under its receiver's old name.

**Cause.** A wait asks again by badge, and then by name. In one version [the badge passes with the name](../badges.md), as a spare needs. In two, the name alone matched. The consumers' file did not say whose receipts it held.

**Fix.** The topology records the version in which a receiver got another's key. A wait carries the version and the highest receiver's id of its last answer, and fails if the name has changed hands since. The consumers' file names its receiver, and any other keeps only the positions.

**What failed.** Going by the badge alone left the first form, and would fail a wait at a new key below format 6.

**Test.** `cli/reused_names.rs`. I saw all three fail against the earlier build.

**Cost.** A field `roster` in `WaitRequest` and `WaitReply`, and one each in the topology and the consumers' file. A wait that is open while a listed spare takes a substation's place now fails, and a new one counts the spare. Clients and sources of 0.5.0 still go by the name.
