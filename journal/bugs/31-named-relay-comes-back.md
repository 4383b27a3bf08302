# A convicted relay came back unnamed

**How it showed.** A named relay that was renamed, or removed and added again, was planned through and spoiled every generation, and nobody
named it again. And after a change of operators, a new source or monitor refused the proof, with the same result.

**Cause.** The docket held convictions by node id, and dropped one when that id lost the key. Auditors held them by key, for good, and so never
made another proof. Separately, a neighbour's proof was taken only if a present operator had signed its topology.

**Fix,** in `protocol/src/mesh/docket.rs`:

- The docket holds convictions by key, keeps them while no relay has the key, and names whichever relay takes it up. A node that is behind asks for
  the proof together with the topology.
- A proof may rest on any operator that the topology shows there to have been.
- Formats 1 and 2 show none. There a proof that others would refuse still stands where it is held, but is not offered. Auditors forget the
  key, and the next lie brings a proof that replaces the old one.

**Revoked operators.** Their proofs are taken too, or revoking a stolen key would free every liar at each new node. That frames nobody. The lie's signature
binds the header, the plan and the topology, so an honest key's statement cannot be moved under a forged topology. A thief can convict only a key that it
holds, and the name comes from the topology in force.

That overlooked `proof verify`. Monitors now store such proofs, and the manual said to check one with `--operator` and the removed key. A thief who also had a liar's key
could give it an honest relay's name, which the command would print. So the command now takes former operators from the trusted topology, and the name too, as nodes do.
`a_monitors_proof_verifies_offline_and_only_for_those_who_trust_its_operator` shows that.

**Not chosen.** Only making auditors forget a key whose holder changes: the relay would be planned through until it lied again. Taking proofs
under any signer, which is as sound: a liar could then get in first with a proof under a topology of its own, which `proof verify` refuses.

**Cost.** No format changes. A node keeps one proof in memory for each key ever convicted, as it did on disk.

**Tests.** `crates/sim/tests/mesh/convictions.rs`. The first three fail without the fix. The fourth guards against framing, and passes either way.
