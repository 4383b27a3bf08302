# Every operator's order is a topology version

**The problem.** Operators restart a log, reinstate a relay, rotate and revoke keys, and change links. The starting
design gave the first two signed orders of their own. Each kind of order would need its own flood, storage, replay
guard and catch-up for nodes that were away, and its own rule for how it races with a topology change.

**Options.** Separate orders; or fields of the topology, which already has all of that. Only the second was built,
since the first has no advantage but size: an order would be about 200 bytes, where the full grid's topology is a few
hundred KB, and crosses each link once.

**What was chosen.** A log restart raises the stream's `era`, and each era has its own range of numbers, so a restart
from no surviving disk never reuses one and needs no clock. A proof convicts a key, so a new key is the reinstatement.

**What it forced.** Keepers hold batches that a source signed with its earlier key. Dropping that key with the next
version would lose them if two versions came within the retention time. Dropping it after a delay needs a trusted
clock. So a former key vouches for flight headers until an operator revokes it, which makes a source's rotation two steps.

## The design in 0.5.0: a mistake that was signed

For today's rules, see [the runbook](../docs/runbooks.md#a-mistake-was-signed).

Each version is built on the last that was signed, whether or not that was applied. So correcting `topology.toml` does not undo a deletion, a higher era, a revocation or a change of
the operators. `apply` refuses a version that would add a running node, link or stream anew, raise an era, or revoke a source's former key, unless `topology.toml` or a merge asks for that.
To go back to the version in force, here 7:

```sh
mv history/topology-7.signed topology.signed     # on the machine that signs
rankcast topology apply
```

Move the file: `sign` takes a copy for an accidental rollback. The next version is built on 7, gets a number that has not been used, and puts 7 back in `history/`.
A node that was given one of the abandoned versions by hand may raise `topology_fork`. Copy the new `topology.signed` to it, and restart it.

To delete something and add it again on purpose, apply each step. If both are signed already, run `rankcast topology sign --merge FILE` with the version that deleted it, and apply.
A merge keeps its other side as `history/topology-N.other-side.signed`, which tells `apply` what is meant. Versions that are only ever copied to nodes by hand get none of these checks.
