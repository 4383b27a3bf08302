# Bugs of addresses, forks and upgrades that stay open, or were refuted

A model went through the known ones, and argued from the code. Each was checked by a second reader (a model). Two arguments failed, and those bugs are mended: [others' expired batches](addresses-gap-for-anothers-expired-batch.md) and [two moves at once](addresses-nodes-stay-cut-off-after-a-move.md). No fix was built for these.

| what | why | what the second reader tried against it |
| --- | --- | --- |
| A receiver that only the far side of a fork lists cannot read under the near side's new key. | No signer had both keys. Halting the source would cost every substation its commands. It reads what is kept once the fork is merged. | The source could wrap its key for receivers that only a rival has ever listed, which undoes no removal. But a version that a second operator signed and dropped has the same bytes as one in force, and one lying relay can show it. A machine that was never admitted would get every later key. |
| At format 4 a fork of the log goes unseen once in four million, and receivers of 0.4.0 see none behind a gap. | Those receivers misread any wider hash, and their code cannot change. Raising the format ends it. | A second hash behind the header would help only upgraded receivers in a mesh that still has old ones. It is possible, and needs a second history in logs and positions. There is now an expected failure. |
| A command of 0.4.0 is stale if that release serves it from a halted log, or its writer never returns. | In the first no new code runs. In the second the only clock that dated it has gone. | Keepers of 0.4.0 store no reading of their own clocks. That leaves wall clocks, by which a stale command could look fresh. |
| A receiver can take another's batch from a fork that it has not heard of. | A source of 0.5.0 signs only ids. Any other lists 32 addressees, so the fork must have added more to one group. | At format 5 it took only two, which tags of the names have mended. Doubting every unknown id would cost commands whenever a large addition is still spreading. Both cases have expected failures. |
| Clients of 0.4.0 see others' batches as `expired` gaps. | Their code ends at an unknown event or cause, and at a number that no event covers. | An empty batch in its place would be acted on. |
| A sole uplink can withhold everything. | There is no other path. | Nothing. |
| A link stays down if its far end has a new key beyond a fork. | Taking keys from rival versions would let an abandoned one admit a machine. | A machine that rotated its key still answers with the previous one. A replaced one has only the signed version to show, as in the first row. |
| Relays read unsealed streams, and sources and keepers are trusted. | Sealing is a setting. Lying keepers need another kind of log. | The manual of 0.5.0 promises neither. |
| A stolen key opens recordings, new receivers read the whole log, and addresses hide nothing. | Catching up needs the old keys. Hiding needs a key for each receiver. | The manual promises the second, and denies the others. |
| A dial-out link can be diverted until the next pulse, or its handshakes held up. | Whoever outruns or floods a link can cut it anyway. | On real processes, a proxy added 23,904 repeated, changed, cut or made-up datagrams to 3,984 true ones, partly from another address, while each end restarted. All 150 commands came once and in order, and were confirmed within 0.9 s. The link was reported as `corrupting`. |
| Certificates are not checked for revocation, and `/metrics` has no login. | Each would be a new feature. Taking a name's grant away shuts it out. | Neither was promised. |
| A relay's false reports cost time. | Nobody can check another's load. | They change no delivery, and name nobody. |
| The packaged unit cannot find the folder `uw-süd`. | systemd escapes the name. `%I` undoes that, but also turns the hyphen of `log-2` into a slash. The folder needs an ASCII name, and `keygen node --name` gives the node its own. | Nothing. |
| Refuted: a monitor takes one key for another when two topologies have one version. | A proof now comes with its topology unless both ends hold the same hash, and convicts a key. | `WantProof` does carry the hash. |

## Checked again by another reader (a model)

It read the code, and built none of these alternatives.

| what | verdict |
| --- | --- |
| A fork has added over 33 to a group. | **The argument fails.** A receiver need not doubt ids that it does not know. It could wait for the version or rival that has them, as it waits for a sealed stream's key. That was [built, and undone](addresses-large-addition-beyond-a-fork.md). |
| A removed reader reads a sealed stream whose writer is cut off with its keepers. | It holds. A log cannot tell a cut that hides a removal from any other, so it would have to halt at every cut from its operators. |

The far side's new reader and the removed reader are no longer open bugs: [`apply` does not succeed](../in-effect.md) until the log has the change.
